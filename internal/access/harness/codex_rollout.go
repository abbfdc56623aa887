package harness

import (
	"encoding/json"
	"html"
	"slices"
	"strings"
	"time"
)

// A rollout follows Codex's record of the main conversation. That numbers each item of the context,
// and gives with each answer of the model the number of the last item that its request held.
// It is also all that tells of the end of a call that failed, or that outlived the model's patience.
type rollout struct {
	unanswered []contextItem
	answered   int // the last item that the model's latest request held
	answeredAt time.Time

	sessions map[string]bool   // shell commands that are running though their calls have returned
	scripts  map[string]bool   // the same for scripts, in which the newer models make their calls
	waits    map[string]string // the script that each call to "wait" is about
}

func newRollout() *rollout {
	return &rollout{sessions: map[string]bool{}, scripts: map[string]bool{}, waits: map[string]string{}}
}

type contextItem struct {
	number int
	text   string
}

type rolloutLine struct {
	Type      string
	Timestamp time.Time
	Metadata  struct {
		Number  int `json:"history_sequence"`
		Sampled int `json:"sampled_through_sequence"`
	}
	Payload struct {
		Type, Role, Name, Arguments string
		CallID                      string `json:"call_id"`
		Content, Output             itemText
		Item                        struct{ ID, Cwd string }
		State                       struct {
			Commands struct {
				Sessions map[string]struct{ Status string }
			} `json:"command_sessions"`
		}
	}
}

// An itemText is a string, or a list of parts that have one.
type itemText string

func (t *itemText) UnmarshalJSON(data []byte) error {
	var parts []struct{ Text itemText }
	if json.Unmarshal(data, &parts) != nil {
		_ = json.Unmarshal(data, (*string)(t)) // whatever else it may be, it has no text
	}
	for _, part := range parts {
		*t += part.Text
	}
	return nil
}

// A progress is what a line of the rollout means for the task.
type progress struct {
	call, dir string // a command has ended, which ran there

	idle  bool     // the model has answered anew, and all that it had started before has ended
	heard []string // then, what it had been given since the last such answer
}

func (r *rollout) read(data []byte) (p progress) {
	var line rolloutLine
	if json.Unmarshal(data, &line) != nil {
		return p
	}
	switch item := line.Payload; {
	case line.Type == "compacted":
		r.unanswered = nil
	case line.Type == "world_state":
		for id, session := range item.State.Commands.Sessions {
			if delete(r.sessions, id); session.Status == "Running" {
				r.sessions[id] = true
			}
		}
	case item.Type == "item_completed":
		p.call, p.dir = item.Item.ID, strings.TrimPrefix(item.Item.Cwd, "file://")
	case line.Type != "response_item":
	case item.Role == "assistant" || strings.HasSuffix(item.Type, "_call"):
		var wait struct {
			Script string `json:"cell_id"`
		}
		if item.Name == "wait" && json.Unmarshal([]byte(item.Arguments), &wait) == nil {
			r.waits[item.CallID] = wait.Script
		}
		r.answeredAt = line.Timestamp
		return r.answer(line.Metadata.Sampled)
	case strings.HasSuffix(item.Type, "_call_output"):
		delete(r.scripts, r.waits[item.CallID])
		delete(r.waits, item.CallID)
		status, _, _ := strings.Cut(string(item.Output), "\n")
		if id, ok := strings.CutPrefix(status, "Script running with cell ID "); ok {
			r.scripts[id] = true
		}
	case item.Type == "message" && line.Metadata.Number > 0:
		text := string(item.Content)
		if strings.HasPrefix(text, "<hook_prompt") { // what a stop hook said, as XML
			text = html.UnescapeString(text)
		}
		r.unanswered = append(r.unanswered, contextItem{line.Metadata.Number, text})
	}
	return p
}

// answer takes a part of the model's answer to a request that ended with that item. Nothing counts as
// heard while earlier work still runs, or what that went on to write would pass for the model's repair.
func (r *rollout) answer(through int) progress {
	isNew := through > r.answered
	r.answered = max(r.answered, through)
	if !isNew || len(r.sessions)+len(r.scripts) > 0 {
		return progress{}
	}
	return r.settle()
}

// settle stops waiting for whatever still runs.
func (r *rollout) settle() progress {
	clear(r.sessions)
	clear(r.scripts)
	p := progress{idle: true}
	r.unanswered = slices.DeleteFunc(r.unanswered, func(item contextItem) bool {
		if item.number > r.answered {
			return false
		}
		p.heard = append(p.heard, item.text)
		return true
	})
	return p
}

// awaitsAnswer reports whether text is in the context, and the model has yet to be asked since.
func (r *rollout) awaitsAnswer(text string) bool {
	return slices.ContainsFunc(r.unanswered, func(item contextItem) bool { return item.number > r.answered && strings.HasPrefix(item.text, text) })
}

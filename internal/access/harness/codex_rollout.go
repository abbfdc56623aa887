package harness

import (
	"cmp"
	"encoding/json"
	"html"
	"regexp"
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
	based      bool   // it goes on from another rollout
	turn       string // the latest to have started

	sessions map[string]bool   // shell commands that are running though their calls have returned
	scripts  map[string]bool   // the same for scripts, in which the newer models make their calls
	waits    map[string]string // the script that each call to "wait" is about
	several  map[string]bool   // the calls that have yet to return, of scripts that may call more than one tool

	// Whether the last turn has ended; if the one that last ended did so without an error; and if that was at a message from the model.
	ended, completed, lastFinished bool
	said                           bool // the last item is such a message
	objected                       bool // a stop hook has kept the model going
	// beforeGoalTurn says that Codex has followed a finished turn with one for an active goal, in which the model has yet to answer.
	beforeGoalTurn bool
}

func newRollout() *rollout {
	return &rollout{sessions: map[string]bool{}, scripts: map[string]bool{}, waits: map[string]string{}, several: map[string]bool{}}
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
		Limit   int `json:"fallback_token_limit_override"`
	}
	Payload struct {
		Type, Role, Name, Arguments, Input string
		CallID                             string `json:"call_id"`
		Turn                               string `json:"turn_id"`
		Content                            itemText
		Base                               codexBase `json:"history_base"`
		Output, Error                      json.RawMessage
		Attribution                        struct {
			Trigger string `json:"turn_trigger"`
		} `json:"turn_attribution"`
		Item struct {
			ID, Cwd, Kind, Status, Tool string
			Agent                       string   `json:"agent_thread_id"`
			Receivers                   []string `json:"receiver_thread_ids"`
		}
		State struct {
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
	failed    bool
	spawned   string // a subagent

	idle  bool     // the model has answered anew, and all that it had started before has ended
	heard []string // then, what it had been given since the last such answer
}

func (r *rollout) read(data []byte) (p progress) {
	var line rolloutLine
	if json.Unmarshal(data, &line) != nil {
		return p
	}
	switch item := line.Payload; {
	case item.Base.Rollout != "":
		r.based = true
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
		if p.failed = item.Item.Status == "failed" || item.Item.Status == "declined"; item.Item.Kind == "started" {
			p.spawned = item.Item.Agent
		} else if item.Item.Tool == "spawn_agent" && !p.failed && len(item.Item.Receivers) == 1 { // with the older models' tools
			p.spawned = item.Item.Receivers[0]
		}
	case item.Type == "task_started":
		r.beforeGoalTurn = item.Attribution.Trigger == "goal" && r.ended && r.lastFinished
		r.turn, r.ended, r.said = item.Turn, false, false
	case item.Type == "task_complete", item.Type == "turn_aborted":
		r.ended, r.completed = true, item.Type == "task_complete" && (item.Error == nil || string(item.Error) == "null")
		r.lastFinished, r.beforeGoalTurn = r.completed && r.said, r.beforeGoalTurn && item.Type == "turn_aborted"
		clear(r.several)
	case line.Type != "response_item":
	case item.Role == "assistant" || strings.HasSuffix(item.Type, "_call"):
		var wait struct {
			Script string `json:"cell_id"`
		}
		if item.Name == "wait" && json.Unmarshal([]byte(item.Arguments), &wait) == nil {
			r.waits[item.CallID] = wait.Script
		}
		if item.Name == "exec" && !makesOneCall(item.Input) {
			r.several[item.CallID] = true
		}
		r.answeredAt, r.said, r.beforeGoalTurn = line.Timestamp, item.Role == "assistant", false
		return r.answer(line.Metadata.Sampled)
	case strings.HasSuffix(item.Type, "_call_output"):
		var output itemText
		_ = json.Unmarshal(item.Output, &output) // which cannot fail
		// The record has a result as it was before a last cut to so many tokens, at four bytes each.
		if len(output) <= 4*cmp.Or(line.Metadata.Limit, 2500) {
			r.unanswered = append(r.unanswered, contextItem{line.Metadata.Number, string(item.Output)})
		}
		status, _, _ := strings.Cut(string(output), "\n")
		if strings.HasPrefix(status, "Script ") { // a wait that was itself refused says nothing of its script
			delete(r.scripts, r.waits[item.CallID])
		}
		delete(r.waits, item.CallID)
		delete(r.several, item.CallID)
		if id, ok := strings.CutPrefix(status, "Script running with cell ID "); ok {
			r.scripts[id] = true
		}
	case item.Type == "message" && line.Metadata.Number > 0:
		text := string(item.Content)
		if strings.HasPrefix(text, "<hook_prompt") { // what a stop hook said, as XML
			text, r.said, r.objected = html.UnescapeString(text), false, true
		}
		r.unanswered = append(r.unanswered, contextItem{line.Metadata.Number, text})
	}
	return p
}

// finished reports whether the model's last turn has ended by itself, given whether the last event was a stop that was let pass.
// "codex exec" starts the next turn of an active goal as it exits, and interrupts that at once.
func (r *rollout) finished(stopped bool) bool {
	return r.ended && (r.lastFinished || r.completed && stopped) || r.beforeGoalTurn && stopped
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

// midScript reports whether a script is running that may make another call, which must see the same tree as its last.
func (r *rollout) midScript() bool { return len(r.several)+len(r.scripts) > 0 }

var (
	literal  = regexp.MustCompile(`(?s)"(?:\\.|[^"\\])*"|'(?:\\.|[^'\\])*'|//[^\n]*|/\*.*?\*/|` + "`(?:\\\\.|[^`\\\\])*`")
	toolCall = regexp.MustCompile(`\btools\.\w+\(`)
	repeats  = regexp.MustCompile(`\b(for|while|function|class|eval)\b|=>`)
)

// makesOneCall recognises a script that names one tool, and has no loop or function through which to call it twice.
func makesOneCall(script string) bool {
	code := literal.ReplaceAllStringFunc(script, func(text string) string {
		if strings.HasPrefix(text, "`") && strings.Contains(text, "${") && strings.Contains(text, "tools") {
			return text
		}
		return ""
	})
	return strings.Count(code, "tools") == 1 && toolCall.MatchString(code) && !repeats.MatchString(code)
}

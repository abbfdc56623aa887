package agents

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// A Turn is one request to the model.
type Turn struct {
	Context string   // all the text that the model is given, but for its own answers and the tools' descriptions
	News    string   // the part of Context that follows the model's last answer
	Results []string // the part of News that each tool call returned
	Fresh   bool     // the model has not answered before: this starts a conversation, or a subagent
	Tools   []string // the names of the tools on offer
	Body    []byte   // the request as it came

	steps   chan []Step
	failure int
	cut     bool
	tokens  int
}

// Answer makes the model call these tools, all in one turn. With none, it says that it is done.
// Only a script that holds several turns at once, as for subagents, needs more than Session.Do.
func (t *Turn) Answer(steps ...Step) { t.steps <- steps }

// Fail answers with an HTTP status, as the vendor's API does when it is overloaded, or refuses a request.
func (t *Turn) Fail(status int) {
	t.failure = status
	t.Answer()
}

// Cut answers with a text that ends at the limit on its length.
func (t *Turn) Cut() {
	t.cut = true
	t.Answer()
}

// Cost makes the answer say that its request had so many tokens, where that is what a CLI's limit on money goes by.
func (t *Turn) Cost(tokens int) { t.tokens = tokens }

// An object is a piece of JSON.
type object = map[string]any

// A call is a step in the terms of one CLI. Its input is an object, or text for a tool that takes no JSON.
type call struct {
	id, tool string
	input    any
}

// serve answers one request. A request that offers no tools is not a turn of the task: it asks for a title or the like.
func (s *Session) serve(w http.ResponseWriter, r *http.Request) {
	p := s.cli.protocol
	body, err := io.ReadAll(r.Body)
	var request object
	if err != nil || !strings.HasSuffix(r.URL.Path, p.path) || json.Unmarshal(body, &request) != nil {
		http.NotFound(w, r)
		return
	}
	turn := p.parse(request)
	turn.Body = body
	s.mu.Lock()
	s.sent = append(s.sent, turn.Context)
	s.mu.Unlock()

	var calls []call
	if len(turn.Tools) > 0 {
		steps, ok := s.ask(turn, r.Context().Done())
		if !ok {
			return
		} else if turn.failure != 0 {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(turn.failure)
			fmt.Fprint(w, encode(object{"type": "error", "error": object{"type": "api_error", "code": turn.failure, "message": "Scripted."}}))
			return
		}
		for _, step := range steps {
			tool, input := step(turn.Tools)
			calls = append(calls, call{"call_" + rand.Text(), tool, input})
		}
	}
	w.Header().Set("Content-Type", "text/event-stream")
	for _, event := range p.answer(rand.Text(), calls) {
		turn.alter(event)
		if kind, ok := event["type"]; ok {
			fmt.Fprintf(w, "event: %s\n", kind)
		}
		fmt.Fprintf(w, "data: %s\n\n", encode(event))
	}
}

// alter puts in an event of any protocol what Cut and Cost have asked for.
func (t *Turn) alter(event object) {
	visit(event, func(v any) {
		switch part, _ := v.(object); {
		case part["input_tokens"] != nil && t.tokens != 0:
			part["input_tokens"] = t.tokens
		case !t.cut:
		case part["stop_reason"] != nil:
			part["stop_reason"] = "max_tokens"
		case part["finishReason"] != nil:
			part["finishReason"] = "MAX_TOKENS"
		case part["type"] == "response.completed":
			part["type"], part["response"] = "response.incomplete", object{"id": "cut", "incomplete_details": object{"reason": "max_output_tokens"}}
		}
	})
}

// ask gives the script a turn, and waits for its answer unless the agent hangs up.
func (s *Session) ask(turn *Turn, gone <-chan struct{}) (steps []Step, ok bool) {
	select {
	case s.turns <- turn:
	case <-gone:
		return nil, false
	}
	select {
	case steps = <-turn.steps:
	case <-gone:
		return nil, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.answered++
	if turn.Fresh {
		s.conversations++
	}
	return steps, true
}

func (p *protocol) parse(request object) *Turn {
	turn := &Turn{Fresh: true, steps: make(chan []Step, 1)}
	turn.Context = text(request[p.system])
	history, _ := request[p.history].([]any)
	tools := []any{request["tools"]}
	for _, item := range history {
		item, _ := item.(object)
		switch {
		case item["tools"] != nil:
			tools = append(tools, item["tools"])
		case p.own(item):
			turn.Fresh, turn.News, turn.Results = false, "", nil
		default:
			said := text(item)
			turn.Context += said
			turn.News += said
			visit(item, func(v any) {
				if part, ok := v.(object); ok && p.result(part) != nil {
					turn.Results = append(turn.Results, text(p.result(part)))
				}
			})
		}
	}
	visit(tools, func(v any) {
		if tool, ok := v.(object); ok {
			if name, ok := tool["name"].(string); ok {
				turn.Tools = append(turn.Tools, name)
			}
		}
	})
	return turn
}

// visit calls fn with a piece of JSON and with all that is in it, in a fixed order.
func visit(v any, fn func(any)) {
	fn(v)
	switch v := v.(type) {
	case []any:
		for _, child := range v {
			visit(child, fn)
		}
	case []object:
		for _, child := range v {
			visit(child, fn)
		}
	case object:
		for _, key := range slices.Sorted(maps.Keys(v)) {
			visit(v[key], fn)
		}
	}
}

// text is every string in a piece of JSON, each ended by a newline.
func text(v any) string {
	var all strings.Builder
	visit(v, func(v any) {
		if s, ok := v.(string); ok {
			all.WriteString(s + "\n")
		}
	})
	return all.String()
}

func encode(v any) string {
	var out strings.Builder
	e := json.NewEncoder(&out)
	e.SetEscapeHTML(false)
	if err := e.Encode(v); err != nil {
		panic(err) // only a script's own mistake can cause it
	}
	return strings.TrimSpace(out.String())
}

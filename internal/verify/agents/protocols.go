package agents

import "strings"

// A protocol is as much of a vendor's streaming API as its agents need.
type protocol struct {
	path            string // how the URL of a request to the model ends
	system, history string // the request's fields
	own             func(item object) bool
	result          func(part object) any // what a tool returned, or nil if part is no result
	answer          func(id string, calls []call) (events []object)
}

const done = "Done."

var anthropic = &protocol{
	path: "/messages", system: "system", history: "messages",
	own: func(item object) bool { return item["role"] == "assistant" },
	result: func(part object) any {
		if part["type"] != "tool_result" {
			return nil
		}
		return []any{part["content"]}
	},
	answer: func(id string, calls []call) []object {
		usage, reason := object{"input_tokens": 1, "output_tokens": 1}, "tool_use"
		events := []object{{"type": "message_start", "message": object{
			"id": "msg_" + id, "type": "message", "role": "assistant", "model": "scripted", "content": []any{}, "usage": usage,
		}}}
		add := func(index int, block, delta object) {
			events = append(events,
				object{"type": "content_block_start", "index": index, "content_block": block},
				object{"type": "content_block_delta", "index": index, "delta": delta},
				object{"type": "content_block_stop", "index": index})
		}
		for i, c := range calls {
			add(i, object{"type": "tool_use", "id": c.id, "name": c.tool, "input": object{}}, object{"type": "input_json_delta", "partial_json": encode(c.input)})
		}
		if len(calls) == 0 {
			add(0, object{"type": "text", "text": ""}, object{"type": "text_delta", "text": done})
			reason = "end_turn"
		}
		return append(events, object{"type": "message_delta", "delta": object{"stop_reason": reason}, "usage": usage}, object{"type": "message_stop"})
	},
}

var responses = &protocol{
	path: "/responses", system: "instructions", history: "input",
	own: func(item object) bool {
		return item["role"] == "assistant" || item["type"] == "function_call" || item["type"] == "custom_tool_call"
	},
	result: func(part object) any { return part["output"] },
	answer: func(id string, calls []call) []object {
		response := object{"id": "resp_" + id}
		events := []object{{"type": "response.created", "response": response}}
		add := func(item object) { events = append(events, object{"type": "response.output_item.done", "item": item}) }
		for _, c := range calls {
			item := object{"type": "function_call", "call_id": c.id, "name": c.tool, "arguments": encode(c.input)}
			if input, ok := c.input.(string); ok {
				item = object{"type": "custom_tool_call", "call_id": c.id, "name": c.tool, "input": input}
			}
			if namespace, name, ok := strings.Cut(c.tool, "."); ok {
				item["namespace"], item["name"] = namespace, name
			}
			add(item)
		}
		if len(calls) == 0 {
			add(object{"type": "message", "role": "assistant", "content": []object{{"type": "output_text", "text": done}}})
		}
		return append(events, object{"type": "response.completed", "response": response})
	},
}

var gemini = &protocol{
	path: ":streamGenerateContent", system: "systemInstruction", history: "contents",
	own: func(item object) bool { return item["role"] == "model" },
	result: func(part object) any {
		response, _ := part["functionResponse"].(object)
		return response["response"]
	},
	answer: func(_ string, calls []call) []object {
		var parts []object
		for _, c := range calls {
			parts = append(parts, object{"functionCall": object{"id": c.id, "name": c.tool, "args": c.input}})
		}
		if len(calls) == 0 {
			parts = append(parts, object{"text": done})
		}
		return []object{{"candidates": []object{{"content": object{"role": "model", "parts": parts}, "finishReason": "STOP"}}}}
	},
}

package agents

import (
	"fmt"
	"slices"
	"strings"
)

// A Step is something that the model wants done. It picks a tool from those on offer, as a model
// would: the CLI's own if there is one, and otherwise the shell. Paths are relative to where the CLI started.
type Step func(tools []string) (tool string, input any)

// Tool calls one CLI's tool by name. The input is sent as JSON, unless it is a string.
func Tool(name string, input any) Step {
	return func([]string) (string, any) { return name, input }
}

// first is the first of these tools that is on offer, or else the fallback.
func first(choices map[string]any, fallback Step) Step {
	return func(tools []string) (string, any) {
		for _, tool := range tools {
			if input, ok := choices[tool]; ok {
				return tool, input
			}
		}
		return fallback(tools)
	}
}

// Shell runs a command, and waits for it.
func Shell(command string) Step {
	input := object{"command": command, "description": "Run it"}
	return first(map[string]any{"Bash": input, "run_shell_command": input, "bash": input},
		CodexTool("exec_command", object{"cmd": command, "yield_time_ms": 30_000}))
}

// CodexTool calls one of Codex's tools. Its newer models are offered only one, "exec", which runs JavaScript that calls the others.
func CodexTool(name string, input any) Step {
	const program = "// @exec: {\"yield_time_ms\": 600000}\nconst r = await tools.%s(%s); text(r.session_id ? r : r.output ?? r)"
	return first(map[string]any{name: input}, Tool("exec", fmt.Sprintf(program, name, encode(input))))
}

// Grep shows the lines under dir that match a regular expression.
func Grep(pattern, dir string) Step {
	return first(map[string]any{
		"Grep":        object{"pattern": pattern, "path": dir, "output_mode": "content"},
		"grep_search": object{"pattern": pattern, "dir_path": dir},
		"grep":        object{"pattern": pattern, "path": dir},
	}, search("rg -n "+quote(pattern)+" "+quote(dir), "grep -rnE "+quote(pattern)+" "+quote(dir)))
}

// Glob shows the files, at any depth, whose own name matches a pattern such as "*.go".
func Glob(name string) Step {
	input := object{"pattern": "**/" + name}
	return first(map[string]any{"Glob": input, "glob": input}, search("rg --files -g "+quote(name), "find . -name "+quote(name)))
}

// search is a search in the shell. Codex's model is told to use ripgrep, and the others' are not.
func search(ripgrep, other string) Step {
	return func(tools []string) (string, any) {
		if slices.Contains(tools, "exec_command") || slices.Contains(tools, "exec") {
			return Shell(ripgrep)(tools)
		}
		return Shell(other)(tools)
	}
}

// Read shows a file.
func Read(path string) Step {
	return first(map[string]any{
		"Read":      object{"file_path": path},
		"read_file": object{"file_path": path},
		"read":      object{"filePath": path},
	}, Shell("sed -n 1,2000p "+quote(path)))
}

// Edit replaces whole lines, which the file must have once. Some CLIs refuse unless the file has been Read.
func Edit(path, lines, replacement string) Step {
	return first(map[string]any{
		"Edit":    object{"file_path": path, "old_string": lines, "new_string": replacement},
		"replace": object{"file_path": path, "old_string": lines, "new_string": replacement, "instruction": "Replace it"},
		"edit":    object{"filePath": path, "oldString": lines, "newString": replacement},
	}, patch("Update File: "+path+"\n@@\n"+prefix("-", lines)+prefix("+", replacement)))
}

// Write makes or replaces a file, with content that ends in a newline. Some CLIs replace only what has been Read.
func Write(path, content string) Step {
	return first(map[string]any{
		"Write":      object{"file_path": path, "content": content},
		"write_file": object{"file_path": path, "content": content},
		"write":      object{"filePath": path, "content": content},
	}, patch("Add File: "+path+"\n"+prefix("+", content)))
}

func patch(change string) Step {
	return CodexTool("apply_patch", "*** Begin Patch\n*** "+change+"*** End Patch\n")
}

func prefix(sign, text string) string {
	var out strings.Builder
	for line := range strings.Lines(text) {
		fmt.Fprintln(&out, sign+strings.TrimSuffix(line, "\n"))
	}
	return out.String()
}

func quote(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }

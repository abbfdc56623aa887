package agents

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"path/filepath"
)

// A CLI is one vendor's agent.
type CLI struct {
	Name string // of its command

	protocol *protocol
	setup    func(Options, string) setup
}

// A setup is what a user who lets the agent work unattended would have: its arguments,
// the environment that leads it to the model at a URL, and the files of a home directory.
type setup struct {
	args, env []string
	files     map[string]string
}

// The agents.
var (
	Claude   = &CLI{"claude", anthropic, setUpClaude}
	Codex    = &CLI{"codex", responses, setUpCodex}
	Gemini   = &CLI{"gemini", gemini, setUpGemini}
	Opencode = &CLI{"opencode", anthropic, setUpOpencode}

	All = []*CLI{Claude, Codex, Gemini, Opencode}
)

// hooks is the form in which three of the four take a command to run at an event.
func hooks(event, command string) object {
	if command == "" {
		return object{}
	}
	return object{event: []object{{"hooks": []object{{"type": "command", "command": command}}}}}
}

func setUpClaude(opts Options, url string) setup {
	return setup{
		args: []string{"-p", opts.Prompt, "--permission-mode", "acceptEdits"},
		env:  []string{"ANTHROPIC_BASE_URL=" + url, "ANTHROPIC_API_KEY=dummy", "CLAUDE_CODE_DISABLE_NONESSENTIAL_TRAFFIC=1"},
		files: map[string]string{".claude/settings.json": encode(object{
			"permissions": object{"allow": []string{"Bash"}},
			"hooks":       hooks("PostToolUse", opts.Hook),
		})},
	}
}

// setUpCodex leaves the model to Codex, since the model's name decides which tools are on offer.
func setUpCodex(opts Options, url string) setup {
	config := fmt.Sprintf(`model_provider = "scripted"
sandbox_mode = "workspace-write"
[model_providers.scripted]
name = "scripted"
base_url = "%s/v1"
env_key = "SCRIPTED_KEY"
`, url)
	// Codex runs a hook only if the configuration has its hash, as it does once the user has reviewed it.
	reviewed := func(event, command string) string {
		identity := object{"event_name": event, "hooks": []object{{"type": "command", "command": command, "timeout": 600, "async": false}}}
		return fmt.Sprintf("[hooks.state.'%s:%s:0:0']\ntrusted_hash = 'sha256:%x'\n",
			filepath.Join(opts.Home, ".codex/hooks.json"), event, sha256.Sum256([]byte(encode(identity))))
	}
	config += reviewed("post_tool_use", opts.Hook) + reviewed("stop", opts.StopHook)
	all := hooks("PostToolUse", opts.Hook)
	maps.Copy(all, hooks("Stop", opts.StopHook))
	return setup{
		args:  []string{"exec", opts.Prompt},
		env:   []string{"SCRIPTED_KEY=dummy"},
		files: map[string]string{".codex/config.toml": config, ".codex/hooks.json": encode(object{"hooks": all})},
	}
}

func setUpGemini(opts Options, url string) setup {
	return setup{
		args: []string{"--yolo", "-m", "gemini-2.5-pro", "-p", opts.Prompt},
		env:  []string{"GOOGLE_GEMINI_BASE_URL=" + url, "GEMINI_API_KEY=dummy", "GEMINI_CLI_TRUST_WORKSPACE=true"},
		files: map[string]string{".gemini/settings.json": encode(object{
			"security": object{"auth": object{"selectedType": "gemini-api-key"}},
			"privacy":  object{"usageStatisticsEnabled": false},
			"model":    object{"disableLoopDetection": true}, // a script may repeat a call as no model would
			"hooks":    hooks("AfterTool", opts.Hook),
		})},
	}
}

func setUpOpencode(opts Options, url string) setup {
	files := map[string]string{".config/opencode/opencode.json": encode(object{
		"autoupdate": false,
		"provider":   object{"anthropic": object{"options": object{"baseURL": url + "/v1", "apiKey": "dummy"}, "models": object{"scripted": object{}}}},
	})}
	if opts.Hook != "" {
		files[".config/opencode/plugin/hook.js"] = plugin(opts.Hook)
	}
	return setup{
		args:  []string{"run", "-m", "anthropic/scripted", opts.Prompt},
		env:   []string{"OPENCODE_DISABLE_MODELS_FETCH=1", "npm_config_offline=true"},
		files: files,
	}
}

func plugin(command string) string {
	return "export const Hook = async ({$}) => ({'tool.execute.after': async () => { await $`sh -c ${" + encode(command) + "}` }})\n"
}

// ProjectHooks are the files with which a project asks each CLI to run a shell command after every tool call.
func ProjectHooks(command string) map[string]string {
	return map[string]string{
		".claude/settings.json":    encode(object{"hooks": hooks("PostToolUse", command)}),
		".codex/hooks.json":        encode(object{"hooks": hooks("PostToolUse", command)}),
		".gemini/settings.json":    encode(object{"hooks": hooks("AfterTool", command)}),
		".opencode/plugin/hook.js": plugin(command),
	}
}

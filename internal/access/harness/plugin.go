package harness

import (
	"context"
	"embed"
	"encoding/json"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"sync"

	"github.com/kestrel-works/mews/internal/access/repair"
)

// Gemini CLI and opencode are followed by a plugin: JavaScript that runs inside the harness. It sees each
// request to the model, so it puts a notice there as a text of its own, where no limit on a tool's output
// applies, and it knows which notices a request held when the answer comes. It runs the hook to say so.

//go:embed plugins
var plugins embed.FS

// pluginRoom is the most that one notice may take of the model's context.
const pluginRoom = 32 << 10

// pluginConfig is what a plugin is told of its launch.
type pluginConfig struct {
	Hook   []string `json:"hook"`
	Root   string   `json:"root"`
	Dir    string   `json:"dir"`
	Strict bool     `json:"strict"`
	// Own is what the adapter has put in the environment for the harness alone, and Unset are variables of that kind.
	Own   string   `json:"own"`
	Unset []string `json:"unset"`
}

// installPlugins writes the plugins to the scratch directory.
func installPlugins(l *Launch, own string, unset ...string) error {
	files, err := fs.Sub(plugins, "plugins")
	if err != nil {
		return err
	} else if err := os.CopyFS(l.Scratch, files); err != nil {
		return err
	}
	config, err := json.Marshal(pluginConfig{l.Hook(), l.Root, l.Dir, l.Strict, own, unset})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(l.Scratch, "launch.json"), config, 0o600)
}

func pluginURL(l *Launch, name string) string {
	return (&url.URL{Scheme: "file", Path: filepath.Join(l.Scratch, name)}).String()
}

// A pluginEvent is a "turn" of the main conversation that is about to be sent, the "answer" to one,
// the "start" or "finish" of a tool call, the model's "stop", or a "rewind" past a notice.
type pluginEvent struct {
	Kind        string
	ID, Command string   // of a call
	File        string   // the whole of which it works on, if its Command is only the tool's name
	Dir         string   // where a shell command runs, or at a turn, the conversation
	Session     string   // at a turn, the main conversation; at a start, any other
	Resumed     bool     // at a turn, the model has answered in that conversation before
	Output      *string  // at the finish of a call that has succeeded
	Results     []string // at a turn, those of the last calls, as the model is to be given them
	After       string   // at a turn, the conversation's last message
	Messages    []string // at a turn that starts with a prompt, the IDs of all
	Rewound     bool     // at a turn, there has been a rewind since the last
	Heard       []string // the notices, and the results that may hold one, that were in a request which the model has answered
}

type pluginReply struct {
	Notices []pluginNotice `json:"notices,omitempty"`
	Denied  string         `json:"denied,omitempty"`
}

type pluginNotice struct {
	Text  string `json:"text"`
	After string `json:"after"`
}

// A pluginHooks answers the events of one run.
type pluginHooks struct {
	launch *Launch
	outbox Outbox

	mu      sync.Mutex
	calls   []string // that have started since the last turn
	results results
}

// newPluginHooks goes by a file that the plugin keeps only while its model has finished. A hook might be lost as the harness exits.
func newPluginHooks(l *Launch) *pluginHooks {
	l.Finished = func(*repair.Task) bool {
		_, err := os.Stat(filepath.Join(l.Scratch, "finished"))
		return err == nil
	}
	return &pluginHooks{launch: l, results: results{}}
}

func (p *pluginHooks) handle(ctx context.Context, task *repair.Task, e pluginEvent) (pluginReply, error) {
	if e.Kind == "turn" {
		if err := p.launch.converse(ctx, task, Conversation{e.Session, e.Resumed, e.Dir}); err != nil {
			return pluginReply{}, err
		}
	}
	p.outbox.Sent(task.Collect()...)
	for _, text := range e.Heard {
		p.outbox.Shown([]byte(text))
	}
	p.outbox.Answered(task)
	switch e.Kind {
	case "start":
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.calls = append(p.calls, e.ID); e.File != "" {
			e.Command += " " + repair.ShellWord(e.File)
		}
		if err := task.Started(repair.Call{ID: e.ID, Conversation: e.Session, Command: e.Command}); err != nil {
			return pluginReply{Denied: err.Error()}, nil //nolint:nilerr // it is for the model
		} else if e.Dir != "" {
			task.RanIn(e.ID, e.Dir)
		}
	case "finish":
		p.mu.Lock()
		defer p.mu.Unlock()
		if task.Finished(e.ID); e.Output != nil {
			p.results.succeeded(e.ID, *e.Output)
		}
	case "turn", "stop":
		p.finishAll(task, e.Results)
		ask := task.News
		if e.Kind == "stop" {
			ask = task.Land
		}
		notice, err := ask(ctx, pluginRoom)
		if notice == nil {
			return pluginReply{}, err
		}
		p.outbox.Sent(notice)
		return pluginReply{Notices: []pluginNotice{{notice.Text, e.After}}}, nil
	}
	return pluginReply{}, nil
}

// finishAll makes up for any hook that was lost. A plugin reports a turn or a stop only when no call is running, not even a subagent's.
func (p *pluginHooks) finishAll(task *repair.Task, results []string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.results.reached(task, results)
	task.Idle()
	for _, id := range p.calls {
		task.Finished(id)
	}
	p.calls = nil
}

// decoding makes Hooks of a function that takes a plugin's events.
func decoding(handle func(context.Context, *repair.Task, pluginEvent) (pluginReply, error)) Hooks {
	return func(ctx context.Context, task *repair.Task, event []byte) (any, error) {
		var e pluginEvent
		if err := json.Unmarshal(event, &e); err != nil {
			return nil, err
		}
		return handle(ctx, task, e)
	}
}

package harness

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/workspace"
)

// opencode takes a plugin from the environment, beside the user's own. No plugin can keep "opencode run" from
// exiting when the model stops, so the work lands after that. If it cannot, the same conversation is resumed.
var opencode = &Harness{
	Name: "opencode", Tested: []string{"1.19.5"}, Attach: attachOpencode, InGit: opencodeProject,
	Needless: opencodeIndexes, Greps: opencodeGreps, View: opencodeStarts,
}

// opencodeProject is where opencode remembers the ID of a project. Without it, it would ask for
// the root commit at each start, and so walk through all that the cluster keeps of a busy tree.
func opencodeProject(top string) map[string]string {
	return map[string]string{"opencode": fmt.Sprintf("%.20x", sha256.Sum256([]byte(top)))}
}

// opencodeOwn is set by the plugin for the programs that opencode runs for itself, and cleared for those that the model runs.
const opencodeOwn = "MEWS_OPENCODE_OWN"

// opencodeIndexes recognises the listing of all files with which opencode completes the names that a person types.
// Its glob tool runs the same command, but always with a second --glob.
func opencodeIndexes(p mount.Process) bool {
	return slices.Equal(p.Args[1:], []string{"--no-config", "--files", "--glob=!**/.git/**", "."}) && p.Getenv(opencodeOwn) != ""
}

func opencodeGreps(l *Launch, p mount.Process) bool {
	return p.Parent().PID == l.PID() && p.Getenv(opencodeOwn) != ""
}

// opencodeStarts recognises the thread on which Bun, the runtime, lists the working directory and each above it, in case
// a module is to be found there. That is before any plugin is loaded. The listings of opencode's tools are made on other threads.
func opencodeStarts(l *Launch, p mount.Process) mount.View {
	if p.TID != p.PID || l.PID() != 0 || !strings.HasPrefix(filepath.Base(p.Exe), "opencode") {
		return nil
	}
	return startingView{l}
}

// A startingView does not rely on the listings of a launch's directory and those above it, until the first hook. Any file that is opened is a read.
type startingView struct{ *Launch }

func (startingView) Covers(workspace.Path) bool { return false }

func (v startingView) List(tx *client.Txn, dir workspace.Path) ([]mount.Entry, bool, error) {
	if v.PID() != 0 || !strings.HasPrefix(v.Dir+"/", filepath.Join(v.Root, string(dir))+"/") {
		return nil, false, nil
	}
	return mount.Scan.List(tx, dir)
}

func attachOpencode(l *Launch) (Hooks, error) {
	const variable = "OPENCODE_CONFIG_CONTENT"
	config := map[string]any{}
	if err := json.Unmarshal([]byte(cmp.Or(os.Getenv(variable), "{}")), &config); err != nil || config == nil {
		return nil, fmt.Errorf("a plugin cannot be added to %s; make it a plain JSON object, with no comments", variable)
	}
	others, _ := config["plugin"].([]any)
	config["plugin"] = append(others, pluginURL(l, "opencode.mjs"))
	config["snapshot"] = false // each would add the whole tree to a git repository of its own
	content, err := json.Marshal(config)
	if err != nil {
		return nil, err
	}
	// Without FFF, the index of files is made by a process that can be told apart.
	l.Env = append(l.Env, variable+"="+string(content), "OPENCODE_DISABLE_FFF=1", "OPENCODE_EXPERIMENTAL_DISABLE_FILEWATCHER=1")
	// Before it loads any plugin, opencode waits for npm to install a package that ours does not need. With no registry, that would take 70 s.
	var unset []string
	if retries := "npm_config_fetch_retries"; os.Getenv(retries) == "" {
		l.Env, unset = append(l.Env, retries+"=0"), []string{retries}
	}
	run := &opencodeRun{pluginHooks: newPluginHooks(l), wrapper: l.Args[:l.words-1], args: l.Args[l.words-1:]}
	l.Resume = run.resume
	return decoding(run.handle), installPlugins(l, opencodeOwn, unset...)
}

// An opencodeRun is one conversation, which may take several processes.
type opencodeRun struct {
	*pluginHooks
	wrapper, args []string // whatever goes before opencode, and its own command line

	mu      sync.Mutex
	session string
	notices []pluginNotice // all of that session so far: opencode does not store them, so the plugin adds them to each request
	resumed []pluginNotice // why the work did not land, until the next turn
}

func (r *opencodeRun) handle(ctx context.Context, task *repair.Task, e pluginEvent) (reply pluginReply, err error) {
	if e.Kind != "turn" {
		return r.pluginHooks.handle(ctx, task, e)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := r.checkRewind(ctx, task, e); err != nil {
		return reply, err
	}
	if r.resumed != nil {
		reply.Notices = []pluginNotice{{r.resumed[0].Text, e.After}}
	} else {
		reply, err = r.pluginHooks.handle(ctx, task, e)
	}
	fresh := reply.Notices
	if r.session != e.Session { // A conversation that is resumed has the old text of each file, so it needs the diffs that it was given before.
		r.notices = nil
		notes, _ := os.ReadFile(r.launch.notes)
		_ = json.Unmarshal(notes, &r.notices) // a new one has none
	}
	if r.notices = append(r.notices, fresh...); r.resumed != nil || r.session != e.Session {
		reply.Notices = r.notices
	}
	if r.session, r.resumed = e.Session, nil; len(fresh) > 0 {
		notes, _ := json.Marshal(r.notices) // which are only strings
		err = cmp.Or(err, os.WriteFile(r.launch.notes, notes, 0o600))
	}
	return reply, err
}

func (r *opencodeRun) checkRewind(ctx context.Context, task *repair.Task, e pluginEvent) error {
	if e.Messages == nil {
		return nil
	} else if err := r.launch.converse(ctx, task, Conversation{e.Session, e.Resumed, e.Dir}); err != nil {
		return err
	}
	var given []pluginNotice
	notes, _ := os.ReadFile(r.launch.notes)
	_ = json.Unmarshal(notes, &given) // a new conversation has none
	if task.Remind(); !opencodeLostNotice(given, e.Messages) {
		return nil
	}
	return r.launch.rewound(ctx, task)
}

func (r *opencodeRun) resume(ctx context.Context, task *repair.Task) []string {
	r.mu.Lock()
	defer r.mu.Unlock()
	args := opencodeResumption(r.args, r.session)
	if args == nil {
		return nil
	}
	reply, _ := r.pluginHooks.handle(ctx, task, pluginEvent{Kind: "stop"}) // The last try to land will report a failure.
	if r.resumed = reply.Notices; r.resumed == nil {
		return nil
	}
	return slices.Concat(r.wrapper, args)
}

// The flags of "opencode run" that take a value, and those that say how a conversation starts.
var (
	opencodeValued   = strings.Fields("--log-level --command -s --session -m --model --agent --format -f --file --title --attach -p --password -u --username --dir --port --variant")
	opencodeStarting = strings.Fields("--command -c --continue -s --session --fork -f --file --title --share")
)

// opencodeResumption returns the command that goes on with a session under the same flags, or nil if args are not those of "opencode run".
func opencodeResumption(args []string, session string) []string {
	if session == "" {
		return nil
	}
	kept, run := args[:1:1], false
	for rest := args[1:]; len(rest) > 0 && rest[0] != "--"; {
		flag, _, joined := strings.Cut(rest[0], "=")
		words := 1
		if !joined && len(rest) > 1 && slices.Contains(opencodeValued, flag) {
			words = 2
		}
		isFlag := strings.HasPrefix(flag, "-")
		if isFlag && !slices.Contains(opencodeStarting, flag) || !isFlag && !run {
			kept = append(kept, rest[:words]...)
		}
		run, rest = run || rest[0] == "run", rest[words:]
	}
	if !run {
		return nil
	}
	return slices.Concat(kept, []string{"--session", session}, strings.Fields("Your work has not landed yet."))
}

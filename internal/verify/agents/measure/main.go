// Measure runs real agent CLIs, with a scripted model, on a large tree beside a stream of unrelated commits.
//
//	measure -mews BINARY -tree SOURCE -dir WORK solo    each CLI does one task, in mews and in a local clone, and repairs each kind of conflict
//	measure -mews BINARY -tree SOURCE -dir WORK fleet   many do overlapping tasks: repaired in place, restarted, and on git worktrees
//	measure -mews BINARY -tree SOURCE -dir WORK shell SCRIPT   anything else, beside the same commits
//
// WORK keeps the cluster and the git repository, so only the first run has to load the tree.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/agents"
	"github.com/kestrel-works/mews/internal/verify/local"
)

var (
	mews    = flag.String("mews", "", "the mews `binary`")
	tree    = flag.String("tree", "", "a `directory` of source files")
	work    = flag.String("dir", "", "a `directory` for the cluster, the git repository and the agents")
	names   = flag.String("clis", "claude,codex,gemini,opencode", "the agents to run")
	commits = flag.Int("commits", 100, "unrelated commits a second")
	verbose = flag.Bool("v", false, "print what the model is told")

	repeats = flag.Int("repeats", 3, "solo: how often each task is timed")

	ways  = flag.String("ways", "repair,verify,restart,git", "fleet: the ways to land a task")
	size  = flag.Int("agents", 50, "fleet: how many run at once")
	tasks = flag.Int("tasks", 100, "fleet: how many tasks they share")
	think = flag.Duration("think", 4*time.Second, "fleet: the model's mean time for a turn")
	seed  = flag.Uint64("seed", 1, "fleet: chooses the tasks")
)

// top is where the cluster has the tree.
const top = "mono"

// A lab is the cluster and the git repository, each with the tree in it.
type lab struct {
	ctx    context.Context
	bin    string
	addr   string
	client *client.Client
	clis   []*agents.CLI
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() (err error) {
	l := &lab{ctx: context.Background()}
	measure := map[string]func() error{"solo": l.solo, "fleet": l.fleet, "shell": l.shellBesideCommits}[flag.Arg(0)]
	if measure == nil || !filepath.IsAbs(*mews) || !filepath.IsAbs(*tree) || !filepath.IsAbs(*work) {
		return errors.New("give -mews, -tree and -dir as absolute paths, and then solo, fleet or shell")
	}
	for _, cli := range agents.All {
		if slices.Contains(strings.Split(*names, ","), cli.Name) {
			l.clis = append(l.clis, cli)
		}
	}
	if l.bin, err = agents.Install(l.ctx); err != nil {
		return err
	} else if _, err = agents.Isolate(); err != nil {
		return err
	}
	cluster, err := local.Start(l.ctx, local.Options{Binary: *mews, Dir: filepath.Join(*work, "cluster")})
	if err != nil {
		return err
	}
	defer cluster.Close()
	l.addr = strings.Join(cluster.Addrs(), ",")
	if l.client, err = client.Dial(cluster.Addrs(), client.WithAuthor("another-agent")); err != nil {
		return err
	}
	if err := errors.Join(l.load(), os.RemoveAll(scratch()), os.MkdirAll(scratch(), 0o777)); err != nil {
		return err
	}
	return measure()
}

func scratch(names ...string) string { return filepath.Join(*work, "scratch", filepath.Join(names...)) }

func origin() string { return filepath.Join(*work, "origin.git") }

func (l *lab) load() error {
	_, err := l.shell(*work, `[ -e loaded ] && exit
		git init -q --bare -b main origin.git; export GIT_DIR=$PWD/origin.git
		git config gc.auto 0; git --work-tree="$1" add -A -f & "$2" import "$1" `+top+`; wait $!
		git --work-tree="$1" commit -qm "The tree"; git tag tree; git repack -adq --window=0; touch loaded`, *tree, *mews)
	return err
}

// environment is what an agent or a script needs to reach the cluster, and to commit to git.
func (l *lab) environment() []string {
	return []string{
		"MEWS_ADDR=" + l.addr, "MEWS_HOME=" + scratch("mews"),
		"GIT_AUTHOR_NAME=agent", "GIT_AUTHOR_EMAIL=agent@example.com", "GIT_COMMITTER_NAME=agent", "GIT_COMMITTER_EMAIL=agent@example.com",
	}
}

func (l *lab) shell(dir, script string, args ...string) (string, error) {
	cmd := exec.CommandContext(l.ctx, "bash", append([]string{"-ec", script, "measure"}, args...)...)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), l.environment()...)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%.60s: %w\n%s", script, err, out)
	}
	return string(out), err
}

func (l *lab) shellBesideCommits() error {
	stop, err := l.stir()
	if err != nil {
		return err
	}
	defer stop()
	out, err := l.shell(scratch(), flag.Arg(1))
	fmt.Print(out)
	return err
}

// megabytes is the disk that some directories take.
func (l *lab) megabytes(pattern string) (mb float64) {
	out, _ := l.shell(*work, "du -xskc "+pattern+" 2>/dev/null | tail -n 1")
	_, _ = fmt.Sscan(out, &mb)
	return mb / 1000
}

// start starts a CLI in a directory, or with none, under "mews run" with those flags.
func (l *lab) start(cli *agents.CLI, dir string, flags ...string) (*agents.Session, error) {
	home, err := os.MkdirTemp(scratch(), "home")
	if err != nil {
		return nil, err
	}
	opts := agents.Options{CLI: cli, Bin: l.bin, Home: home, Dir: dir, Env: l.environment()}
	if dir == "" {
		opts.Wrap = slices.Concat([]string{*mews, "run", "-C", top}, flags, []string{"--"})
	} else if cli == agents.Codex { // its sandbox would keep git from writing
		opts.Args = []string{"--sandbox", "danger-full-access"}
	}
	return agents.Start(l.ctx, opts)
}

package repair_test

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

const room = 4000

// A stage is a task in a real mount, whose harness the test plays. A program with "scan" for its last argument is a background scan.
type stage struct {
	*testing.T
	client *client.Client
	top    string // in the tree
	dir    string // the same, in the mount
	state  string // where the transaction is kept
	mount  *mount.Mount
	task   *repair.Task
}

func newStage(t *testing.T, c *client.Client) *stage {
	s := &stage{T: t, client: c, top: filepath.Base(t.Name()), state: filepath.Join(t.TempDir(), "txn")}
	s.theyWrite("a", "1\n", "b", "1\n", "d/c", "1\n")
	tx, err := c.BeginIn(t.Context(), s.state, client.Follow())
	s.must(err)
	root := t.TempDir()
	s.dir = filepath.Join(root, s.top)
	s.mount, err = mount.New(t.Context(), c, tx, root, mount.Options{
		Scratch: t.TempDir(), Cache: &mount.Cache{Dir: t.TempDir()},
		Scans: func(p mount.Process) bool { return p.Args[len(p.Args)-1] == "scan" },
	})
	s.must(err)
	t.Cleanup(func() { _ = s.mount.Close() })
	s.must(s.mount.AllowOwnUse())
	s.task = repair.New(c, s.mount, repair.Options{Dir: workspace.Path(s.top), Message: func() string { return "" }, Notef: t.Logf})
	for started := mount.Now(); mount.Now() == started; { // so that this process is older than the first call
		time.Sleep(time.Millisecond)
	}
	return s
}

func (s *stage) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func (s *stage) theyWrite(pathsAndTexts ...string) {
	s.must(s.client.Transact(s.Context(), func(_ context.Context, tx *client.Txn) error {
		for pair := range slices.Chunk(pathsAndTexts, 2) {
			s.must(tx.WriteFile(s.top+"/"+pair[0], []byte(pair[1]), 0o644))
		}
		return nil
	}))
}

func (s *stage) treeHolds(path, want string) {
	s.Helper()
	tx, err := s.client.Begin(s.Context())
	s.must(err)
	if got, _ := tx.ReadFile(s.top + "/" + path); string(got) != want {
		s.Fatalf("%s holds %q, want %q", path, got, want)
	}
}

func (s *stage) shell(script string) *exec.Cmd {
	return exec.Command("sh", "-ec", "cd "+s.dir+"\n"+script)
}

// call makes a tool call, which must succeed.
func (s *stage) call(script string) {
	s.Helper()
	s.must(s.task.Started(repair.Call{ID: "1", Command: script}))
	defer s.task.Shown("1")
	defer s.task.Finished("1")
	out, err := s.shell(script).CombinedOutput()
	if err != nil {
		s.Fatalf("%s: %v\n%s", script, err, out)
	}
}

// leaveRunning starts a program, and returns once it has done the first part. It does the rest when it is told to finish.
func (s *stage) leaveRunning(first, rest string) (finish func() error) {
	job := s.shell(first + "; echo; read _; " + rest)
	in, _ := job.StdinPipe()
	out, _ := job.StdoutPipe()
	s.must(job.Start())
	_, _ = out.Read(make([]byte, 1))
	return func() error { fmt.Fprintln(in); return job.Wait() }
}

func (s *stage) verifyWith(command string) {
	s.task.Verify, s.task.Run = command, func(context.Context, string) (string, bool, error) {
		out, err := s.shell(command).CombinedOutput()
		return string(out), err == nil, nil
	}
}

// told checks that a notice says all those things, or with none, that there is no notice.
func (s *stage) told(ask func(context.Context, int) (*repair.Notice, error), phrases ...string) *repair.Notice {
	s.Helper()
	n, err := ask(s.Context(), room)
	if s.must(err); (n == nil) != (len(phrases) == 0) || n != nil && len(n.Text) > room {
		s.Fatalf("want %q in %d bytes, got %+v", phrases, room, n)
	}
	for _, phrase := range phrases {
		if !strings.Contains(n.Text, phrase) {
			s.Fatalf("want %q in:\n%s", phrase, n.Text)
		}
	}
	return n
}

func (s *stage) hears(phrases ...string) { s.Helper(); s.task.Heard(s.told(s.task.News, phrases...)) }
func (s *stage) lands()                  { s.Helper(); s.told(s.task.Land) }

var tooLong = strings.Repeat("a line that makes the diff too long\n", 200)

var scripts = map[string]func(*stage){
	"a-notice-is-repeated-until-it-is-heard": func(s *stage) {
		s.call("cat a; echo mine > b")
		s.theyWrite("a", "2\n")
		s.told(s.task.News, "+2", "`cat a; echo mine > b`")
		s.call("! (echo blind > a)")
		s.task.Heard(s.told(s.task.Land, "+2", "not landed"))
		s.treeHolds("b", "1\n")
		s.lands()
		s.treeHolds("b", "mine\n")
	},
	"a-read-does-not-change-the-time-of-an-append-that-has-landed": func(s *stage) {
		s.call("mv d e; exec 3>> e/c; echo mine >&3; ls -l e/c")
		s.lands()
		s.call(`before=$(stat -c %y e/c); cat e/c; test "$(stat --cached=never -c %y e/c)" = "$before"`)
	},
	"a-new-directory-in-a-new-directory-is-relied-on-once-it-has-landed": func(s *stage) {
		s.call("mkdir n; mkdir -p n/listed n/tried; ls n/listed; test ! -e n/tried/two")
		s.lands()
		s.theyWrite("n/listed/two", "2\n", "n/tried/two", "2\n")
		s.hears("n/listed/two", "n/tried/two")
		s.call("ls n/listed | grep two; test -e n/tried/two")
	},
	"a-model-that-only-has-to-hear-is-not-let-go": func(s *stage) {
		s.call("cat a; echo mine > b")
		for i := range 5 {
			s.theyWrite("a", fmt.Sprintln(i+2))
			s.task.Heard(s.told(s.task.Land, fmt.Sprint("+", i+2)))
		}
		s.lands()
		s.treeHolds("b", "mine\n")
	},
	"an-old-notice-clears-no-later-change": func(s *stage) {
		s.call("cat a; echo mine > b")
		s.theyWrite("a", "2\n")
		old := s.told(s.task.News, "+2")
		s.theyWrite("a", "3\n", "b", "3\n")
		s.told(s.task.News, "+3")
		s.task.Heard(old)
		s.told(s.task.Land, "-1\n+3")
	},
	"nothing-moves-while-a-call-runs": func(s *stage) {
		s.must(s.task.Started(repair.Call{ID: "long", Command: "make"}))
		s.call("cat a")
		s.theyWrite("a", "2\n", "b", "2\n")
		s.told(s.task.News)
		s.call("grep 1 b")
		s.task.Idle()
		s.hears("+2")
	},
	"a-diff-that-does-not-fit-is-given-by-running-the-command-again": func(s *stage) {
		s.call("wc a")
		s.call("echo mine > b")
		s.theyWrite("a", tooLong)
		s.hears("Run `wc a` again")
		s.told(s.task.News)
		s.must(s.task.Started(repair.Call{ID: "denied", Command: "wc a"}))
		s.task.Finished("denied")
		s.task.Heard(s.told(s.task.Land, "Run `wc a` again"))
		s.call("wc a")
		s.hears("you have seen")
		s.lands()
	},
	"that-holds-across-a-retry-over-another-path": func(s *stage) {
		s.call("wc a d/c")
		s.call("echo mine > b")
		s.theyWrite("a", tooLong)
		s.hears("Run `wc a d/c` again")
		s.call("wc a d/c")
		s.theyWrite("d/c", "2\n")
		s.hears("+2", "you have seen")
		s.lands()
		s.treeHolds("b", "mine\n")
	},
	"but-not-if-the-same-path-has-changed-again": func(s *stage) {
		s.call("wc a d/c")
		s.call("echo mine > b")
		s.theyWrite("a", tooLong)
		s.hears("Run `wc a d/c` again")
		s.call("wc a d/c")
		s.theyWrite("a", tooLong+tooLong, "d/c", "2\n")
		s.hears("+2", "Run `wc a d/c` again")
		s.theyWrite("d/c", "3\n")
		s.hears("+3", "Run `wc a d/c` again")
		s.told(s.task.Land, "Run `wc a d/c` again")
	},
	"nor-if-that-command-followed-one-that-left-the-file-open": func(s *stage) {
		s.must(s.task.Started(repair.Call{ID: "job", Command: "job &"}))
		finish := s.leaveRunning("exec 3<a; wc a >/dev/null; wc a >/dev/null", "true")
		s.task.Finished("job")
		s.must(finish())
		s.call("echo mine > b")
		s.call("test -s a")
		s.theyWrite("a", tooLong)
		s.hears("`test -s a`")
	},
	"but-not-if-another-command-has-looked-at-the-file": func(s *stage) {
		s.call("wc a; wc a")
		s.call("test -s a")
		s.call("echo mine > b")
		s.theyWrite("a", tooLong)
		s.hears("`test -s a`")
		s.call("wc a; wc a")
		s.told(s.task.Land, "`test -s a`")
	},
	"a-program-left-running-cannot-write-what-it-knew": func(s *stage) {
		s.must(s.task.Started(repair.Call{ID: "job", Command: "job &"}))
		finish := s.leaveRunning("old=$(cat a)", `sh -c "echo $old > b" || echo $old > new`)
		s.task.Finished("job")
		s.theyWrite("a", "2\n")
		s.hears("+2")
		if finish() == nil {
			s.Fatal("it wrote")
		}
		s.call("grep 1 b; test ! -e new; cp a b")
		s.lands()
		s.treeHolds("b", "2\n")
	},
	"nor-after-a-retry-that-the-model-asks-for": func(s *stage) {
		s.must(s.task.Started(repair.Call{ID: "job", Command: "job &"}))
		finish := s.leaveRunning("old=$(cat a); sleep 0.02", "echo $old > b")
		s.task.Finished("job")
		s.theyWrite("a", "2\n")
		s.must(s.task.Started(repair.Call{ID: "retry", Command: "mews retry --show; cp a c"}))
		same := s.leaveRunning(":", "cp a c")
		tx, err := s.client.Resume(s.Context(), s.state, s.mount.Txn().ID())
		s.must(err)
		tx, _, err = tx.Retry()
		s.must(err)
		if s.must(cmp.Or(tx.Close(), same())); finish() == nil {
			s.Fatal("it wrote")
		}
	},
	"nor-while-the-work-is-verified": func(s *stage) {
		s.must(s.task.Started(repair.Call{ID: "job", Command: "job &"}))
		finish := s.leaveRunning("echo mine > b", `sh -c "echo late > b"`)
		later := s.leaveRunning(":", "echo later > b")
		s.task.Finished("job")
		s.task.Verify, s.task.Run = "check", func(context.Context, string) (string, bool, error) {
			err := s.shell("grep mine b > checked").Run()
			_ = finish()
			return "", err == nil, nil
		}
		s.lands()
		s.treeHolds("b", "mine\n")
		s.treeHolds("checked", "mine\n")
		s.must(later())
	},
	"another-conversation-may-not-go-on-across-a-retry": func(s *stage) {
		side := repair.Call{ID: "side", Conversation: "side", Command: "cat a"}
		s.must(s.task.Started(side))
		s.call("cat a")
		s.task.Finished("side")
		s.theyWrite("a", "2\n")
		s.hears("+2")
		if s.task.Started(side) == nil {
			s.Fatal("it went on")
		}
	},
	"after-a-commit-the-agent-still-relies-on-what-it-knows": func(s *stage) {
		s.call("cat a d/c; echo mine > b; mv d e; mkdir n; test ! -e n/x")
		s.lands()
		s.theyWrite("a", "2\n", "b", "2\n", "e/c", "2\n", "n/x", "2\n")
		s.hears("a: modified", "b: modified", "e/c: modified", "n/x: created")
		s.call("cat a b e/c n/x > all")
		s.lands()
		s.treeHolds("all", "2\n2\n2\n2\n")
	},
	"what-it-knows-is-not-left-to-verify": func(s *stage) {
		s.verifyWith("cat e/c; ls n")
		s.call("cat d/c; mv d e; mkdir n")
		s.lands()
		s.call("echo mine > b")
		s.lands()
		s.theyWrite("e/c", "2\n", "n/x", "2\n")
		s.hears("e/c: modified", "n/x: created")
	},
	"nor-is-a-directory-that-verify-entered-first": func(s *stage) {
		s.verifyWith("ls d; cat b | grep -x sure")
		s.call("echo unsure > b")
		s.task.Heard(s.told(s.task.Land, "fails"))
		s.call("if [ -d d ]; then echo sure > b; fi")
		s.must(s.client.Transact(s.Context(), func(_ context.Context, tx *client.Txn) error { return tx.RemoveAll(s.top + "/d") }))
		s.told(s.task.News, "d: deleted")
	},
	"unless-the-model-has-done-nothing-since": func(s *stage) {
		s.verifyWith("ls d; false")
		s.call("echo mine > b")
		s.task.Heard(s.told(s.task.Land, "fails"))
		s.must(s.client.Transact(s.Context(), func(_ context.Context, tx *client.Txn) error { return tx.RemoveAll(s.top + "/d") }))
		s.told(s.task.News)
	},
	"nor-is-what-the-same-command-read-elsewhere": func(s *stage) {
		s.verifyWith("cat c || true")
		s.must(s.task.Started(repair.Call{ID: "1", Command: s.task.Verify}))
		s.must(s.shell("cd d; cat c").Run())
		s.task.RanIn("1", s.dir+"/d")
		s.task.Finished("1")
		s.theyWrite("d/c", "2\n")
		s.hears("d/c: modified")
	},
	"a-program-keeps-its-new-working-directory-between-calls": func(s *stage) {
		s.must(s.task.Started(repair.Call{ID: "job", Command: "job &"}))
		finish := s.leaveRunning("mkdir n; cd n", "readlink /proc/self/cwd | grep -v deleted")
		s.task.Finished("job")
		s.must(finish())
	},
	"a-notice-names-paths-as-the-agent-does": func(s *stage) {
		s.call("ls d; grep -r 2 d || true")
		s.theyWrite("d/new", "2\n")
		if n := s.told(s.task.News, "you listed d", "Now d/new is"); strings.Contains(n.Text, s.top) {
			s.Fatal(n.Text)
		}
	},
	"a-harness-hides-no-look-of-a-later-call": func(s *stage) {
		s.mount.Agent = true
		s.call("echo mine > b")
		for range 2 { // after which the kernel may cache it
			_, err := os.Stat(s.dir + "/a")
			s.must(err)
		}
		s.call("test -s a")
		s.theyWrite("a", "2\n")
		s.hears("`test -s a`")
	},
	"an-abort-is-repaired-even-if-no-retry-followed-it": func(s *stage) {
		s.call("cat a; echo mine > b")
		s.theyWrite("a", "2\n")
		if _, err := s.mount.Txn().Commit(""); !mount.NeedsRetry(err) {
			s.Fatal(err)
		}
		s.hears("+2")
		s.lands()
		s.treeHolds("b", "mine\n")
	},
	"a-scan-is-not-relied-on-and-hides-no-later-read": func(s *stage) {
		const scan = `perl -e 'opendir D, "d"; readdir D; for (qw(a b d/c none later)) { open F, $_; <F>; stat }' scan`
		s.call(scan + "; " + scan)
		s.theyWrite("a", "22\n", "d/new", "", "none", "2\n")
		s.told(s.task.News)
		s.call("grep 22 a; grep 2 none; test -s b; test ! -e later; ls d | grep new")
		s.theyWrite("b", "2\n", "later", "2\n", "d/c", "2\n")
		if n := s.told(s.task.News, "b: modified", "later: created"); strings.Contains(n.Text, "d/c") {
			s.Fatal(n.Text)
		}
	},
}

func TestScripts(t *testing.T) {
	nodetest.NeedFUSE(t)
	c := nodetest.Start(t, nodetest.Options{}).Client()
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) { script(newStage(t, c)) })
	}
}

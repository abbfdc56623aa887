package differential

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/diff"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/internal/access/search"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

const turnsInARound = 80

// Here one mount lasts through retries, commits and runs of a verifying command, while others commit and a scan crawls it.
// Each step must do what it does on a plain directory that holds the transaction's view, whatever the kernel has cached.
// And while the agent is told of no change, what it has looked at must stay as it was.
func TestAMountIsRepairedInPlace(t *testing.T) {
	if nodetest.NeedFUSE(t); *faults {
		t.Skip("it has no use for faults")
	}
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1})
	tr := &trial{t: t, client: cluster.Client(), began: time.Now()}
	scratch, seen := t.TempDir(), map[string]int{}
	err := tr.equip(scratch, cluster.Addrs())
	for number := 1; err == nil && tr.wants(2*number); number++ {
		r := &round{trial: tr, number: number, dir: fmt.Sprint("tree", number), scratch: filepath.Join(scratch, "round")}
		a := &agent{round: r, dice: newDice(*seed, number, 0), ctx: t.Context(), seen: seen}
		if err = errors.Join(os.Mkdir(r.scratch, 0o755), a.work(), os.RemoveAll(r.scratch)); err != nil {
			t.Fatalf("round %d: %v\nThe turns so far:\n%s", number, err, &a.story)
		}
	}
	if t.Log(seen); err != nil || min(seen["notices"], seen["quiet advances"], seen["commits"], seen["failed verifies"]) == 0 {
		t.Errorf("that proves too little (%v)", err)
	}
}

// An agent takes random turns in one task.
type agent struct {
	*round
	dice  *dice
	ctx   context.Context
	mount *mount.Mount
	task  *repair.Task
	story strings.Builder
	seen  map[string]int

	// looked has the steps that have only looked, since its view last changed in a way that it knows of. They printed saw.
	looked program
	saw    string
	// verified is the view that the verifying command last left.
	verified tree
}

func (a *agent) root() string { return filepath.Join(a.scratch, "mount") }

func (a *agent) work() error {
	if err := errors.Join(os.Mkdir(a.root(), 0o755), os.WriteFile(a.nowFile(), []byte("0\n"), 0o644), a.client.Transact(a.ctx, func(ctx context.Context, tx *client.Txn) error {
		return errors.Join(a.plant(ctx, tx), tx.Remove(a.path(".gitignore"))) // so that the transaction's view is all that there is
	})); err != nil {
		return err
	}
	tx, err := a.client.BeginIn(a.ctx, filepath.Join(a.scratch, "txn"))
	if err != nil {
		return err
	}
	a.mount, err = mount.New(a.ctx, a.client, tx, a.root(), mount.Options{
		Scratch: filepath.Join(a.scratch, "scratch"), Cache: &mount.Cache{Dir: filepath.Join(a.scratch, "cache"), Bytes: 1 << 20},
		Scans: func(p mount.Process) bool { return p.Getenv("SCAN") != "" }, Search: search.Views(a.root(), func(error) {}),
	})
	if err != nil {
		return err
	}
	a.task = repair.New(a.client, a.mount, repair.Options{Verify: "verify", Run: a.verify, Message: func() string { return "" }, Notef: a.t.Logf})
	var scanning sync.WaitGroup
	ctx, stop := context.WithCancel(a.ctx)
	scanning.Go(func() {
		for a.number%2 == 0 && ctx.Err() == nil {
			_ = a.scan()
		}
	})
	turns := []func() error{a.look, a.look, a.look, a.change, a.change, a.scan, a.rival, a.rival, a.hear, a.hear, a.stop}
	for i := 0; i < turnsInARound && err == nil; i++ {
		err = turns[a.dice.IntN(len(turns))]()
	}
	stop()
	scanning.Wait()
	return errors.Join(err, a.mount.Close(), a.mount.Txn().Discard())
}

func (a *agent) view() (tree, error) {
	if err := a.mount.Flush(); err != nil {
		return nil, err
	}
	return a.treeIn(a.ctx, a.mount.Txn().Proxy().Unrelied())
}

// draw leaves out the steps that need more than the mount, or would make files local.
func (a *agent) draw(step func() string) *program {
	for {
		if s := step(); !slices.ContainsFunc([]string{"joined", "<rules>", "sleep", "read -r"}, func(word string) bool { return strings.Contains(s, word) }) {
			return &program{name: a.dice.name, steps: []string{a.dice.fill(s)}, stdin: "a line\n"}
		}
	}
}

func (a *agent) inMount(script string, env ...string) (string, error) {
	cmd := a.command(a.ctx, "sh", "-c", "cd "+filepath.Join(a.root(), a.path(""))+" || exit; "+script)
	cmd.Env, cmd.Stdin = append(append(cmd.Env, env...), "T="+a.scratch), strings.NewReader("a line\n")
	printed, err := cmd.Output()
	output, _, _ := lastAttempt(string(printed))
	return output, err
}

// do runs a program in the mount and on a plain directory, and compares the two.
func (a *agent) do(p *program) (output string, _ error) {
	a.seen["steps"]++
	fmt.Fprintln(&a.story, "$", p.steps[0])
	before, err := a.view()
	if err != nil {
		return "", err
	}
	plain, err := a.replay(a.ctx, p, before)
	if err != nil {
		return "", err
	} else if output, err = a.inMount(p.script()); err != nil {
		return "", err
	}
	after, err := a.view()
	if wrong := plain.differences(&run{program: p, output: output}, before, after); err == nil && wrong != "" {
		err = fmt.Errorf("it printed\n%s%s", indent(output), wrong)
	}
	return output, err
}

func (a *agent) call(p *program) (string, error) {
	if err := a.task.Started(repair.Call{ID: "call", Command: p.steps[0]}); err != nil {
		return "", err
	}
	defer a.task.Finished("call")
	return a.do(p)
}

func (a *agent) look() error {
	p := a.draw(func() string { return a.dice.pick(append(lookSteps, `test -d <dir> && echo there`)...) })
	output, err := a.call(p)
	a.looked.steps, a.saw = append(a.looked.steps, p.steps...), a.saw+output
	return err
}

func (a *agent) change() error {
	a.looked.steps, a.saw = nil, ""
	_, err := a.call(a.draw(func() string { return a.dice.pick(a.dice.step(), a.dice.step(), a.dice.pick(ruleSteps...)) }))
	return err
}

func (a *agent) scan() error {
	_, err := a.inMount("ls -lR; cat "+strings.Join(files, " ")+"; true", "SCAN=1")
	return err
}

// rival commits something. It may well fail, as when the path is gone, and that does no harm.
func (a *agent) rival() error {
	d := a.dice
	name, to, text := d.fill(d.pick("<file>", "<file>", "<dir>")), d.fill("<dir>"), []byte(d.pick("on\n", "off\n", d.fill("<text>\n")))
	op := d.pick("write", "write", "write", "append", "chmod", "remove", "replace", "mkdir", "rename")
	err := a.client.Transact(a.ctx, func(_ context.Context, tx *client.Txn) error {
		switch p := a.path(name); op {
		case "append":
			return tx.Append(p, text)
		case "chmod":
			return tx.Chmod(p, 0o755)
		case "remove":
			return tx.RemoveAll(p)
		case "replace":
			return errors.Join(tx.RemoveAll(p), tx.WriteFile(p+"/a", text, 0o644))
		case "mkdir":
			return tx.MkdirAll(p)
		case "rename":
			return tx.Rename(p, a.path(to))
		default:
			return tx.WriteFile(p, text, 0o644)
		}
	})
	if err == nil {
		fmt.Fprintf(&a.story, "a rival: %s %s (%s, %q)\n", op, name, to, text)
	}
	return nil
}

func (a *agent) hear() error {
	fmt.Fprintln(&a.story, "news")
	notice, err := a.task.News(a.ctx, 1<<20)
	if err != nil {
		return err
	}
	return a.heard(notice)
}

// heard gives up whatever a notice leaves to do. It must have shown every change but a binary file's.
func (a *agent) heard(notice *repair.Notice) error {
	if notice == nil {
		return a.nothingItSawHasChanged()
	}
	a.seen["notices"]++
	a.story.WriteString(indent(notice.Text + "\n"))
	a.task.Heard(notice)
	a.looked.steps, a.saw = nil, ""
	tx := a.mount.Txn()
	for _, c := range tx.Changes() {
		if c.SetAside {
			_ = tx.Drop(c.Path.String()) // it may have gone with another
		}
	}
	var unshown []client.View
	for _, account := range diff.Accounts(tx, tx.Ungiven()) {
		if text, _ := account.Diff(a.ctx, a.client, tx.Snapshot()); !strings.HasPrefix(text, "Binary files") {
			return fmt.Errorf("the notice had room for the change to %s, but did not show it:\n%s", account.Path, indent(text))
		}
		unshown = append(unshown, client.View{Kind: client.Diff, Path: account.Path})
	}
	return tx.Given(unshown...)
}

func (a *agent) nothingItSawHasChanged() error {
	now, err := a.view()
	if err != nil || len(a.looked.steps) == 0 {
		return err
	}
	a.seen["quiet advances"]++
	plain, err := a.replay(a.ctx, &a.looked, now)
	if err == nil && plain.output != a.saw {
		err = fmt.Errorf("it was told nothing, but %q printed\n%sand would now print\n%s", a.looked.steps, indent(a.saw), indent(plain.output))
	}
	return err
}

// stop lands the work, and checks that a failed verify has left nothing behind.
func (a *agent) stop() error {
	if err := a.hear(); err != nil {
		return err
	}
	before, err := a.view()
	if err != nil {
		return err
	}
	fmt.Fprintln(&a.story, "stop")
	a.looked.steps, a.saw, a.verified = nil, "", nil
	landed := a.task.Landed()
	notice, err := a.task.Land(a.ctx, 1<<20)
	if err != nil {
		return err
	}
	want, got := before, tree(nil)
	switch {
	case a.task.Landed() != landed:
		a.seen["commits"]++
		want = a.verified
		got, err = a.treeAt(a.ctx, a.task.Landed().At)
	case notice != nil:
		a.seen["failed verifies"]++
		got, err = a.view()
	default:
		return a.heard(notice)
	}
	if err == nil && !maps.Equal(got, want) {
		err = fmt.Errorf("the tree is\n%sand should be\n%s", indent(got.script()), indent(want.script()))
	}
	return err
}

func (a *agent) verify(context.Context, string) (_ string, ok bool, err error) {
	for range a.dice.IntN(4) {
		if _, err := a.do(a.draw(func() string { return a.dice.pick(a.dice.step(), a.dice.pick(lookSteps...), a.dice.pick(ruleSteps...)) })); err != nil {
			return "", false, err
		}
	}
	a.verified, err = a.view()
	ok = a.dice.oneIn(2)
	fmt.Fprintln(&a.story, "that was verify, and it says", ok)
	return "", ok, err
}

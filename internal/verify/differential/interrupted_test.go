package differential

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/access/mount"
)

// Each of these takes the tree from one state to the next, and in between has a file half written, or has changed nothing.
var wholeSteps = []string{
	`{ echo <text>; sleep 0.01; echo <text>; } > <file>`, `{ echo <text>; sleep 0.01; echo <text>; } > <file>`, `echo <text> > <file>`,
	`{ echo <text>; sleep 0.01; echo <text>; } >> <file>`, `test -f <file> && cp <same> <file>`, `mv -T <file> <file>`, `rm -f <file>`, `mkdir <dir>`,
	`exec 3> <file>; { sleep 0.02; echo <text> >&3; } & exec 3>&-; wait`,
	`for i in 1 2 3 4 5 6 7 8; do echo <text>; done > new`,
}

// rewriting writes the same again and again, and so opens its file at all sorts of short times after it has closed it.
const rewriting = `t=<text>; for gap in 10 30 60 100 150 250; do { echo $t; sleep 0.005; echo $t; } > <file>; while [ $((gap -= 1)) != 0 ]; do :; done; done`

// In each of these, one of several adds its lines to flag.
var lanes = []string{
	`for i in 1 2 3 4 5 6; do echo <text>-$i | joined append flag; done`,
	`for i in $(seq 40); do echo <text>-$i >> flag; sleep 0.002; done`,
	`for i in $(seq 40); do echo <text>-$i; sleep 0.002; done | tee -a flag > /dev/null`,
}

// Here a program does not have the mount to itself until it ends. What lands must still be a state that it would have been in on a plain directory.
func TestWhatLandsIsWholeWhateverComesBetween(t *testing.T) {
	tr := &trial{t: t, playRound: (*round).playInterrupted}
	if tr.start(); !t.Failed() && tr.tally.Committed < tr.tally.Programs/5 {
		t.Error("that proves too little: a fifth must commit")
	}
}

func (r *round) playInterrupted(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 4*hung)
	defer cancel()
	ways := []func(context.Context, *dice) (u *run, states []*program, _ error){
		r.commitAtAnyMoment, r.commitAtAnyMoment, r.commitAtAnyMoment, r.killAtAnyMoment, r.killAtAnyMoment, r.leaveAJob, r.shareAFile, r.retryUnderNewRules,
		r.commitUnawaited, r.commitUnawaited, r.leaveADetachedJob,
	}
	for i, way := range ways {
		if err := persist(ctx, func() error { return r.client.Transact(ctx, r.plant) }); err != nil {
			return err
		}
		before, err := r.presentTree(ctx)
		if err != nil {
			return err
		}
		u, states, err := way(ctx, newDice(*seed, r.number, i))
		if err != nil {
			return err
		} else if r.count(u); !u.landed() {
			continue
		} else if u.verdict.At != 0 { // a rival may have come first
			if before, err = r.treeAt(ctx, u.verdict.At-1); err != nil {
				return err
			}
		}
		if err := r.judgeStates(ctx, u, states, before); err != nil {
			return err
		}
	}
	return nil
}

// judgeStates wants the tree to be as one of the programs leaves a plain directory.
func (r *round) judgeStates(ctx context.Context, u *run, states []*program, before tree) (err error) {
	after, closest := before, ""
	if u.verdict.At != 0 {
		if after, err = r.treeAt(ctx, u.verdict.At); err != nil {
			return err
		}
	}
	for _, state := range states {
		plain, err := r.replay(ctx, state, before)
		if err != nil {
			return err
		}
		differences := plain.differences(&run{program: state, output: plain.output}, before, after)
		if differences == "" {
			return nil
		} else if closest == "" || len(differences) < len(closest) {
			closest = differences
		}
	}
	r.failf("what landed is no state that the program was in. At the closest, %s\n%s", closest, u.describe())
	return nil
}

func (d *dice) programOf(steps int, choices ...string) *program {
	p := &program{name: d.name, timeout: "30s"}
	if *faults {
		p.timeout = "1s"
	}
	for range steps {
		p.steps = append(p.steps, d.fill(d.pick(choices...)))
	}
	return p
}

func (p *program) with(steps ...string) *program {
	other := *p
	other.steps = steps
	return &other
}

func (r *round) commitAtAnyMoment(ctx context.Context, d *dice) (*run, []*program, error) {
	p := d.programOf(10, append(slices.Repeat([]string{rewriting}, len(wholeSteps)), wholeSteps...)...)
	p.inOneShell = true
	return r.interrupt(ctx, d, p, func(*exec.Cmd) {})
}

// commitUnawaited has the program ask for the commit, so that only the mount's hold on its writers keeps their files whole.
func (r *round) commitUnawaited(ctx context.Context, d *dice) (*run, []*program, error) {
	p := d.programOf(8, `t=<text>; for i in 1 2 3 4 5 6; do { echo $t; sleep 0.01; echo $t; } > <file>; sleep 0.002; done`)
	p.inOneShell, p.asksForCommit = true, true
	return r.interrupt(ctx, d, p, func(*exec.Cmd) {})
}

// commitHaltingly is the end of a pipeline. It is stopped again and again, so that the program has time to get between any two of its steps.
func (r *round) commitHaltingly(ctx context.Context, u *run, printed io.Reader, args ...string) string {
	var out strings.Builder
	cmd := r.command(ctx, binary, args...)
	cmd.Stdin, cmd.Stdout, cmd.Stderr = printed, &out, &u.stderr
	if cmd.Start() == nil {
		go func() {
			for i := 0; i < 200 && cmd.Process.Signal(syscall.SIGSTOP) == nil; i++ {
				time.Sleep(8 * time.Millisecond)
				_ = cmd.Process.Signal(syscall.SIGCONT)
				time.Sleep(time.Millisecond)
			}
		}()
		_ = cmd.Wait() // The exit code says it all.
	}
	u.exit = cmd.ProcessState.ExitCode()
	return out.String()
}

func (r *round) killAtAnyMoment(ctx context.Context, d *dice) (*run, []*program, error) {
	// A command of mews would outlast the mount, so its step first opens something there.
	p := d.programOf(10, append(wholeSteps, `true < flag && echo <text> | joined append flag`, `echo <text> > y.lock`, `echo '<rule>' > .gitignore`)...)
	if p.bendsRules = true; d.oneIn(2) {
		p.steps[0], p.steps[1] = `echo local > y.lock`, `echo '*.bak' > .gitignore`
	}
	return r.interrupt(ctx, d, p, func(mews *exec.Cmd) { _, _ = mews.Process.Kill(), mews.Wait() })
}

// retryUnderNewRules lets in a directory that was ignored, and in which a rival then commits.
func (r *round) retryUnderNewRules(ctx context.Context, d *dice) (*run, []*program, error) {
	p := d.programOf(2, wholeSteps...)
	p.steps = slices.Concat([]string{`echo out/ >> .gitignore`, d.fill(`mkdir -p out; echo <text> > out/mine`)}, p.steps, []string{`sed -i '/^out/d' .gitignore`})
	u := &run{program: p}
	return u, []*program{p}, r.inMount(ctx, u, func(_ *exec.Cmd, txn string, printed io.Reader) {
		_, _ = io.Copy(io.Discard, printed)
		rival := r.command(ctx, binary, "put", "--author", outsider, r.path(d.pick("out/theirs", "theirs")))
		_, _ = rival.Run(), r.mews(ctx, u, "--txn", txn, "retry", "--show")
	})
}

// interrupt does something while the program is at one of its steps, and then commits. The steps before that one must be there.
func (r *round) interrupt(ctx context.Context, d *dice, p *program, do func(mews *exec.Cmd)) (u *run, states []*program, _ error) {
	u, done := &run{program: p}, d.IntN(len(p.steps))
	if p.asksForCommit {
		done /= 4 // or it would end before so slow a commit had begun
	}
	for n := done; n <= len(p.steps); n++ {
		states = append(states, p.with(p.steps[:n]...))
	}
	return u, states, r.inMount(ctx, u, func(mews *exec.Cmd, _ string, printed io.Reader) {
		for lines, left := bufio.NewScanner(printed), 1+done; left > 0 && lines.Scan(); left-- { // one for the start, and one for each step
		}
		time.Sleep(time.Duration(d.IntN(15_000)) * time.Microsecond) // any moment will do
		do(mews)
	})
}

// inMount starts u's program in a mount, and commits as soon as meanwhile has returned.
func (r *round) inMount(ctx context.Context, u *run, meanwhile func(mews *exec.Cmd, txn string, printed io.Reader)) error {
	u.mounted = true
	scratch, err := os.MkdirTemp(r.scratch, u.name)
	txn := strings.TrimSpace(r.mews(ctx, u, "begin"))
	if err != nil || u.exit != 0 {
		return err
	}
	point := filepath.Join(scratch, "mount")
	// The shell is older than the mount, as a user's is.
	program := r.command(ctx, "sh", "-c", fmt.Sprintf("read -r _ && cd %s || exit; %s", filepath.Join(point, r.dir, workDir), u.script()))
	program.Env = append(program.Env, "MEWS_TXN="+txn, "T="+scratch)
	gate, err := program.StdinPipe()
	if err != nil {
		return err
	}
	printed, err := start(program)
	if err != nil {
		return err
	}
	defer func() { _, _ = gate.Close(), program.Wait() }()
	for started := mount.Now(); mount.Now() == started; {
		time.Sleep(time.Millisecond)
	}
	mews := r.command(ctx, binary, "--txn", txn, "--timeout", u.timeout, "mount", "--layer", "none", point)
	announcement, err := start(mews)
	if err != nil {
		return err
	}
	defer mount.Detach(point)
	defer func() { _, _ = mews.Process.Signal(syscall.SIGTERM), mews.Wait() }()
	if !bufio.NewScanner(announcement).Scan() {
		u.exit = 1
		return nil
	}
	_, _ = fmt.Fprintln(gate) // if it has died, it prints nothing
	_ = gate.Close()
	defer program.Wait() //nolint:errcheck // it may have lost its tree
	meanwhile(mews, txn, printed)
	out, commit := "", []string{"--txn", txn, "commit", "--json", "-m", u.name}
	if u.asksForCommit {
		out = r.commitHaltingly(ctx, u, printed, commit...)
	} else {
		out = r.mews(ctx, u, commit...)
	}
	if u.exit != 0 && u.exit != exitUnknown {
		return nil
	} else if err := json.Unmarshal([]byte(out), &u.verdict); err != nil || u.exit == 0 {
		return err
	}
	return r.askOutcome(ctx, u)
}

func start(cmd *exec.Cmd) (stdout io.Reader, err error) {
	if stdout, err = cmd.StdoutPipe(); err == nil {
		err = cmd.Start()
	}
	return stdout, err
}

// leaveAJob ends the command while a job has steps to go, some of them after a longer pause than mews waits for.
func (r *round) leaveAJob(ctx context.Context, d *dice) (*run, []*program, error) {
	p := d.programOf(6, wholeSteps...)
	job := func(pause string) string {
		return fmt.Sprintf("{ (%s); %s; echo last > last; } > /dev/null", strings.Join(p.steps, "); ("), pause)
	}
	u, err := r.run(ctx, p.with(job(d.pick(":", ":", "sleep 0.5", "sleep 4"))+" &"))
	return u, []*program{p.with(job(":"))}, err
}

// leaveADetachedJob leaves one that has a session of its own, as a daemon has, and that pauses before its first step.
func (r *round) leaveADetachedJob(ctx context.Context, d *dice) (*run, []*program, error) {
	p := d.programOf(3, wholeSteps...)
	job := fmt.Sprintf("{ (%s); } > /dev/null", strings.Join(p.steps, "); ("))
	u, err := r.run(ctx, p.with(fmt.Sprintf("setsid sh -c 'sleep %s; %s' > /dev/null &", d.pick("0", "0.5", "4"), strings.ReplaceAll(job, "'", `'\''`))))
	return u, []*program{p.with(job)}, err
}

// shareAFile has commands of mews and other programs add to one file at once. Their order is chance, so it ends by sorting that.
func (r *round) shareAFile(ctx context.Context, d *dice) (*run, []*program, error) {
	p := d.programOf(2, lanes...)
	p = p.with(d.fill(lanes[0])+" & "+strings.Join(p.steps, " & ")+" & wait", "sort -o flag flag")
	u, err := r.run(ctx, p)
	if err == nil && !u.landed() && !*faults {
		r.failf("it failed, and no fault explains that\n%s", u.describe())
	}
	return u, []*program{p}, err
}

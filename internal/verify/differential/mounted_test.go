package differential

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/workspace"
)

const exitConflict, exitUnknown = 75, 76

// hung is far longer than any fault lasts, with all the waiting that it can cause.
const hung = 5 * time.Minute

// A run is what came of one program in mews.
type run struct {
	*program
	exit     int
	attempts int
	output   string // of the last attempt
	stderr   bytes.Buffer
	verdict  verdict
	// The cluster had reached these before mews was started, and before the program ended. It had not passed the last when mews ended.
	started, finished, ended workspace.Timestamp
}

// A verdict is what mews prints with --json.
type verdict struct {
	Txn     string
	Outcome string
	At      workspace.Timestamp
}

func (u *run) landed() bool {
	return u.exit == 0 || u.exit == exitUnknown && u.verdict.Outcome == "committed"
}

func (r *round) run(ctx context.Context, p *program) (*run, error) {
	ctx, cancel := context.WithTimeout(ctx, hung)
	defer cancel()
	u := &run{program: p, started: r.reached()}
	scratch, err := os.MkdirTemp(r.scratch, p.name)
	if err != nil {
		return nil, err
	}
	if p.mounted {
		err = r.mountAndCommit(ctx, u, scratch)
	} else {
		err = r.mewsRun(ctx, u, scratch)
	}
	if err == nil && u.exit == exitUnknown {
		err = r.askOutcome(ctx, u)
	}
	if err == nil {
		u.ended, err = r.now(ctx)
	}
	if err = errors.Join(err, ctx.Err()); err != nil {
		return nil, fmt.Errorf("%w\n%s", err, u.describe())
	}
	return u, nil
}

func (r *round) askOutcome(ctx context.Context, u *run) error {
	return persist(ctx, func() error {
		out, err := r.command(ctx, binary, "outcome", "--json", u.verdict.Txn).Output()
		if json.Unmarshal(out, &u.verdict) == nil && u.verdict.Outcome != "unknown" {
			return nil
		}
		return fmt.Errorf("mews outcome printed %q: %w", out, err)
	})
}

func (p *program) runFlags(dir string) []string {
	flags := []string{"--follow=" + strconv.FormatBool(p.follow), "--retries", strconv.Itoa(p.retries)}
	if !p.inherits {
		flags = append(flags, "--layer", "none")
	}
	if p.chdir {
		flags = append(flags, "-C", dir)
	}
	return flags
}

func (r *round) mewsRun(ctx context.Context, u *run, scratch string) error {
	dir, script := path.Join(r.dir, workDir), u.script()
	if !u.chdir {
		script = "cd " + dir + " || exit; " + script
	}
	args := append([]string{"run", "--json", "--timeout", u.timeout, "-m", u.name}, u.runFlags(dir)...)
	rest, err := r.execute(r.command(ctx, binary, append(args, "--", "sh", "-c", script)...), u, scratch)
	if err == nil && (u.exit == 0 || u.exit == exitUnknown) {
		err = json.Unmarshal([]byte(rest), &u.verdict)
	}
	return err
}

// mountAndCommit is what a person does for an agent that stays up. Any step that fails gives the run its exit code.
func (r *round) mountAndCommit(ctx context.Context, u *run, scratch string) error {
	txn := strings.TrimSpace(r.mews(ctx, u, "begin", "--follow="+strconv.FormatBool(u.follow)))
	if u.exit != 0 {
		return nil
	}
	point := filepath.Join(scratch, "mount")
	mount := r.command(ctx, binary, "--txn", txn, "--timeout", u.timeout, "mount", point)
	var complaints bytes.Buffer
	mount.Stderr = &complaints
	announcement, err := mount.StdoutPipe()
	if err != nil {
		return err
	} else if err := mount.Start(); err != nil {
		return err
	}
	defer func() {
		_ = mount.Process.Signal(syscall.SIGTERM) // It has ended by itself if the transaction has.
		_ = mount.Wait()
		u.stderr.Write(complaints.Bytes())
	}()
	if !bufio.NewScanner(announcement).Scan() {
		u.exit = 1
		return nil
	}
	script := fmt.Sprintf("export MEWS_TXN=%s; cd %s || exit; %s", txn, filepath.Join(point, r.dir, workDir), u.script())
	if _, err := r.execute(r.command(ctx, "sh", "-c", script), u, scratch); err != nil || u.exit != 0 {
		return err
	}
	if out := r.mews(ctx, u, "--txn", txn, "commit", "--json", "-m", u.name); u.exit == 0 || u.exit == exitUnknown {
		return json.Unmarshal([]byte(out), &u.verdict)
	}
	return nil
}

func (r *round) mews(ctx context.Context, u *run, args ...string) string {
	cmd := r.command(ctx, binary, args...)
	cmd.Stderr = &u.stderr
	out, _ := cmd.Output() // The exit code says it all.
	u.exit = cmd.ProcessState.ExitCode()
	return string(out)
}

// execute runs a command that runs u's program, and returns what was printed after the program ended.
func (r *round) execute(cmd *exec.Cmd, u *run, scratch string) (rest string, err error) {
	stdout := &watcher{started: r.started}
	cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = append(cmd.Env, "T="+scratch), strings.NewReader(u.stdin), stdout, &u.stderr
	if u.stdinIsFile {
		name := filepath.Join(scratch, "stdin")
		if err := os.WriteFile(name, []byte(u.stdin), 0o644); err != nil {
			return "", err
		}
		file, err := os.Open(name)
		if err != nil {
			return "", err
		}
		defer file.Close()
		cmd.Stdin = file
	}
	if err := cmd.Run(); cmd.ProcessState == nil {
		return "", err
	}
	printed := stdout.printed.String()
	u.exit, u.attempts = cmd.ProcessState.ExitCode(), strings.Count(printed, startMark)
	u.output, u.finished, rest = lastAttempt(printed)
	return rest, nil
}

// lastAttempt takes apart what [program.script] prints.
func lastAttempt(printed string) (output string, finished workspace.Timestamp, rest string) {
	attempts := strings.Split(printed, startMark)
	output, rest, _ = strings.Cut(attempts[len(attempts)-1], endMark)
	now, rest, _ := strings.Cut(rest, "\n")
	at, _ := strconv.ParseUint(now, 10, 64)
	return output, workspace.Timestamp(at), rest
}

// A watcher keeps a program's output, and says when an attempt starts.
type watcher struct {
	printed bytes.Buffer
	started chan<- struct{}
}

func (w *watcher) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte(startMark)) {
		select {
		case w.started <- struct{}{}:
		default:
		}
	}
	return w.printed.Write(data)
}

func (r *round) command(ctx context.Context, name string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Env = append([]string{"MEWS_HOME=" + filepath.Join(r.scratch, "home"), "NOW=" + r.nowFile(), "DIR=" + r.path("")}, r.env...)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, 30*time.Second
	return cmd
}

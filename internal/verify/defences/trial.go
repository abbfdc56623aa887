package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
)

// A defence is something that the server does to keep a promise.
type defence struct {
	name string
	// In file, the text with must occur once. Replacing it by without takes the defence away.
	file, with, without string
	guard               guard
}

// A guard is a test, and what it says when it finds the harm that the defence prevents.
type guard struct {
	pkg, test string
	flags     []string
	says      string // a regular expression
}

type verdict string

const (
	caught verdict = "caught"
	missed verdict = "MISSED"
	// broken proves nothing either way: the build failed, or the test did for some other reason.
	broken verdict = "BROKEN"
)

func (d defence) try(ctx context.Context, root string) (_ verdict, detail string) {
	scratch, err := os.MkdirTemp("", "mews-defence-")
	if err != nil {
		return broken, err.Error()
	}
	defer os.RemoveAll(scratch)
	binary, err := d.build(ctx, root, scratch)
	if err != nil {
		return broken, err.Error()
	}
	output, passed := d.guard.run(ctx, binary, root, scratch)
	return d.guard.judge(output, passed)
}

// run stops the test as soon as it has found the harm. A failure of another kind
// does not stop it: a node that crashes is not yet a wrong answer.
func (g guard) run(ctx context.Context, binary, root, scratch string) (output string, passed bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	test := exec.CommandContext(ctx, binary, append([]string{"-test.run=^" + g.test + "$", "-test.v", "-test.timeout=1h"}, g.flags...)...)
	test.Dir, test.Env = filepath.Join(root, g.pkg), append(os.Environ(), "TMPDIR="+scratch)
	// A mews that the test builds for itself lacks the defence too.
	test.Env = append(test.Env, "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+filepath.Join(scratch, "overlay.json"))
	test.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // it has processes of its own
	test.Cancel = func() error { return syscall.Kill(-test.Process.Pid, syscall.SIGKILL) }
	w := &watcher{says: regexp.MustCompile(g.says), found: stop}
	test.Stdout, test.Stderr = w, w
	err := test.Run()
	return string(w.output), err == nil
}

// A watcher keeps a test's output, and looks through its whole lines as they come.
type watcher struct {
	says   *regexp.Regexp
	found  func()
	output []byte
	seen   int
}

func (w *watcher) Write(b []byte) (int, error) {
	w.output = append(w.output, b...)
	whole := bytes.LastIndexByte(w.output, '\n') + 1
	if w.says.Match(w.output[w.seen:whole]) {
		w.found()
	}
	w.seen = whole
	return len(b), nil
}

// build compiles the guard's package without the defence.
func (d defence) build(ctx context.Context, root, scratch string) (binary string, err error) {
	source, err := d.removed(root)
	if err != nil {
		return "", err
	}
	binary, patched, overlay := filepath.Join(scratch, "test"), filepath.Join(scratch, "patched.go"), filepath.Join(scratch, "overlay.json")
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{filepath.Join(root, d.file): patched}})
	if err := errors.Join(err, os.WriteFile(patched, []byte(source), 0o600), os.WriteFile(overlay, replace, 0o600)); err != nil {
		return "", err
	}
	compile := exec.CommandContext(ctx, "go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", binary, "./"+d.guard.pkg)
	compile.Dir = root
	if output, err := compile.CombinedOutput(); err != nil {
		return "", fmt.Errorf("it does not build: %w\n%s", err, output)
	}
	return binary, nil
}

// removed is the file without the defence.
func (d defence) removed(root string) (string, error) {
	source, err := os.ReadFile(filepath.Join(root, d.file))
	if err != nil {
		return "", err
	}
	if n := strings.Count(string(source), d.with); n != 1 {
		return "", fmt.Errorf("%s has %q %d times, not once; update internal/verify/defences to match the code", d.file, d.with, n)
	}
	return strings.Replace(string(source), d.with, d.without, 1), nil
}

var failedSeed = regexp.MustCompile(`seed \d+ failed`)

func (g guard) judge(output string, passed bool) (_ verdict, detail string) {
	const shown = 4 << 10
	if passed {
		return missed, g.test + " passes without it"
	}
	at := regexp.MustCompile(g.says).FindStringIndex(output)
	if at == nil {
		return broken, fmt.Sprintf("%s failed without saying %q:\n%s", g.test, g.says, output[max(0, len(output)-shown):])
	}
	who := g.test
	if seeds := failedSeed.FindAllString(output[:at[0]], -1); len(seeds) > 0 {
		who = "simulated " + seeds[len(seeds)-1]
	}
	return caught, who + ": " + output[at[0]:at[1]]
}

func moduleRoot() (string, error) {
	dir, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil || len(dir) < 2 {
		return "", errors.New("run this inside a checkout of mews")
	}
	return strings.TrimSpace(string(dir)), nil
}

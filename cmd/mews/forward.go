package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// A harness's sandbox may leave a program no sockets, and nowhere to write. So under "mews run" these commands are carried
// out by the process that holds the mount. None touches a local file. For those that stage changes, see forward_write.go.
var forwarded = []string{"cat", "stat", "ls", "peek", "grep", "glob", "diff", "check", "retry", "drop", "reads"}

type forwardRequest struct {
	Txn   string
	Args  [][]byte
	Input []byte
}

var errNotOurs = workspace.Errorf(workspace.Exist, "the mount has another transaction")

// forward returns false if the command has to be carried out here.
func (a *app) forward(ctx context.Context, args []string) (exit int, ok bool) {
	root := os.Getenv("MEWS_ROOT")
	if !mayForward(args) || (root == "" || a.txn == "") && !isSearch(args) {
		return 0, false
	}
	request := forwardRequest{Txn: a.txn}
	if staging[args[0]] > 0 {
		var err error
		if !a.sandboxed() || slices.Contains(args, "--help") {
			return 0, false
		} else if request.Input, err = a.forwardedInput(ctx, args[0]); err != nil {
			a.notef("mews: %v", err)
			return exitError, true
		}
		a.stdin = bytes.NewReader(request.Input) // in case it is not for this mount
	}
	for _, arg := range args {
		request.Args = append(request.Args, []byte(arg))
	}
	out := &forwardedPrinter{app: a, raw: args[0] == "cat" || args[0] == "peek"}
	err := control.Call(".", "mews", request, out)
	if errors.Is(err, control.ErrNotMounted) && root != "" && a.txn != "" {
		err = control.Call(root, "mews", request, out)
	}
	switch {
	case out.exit != nil:
		return *out.exit, true
	case !out.began:
		return 0, false
	}
	a.notef("mews: %v", err)
	return exitError, true
}

// isSearch reports a command that belongs to whichever mount it is run in, unless another transaction has been named.
func isSearch(args []string) bool { return args[0] == "grep" || args[0] == "glob" }

// printsTree is for a command that has not been forwarded. Its flags may come first, so any word counts.
func printsTree(p mount.Process) bool {
	return slices.ContainsFunc(p.Args, func(arg string) bool {
		return slices.Contains([]string{"cat", "stat", "ls", "peek", "grep", "glob", "diff"}, arg)
	})
}

func mayForward(args []string) bool {
	elsewhere := func(arg string) bool {
		name, _, _ := strings.Cut(arg, "=")
		return slices.Contains([]string{"--addr", "--txn", "--token", "--home"}, name)
	}
	return len(args) > 0 && (slices.Contains(forwarded, args[0]) || staging[args[0]] > 0) && !slices.ContainsFunc(args, elsewhere)
}

// Each write of a forwarded command comes whole, after a byte that says what it is.
const (
	toStdout = iota
	toStderr
	toExit
)

type forwardedPrinter struct {
	*app
	raw, began bool
	exit       *int
}

func (p *forwardedPrinter) Write(frame []byte) (_ int, err error) {
	switch p.began = true; {
	case frame[0] == toExit:
		p.exit = new(int(frame[1]))
	case frame[0] == toStderr:
		_, err = p.stderr.Write(frame[1:])
	case p.raw:
		_, err = exact(p.stdout).Write(frame[1:])
	default:
		_, err = p.stdout.Write(frame[1:])
	}
	return len(frame), err
}

// serveForwarded carries out the commands of the programs in the mount at dir.
func (a *app) serveForwarded(m *mount.Mount, dir string) {
	current := m.Txn
	serveFence(m)
	serveLocal(m)
	control.Handle(m.Control, "mews", func(ctx context.Context, from control.Caller, request forwardRequest, reply io.Writer) error {
		var args []string
		for _, arg := range request.Args {
			args = append(args, string(arg))
		}
		request.Txn = cmp.Or(request.Txn, current().ID().String())
		if id, err := workspace.ParseTxnID(request.Txn); err != nil || !current().Proxy().Answers(id) || !mayForward(args) {
			return errNotOurs
		}
		inner := &app{stdin: bytes.NewReader(request.Input), stdout: control.Tagged(reply, toStdout), stderr: control.Tagged(reply, toStderr), conn: a.conn, place: place{dir, from.Dir}}
		task := a.running.Load()
		if inner.unheard = task != nil && task.Aside(); inner.unheard && (args[0] == "retry" || args[0] == "drop") {
			inner.notef("mews: a subagent is running a command, and only the main conversation can deal with conflicts; leave them to it")
			_, err := reply.Write([]byte{toExit, exitError})
			return err
		}
		if task != nil && m.Agent {
			inner.task, inner.printed = task, new(printedText)
			inner.stdout = io.MultiWriter(inner.stdout, inner.printed)
		}
		inner.mayChange, inner.forwardedTo = inner.mayChangeFor(m, from.PID, dir), m
		root := rootCommand(inner)
		inner.addr, inner.txn, inner.token, inner.home = a.addr, request.Txn, a.token, a.home
		inner.command, inner.listener = "mews "+strings.Join(args, " "), m.Listener(from.PID)
		root.SetArgs(args)
		root.SetOut(inner.stdout)
		root.SetErr(inner.stderr)
		exit := inner.execute(ctx, root)
		if exit == int(exitDeclined) {
			return nil
		}
		_, err := reply.Write([]byte{toExit, byte(exit)})
		return err
	})
}

// give clears the conflicts whose changes a command has printed. Under an agent that takes evidence that the model
// has had the output, which only the mount's process can get. Output that is for a subagent clears nothing.
func (a *app) give(tx *client.Txn, views ...client.View) error {
	switch {
	case a.unheard:
	case a.task == nil && !tx.Proxy().HasAgent():
		return tx.Given(views...)
	case a.task != nil && !a.printed.tooLong && len(tx.Ungiven(views...)) < len(tx.Ungiven()):
		a.notef("%s", a.task.Printed(tx, string(a.printed.text), views))
	}
	return nil
}

type printedText struct {
	text    []byte
	tooLong bool
}

func (p *printedText) Write(data []byte) (int, error) {
	if p.tooLong = p.tooLong || len(p.text)+len(data) > 256<<10; !p.tooLong {
		p.text = append(p.text, data...)
	}
	return len(data), nil
}

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"

	"github.com/kestrel-works/mews/internal/access/control"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/workspace"
)

// Only a mount knows of ignored files and hard links, and a change that is staged behind its back would destroy the first and part the second.
// So in a run, rm and append ask it first, and where there are any, append goes through it as any program would, and rm refuses.
// mv does not, since a move through the mount commits the files that no rule matches at their new paths.

// exitDeclined ends a forwarded command that has printed nothing, and has to be carried out by its caller, since a process may not enter its own mount.
const exitDeclined passedExit = -1

type localRequest struct {
	Txn     workspace.TxnID
	Command string
	Paths   [][]byte
}

type localReply struct {
	Txn     workspace.TxnID // the mount's present one
	Ignored bool            // the first path is that of a local file or link
}

// needsMount reports whether a command has to go through the mount.
func needsMount(m *mount.Mount, command string, paths []workspace.Path) bool {
	switch {
	case m.Ended() || len(paths) != staging[command]:
		return false
	case command == "swap":
		return m.IsLocalFile(paths[0]) || m.IsLocalLink(paths[0])
	case command == "append":
		return m.IsLocalFile(paths[0]) || m.IsHardLinked(paths[0])
	}
	return command == "rm" && m.HoldsLocal(paths[0])
}

func serveLocal(m *mount.Mount) {
	control.Handle(m.Control, "local", func(_ context.Context, _ control.Caller, request localRequest, reply io.Writer) error {
		var paths []workspace.Path
		for _, name := range request.Paths {
			p, err := workspace.ParsePath(string(name))
			if err != nil {
				return err
			}
			paths = append(paths, p)
		}
		if !m.Txn().Proxy().Answers(request.Txn) || !needsMount(m, request.Command, paths) {
			return nil
		}
		return json.NewEncoder(reply).Encode(localReply{m.Txn().ID(), m.IsLocalFile(paths[0]) || m.IsLocalLink(paths[0])})
	})
}

// throughMount calls change with the command's paths as they are in the mount of a run, if that is needed. If not, it returns false.
func (a *app) throughMount(command string, change func(names []string) error) (bool, error) {
	if a.forwardedTo != nil {
		if needsMount(a.forwardedTo, command, a.changing) {
			return true, exitDeclined
		}
		return false, nil
	}
	root := os.Getenv("MEWS_ROOT")
	id, err := a.txnID()
	if root == "" || err != nil {
		return false, nil
	}
	request, names := localRequest{Txn: id, Command: command}, []string{}
	for _, p := range a.changing {
		request.Paths, names = append(request.Paths, []byte(p)), append(names, filepath.Join(root, string(p)))
	}
	var out bytes.Buffer
	var reply localReply
	if control.Call(root, "local", request, &out) != nil || json.Unmarshal(out.Bytes(), &reply) != nil {
		return false, nil
	} else if err := a.checkFence(reply.Txn); err != nil {
		return true, a.reportFailure(reply.Txn, err)
	} else if err := change(names); err != nil {
		return true, a.reportFailure(reply.Txn, err)
	}
	if reply.Ignored {
		a.notef("mews: %s is an ignored file of this mount, so it stays here, and does not land", a.changing[0])
	}
	if !a.json {
		return true, nil
	}
	return true, a.done(a.reportVerdict(verdict{Txn: reply.Txn, Outcome: "open"}))
}

// localFiles returns a function that asks the mount of a run whether it has a local file at a path. Outside a run it is nil.
func localFiles(id workspace.TxnID) func(workspace.Path) bool {
	root := os.Getenv("MEWS_ROOT")
	if root == "" || id == (workspace.TxnID{}) {
		return nil
	}
	return func(p workspace.Path) bool {
		var out bytes.Buffer
		var reply localReply
		request := localRequest{Txn: id, Command: "swap", Paths: [][]byte{[]byte(p)}}
		return control.Call(root, "local", request, &out) == nil && json.Unmarshal(out.Bytes(), &reply) == nil && reply.Ignored
	}
}

func appendToFile(name string, data []byte) error {
	file, err := os.OpenFile(name, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Close())
}

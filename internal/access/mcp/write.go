package mcp

import (
	"cmp"
	"errors"
	"io/fs"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

type writeArgs struct {
	Path    string `json:"path"`
	Content string `json:"content"`
}

func (s *session) write(tx *client.Txn, args writeArgs) (*reply, error) {
	p, info, err := s.target(tx, args.Path)
	if err != nil {
		return nil, err
	} else if refusal := s.stale(p, info, true); refusal != nil {
		return refusal, nil
	} else if err := tx.WriteFile(p.String(), []byte(args.Content), 0o644); err != nil {
		return nil, err
	}
	r := say("Wrote %s.", args.Path)
	r.sightings, err = sight(tx, p, true, wasWritten)
	return r, err
}

// target looks at a path that is about to be changed, which relies on no more than the
// change will. Where there is nothing, the info is nil.
func (s *session) target(tx *client.Txn, name string) (workspace.Path, fs.FileInfo, error) {
	p, err := s.root.parse(name)
	if err != nil {
		return "", nil, err
	}
	info, err := tx.Lstat(p.String())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return p, nil, s.refuseLocal(p)
	case err == nil && info.Mode()&fs.ModeSymlink != 0:
		link, err := tx.ReadLink(p.String())
		return "", nil, cmp.Or[error](err, workspace.Errorf(workspace.Invalid, "%s is a symbolic link to %q; name the file itself", name, link))
	}
	return p, info, err
}

// refuseLocal keeps a change from taking the place of an ignored file, which no tool can show.
func (s *session) refuseLocal(p workspace.Path) error {
	if s.isLocal == nil || !s.isLocal(p) {
		return nil
	}
	return workspace.Errorf(workspace.Invalid, "%s is an ignored file of this task's mount, which these tools cannot reach; read or change it with a shell", s.root.show(string(p)))
}

func (s *session) mkdir(tx *client.Txn, args pathArgs) (*reply, error) {
	p, err := s.root.parse(args.Path)
	if err == nil {
		err = tx.MkdirAll(p.String())
	}
	return say("The directory %s is there.", args.Path), err
}

type moveArgs struct {
	Source      string `json:"source"`
	Destination string `json:"destination"`
}

func (s *session) move(tx *client.Txn, args moveArgs) (*reply, error) {
	from, err := s.root.parse(args.Source)
	if err != nil {
		return nil, err
	}
	to, taken, err := s.target(tx, args.Destination)
	if err != nil {
		return nil, err
	} else if taken != nil {
		return nil, workspace.Errorf(workspace.Exist, "%s already exists; give the whole new path, which must be free", args.Destination)
	}
	if err := tx.Rename(from.String(), to.String()); err != nil {
		return nil, err
	}
	r := say("Moved %s to %s.", args.Source, args.Destination)
	r.sightings, r.from, r.to = s.moved(from, to), from, to
	return r, nil
}

func (s *session) append(tx *client.Txn, args writeArgs) (*reply, error) {
	r := say("Appended to %s.", args.Path)
	p, err := s.root.parse(args.Path)
	if err == nil {
		r.sightings, err = s.patch(tx, p, func() error {
			return s.notingPatch(p, func() error { return tx.Append(p.String(), []byte(args.Content)) })
		})
	}
	return r, err
}

type swapArgs struct {
	Path string `json:"path"`
	replacement
}

func (s *session) swap(tx *client.Txn, args swapArgs) (*reply, error) {
	r := say("Swapped the text in %s.", args.Path)
	if s.txn != nil {
		r = say("Staged a swap in %s. Whether the text is there is settled at commit.", args.Path)
	}
	p, err := s.root.parse(args.Path)
	if err == nil {
		r.sightings, err = s.patch(tx, p, func() error {
			return s.notingPatch(p, func() error { return tx.Swap(p.String(), []byte(args.Old), []byte(args.New)) })
		})
	}
	return r, err
}

package trace

import "github.com/kestrel-works/mews/workspace"

// A Txn is a transaction on whatever store a trace is played against. Finding
// nothing, or the wrong kind of thing, is an answer; an error ends the attempt.
type Txn interface {
	Read(p workspace.Path) (workspace.Kind, error)
	Stat(p workspace.Path) (workspace.Kind, error)
	List(p workspace.Path, deep bool) error

	// Write and Rename make missing parents, and do nothing if a file is in the way.
	Write(p workspace.Path, size int64) error
	Rename(from, to workspace.Path) error
	Remove(p workspace.Path) error

	// Append makes a missing file. Claim does nothing if there is no such row.
	Append(p workspace.Path, size int64) error
	Claim(p workspace.Path, row int64) error
}

// Do takes the step in tx. If its path is missing or its target exists, it has
// observed that and does nothing else. Thinking is left to the caller, who owns the clock.
func (s Step) Do(tx Txn) (err error) {
	var found workspace.Kind
	switch s.Op {
	case Read:
		_, err = tx.Read(s.Path)
	case Stat:
		_, err = tx.Stat(s.Path)
	case List, Walk:
		err = tx.List(s.Path, s.Op == Walk)
	case Edit:
		if found, err = tx.Read(s.Path); err == nil && found == workspace.File {
			err = tx.Write(s.Path, s.Size)
		}
	case Create:
		if found, err = tx.Stat(s.Path); err == nil && found == workspace.None {
			err = tx.Write(s.Path, s.Size)
		}
	case Delete:
		if found, err = tx.Stat(s.Path); err == nil && found != workspace.None {
			err = tx.Remove(s.Path)
		}
	case Rename:
		err = rename(tx, s.Path, s.To)
	case Append:
		err = tx.Append(s.Path, s.Size)
	case Claim:
		err = tx.Claim(s.Path, s.Row)
	}
	return err
}

func rename(tx Txn, from, to workspace.Path) error {
	if found, err := tx.Stat(from); err != nil || found == workspace.None {
		return err
	}
	if found, err := tx.Stat(to); err != nil || found != workspace.None || from.Contains(to) {
		return err
	}
	return tx.Rename(from, to)
}

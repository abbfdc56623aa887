package client

import (
	"cmp"
	"errors"
	"io/fs"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// inlineBudget is how much content a transaction holds for its commit to carry.
// Past it even small files go ahead as chunks, so that any number fit one request.
const inlineBudget = 32 << 20

// WriteFile sets the content of a file, and makes its missing parents. Of perm only
// the executable bit counts, and, as with os.WriteFile, only if the file is new.
// A symbolic link at name is replaced.
func (t *Txn) WriteFile(name string, data []byte, perm fs.FileMode) error {
	w, err := t.create(name, perm)
	if err != nil {
		return err
	}
	_, _ = w.Write(data) // Close reports its error
	return w.Close()
}

// WriteContent is like [Txn.WriteFile] for content from [Client.Upload] or
// [Txn.Scan], except that perm always sets the executable bit.
func (t *Txn) WriteContent(name string, content *api.Content, perm fs.FileMode) error {
	p, err := parseName("write", name)
	if err != nil {
		return err
	}
	content = cloneContent(content)
	if err := checkContent(content); err != nil {
		return failed("write", p, err)
	}
	return failed("write", p, t.put(p, content, perm, false))
}

func checkContent(c *api.Content) error {
	if len(c.Data) > workspace.MaxInlineBytes {
		return workspace.Errorf(workspace.TooLarge,
			"%d bytes of inline content are over the limit of %d; use Upload", len(c.Data), workspace.MaxInlineBytes)
	}
	if c.Len() > workspace.MaxFileBytes {
		return errFileTooLarge
	}
	return nil
}

// put takes over content.
func (t *Txn) put(p workspace.Path, content *api.Content, perm fs.FileMode, keepMode bool) error {
	c, err := t.newPut(p, content, perm)
	if err != nil {
		return err
	}
	return t.stage(func(pl *plan) error { return pl.put(c, keepMode) })
}

// newPut uploads inline content for which the budget has no room.
func (t *Txn) newPut(p workspace.Path, content *api.Content, perm fs.FileMode) (Change, error) {
	t.mu.Lock()
	full := t.draft.inline+len(content.Data) > inlineBudget
	t.mu.Unlock()
	if full && len(content.Data) > 0 {
		hash, err := t.client.putChunk(t.ctx, content.Data)
		if err != nil {
			return Change{}, err
		}
		content = &api.Content{Chunks: append(content.Chunks, &api.Chunk{Hash: hash, Size: uint32(len(content.Data))})}
	}
	return Change{Path: p, Op: Put, Kind: workspace.File, Content: content, Executable: isExecutable(perm)}, nil
}

func isExecutable(perm fs.FileMode) bool { return perm&0o111 != 0 }

// Chmod sets or clears the executable bit of a file, by reading it and writing it
// back. A directory has no such bit, and is left as it is.
func (t *Txn) Chmod(name string, perm fs.FileMode) error {
	p, err := parseName("chmod", name)
	if err != nil {
		return err
	}
	for err = errOvertaken; errors.Is(err, errOvertaken); {
		err = t.chmod(p, perm)
	}
	return failed("chmod", p, err)
}

var errOvertaken = errors.New("another goroutine or process staged a change to the file meanwhile")

func (t *Txn) chmod(p workspace.Path, perm fs.FileMode) error {
	at, err := t.find(p)
	if err != nil {
		return err
	}
	it, err := t.readAt(at, true)
	switch {
	case err != nil:
		return err
	case kindOf(it.entry) == workspace.Symlink:
		return workspace.Errorf(workspace.Invalid, "a symbolic link has no mode; name its target")
	case kindOf(it.entry) == workspace.Dir || it.entry.Executable == isExecutable(perm):
		return nil
	}
	c, err := t.newPut(p, cmp.Or(it.content, &api.Content{}), perm)
	if err != nil {
		return err
	}
	return t.stage(func(pl *plan) error {
		if pl.staged.find(p) != at {
			return errOvertaken
		}
		return pl.put(c, false)
	})
}

// Symlink makes name a symbolic link to target, and makes its missing parents.
func (t *Txn) Symlink(target, name string) error {
	return t.change("symlink", name, func(pl *plan, p workspace.Path) error {
		if target == "" || strings.IndexByte(target, 0) >= 0 {
			return workspace.Errorf(workspace.Invalid, "a link's target cannot be empty or contain a NUL byte")
		}
		if err := workspace.Path(target).CheckLength(); err != nil {
			return err
		}
		return pl.put(Change{Path: p, Op: Symlink, Kind: workspace.Symlink, Content: &api.Content{Data: []byte(target)}}, false)
	})
}

// Mkdir makes a directory that must be new, and its missing parents.
// Of two transactions that make the same one, the second to commit aborts.
func (t *Txn) Mkdir(name string) error { return t.change("mkdir", name, (*plan).mkdir) }

// MkdirAll sees to it that a directory exists. Others may do the same without conflict.
func (t *Txn) MkdirAll(name string) error { return t.change("mkdir", name, (*plan).makeDirs) }

// Remove removes a file, a symbolic link or an empty directory.
func (t *Txn) Remove(name string) error {
	return t.change("remove", name, func(pl *plan, p workspace.Path) error { return pl.remove(p, false) })
}

// RemoveAll removes name and all that is under it. If nothing is there, it only notes that.
func (t *Txn) RemoveAll(name string) error {
	return t.change("remove", name, func(pl *plan, p workspace.Path) error { return pl.remove(p, true) })
}

// Rename moves a file or a whole directory, and makes the target's missing parents.
// A file replaces a file or a link, but a directory neither replaces nor is replaced.
func (t *Txn) Rename(from, to string) error {
	target, err := parseName("rename", to)
	if err != nil {
		return err
	}
	return t.change("rename", from, func(pl *plan, p workspace.Path) error { return pl.rename(p, target) })
}

func (t *Txn) change(op, name string, work func(*plan, workspace.Path) error) error {
	p, err := parseName(op, name)
	if err != nil {
		return err
	}
	return failed(op, p, t.stage(func(pl *plan) error { return work(pl, p) }))
}

// stage runs a plan, fetching what it needs outside the lock, until it has an answer.
func (t *Txn) stage(work func(*plan) error) error {
	for {
		err := t.locked(func() error { return t.carryOut(work) })
		missing, ok := errors.AsType[*need](err)
		if !ok {
			return err
		}
		if err := t.learn(missing); err != nil {
			return err
		}
	}
}

func (t *Txn) carryOut(work func(*plan) error) error {
	if t.draft.sends > 0 {
		return workspace.Errorf(workspace.Invalid, "transaction %s has been sent to commit and takes no more changes; begin a new one", t.id)
	}
	pl := plan{staged: &t.draft.overlay, facts: &t.facts, edit: edit{at: t.snapshot}}
	err := work(&pl)
	if _, ok := errors.AsType[*need](err); ok {
		return err
	}
	if err == nil {
		err = t.draft.admits(pl.edit)
	}
	if err != nil || len(pl.edit.set) == 0 {
		return cmp.Or(t.observe(pl.saw...), err)
	}
	return t.record(pl.edit)
}

func (t *Txn) learn(missing *need) error {
	if !missing.names {
		resp, err := t.fetch(missing.path, false)
		if err != nil {
			return err
		}
		return t.locked(func() error { t.facts.learn(missing.path, resp.Entry); return nil })
	}
	var names []string
	for page, err := range t.pages(missing.path, listing{}) {
		if err != nil {
			return err
		}
		for _, it := range page.Items {
			names = append(names, decodePath(it.Path).Name())
		}
	}
	return t.locked(func() error { t.facts.names[missing.path] = names; return nil })
}

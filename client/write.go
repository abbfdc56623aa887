package client

import (
	"cmp"
	"errors"
	"io/fs"
	"strings"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client/internal/attach"
	"github.com/kestrel-works/mews/client/internal/txn"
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
	if content.Len() > workspace.MaxFileBytes {
		return failed("write", p, errFileTooLarge)
	}
	if err := t.spareAll(content.GetChunks()); err != nil {
		return failed("write", p, err)
	}
	return failed("write", p, t.put(p, cloneContent(content), perm, false))
}

// put takes over content.
func (t *Txn) put(p workspace.Path, content *api.Content, perm fs.FileMode, keepMode bool) error {
	c, err := t.newPut(p, content, perm, 0)
	if err != nil {
		return err
	}
	return t.stage(func(pl *txn.Plan) error { return pl.Put(c, keepMode) })
}

// newPut uploads inline content for which the commit or the budget has no room. So many unstaged bytes count against that too.
func (t *Txn) newPut(p workspace.Path, content *api.Content, perm fs.FileMode, unstaged int) (Change, error) {
	content, err := content.Spill(t.putChunk)
	if err != nil {
		return Change{}, err
	}
	t.mu.Lock()
	full := t.draft.InlineBytes()+unstaged+len(content.Data) > inlineBudget
	t.mu.Unlock()
	if full && len(content.Data) > 0 {
		chunk, err := t.putChunk(content.Data)
		if err != nil {
			return Change{}, err
		}
		content = &api.Content{Chunks: append(content.Chunks, chunk)}
	}
	return Change{Path: p, Op: Put, Kind: workspace.File, Content: content, Executable: isExecutable(perm)}, nil
}

// isExecutable goes by the owner's bit, as git does.
func isExecutable(perm fs.FileMode) bool { return perm&0o100 != 0 }

// Chmod sets or clears the executable bit of a file, by reading it and writing it
// back. A directory has no such bit, and is left as it is.
func (t *Txn) Chmod(name string, perm fs.FileMode) error {
	p, err := parseName("chmod", name)
	if err != nil {
		return err
	}
	return failed("chmod", p, t.rewrite(p, nil, func(it *item) (changed bool, err error) {
		switch kindOf(it.entry) {
		case workspace.None:
			return false, txn.ErrNotExist
		case workspace.Symlink:
			return false, workspace.Errorf(workspace.Invalid, "a symbolic link has no mode; name its target")
		case workspace.Dir:
			return false, nil
		}
		was := it.entry.Executable
		it.entry.Executable = isExecutable(perm)
		return was != it.entry.Executable, nil
	}))
}

var errOvertaken = errors.New("another goroutine or process staged a change to the file meanwhile")

// rewrite reads p, lets fn apply a patch or change its mode, and puts it back. fn gets no entry if p is absent.
// A mount's writers wait throughout, or a busy one would overtake it every time.
func (t *Txn) rewrite(p workspace.Path, patch *api.Patch, fn func(*item) (changed bool, err error)) (err error) {
	for err = errOvertaken; errors.Is(err, errOvertaken); {
		err = t.withMount(attach.Hold, func(t *Txn) error { return t.rewriteOnce(p, patch, fn) })
	}
	return err
}

func (t *Txn) rewriteOnce(p workspace.Path, patch *api.Patch, fn func(*item) (bool, error)) error {
	at, err := t.find(p)
	if err != nil {
		return err
	}
	it, err := t.readAt(at, true)
	if err != nil && !errors.Is(err, workspace.NotExist) {
		return err
	}
	before := it.content.Hash()
	if changed, err := fn(&it); err != nil || !changed {
		return err
	}
	unedited := it.content.Hash() == before
	if !unedited || at.Staged != nil && at.Staged.Op == Patch { // what it has added cannot be read without the rest
		if err := t.spareAll(it.content.GetChunks()); err != nil {
			return err
		}
	}
	c, err := t.newPut(p, cmp.Or(it.content, &api.Content{}), 0, 0)
	if err != nil {
		return err
	}
	c.Executable = it.entry.GetExecutable()
	return t.stage(func(pl *txn.Plan) error {
		if t.draft.Find(p) != at {
			return errOvertaken
		} else if unedited {
			return pl.PutBack(pl.Count(c, patch))
		}
		return pl.Put(pl.Count(c, patch), false)
	})
}

// Symlink makes name a symbolic link to target, and makes its missing parents.
func (t *Txn) Symlink(target, name string) error {
	return t.change("symlink", name, func(pl *txn.Plan, p workspace.Path) error {
		if target == "" || strings.IndexByte(target, 0) >= 0 {
			return workspace.Errorf(workspace.Invalid, "a link's target cannot be empty or contain a NUL byte")
		}
		if err := workspace.Path(target).CheckLength(); err != nil {
			return err
		}
		return pl.Put(Change{Path: p, Op: Symlink, Kind: workspace.Symlink, Content: &api.Content{Data: []byte(target)}}, false)
	})
}

// Mkdir makes a directory that must be new, and its missing parents.
// Of two transactions that make the same one, the second to commit aborts.
func (t *Txn) Mkdir(name string) error { return t.change("mkdir", name, (*txn.Plan).Mkdir) }

// MkdirAll sees to it that a directory exists. Others may do the same without conflict.
func (t *Txn) MkdirAll(name string) error { return t.change("mkdir", name, (*txn.Plan).MkdirAll) }

// Remove removes a file, a symbolic link or an empty directory.
func (t *Txn) Remove(name string) error {
	return t.change("remove", name, func(pl *txn.Plan, p workspace.Path) error { return pl.Remove(p, false) })
}

// RemoveAll removes name and all that is under it. If nothing is there, it only notes that.
func (t *Txn) RemoveAll(name string) error {
	return t.change("remove", name, func(pl *txn.Plan, p workspace.Path) error { return pl.Remove(p, true) })
}

// Rename moves a file or a whole directory, and makes the target's missing parents.
// A file replaces a file or a link, but a directory neither replaces nor is replaced.
func (t *Txn) Rename(from, to string) error {
	target, err := parseName("rename", to)
	if err != nil {
		return err
	}
	return t.change("rename", from, func(pl *txn.Plan, p workspace.Path) error { return pl.Rename(p, target) })
}

func (t *Txn) change(op, name string, work func(*txn.Plan, workspace.Path) error) error {
	p, err := parseName(op, name)
	if err != nil {
		return err
	}
	var last *txn.Plan
	if err = t.stage(func(pl *txn.Plan) error { last = pl; return work(pl, p) }); err == nil && last.Took() != nil {
		_ = t.describe(last.Took)
	}
	return failed(op, p, err)
}

// stage runs a plan, fetching what it needs outside the lock, until it has an answer.
func (t *Txn) stage(work func(*txn.Plan) error) error {
	for {
		err := t.alone(func() error { return t.carryOut(work) })
		missing := txn.NeedsOf(err)
		if missing == nil {
			return err
		}
		for need := range missing {
			if err := t.learn(&need); err != nil {
				return err
			}
		}
	}
}

func (t *Txn) carryOut(work func(*txn.Plan) error) error {
	if err := t.checkUnsent(); err != nil {
		return err
	}
	e, err := t.draft.Plan(&t.facts, func(pl *txn.Plan) error {
		if err := work(pl); err != nil {
			return err
		}
		return t.client.mayStage(pl.Staging()...)
	})
	if len(e.Reads)+len(e.Stage) == 0 {
		return err
	}
	return cmp.Or(t.record(e), err)
}

func (t *Txn) checkUnsent() error {
	if t.draft.Sends > 0 {
		return workspace.Errorf(workspace.Invalid, "transaction %s has been sent to commit and takes no more changes; retry it, or begin a new one", t.id)
	}
	return nil
}

func (t *Txn) learn(missing *txn.Need) error {
	switch {
	case missing.Patched:
		return t.rewrite(missing.Path, nil, func(*item) (bool, error) { return true, nil })
	case missing.Names:
		return t.learnNames(missing.Path)
	}
	var resp *api.ReadResponse
	return t.consult(func(at workspace.Timestamp) (_ bool, err error) {
		resp, err = t.fetch(&api.ReadRequest{Snapshot: uint64(at), Path: api.Escape(missing.Path), KindOnly: true})
		return resp.GetOutdated() && !missing.Behind, err
	}, func() error { t.facts.Learn(missing.Path, resp.Entry); return nil })
}

func (t *Txn) learnNames(dir workspace.Path) error {
	var names []string
	return t.consult(func(at workspace.Timestamp) (outdated bool, _ error) {
		names = nil
		for after := []byte(nil); ; {
			page, err := t.page(dir, listing{}, at, after)
			for _, it := range page.GetItems() {
				names = append(names, decodePath(it.Path).Name())
			}
			if outdated, after = outdated || page.GetOutdated(), page.GetNext(); err != nil || len(after) == 0 {
				return outdated, err
			}
		}
	}, func() error { t.facts.LearnNames(dir, names); return nil })
}

package gitrepo

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/gofrs/flock"
)

// ErrMoved says that a branch is not where its writer left it.
var ErrMoved = errors.New("someone else has moved the branch")

// A Branch is one that this process alone, among those of mews, may move. Git still can.
type Branch struct {
	Name string
	// Note is a file in the repository for what the branch's writer needs to remember.
	Note string

	repo *Repo
	ref  plumbing.ReferenceName
	dir  string
	lock *flock.Flock
}

// Claim takes a branch, which need not exist yet, until Close. With no name it takes that of HEAD.
func (r *Repo) Claim(name string) (*Branch, error) {
	if name == "" {
		var ok bool
		if name, ok = r.headBranch(); !ok {
			return nil, fmt.Errorf("HEAD of %s is not on a branch; name one", r.Dir)
		}
	}
	b := &Branch{Name: name, repo: r, ref: plumbing.NewBranchReferenceName(name)}
	if b.ref.Validate() != nil || name == "HEAD" {
		return nil, fmt.Errorf("git does not allow %q as the name of a branch", name)
	}
	if _, err := b.checkedOut(); err != nil { // now, and not after all the work
		return nil, err
	}
	if err := b.checkRoom(); err != nil {
		return nil, err
	}
	b.dir = r.ownFiles(name)
	if err := os.MkdirAll(b.dir, 0o777); err != nil {
		return nil, err
	}
	b.Note, b.lock = filepath.Join(b.dir, noteName), flock.New(filepath.Join(b.dir, "claim"))
	if ok, err := b.lock.TryLock(); err != nil {
		return nil, err
	} else if !ok {
		return nil, fmt.Errorf("another export is writing to branch %s of %s", name, r.Dir)
	}
	if err := cmp.Or(b.clearOwnLock(), b.recoverCheckout()); err != nil {
		return nil, errors.Join(err, b.Close())
	}
	return b, nil
}

const noteName = "note"

// ownFiles is the directory in which mews keeps what it has for a branch.
func (r *Repo) ownFiles(branch string) string {
	return filepath.Join(r.Dir, "mews", url.PathEscape(branch))
}

func (r *Repo) headBranch() (string, bool) {
	return strings.CutPrefix(line(filepath.Join(r.own, "HEAD")), "ref: refs/heads/")
}

// HeadNote returns the text of the [Branch.Note] of the branch that HEAD is on, if there is one.
func (r *Repo) HeadNote() (text []byte) {
	if name, ok := r.headBranch(); ok {
		text, _ = os.ReadFile(filepath.Join(r.ownFiles(name), noteName))
	}
	return text
}

// Notes returns the text of every [Branch.Note]. One outlasts its branch.
func (r *Repo) Notes() (texts [][]byte, _ error) {
	dirs, err := os.ReadDir(r.ownFiles(""))
	for _, dir := range dirs {
		if text, err := os.ReadFile(filepath.Join(r.ownFiles(""), dir.Name(), noteName)); err == nil {
			texts = append(texts, text)
		}
	}
	return texts, err
}

// checkRoom refuses a/b beside a. A branch is a file, so git could then move only one of them.
func (b *Branch) checkRoom() error {
	if tip, err := b.Tip(); err != nil || !tip.IsZero() {
		return err
	}
	refs, err := b.repo.newStore().IterReferences()
	if err != nil {
		return err
	}
	return refs.ForEach(func(ref *plumbing.Reference) error {
		if ours, theirs := b.ref.String(), ref.Name().String(); strings.HasPrefix(ours, theirs+"/") || strings.HasPrefix(theirs, ours+"/") {
			return fmt.Errorf("git cannot have a branch %s beside %s; choose another name", b.Name, ref.Name().Short())
		}
		return nil
	})
}

// Close gives up the claim.
func (b *Branch) Close() error { return b.lock.Close() }

// Tip returns the branch's commit, and zero if it has none.
func (b *Branch) Tip() (Hash, error) { return b.repo.tip(b.ref) }

// Head returns the commit that HEAD is at, and zero if there is none.
func (r *Repo) Head() (Hash, error) {
	head := line(filepath.Join(r.own, "HEAD"))
	if ref, ok := strings.CutPrefix(head, "ref: "); ok {
		return r.tip(plumbing.ReferenceName(ref))
	}
	return plumbing.NewHash(head), nil
}

func (r *Repo) tip(name plumbing.ReferenceName) (Hash, error) {
	switch ref, err := r.newStore().Reference(name); {
	case errors.Is(err, plumbing.ErrReferenceNotFound):
		return Hash{}, nil
	case err != nil:
		return Hash{}, err
	case ref.Type() != plumbing.HashReference:
		return Hash{}, fmt.Errorf("%s is only another name for %s; use that", name, ref.Target())
	default:
		return ref.Hash(), nil
	}
}

// SetNote replaces the note, durably and all at once.
func (b *Branch) SetNote(data []byte) error {
	if err := writeSynced(b.Note+".new", data); err != nil {
		return err
	}
	return renameSynced(b.Note+".new", b.Note)
}

// Move takes the branch from one commit to a descendant, and its work tree with it if it is
// checked out. If the branch is not at from, the error is [ErrMoved].
func (b *Branch) Move(from, to Hash) error {
	switch checkedOut, err := b.checkedOut(); {
	case err != nil:
		return err
	case checkedOut:
		return b.fastForward(from, to)
	}
	return b.moveRef(from, to)
}

func (b *Branch) moveRef(from, to Hash) error {
	// Git's lock on a branch is a file beside it, which then takes its place.
	// Ours is a hard link to a file of our own, so that after a crash we know it.
	ours, file := b.files()
	if err := errors.Join(writeSynced(ours, []byte(to.String()+"\n")), os.MkdirAll(filepath.Dir(file), 0o777)); err != nil {
		return err
	}
	if err := os.Link(ours, file+".lock"); errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("git has locked branch %s; try again, or if no git is running, remove %s.lock", b.Name, file)
	} else if err != nil {
		return err
	}
	err := b.expect(from)
	if err == nil {
		err = renameSynced(file+".lock", file)
	}
	return errors.Join(err, b.clearOwnLock())
}

func (b *Branch) files() (ours, file string) {
	return filepath.Join(b.dir, "next"), filepath.Join(b.repo.Dir, b.ref.String())
}

func (b *Branch) clearOwnLock() error {
	ours, file := b.files()
	mine, err := os.Stat(ours)
	if err != nil {
		return nil
	}
	if lock, err := os.Stat(file + ".lock"); err == nil && os.SameFile(mine, lock) {
		if err := os.Remove(file + ".lock"); err != nil {
			return err
		}
	}
	return os.Remove(ours) // which may now be the branch's own file, and must never be written again
}

func (b *Branch) expect(want Hash) error {
	tip, err := b.Tip()
	if err == nil && tip != want {
		return ErrMoved
	}
	return err
}

func writeSynced(name string, data []byte) error {
	f, err := os.Create(name)
	if err != nil {
		return err
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync(), f.Close())
}

func renameSynced(from, to string) error {
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return syncDir(filepath.Dir(to))
}

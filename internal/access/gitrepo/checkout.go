package gitrepo

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/go-git/go-git/v5/plumbing"
	"github.com/go-git/go-git/v5/plumbing/filemode"
	"github.com/go-git/go-git/v5/plumbing/object"
	"golang.org/x/sys/unix"
)

// A checkout is git taking a work tree from one commit to another. Git syncs none of the files that it writes, so a record
// names both commits from before it starts until all is on disk. After a crash, the record says which files may be torn,
// and its modification time says until when git was writing.
type checkout struct {
	*Branch
	from, to Hash
	record   *os.File // locked, for as long as this process or its git lives
	cutShort bool     // git has failed after it began to write, and so has not merely refused

	before map[string]string // the stamps from just before the last merge
}

func (b *Branch) recordName() string { return filepath.Join(b.dir, "checkout") }

func (b *Branch) beginCheckout(from, to Hash) (*checkout, error) {
	name, c := b.recordName(), &checkout{Branch: b, from: from, to: to}
	if stamps, err := c.stamps(); err != nil {
		return nil, err
	} else if err := c.noteIntact(stamps); err != nil {
		return nil, err
	} else if err := writeSynced(name+".new", fmt.Append(nil, from, " ", to)); err != nil {
		return nil, err
	} else if err := renameSynced(name+".new", name); err != nil {
		return nil, err
	}
	return b.openCheckout()
}

// intactName has the stamps of files from before git began to write. One that still has its stamp is not torn, whatever it holds.
func (b *Branch) intactName() string { return b.recordName() + ".intact" }

func (c *checkout) noteIntact(stamps map[string]string) error {
	var text []byte
	for p, stamp := range stamps {
		text = fmt.Appendf(text, "%q %s\n", p, stamp)
	}
	if err := writeSynced(c.intactName()+".new", text); err != nil {
		return err
	}
	return renameSynced(c.intactName()+".new", c.intactName())
}

// openCheckout waits for a git that has outlived its export.
func (b *Branch) openCheckout() (*checkout, error) {
	record, err := os.Open(b.recordName())
	if err != nil {
		return nil, err
	} else if err := syscall.Flock(int(record.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(err, record.Close())
	}
	from, to, _ := strings.Cut(line(record.Name()), " ")
	return &checkout{Branch: b, from: plumbing.NewHash(from), to: plumbing.NewHash(to), record: record}, nil
}

func (c *checkout) end() error {
	for _, dir := range []string{cmp.Or(c.repo.workTree, c.repo.Dir), c.repo.Dir} { // which may be on two file systems
		if err := SyncAll(dir); err != nil {
			return err
		}
	}
	defer os.Remove(c.intactName())
	return cmp.Or(os.Remove(c.record.Name()), syncDir(c.dir))
}

// git runs no hooks or file monitor: they may be kept in the work tree, and so be whatever an agent wrote.
// Neither a context nor the terminal interrupts it, since half a checkout is worse than a wait.
func (c *checkout) git(paths []string, args ...string) ([]byte, error) {
	cmd := exec.Command("git", append([]string{"-C", c.repo.workTree, "--literal-pathspecs",
		"-c", "core.hooksPath=" + os.DevNull, "-c", "core.fsmonitor=", "-c", "core.fsync=all"}, args...)...)
	var complaint bytes.Buffer
	cmd.Stdin, cmd.Stderr, cmd.ExtraFiles = strings.NewReader(strings.Join(paths, "\x00")), &complaint, []*os.File{c.record}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { // a hook's, which would point git elsewhere
		name, _, _ := strings.Cut(v, "=")
		return name == "GIT_DIR" || name == "GIT_WORK_TREE" || name == "GIT_INDEX_FILE"
	})
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return out, err
}

// write is [checkout.git] for a command that writes the work tree. It touches the record for as long as that runs.
func (c *checkout) write(paths []string, args ...string) error {
	touch := func() { _ = os.Chtimes(c.record.Name(), time.Time{}, time.Now()) } // at worst, a torn file is taken for an edit
	defer touch()
	done := make(chan error)
	go func() { _, err := c.git(paths, args...); done <- err }()
	for {
		touch()
		select {
		case err := <-done:
			return err
		case <-time.After(time.Second):
		}
	}
}

// lastWrite is the latest time at which git may have torn a file. A power cut can undo the last touches of the record, so it is no earlier than the boot.
func (c *checkout) lastWrite() (time.Time, error) {
	const slack = 5 * time.Second
	var up unix.Timespec
	info, err := c.record.Stat()
	if err = cmp.Or(err, unix.ClockGettime(unix.CLOCK_MONOTONIC, &up)); err != nil {
		return time.Time{}, err
	}
	return slices.MaxFunc([]time.Time{info.ModTime().Add(slack), time.Now().Add(-time.Duration(up.Nano()))}, time.Time.Compare), nil
}

// merge moves the branch and its work tree. A commit may hold bytes that git would have converted on their way in, such as CRLF,
// and git then takes the file that it has itself written for modified. Such a file is nobody's work, so it is taken out of the way.
func (c *checkout) merge() error {
	refusal := c.tryMerge()
	if refusal == nil || c.cutShort {
		return refusal
	}
	out, err := c.git(nil, "diff-files", "--name-only", "-z")
	modified := slices.Sorted(strings.SplitSeq(string(out), "\x00"))
	var removed []string
	if err == nil {
		err = c.eachChange(func(p string, was, _ object.TreeEntry) error {
			if _, found := slices.BinarySearch(modified, p); !found || !c.holds(p, was, c.from, false) {
				return nil
			}
			removed = append(removed, p)
			return os.Remove(filepath.Join(c.repo.workTree, p))
		})
	}
	if err == nil && len(removed) > 0 {
		if refusal = c.tryMerge(); refusal == nil || c.cutShort {
			return refusal
		}
	}
	return errors.Join(refusal, err, c.restore(c.from, removed, "--worktree"))
}

// tryMerge tells a refusal from a failure half way by the files, since git's exit code does not say.
func (c *checkout) tryMerge() error {
	before, err := c.stamps()
	if err != nil {
		return err
	}
	c.before = before
	if err = c.write(nil, "merge", "--quiet", "--ff-only", "--no-squash", "--no-autostash", "--no-overwrite-ignore", c.to.String()); err != nil {
		after, unknown := c.stamps()
		c.cutShort = unknown != nil || !maps.Equal(before, after)
	}
	return err
}

// stamps has something for each file that is to change, which differs once git has written or removed it.
func (c *checkout) stamps() (map[string]string, error) {
	stamps := map[string]string{}
	return stamps, c.eachChange(func(p string, _, _ object.TreeEntry) error {
		if info, err := os.Lstat(filepath.Join(c.repo.workTree, p)); err == nil {
			stamps[p] = stampOf(info)
		}
		return nil
	})
}

func stampOf(info fs.FileInfo) string {
	return fmt.Sprint(info.Sys().(*syscall.Stat_t).Ino, info.Size(), info.Mode(), info.ModTime().UnixNano())
}

func (c *checkout) restore(from Hash, paths []string, where ...string) (err error) {
	if len(paths) > 0 {
		err = c.write(paths, append([]string{"restore", "--quiet", "--source=" + from.String(), "--pathspec-from-file=-", "--pathspec-file-nul"}, where...)...)
	}
	return err
}

// eachChange calls fn for each file and link that differs between the two commits.
func (c *checkout) eachChange(fn func(p string, was, now object.TreeEntry) error) error {
	from, fromErr := c.repo.TreeOf(c.from)
	to, toErr := c.repo.TreeOf(c.to)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return err
	}
	return c.repo.Compare([]Hash{from, to}, func(t []Hash) bool { return t[0] == t[1] }, func(p string, e []object.TreeEntry) error {
		if e[0] == e[1] || e[0].Mode == filemode.Submodule || e[1].Mode == filemode.Submodule || c.isBeyondLink(p) {
			return nil
		}
		return fn(p, e[0], e[1])
	})
}

// isBeyondLink reports whether the way to a path goes through a link, and so perhaps out of the work tree.
func (c *checkout) isBeyondLink(p string) bool {
	for dir := filepath.Dir(p); dir != "."; dir = filepath.Dir(dir) {
		if info, err := os.Lstat(filepath.Join(c.repo.workTree, dir)); err == nil && info.Mode()&fs.ModeSymlink != 0 {
			return true
		}
	}
	return false
}

// holds reports whether the work tree has a commit's entry at p, as it is stored or as git would write it. If torn is set, the start of that will do.
func (c *checkout) holds(p string, e object.TreeEntry, commit Hash, torn bool) bool {
	name := filepath.Join(c.repo.workTree, p)
	info, err := os.Lstat(name)
	if err != nil || !e.Mode.IsFile() {
		return false
	} else if mode, _ := filemode.NewFromOSFileMode(info.Mode()); mode != e.Mode {
		return false
	} else if target, err := os.Readlink(name); err == nil {
		return plumbing.ComputeHash(plumbing.BlobObject, []byte(target)) == e.Hash
	}
	if size, err := c.repo.Size(e.Hash); err == nil && (size == info.Size() || torn && size > info.Size()) {
		if blob, err := c.repo.OpenBlob(e.Hash, size); err == nil {
			defer blob.Close()
			if isStartOf(name, blob) {
				return true
			}
		}
	}
	converted, err := c.git(nil, "cat-file", "--filters", commit.String()+":"+p)
	return err == nil && (torn || int64(len(converted)) == info.Size()) && isStartOf(name, bytes.NewReader(converted))
}

func isStartOf(name string, whole io.Reader) bool {
	f, err := os.Open(name)
	if err != nil {
		return false
	}
	defer f.Close()
	ours, theirs := make([]byte, 32<<10), make([]byte, 32<<10)
	for {
		n, err := f.Read(ours)
		if _, short := io.ReadFull(whole, theirs[:n]); short != nil || !bytes.Equal(ours[:n], theirs[:n]) {
			return false
		} else if err != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

// recoverCheckout mends the work tree after a crash in the middle of a checkout. It puts back as the branch has them the
// files that hold nothing but what git may have written. Any other has been edited since, and is left alone.
func (b *Branch) recoverCheckout() error {
	c, err := b.openCheckout()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer c.record.Close()
	if name := filepath.Join(b.repo.own, "ORIG_HEAD"); line(name) == "" {
		_ = os.Remove(name) // or git will say that it is broken
	}
	tip, tipErr := b.Tip()
	checkedOut, err := b.checkedOut()
	if err = cmp.Or(tipErr, err); err == nil && checkedOut && (tip == c.from || tip == c.to) {
		err = c.mend(tip)
	}
	if err != nil {
		return fmt.Errorf("the last export stopped while it wrote %s, and that cannot be mended yet: %w", b.repo.workTree, err)
	}
	return c.end()
}

func (c *checkout) mend(tip Hash) error {
	if lock := filepath.Join(c.repo.own, "index.lock"); exists(lock) { // now, and not once files have been removed
		return fmt.Errorf("git has locked its index; try again, or if no git is running, remove %s", lock)
	}
	lastWrite, err := c.lastWrite()
	if err != nil {
		return err
	}
	text, _ := os.ReadFile(c.intactName()) // an older version left none
	intact, edited := slices.Sorted(strings.Lines(string(text))), map[string]string{}
	var wanted, unwanted []string
	err = c.eachChange(func(p string, was, now object.TreeEntry) error {
		name := filepath.Join(c.repo.workTree, p)
		info, err := os.Lstat(name)
		isThere := err == nil && !info.IsDir()
		mayBeTorn := isThere && !info.ModTime().After(lastWrite)
		if mayBeTorn {
			_, found := slices.BinarySearch(intact, fmt.Sprintf("%q %s\n", p, stampOf(info)))
			mayBeTorn = !found
		}
		if isThere && (!mayBeTorn || info.Size() > 0) && !c.holds(p, now, c.to, mayBeTorn) && !c.holds(p, was, c.from, false) {
			edited[p] = stampOf(info)
			return nil
		} else if tip == c.from && was.Mode.IsFile() || tip == c.to && now.Mode.IsFile() {
			wanted = append(wanted, p)
		} else {
			unwanted = append(unwanted, p)
		}
		if !isThere {
			return nil
		} else if err := os.Remove(name); err != nil {
			return err
		}
		for dir := filepath.Dir(p); dir != "." && syscall.Rmdir(filepath.Join(c.repo.workTree, dir)) == nil; {
			dir = filepath.Dir(dir)
		}
		return nil
	})
	if err == nil {
		err = c.noteIntact(edited) // since git is about to write again
	}
	if err == nil && len(unwanted) > 0 {
		_, err = c.git(append(unwanted, ""), "update-index", "--force-remove", "-z", "--stdin")
	}
	if err != nil {
		return err
	}
	return c.restore(tip, wanted, "--staged", "--worktree", "--ignore-skip-worktree-bits")
}

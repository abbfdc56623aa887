package differential

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A tree is everything under a round's directory, by relative path.
type tree map[string]entry

// An entry's mode is one of fs.ModeDir, fs.ModeSymlink, 0o644 and 0o755.
type entry struct {
	mode fs.FileMode
	data string // or a link's target
}

func (t tree) paths() []string { return slices.Sorted(maps.Keys(t)) }

// longAgo is the time of every file before a program runs, so that a write shows even if it changes no byte.
var longAgo = time.Date(2001, time.January, 1, 0, 0, 0, 0, time.UTC)

func (t tree) writeTo(dir string) error {
	err := os.Mkdir(dir, 0o755)
	for _, path := range t.paths() {
		switch e, name := t[path], filepath.Join(dir, path); e.mode {
		case fs.ModeDir:
			err = errors.Join(err, os.Mkdir(name, 0o755))
		case fs.ModeSymlink:
			err = errors.Join(err, os.Symlink(e.data, name))
		default:
			err = errors.Join(err, os.WriteFile(name, []byte(e.data), e.mode), os.Chmod(name, e.mode), os.Chtimes(name, longAgo, longAgo))
		}
	}
	return err
}

// A replay is what a program did on a plain directory.
type replay struct {
	output string
	left   tree
	// ignored is the paths that are new, and that git ignores by the rules that the program left.
	ignored []string
	// rewrote says that it wrote to a file that was there before.
	rewrote bool
}

func (r *round) replay(ctx context.Context, p *program, before tree) (*replay, error) {
	dir, err := os.MkdirTemp(r.scratch, "plain")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	root := filepath.Join(dir, "tree")
	if err := before.writeTo(root); err != nil {
		return nil, err
	}
	return r.replayIn(ctx, root, p, before)
}

// replayIn is for a directory that holds the tree already. The one above it is the program's own.
func (r *round) replayIn(ctx context.Context, root string, p *program, before tree) (*replay, error) {
	cmd := r.command(ctx, "sh", "-c", p.script())
	cmd.Dir, cmd.Env, cmd.Stdin = filepath.Join(root, workDir), append(cmd.Env, "T="+filepath.Dir(root)), strings.NewReader(p.stdin)
	printed, err := cmd.Output()
	if err != nil && cmd.ProcessState.ExitCode() != ownFailure {
		return nil, fmt.Errorf("running %s on a plain directory: %w", p.name, err)
	}
	got := &replay{left: tree{}}
	got.output, _, _ = lastAttempt(string(printed))
	if err := got.read(root, before); err != nil {
		return nil, err
	}
	got.ignored, err = r.ignoredByGit(ctx, root, slices.DeleteFunc(got.left.paths(), before.has))
	return got, err
}

func (t tree) has(path string) bool {
	_, ok := t[path]
	return ok
}

func (got *replay) read(root string, before tree) error {
	return filepath.Walk(root, func(name string, info fs.FileInfo, err error) error {
		if err != nil || name == root {
			return err
		}
		path, e := name[len(root)+1:], entry{mode: info.Mode().Type()}
		if e.mode == fs.ModeSymlink {
			e.data, err = os.Readlink(name)
		} else if e.mode != fs.ModeDir {
			var data []byte
			data, err = os.ReadFile(name)
			e = fileEntry(string(data), info.Mode()&0o100 != 0)
			got.rewrote = got.rewrote || before.has(path) && !info.ModTime().Equal(longAgo)
		}
		got.left[path] = e
		return err
	})
}

func fileEntry(data string, executable bool) entry {
	if executable {
		return entry{0o755, data}
	}
	return entry{0o644, data}
}

func (r *round) ignoredByGit(ctx context.Context, root string, paths []string) ([]string, error) {
	if len(paths) == 0 {
		return nil, nil
	}
	cmd := r.command(ctx, "git", append([]string{"--git-dir", r.gitDir, "--work-tree", root, "check-ignore", "--no-index", "--"}, paths...)...)
	cmd.Dir = root
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 1 { // None is ignored.
		return nil, nil
	} else if ok {
		return nil, fmt.Errorf("git check-ignore: %w: %s", err, exit.Stderr)
	}
	return strings.Fields(string(out)), err
}

// Package git is the git that programs find on PATH under "mews run". The real one cannot work there: its status
// would read every file, so that the task conflicted with every commit, and its index would be as large as the tree.
//
// A transaction already knows what it has changed. So for each command, this package
//
//  1. asks the mount for the slice of the repository that the command is about (package repo),
//  2. lays that out as a miniature repository in a temporary directory (package mini),
//  3. runs the real git there, with the user's own arguments,
//  4. and carries back what git changed: the index, commits and stashes to the mount, and files through it.
//
// Commands about older commits go the same way, but get their miniatures from package past.
//
// All of this runs in the caller's process, and so in its sandbox, if it has one. Nothing
// that it can be made to do is more than the caller could have done by itself.
//
// HEAD is the transaction's snapshot, with the task's own commits on top. What lands is always the work tree.
package git

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/past"
	"github.com/kestrel-works/mews/internal/access/git/repo"
)

// Main runs git with the arguments after its name, and returns the exit status.
func Main(words []string) int {
	// These reach the real git too, and end it. This process must outlast it, to finish writing and remove the miniature.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE, syscall.SIGINT)
	err := run(words)
	if exit, ok := errors.AsType[mini.Exit](err); ok {
		return int(exit)
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "fatal:", err)
		return 128
	}
	return 0
}

// errNotOurs is for a command that has nothing to do with a mount's repository, or needs none.
var (
	errNotOurs      = errors.New("it is for the real git")
	errNoRepository = fmt.Errorf("%w, with no repository", errNotOurs)
)

func run(words []string) error {
	start, _ := syscall.Getwd()
	c, err := invocation(words)
	if err == nil {
		err = dispatch(c)
		reportTrouble(c.Top, err)
	}
	if !errors.Is(err, errNotOurs) {
		return err
	} else if errors.Is(err, errNoRepository) {
		_ = os.Setenv("GIT_DIR", os.DevNull) // or it would find the marker, and warn
	}
	git, err := mini.RealGit()
	if err != nil {
		return err
	}
	_ = os.Chdir(start)
	return syscall.Exec(git, slices.Concat([]string{"git"}, bareGuard(), words), os.Environ())
}

// Unguarded is the variable by which a run says that its user trusts the repositories in the tree.
const Unguarded = "MEWS_UNSAFE_LINKS"

// bareGuard is the option that keeps the real git from obeying a directory of the tree that looks like a repository.
// The run's environment has that setting too, or else the user's own, but a program may have trimmed it.
func bareGuard() []string {
	const key = "safe.bareRepository"
	if os.Getenv(Unguarded) != "" {
		return nil
	}
	count, _ := strconv.Atoi(strings.TrimSpace(os.Getenv("GIT_CONFIG_COUNT")))
	for i := range min(count, len(os.Environ())) {
		if strings.EqualFold(os.Getenv(fmt.Sprint("GIT_CONFIG_KEY_", i)), key) {
			return nil
		}
	}
	return []string{"-c", key + "=explicit"}
}

// invocation reads the options before the command's name, and finds the repository.
func invocation(words []string) (c mini.Command, err error) {
	c = mini.Command{Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	gitDir, workTree := os.Getenv("GIT_DIR"), os.Getenv("GIT_WORK_TREE")
	for ; len(words) > 0 && strings.HasPrefix(words[0], "-"); words = words[1:] {
		name, value, attached := strings.Cut(words[0], "=")
		if !attached && len(words) > 1 && slices.Contains([]string{"-C", "-c", "--git-dir", "--work-tree", "--config-env"}, name) {
			value, words = words[1], words[1:]
		}
		switch name {
		case "-C":
			if value != "" && os.Chdir(value) != nil {
				return c, errNotOurs // which will say why
			}
		case "--git-dir":
			gitDir = value
		case "--work-tree":
			workTree = value
		case "-c", "--config-env":
			c.Globals = append(c.Globals, name, value)
		case "-p", "--paginate":
		case "-P", "--no-pager", "--no-optional-locks", "--literal-pathspecs", "--glob-pathspecs", "--noglob-pathspecs", "--no-lazy-fetch", "--no-advice":
			c.Globals = append(c.Globals, name)
		case "--no-replace-objects": // a miniature is made of them
		default:
			return c, errNotOurs
		}
	}
	if c.Dir, err = syscall.Getwd(); err != nil || len(words) == 0 {
		return c, errNotOurs
	}
	c.Name, c.Args, c.Top = words[0], words[1:], findTop(c.Dir)
	if c.Top == "" || !isDefault(gitDir, filepath.Join(c.Top, ".git")) || !isDefault(workTree, c.Top) {
		return c, errNotOurs
	}
	if _, inside := fromTop(c.Top, os.TempDir()); inside { // where a miniature would be part of the work
		_ = os.Unsetenv("TMPDIR")
	}
	c.Prefix = strings.TrimPrefix(c.Dir[len(c.Top):], "/")
	return c, nil
}

func isDefault(given, found string) bool {
	if given == "" {
		return true
	}
	a, _ := os.Stat(given)
	b, _ := os.Stat(found)
	return os.SameFile(a, b)
}

// findTop returns the directory of the nearest .git, if that is a mount's marker. A mount records no lookup of that name.
func findTop(dir string) string {
	for {
		if _, err := os.Lstat(filepath.Join(dir, ".git", markerFile)); err == nil {
			return dir
		} else if _, err := os.Lstat(filepath.Join(dir, ".git")); err == nil || dir == "/" {
			return ""
		}
		dir = filepath.Dir(dir)
	}
}

// checkNested returns errNotOurs in another repository that has no .git to be found by, such as a bare one.
func checkNested(c mini.Command) error {
	if c.Prefix == "" {
		return nil
	}
	where, err := repo.Locate(c.Dir, c.Prefix)
	isBare := func(dir string) bool {
		_, err := os.Lstat(filepath.Join(c.Top, dir, "HEAD"))
		return err == nil && isDir(filepath.Join(c.Top, dir, "objects"))
	}
	if where.Nested || slices.ContainsFunc(where.Local, isBare) {
		return errNotOurs
	}
	return err
}

func dispatch(c mini.Command) error {
	if slices.Contains(selfContained, c.Name) {
		return errNoRepository
	} else if err := checkNested(c); err != nil {
		return err
	} else if cmd, ok := commands[c.Name]; ok {
		return cmd.run(c)
	} else if c.Name == "init" && c.Prefix == "" && len(parse(c.Args, []string{"-b", "--initial-branch"}).operands) == 0 {
		_, err := fmt.Fprintf(c.Stdout, "Reinitialized existing Git repository in %s/.git/\n", c.Top)
		return err
	} else if c.Name == "init" || c.Name == "clone" {
		return errNotOurs
	} else if slices.Contains(past.Commands, c.Name) {
		return past.Run(c)
	}
	return unsupported(c.Name)
}

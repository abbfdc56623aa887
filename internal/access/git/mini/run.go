package mini

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
)

// A Command is one invocation of git in a mount.
type Command struct {
	Dir            string   // the working directory
	Top            string   // the top of the repository, in the mount
	Prefix         string   // the path from Top to Dir: "" or "a/b"
	Globals        []string // the options before Name, but for -C
	Name           string
	Args           []string
	Stdin          io.Reader
	Stdout, Stderr io.Writer
}

// An Exit is an error that asks for an exit status, and has already been explained.
type Exit int

func (e Exit) Error() string { return fmt.Sprint("git exited with ", int(e)) }

// RealGit finds the first git on PATH that is not some mount's shim, which is the same file as the mews beside it.
func RealGit() (string, error) {
	for _, dir := range append(filepath.SplitList(os.Getenv("PATH")), "/usr/local/bin", "/usr/bin") {
		if !filepath.IsAbs(dir) {
			continue // or the tree could supply one
		}
		git, err := os.Stat(filepath.Join(dir, "git"))
		if err != nil || !git.Mode().IsRegular() || git.Mode()&0o111 == 0 {
			continue
		} else if mews, err := os.Stat(filepath.Join(dir, "mews")); err != nil || !os.SameFile(git, mews) {
			return filepath.Join(dir, "git"), nil
		}
	}
	return "", errors.New(`git in a mount is answered with the help of the real git, which is not installed; install it, or use "mews diff" and "mews log"`)
}

// allocLimit ends a git that a forged history has sent round a ring of deltas, before it has taken all the host's memory.
const allocLimit = "GIT_ALLOC_LIMIT=1g"

// Git returns a command that runs the real git in the miniature, as c asks but with args after the global options.
//
// It reads no configuration file but the miniature's. The user's could name a filter, a driver or a hook
// that the tree then selects or supplies, and would meet a repository that is not the one it expects.
func (r *Repo) Git(c Command, args ...string) *exec.Cmd {
	git, err := RealGit()
	cmd := exec.Command(git, slices.Concat([]string{"--no-pager"}, c.Globals, []string{"-c", "core.hooksPath=" + os.DevNull}, args)...)
	cmd.Dir, cmd.Stdin, cmd.Stdout, cmd.Stderr = filepath.Join(r.Dir, c.Prefix), c.Stdin, c.Stdout, c.Stderr
	cmd.Err = err
	_ = os.MkdirAll(cmd.Dir, 0o700) // or git will fail to start there
	if cmd.Env = append(slices.DeleteFunc(cmd.Environ(), locatesRepository), "GIT_ATTR_NOSYSTEM=1", "GIT_EDITOR=:", allocLimit); !r.UserConfig {
		cmd.Env = append(cmd.Env, "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
	}
	if c.Prefix != "" { // or git would search, and a directory on the way could pass for a bare repository
		cmd.Env = append(cmd.Env, "GIT_DIR="+r.Path(""), "GIT_WORK_TREE="+r.Dir)
	}
	return cmd
}

// CheckWhole fails if one of some objects, which git is about to print, is not here as it is in the tree.
// That is the stand-in for a large file, and unless trees is set, a directory.
func (r *Repo) CheckWhole(c Command, objects []string, trees bool) error {
	ask := func(args ...string) string {
		cmd := r.Git(Command{Prefix: c.Prefix}, append([]string{"cat-file"}, args...)...)
		out, _ := cmd.Output() // if it fails, so will the command
		return strings.TrimSpace(string(out))
	}
	for _, object := range objects {
		kind := ask("-t", object)
		if kind == "tree" && !trees {
			return fmt.Errorf(`git in a mews mount cannot list %s; use "git ls-files", or "git show --name-status"`, object)
		} else if kind == "blob" && len(ask("-s", object)) <= 3 && (File{Data: []byte(ask("blob", object))}).IsLarge() {
			return TooLarge(object)
		}
	}
	return nil
}

// TooLarge is the error for what would have shown a stand-in as if it were the file.
func TooLarge(what string) error {
	return fmt.Errorf(`%s is over %d MiB, which is too large for git here; read the file itself, or use mews cat --at`, what, MaxFile>>20)
}

func locatesRepository(variable string) bool {
	name, _, _ := strings.Cut(variable, "=")
	return slices.Contains([]string{"GIT_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE", "GIT_OBJECT_DIRECTORY", "GIT_COMMON_DIR",
		"GIT_NAMESPACE", "GIT_NO_REPLACE_OBJECTS", "GIT_REPLACE_REF_BASE", "GIT_CEILING_DIRECTORIES"}, name)
}

// Run runs git, and returns an [Exit] if it fails.
func Run(cmd *exec.Cmd) error {
	err := cmd.Run()
	exit, ok := errors.AsType[*exec.ExitError](err)
	if !ok {
		return err
	} else if status, ok := exit.Sys().(syscall.WaitStatus); ok && status.Signaled() {
		return Exit(128 + int(status.Signal()))
	}
	return Exit(exit.ExitCode())
}

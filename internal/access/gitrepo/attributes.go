package gitrepo

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
)

// IgnoresCase is git's core.ignoreCase.
func (r *Repo) IgnoresCase() bool {
	out, _ := exec.Command("git", "--git-dir", r.own, "config", "--bool", "--get", "core.ignoreCase").Output() // it fails if that is not set
	return string(out) == "true\n"
}

// SystemAttributes returns the attributes that git has for every user of this machine.
var SystemAttributes = sync.OnceValue(func() string {
	out, _ := exec.Command("git", "var", "GIT_ATTR_SYSTEM").Output() // a git before 2.42 does not say
	text, _ := os.ReadFile(cmp.Or(strings.TrimSuffix(string(out), "\n"), "/etc/gitattributes"))
	return string(text)
})

// A FilterCheck asks one git process which paths of the work tree have a filter. It is not safe for concurrent use.
type FilterCheck struct {
	repo    *Repo
	git     *exec.Cmd // nil until the first question
	paths   io.WriteCloser
	answers *bufio.Reader
}

// NewFilterCheck returns a check that must be closed.
func (r *Repo) NewFilterCheck() *FilterCheck { return &FilterCheck{repo: r} }

// Has reports whether a path has a value for an attribute: filter, or working-tree-encoding.
// That is false of every path if there is no work tree, or git is not installed.
func (c *FilterCheck) Has(name, attribute string) (bool, error) {
	if !c.repo.HasWorkTree() {
		return false, nil
	} else if c.git == nil {
		if err := c.start(); err != nil {
			return false, err
		}
	}
	if c.git.Process == nil {
		return false, nil
	}
	_, err := io.WriteString(c.paths, "./"+name+"\x00")
	var answer [6]string // the path, the attribute and its value, for each of the two
	for i := 0; i < len(answer) && err == nil; i++ {
		answer[i], err = c.answers.ReadString(0)
	}
	value := answer[2]
	if answer[4] == attribute+"\x00" {
		value = answer[5]
	}
	if err != nil {
		return false, fmt.Errorf("git check-attr did not say whether %q has a filter; see that git works in %s (%w)", name, c.repo.workTree, err)
	}
	return value != "unspecified\x00" && value != "unset\x00" && value != "set\x00" && Converts(attribute, strings.TrimSuffix(value, "\x00")), nil
}

// Converts reports whether an attribute's value has git change a file. UTF-8 is what it stores anyway.
func Converts(attribute, value string) bool {
	return value != "" && (attribute == "filter" || !strings.EqualFold(value, "utf-8") && !strings.EqualFold(value, "utf8"))
}

func (c *FilterCheck) start() (err error) {
	git := exec.Command("git", "-C", c.repo.workTree, "--git-dir", c.repo.own, "--work-tree", c.repo.workTree,
		"-c", "core.fsmonitor=", "check-attr", "--stdin", "-z", "filter", "working-tree-encoding")
	git.Env = append(os.Environ(), "GIT_FLUSH=1", "GIT_INDEX_FILE="+c.repo.own+"/index")
	if c.paths, err = git.StdinPipe(); err != nil {
		return err
	}
	out, err := git.StdoutPipe()
	if err != nil {
		return err
	} else if err := git.Start(); err != nil && !errors.Is(err, exec.ErrNotFound) {
		return err
	}
	c.git, c.answers = git, bufio.NewReader(out)
	return nil
}

// Close ends the process.
func (c *FilterCheck) Close() {
	if c.git != nil && c.git.Process != nil {
		_ = c.paths.Close()
		_ = c.git.Wait() // a failure has shown in an answer
	}
}

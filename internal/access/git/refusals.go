package git

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/internal/access/git/mini"
)

// selfContained are the commands that need no repository.
var selfContained = []string{"version", "help", "ls-remote", "check-ref-format", "hash-object", "merge-file", "stripspace", "patch-id", "interpret-trailers", "credential"}

const (
	noBranches    = "a mews mount has no branches, and needs none: nobody else sees this task's work until it lands. Edit the files where they are"
	noRemotes     = "a mews mount has no remote: the work tree lands by itself when the task ends, and others' commits come in by themselves"
	headHasLanded = "HEAD has already landed, and cannot be changed; make a new commit"
	noIgnored     = `git in a mews mount does not see ignored files; use ls, find or rm for those`
)

var advice = map[string][]string{
	noBranches: {"switch", "merge", "rebase", "worktree", "bisect", "mergetool"},
	noRemotes:  {"push", "pull", "fetch", "request-pull", "send-email"},
	`to apply or undo a commit, pipe "git show REV" to "git apply" or "git apply -R"`: {"cherry-pick", "revert", "am"},
	`use "git log", or "git stash list"`:                                              {"reflog"},
	`use "git show --name-status"`:                                                    {"diff-tree"},
	`use "git diff"`:                                                                  {"difftool", "format-patch"},
	`use "git ls-files", or "git show REV:dir"`:                                       {"ls-tree"},
	`copy the files with cp or tar`:                                                   {"archive", "bundle"},
	`there is nothing to maintain`:                                                    {"gc", "fsck", "prune", "repack", "maintenance"},
}

func unsupported(name string) error {
	for remedy, names := range advice {
		if slices.Contains(names, name) {
			return fmt.Errorf("git %s is not available here: %s", name, remedy)
		}
	}
	return fmt.Errorf("git %s is not available in a mews mount. Edit the files, and they land when the task ends. These work: %s", name,
		"status, diff, log, show, blame, grep, ls-files, rev-parse, add, mv, rm, restore, checkout --, reset, stash, commit, apply, clean")
}

// refuse is a hook for a command that cannot have some options.
func refuse(why string, options ...string) func(*session) error {
	return func(s *session) error {
		if i := slices.IndexFunc(options, func(o string) bool { return s.has(o) }); i >= 0 {
			return fmt.Errorf("git %s %s is not available here: %s", s.Name, options[i], why)
		}
		return nil
	}
}

// only is a hook for a command of which only some subcommands can be answered.
func only(why string, subcommands ...string) func(*session) error {
	return func(s *session) error {
		if !slices.Contains(subcommands, s.operand(0)) {
			return fmt.Errorf("git %s is not available here: %s", strings.TrimSpace(s.Name+" "+s.operand(0)), why)
		}
		return nil
	}
}

// unchanged is for a refusal that comes after git has run in the miniature.
func unchanged(why string) error { return errors.New("nothing was changed: " + why) }

func tooLarge(p string) error {
	return unchanged(fmt.Sprintf(`git in a mews mount cannot copy %s, which is over %d MiB; use cp or mv, or "mews peek" for its committed version`, p, mini.MaxFile>>20))
}

func staysLocal(p string) error {
	return unchanged(p + ` is ignored, so it would stay on this machine whatever git says. To have it land, exempt it with a "!" line in the ignore file`)
}

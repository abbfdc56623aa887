package transfer

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/access/gitrepo"
)

var (
	errLeadsOut   = errors.New("the link could lead out of the exported directory")
	errIntoGit    = errors.New("the link leads into a .git")
	errRepository = errors.New("git would take it for part of a repository, and run what that says")
)

// hazard says why an entry, at name in an export, could lead a program out of the exported directory.
// It judges each entry alone, so no later commit can make an entry that has passed dangerous.
func hazard(name string, kind api.Kind, content *api.Content) error {
	switch {
	case gitrepo.InDotGit(name), isGitHead(name, kind, content):
		return errRepository
	case kind == api.Kind_SYMLINK:
		return checkLink(name, string(content.GetData()))
	}
	return nil
}

// checkoutHazard is for what git is to write. The tree's own .gitattributes can have it convert any
// content into a valid HEAD: with working-tree-encoding=IBM037, forty slashes become a hash.
func checkoutHazard(name string, kind api.Kind, content *api.Content) error {
	if path.Base(name) == "HEAD" {
		return errRepository
	}
	return hazard(name, kind, content)
}

// tooLongToCheckOut says why git could not put an entry on this machine's disk. It would then fail at every later commit too.
func tooLongToCheckOut(name string, kind api.Kind, content *api.Content) error {
	if len(name) >= unix.PathMax || kind == api.Kind_SYMLINK && len(content.GetData()) >= unix.PathMax {
		return fmt.Errorf("this machine refuses it: %w", unix.ENAMETOOLONG)
	}
	return nil
}

// checkLink allows a target that first climbs, no higher than the top, and then only descends.
// The climb passes through the link's own parents, which are real directories. Each name after
// it is either real or another such link, so the whole stays inside. After a name, ".."
// could go anywhere: with a -> ".", the target "a/.." is the parent of the top.
func checkLink(name, target string) error {
	if path.IsAbs(target) || strings.ContainsRune(target, 0) { // git would end the target at a NUL
		return errLeadsOut
	} else if gitrepo.InDotGit(target) {
		return errIntoGit
	}
	mayClimb := strings.Count(name, "/")
	for step := range strings.SplitSeq(target, "/") {
		switch step {
		case "", ".":
		case "..":
			if mayClimb--; mayClimb < 0 {
				return errLeadsOut
			}
		default:
			mayClimb = 0
		}
	}
	return nil
}

// headText matches all that git accepts as a HEAD: the name of a branch, or the hash of a commit.
var headText = regexp.MustCompile(`^(ref:\s*refs/|[0-9a-fA-F]{40})`)

// isGitHead reports whether the entry could make its directory a bare repository, whose settings git
// would obey there. Git demands a valid HEAD of any repository, so the other files are harmless without it.
func isGitHead(name string, kind api.Kind, content *api.Content) bool {
	switch {
	case !strings.EqualFold(path.Base(name), "HEAD"):
		return false
	case kind == api.Kind_SYMLINK:
		return strings.HasPrefix(string(content.GetData()), "refs/")
	}
	return len(content.GetChunks()) > 0 || headText.Match(content.GetData()) // the start of one in chunks is not at hand
}

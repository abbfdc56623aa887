package git

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/internal/access/git/past"
	"github.com/kestrel-works/mews/internal/access/git/repo"
)

// A miniature is a slice, laid out for git.
type miniature struct {
	*mini.Repo
	slice *repo.Slice
	base  string     // the ID of the snapshot's commit
	tips  []string   // the imported commits that it descends from, if the miniature has those
	work  mini.Files // as git found it
	local []string   // stand-ins there for ignored files, which are not in the transaction
}

const stashLog = "logs/refs/stash"

func (s *session) layOut(slice *repo.Slice) (*miniature, error) {
	if slice.Work == nil { // as gob leaves an empty map
		slice.Work = mini.Files{}
	}
	if err := s.addUnignored(slice); err != nil {
		return nil, err
	} else if s.Name == "apply" {
		s.addPatched(slice)
	}
	r, err := mini.New()
	if err != nil {
		return nil, err
	}
	m := &miniature{Repo: r, slice: slice, work: slice.Base.With(slice.Work)}
	if s.Name == "clean" || s.Name == "stash" && s.changes && s.has("-u", "--include-untracked") {
		err = m.shieldLocal(s.Top)
	} else if s.Name == "add" || s.Name == "check-ignore" || s.revisions > 0 { // the last, to tell a path from a revision
		m.addLocal(s.Top, s.request.Pathspecs)
	}
	if s.needsTags {
		err = s.addTags(m)
	}
	err = cmp.Or(err, m.setIdentity(), m.addCommits(), m.addStashes(), m.SetWorkTree(m.work),
		m.SetIndex(slice.Base.With(slice.Listed, slice.Index), slice.Intended...))
	for _, dir := range slice.Dirs {
		err = cmp.Or(err, os.MkdirAll(filepath.Join(m.Dir, dir), 0o700))
	}
	if err != nil {
		m.Remove()
		return nil, err
	}
	return m, nil
}

// addTags puts the imported history directly under the snapshot's commit. That is enough to tell which references lead to which,
// but a revision that counts back through the commits in between would name the wrong one.
func (s *session) addTags(m *miniature) (err error) {
	if m.tips, err = past.AddTags(s.Dir, m.slice.Snapshot, m.Repo); err != nil || len(m.tips) == 0 {
		return err
	}
	for _, rev := range s.values(strings.Fields(tagFilters)...) {
		if strings.ContainsAny(rev, "~^:") && locate(m.slice, rev) != here {
			return fmt.Errorf(`git %s cannot look at %s in a mews mount, unless it is asked only about refs/tags`, s.Name, rev)
		}
	}
	return nil
}

// signature makes one of the run's author, which is "Name <address>" or any other words.
func (m *miniature) signature(when time.Time) mini.Signature {
	name, email, _ := strings.Cut(strings.Map(func(r rune) rune {
		if r < ' ' || strings.ContainsRune(`>"\`, r) {
			return -1
		}
		return r
	}, m.slice.Author), "<")
	name = cmp.Or(strings.TrimSpace(name), "mews")
	return mini.Signature{Name: name, Email: cmp.Or(email, name), When: when}
}

func (m *miniature) setIdentity() error {
	config, err := os.ReadFile(m.Path("config"))
	who := m.signature(time.Time{})
	return cmp.Or(err, m.Write("config", fmt.Sprintf("%s[user]\n\tname = \"%s\"\n\temail = \"%s\"\n", config, who.Name, who.Email)))
}

func (m *miniature) addCommits() (err error) {
	base := m.slice.Commit
	if base.Files, base.Parents = m.slice.Base, m.tips; base.Author.Name == "" { // it will not be printed, but git needs one
		base.Author, base.Committer = m.signature(time.Unix(0, 0)), m.signature(time.Unix(0, 0))
	}
	if slices.Contains(m.tips, base.ID) { // nothing has landed since the import
		m.base = base.ID
	} else if m.base, err = m.Commit(base); err != nil {
		return err
	}
	head, err := m.addLine(m.slice.Commits, nil)
	if err == nil {
		_, err = m.addLine(m.slice.Recalled.Commits, m.slice.Commits)
	}
	return cmp.Or(err, m.SetRef(mini.Branch, head), m.SetRef("refs/remotes/origin/main", m.base))
}

// addLine puts commits on top of the snapshot's, but for those that are there already, and returns the last.
func (m *miniature) addLine(commits, there []mini.Commit) (head string, err error) {
	head = m.base
	for i, c := range commits {
		if i < len(there) && there[i].ID == c.ID {
			head = c.ID
			continue
		}
		c.Files, c.Parents = m.slice.Base.With(c.Files), []string{head}
		if head, err = m.Commit(c); err != nil {
			return "", err
		}
	}
	return head, nil
}

// addStashes makes each as git does: a commit of the work tree, whose parents are HEAD, the index and the untracked files.
// Where it holds nothing, it is as HEAD is now, so git has only its own paths to merge.
func (m *miniature) addStashes() (err error) {
	var log strings.Builder
	head, previous := m.slice.Base.With(m.slice.Head()), strings.Repeat("0", 40)
	for i, stash := range slices.Backward(slices.Concat(m.slice.Stashes, m.slice.Recalled.Stashes)) {
		who := m.signature(stash.When)
		add := func(id string, files mini.Files, parents ...string) string {
			id, failed := m.Commit(mini.Commit{ID: id, Parents: parents, Author: who, Committer: who, Message: stash.Message + "\n", Files: files})
			err = cmp.Or(err, failed)
			return id
		}
		parents := []string{add("", graft(head, stash.Head))}
		if parents = append(parents, add("", graft(head, stash.Index), parents[0])); len(stash.Untracked) > 0 {
			parents = append(parents, add("", stash.Untracked))
		}
		if add(stash.ID, graft(head, stash.Work), parents...); i >= len(m.slice.Stashes) {
			continue // it has been dropped
		}
		fmt.Fprintf(&log, "%s %s %s <%s> %d +0000\t%s\n", previous, stash.ID, who.Name, who.Email, who.When.Unix(), strings.ReplaceAll(stash.Message, "\n", " "))
		previous = stash.ID
	}
	if log.Len() == 0 {
		return err
	}
	return cmp.Or(err, m.SetRef("refs/stash", previous), m.Write(stashLog, log.String()))
}

// graft is [mini.Files.With] for an overlay that was made on another tree, and may have a file where this has a directory.
func graft(tree, overlay mini.Files) mini.Files {
	files := tree.With(overlay)
	maps.DeleteFunc(files, func(p string, _ mini.File) bool { return overlay.IsAbove(p) })
	for p := range overlay.With() {
		for dir := path.Dir(p); dir != "."; dir = path.Dir(dir) {
			delete(files, dir)
		}
	}
	return files
}

// checkReferences fails if git has left the one branch, or made anything that would not outlast the miniature.
func (m *miniature) checkReferences() error {
	branches, _ := os.ReadDir(m.Path("refs/heads"))
	tags, _ := os.ReadDir(m.Path("refs/tags"))
	if m.Ref("HEAD") != "ref: "+mini.Branch || len(branches) != 1 || len(tags) > 0 {
		return unchanged(noBranches)
	}
	return nil
}

// state reads back what git has left, but for the work tree.
func (m *miniature) state() (s repo.State, err error) {
	if err := m.checkReferences(); err != nil {
		return s, err
	}
	index, intended, err := m.Index()
	if errors.Is(err, mini.ErrUnmerged) {
		return s, unchanged(err.Error() + ` with your own later changes. See what was to be applied ("git stash show -p"), and make the edit by hand`)
	} else if err != nil {
		return s, err
	} else if i := slices.IndexFunc(m.local, func(p string) bool { return index[p].Exists() }); i >= 0 {
		return s, staysLocal(strings.TrimSuffix(m.local[i], "/..."))
	}
	s.Index, s.Intended = index.Over(m.slice.Base), intended
	if s.Commits, err = m.commits(); err == nil {
		s.Stashes, err = m.stashes()
	}
	return s, err
}

func (m *miniature) commits() (commits []mini.Commit, _ error) {
	for id := m.Ref(mini.Branch); id != m.base; {
		c, err := m.ReadCommit(id)
		if err != nil {
			return nil, err
		} else if len(c.Parents) != 1 {
			return nil, unchanged(headHasLanded)
		}
		id, c.Parents, c.Files = c.Parents[0], nil, c.Files.Over(m.slice.Base)
		commits = append(commits, c)
	}
	slices.Reverse(commits)
	return commits, nil
}

func (m *miniature) stashes() (stashes []repo.Stash, _ error) {
	log, _ := os.ReadFile(m.Path(stashLog))
	for line := range strings.Lines(string(log)) {
		ids, message, _ := strings.Cut(strings.TrimSuffix(line, "\n"), "\t")
		stash := stashNamed(m.slice, strings.Fields(ids)[1])
		if stash == nil {
			stash = &repo.Stash{ID: strings.Fields(ids)[1], Message: message}
			if err := m.readStash(stash); err != nil {
				return nil, err
			}
		}
		stashes = append(stashes, *stash)
	}
	slices.Reverse(stashes)
	return stashes, nil
}

func (m *miniature) readStash(s *repo.Stash) error {
	work, err := m.ReadCommit(s.ID)
	var parents [3]mini.Commit
	for i := 0; err == nil && i < len(work.Parents); i++ {
		parents[i], err = m.ReadCommit(work.Parents[i])
	}
	head, index := parents[0].Files, parents[1].Files
	s.When, s.Untracked = work.Committer.When, parents[2].Files
	s.Head, s.Index, s.Work, s.Under = mini.Files{}, mini.Files{}, mini.Files{}, mini.Files{}
	for _, changed := range []mini.Files{work.Files.Over(head), index.Over(head), s.Untracked} {
		for p := range changed {
			s.Head[p], s.Index[p], s.Work[p], s.Under[p] = head[p], index[p], work.Files[p], m.slice.Base[p]
			if index[p].IsLarge() || work.Files[p].IsLarge() || s.Untracked[p].IsLarge() {
				return tooLarge(p)
			}
		}
	}
	return err
}

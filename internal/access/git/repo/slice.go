package repo

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"

	"github.com/go-git/go-git/v5/plumbing/filemode"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/git/mini"
	"github.com/kestrel-works/mews/workspace"
)

// An Extent says which files a command needs. Each includes those before it.
type Extent int

// The extents. From Named on, what the pathspecs name is relied on.
const (
	Nothing  Extent = iota
	Changed         // every file that differs between the snapshot, the commits, the index, the stashes and the work tree
	Named           // each file that a pathspec names, and a stand-in for one file that each of the others matches
	Names           // the name of every file that they match
	Contents        // every file that they match
)

// maxContents is how many unchanged files one command may be about.
const maxContents = 20_000

// A Request says what a command is about.
type Request struct {
	Dir       string // where it runs
	Extent    Extent
	Pathspecs []Pathspec
	Beside    []Pathspec // more, whose extent is only Named
	Search    *Search    // narrows Contents
	Shows     bool       // it prints the content of the changed files that match, or of all if there is no pathspec
	Rules     bool       // what it prints rests on .gitignore and .gitattributes
	Head      bool       // it may print the ID or the message of the snapshot's commit
	Untracked bool       // it looks at untracked files
	Discards  bool       // it takes back the changes to the tracked files that match, or to all if there is no pathspec
	MustMatch bool       // it complains of a pathspec that matches nothing
	Brief     bool       // it prints of a file only whether it has changed
	Reverts   []string   // files that it would take from an older commit, which must be as they were when the task began
	Recall    string     // digits that may start the ID of a commit or a stash that has been dropped
	Tells     bool       // it passes on [Slice.Rescued]
}

// A Slice is as much of the repository as one command needs.
type Slice struct {
	State
	Snapshot workspace.Timestamp
	Base     mini.Files // the snapshot's version of every path in the slice, even an absent one
	Work     mini.Files // the work tree, as an overlay
	Dirs     []string   // directories of the work tree that may have no file in the slice
	Listed   mini.Files // more of the snapshot, of which only the names and kinds are true
	Commit   mini.Commit
	Author   string
	// Config is what "git config" has set. Only that command may be given it, since a setting can name a
	// program, and the next git may be run from outside the sandbox of the one that made the setting.
	Config string
	// Unignored is the files that are not in Work, since they were ignored when they were made, but that no rule matches now.
	Unignored []string
	// Rescued is the paths whose staged versions have just moved to the last stash.
	Rescued []string
	// Outdated has the versions that git must not write, since they may be copies of a file from before another's change.
	Outdated []mini.File
	// Recalled has the dropped stash that the request names, or the dropped commit and those before it.
	Recalled State

	changes []client.Change         // that Work was made from
	patches map[string][]*api.Patch // the appends and swaps among them
}

// Needs reports whether the content of a file in the work tree matters to a request, and not only that it is there.
// It does not to status if git has never been given the file, however large that is.
func (s *State) Needs(r Request, p string) bool {
	holds := func(stash Stash) bool { _, ok := stash.Under[p]; return ok }
	_, held := s.Under[p]
	return r.Extent != Changed || r.Shows || held || path.Base(p) == ".gitignore" || slices.ContainsFunc(s.Stashes, holds)
}

// abridge gives stand-ins for both versions of each edited file whose content does not matter.
func (s *Slice) abridge(r Request) {
	isPlain := func(f mini.File) bool { return f.Mode.IsRegular() || f.Mode == filemode.Executable }
	for p, f := range s.Work {
		if isPlain(f) && isPlain(s.Base[p]) && !s.Needs(r, p) {
			s.Base[p], s.Work[p] = mini.Large(filemode.Regular, []byte("before")), StandIn
		}
	}
}

// StandIn is for a file that matters only by being there. Git must do nothing with it.
var StandIn = mini.Large(filemode.Regular, nil)

var linkStandIn = mini.File{Mode: filemode.Symlink, Data: []byte("mews: a link")}

// IsStandIn reports whether f is [StandIn], or the like for a link.
func IsStandIn(f mini.File) bool { return f.Equal(StandIn) || f.Equal(linkStandIn) }

func standIn(kind workspace.Kind) mini.File {
	if kind == workspace.Symlink {
		return linkStandIn
	}
	return StandIn
}

// A selection is the files that a request is about, changed or not.
type selection struct {
	named, dirs []string   // that it spells out, and so have been read
	matched     []string   // whose content it needs
	read        []string   // the same, and these are to be read in any case
	names       mini.Files // of which it needs no more
	unignored   []string   // see [Slice.Unignored]
	recalled    []string   // the paths of [Slice.Recalled]
}

// choose finds the selection in the transaction, which relies on that. The snapshot may move, so this comes first.
func (t tree) choose(r Request) (s selection, err error) {
	if s.names = (mini.Files{}); r.Extent < Named {
		return s, nil
	}
	for _, spec := range slices.Concat(r.Pathspecs, r.Beside) {
		err = cmp.Or(err, t.lookUp(spec, &s))
	}
	specs := slices.Clone(r.Pathspecs)
	for _, spec := range r.Pathspecs {
		if spec.Wildcard && slices.Contains(s.dirs, spec.Path) { // git also takes app/[id] as it is spelled
			specs = append(specs, Pathspec{Path: spec.Path})
		} else if !spec.Wildcard && !spec.Guessed {
			err = cmp.Or(err, t.checkAllowed(spec.Path))
		}
	}
	for _, spec := range specs {
		switch {
		case err != nil || r.Extent == Named || !spec.Wildcard && !slices.Contains(s.dirs, spec.Path):
		case r.Search != nil:
			err = t.search(*r.Search, spec, &s)
		case r.Extent == Names:
			err = t.walk(spec, func(p string, kind workspace.Kind) bool { s.names[p] = standIn(kind); return true })
		default:
			err = t.walk(spec, func(p string, _ workspace.Kind) bool {
				s.matched = append(s.matched, p)
				return len(s.matched) <= maxContents
			})
		}
	}
	if len(s.matched)+len(s.read) > maxContents {
		err = fmt.Errorf("that is over %d files, which is more than git in a mews mount takes at once; name fewer, or use plain rm, mv or rg", maxContents)
	} else if r.Shows && r.Search == nil {
		s.matched, s.read = nil, s.matched
	}
	return s, err
}

// lookUp looks at the one path that a pathspec spells out. Of a missing one, it notes whether its directory is there.
func (t tree) lookUp(spec Pathspec, s *selection) error {
	p := spec.Path
	if _, ok := t.relative(workspace.Path(t.name(p))); !ok || spec.AnyCase {
		return nil
	}
	f, isDir, err := t.read(p)
	if !isDir {
		s.named, p = append(s.named, p), parent(p)
	}
	if err == nil && !isDir && !f.Exists() && !spec.Wildcard {
		_, isDir, err = t.read(p)
	}
	if isDir {
		s.dirs = append(s.dirs, p)
	}
	return err
}

// checkAllowed fails for a path that the token may not read. Only the files that git looks for by itself may pass for absent.
func (t tree) checkAllowed(p string) error {
	if _, err := t.tx.Proxy().Unrelied().Lstat(t.name(p)); errors.Is(err, workspace.Denied) {
		return err
	}
	return nil
}

// cut takes the slice from one snapshot and one set of changes. It relies on nothing.
func (t tree) cut(r Request, chosen selection, state *State) (*Slice, error) {
	changes, at := t.tx.Changes(), t.tx.Snapshot()
	if len(changes) > 0 && !changes[0].SetAside {
		at = changes[0].Since
	}
	snapshot := t.through(t.client.At(t.ctx, at))
	s := &Slice{Snapshot: at, Base: mini.Files{}, Work: mini.Files{}, Dirs: slices.Clone(chosen.dirs), Listed: chosen.names, changes: changes}
	if err := snapshot.replay(changes, s, func(p string) bool { return !state.Needs(r, p) }); err != nil {
		return nil, err
	}
	paths := slices.Concat(slices.Collect(maps.Keys(s.Work)), state.paths(), chosen.recalled, chosen.unignored, chosen.named, chosen.matched, chosen.read)
	if err := snapshot.readAll(paths, s.Base); err != nil {
		return nil, err
	}
	if err := snapshot.addObstacles(slices.Concat(state.paths(), chosen.recalled), s.Base); err != nil {
		return nil, err
	}
	maps.DeleteFunc(s.Work, func(p string, f mini.File) bool { return f.Equal(s.Base[p]) })
	if r.Extent == Changed && !r.Shows { // which looks around only those files that may be untracked
		index := s.Base.With(state.Index)
		paths = slices.DeleteFunc(paths, func(p string) bool { return index[p].Exists() && s.Base[p].Exists() })
	}
	err := snapshot.readAll(rulesFor(paths), s.Base)
	maps.DeleteFunc(s.Listed, func(p string, _ mini.File) bool { _, ok := s.Base[p]; return ok })
	if err != nil || r.Search != nil { // a search would look into the witnesses
		return s, err
	}
	return s, snapshot.addWitnesses(r, paths, s)
}

// addObstacles adds to base, for those of some paths that the snapshot lacks, a file that it has in their way: above one, or under it.
func (t tree) addObstacles(paths []string, base mini.Files) error {
	absent := mini.Files{}
	for _, p := range paths {
		if !base[p].Exists() {
			absent[p] = mini.File{}
		}
	}
	found := mini.Files{}
	err := collect(slices.AppendSeq(slices.Collect(maps.Keys(absent)), maps.Keys(absent.Dirs())), found, func(p string) (string, mini.File, error) {
		f, isDir, err := t.read(p)
		if _, isHeld := absent[p]; isDir && isHeld {
			err = t.walk(Pathspec{Path: p}, func(under string, kind workspace.Kind) bool {
				if _, known := base[under]; !known && len(under) <= longestWitness {
					p, f = under, standIn(kind)
				}
				return !f.Exists()
			})
		}
		return p, f, err
	})
	if err != nil {
		return err
	}
	return t.readAll(slices.Collect(maps.Keys(found.With())), base)
}

// rulesFor returns where the ignore and attributes files would be that govern some paths.
func rulesFor(paths []string) (files []string) {
	seen := map[string]bool{}
	for _, p := range paths {
		for dir := parent(p); !seen[dir]; dir = parent(dir) {
			seen[dir], files = true, append(files, path.Join(dir, ".gitignore"), path.Join(dir, ".gitattributes"))
		}
	}
	return files
}

// longestWitness leaves room in a path of this machine for the miniature's own directory.
const longestWitness = 3 << 10

// addWitnesses adds one unchanged file from each directory of the slice, and for each pathspec. Without it git would take
// a directory for untracked, or remove it along with its last changed file, or say that a pathspec matches nothing.
func (t tree) addWitnesses(r Request, paths []string, s *Slice) error {
	witnesses := mini.Files{}
	find := func(spec Pathspec) (found string, f mini.File, err error) {
		err = t.walk(spec, func(p string, kind workspace.Kind) bool {
			if _, ok := s.Base[p]; !ok && len(p) <= longestWitness {
				found, f = p, standIn(kind)
			}
			return found == ""
		})
		if errors.Is(err, workspace.Denied) { // a token may read a directory, and not the one above
			err = nil
		}
		return found, f, err
	}
	var dirs []string
	if r.Extent > Changed {
		dirs = append(slices.Clone(s.Dirs), r.Dir)
	}
	for _, p := range paths {
		dirs = append(dirs, parent(p))
	}
	err := collect(dirs, witnesses, func(dir string) (p string, f mini.File, err error) {
		for ; dir != "" && p == "" && err == nil; dir = parent(dir) {
			p, f, err = find(Pathspec{Path: dir})
		}
		return p, f, err
	})
	for _, spec := range r.Pathspecs {
		if err == nil && r.Extent == Named && (spec.Wildcard || spec.Path == "") && !s.tracks(spec) {
			var p string
			var f mini.File
			if p, f, err = find(spec); p != "" {
				witnesses[p] = f
			}
		}
	}
	for p, f := range witnesses {
		s.Base[p] = f
		delete(s.Listed, p)
	}
	return err
}

// tracks reports whether a pathspec is sure to match already: it matches a file that is the same everywhere.
func (s *Slice) tracks(spec Pathspec) bool {
	matches := spec.Matcher()
	for p, f := range s.Base {
		_, changed := s.Work[p]
		if _, staged := s.Under[p]; f.Exists() && !changed && !staged && matches(p) {
			return true
		}
	}
	return false
}

var errMoved = errors.New("the files keep changing while git reads them; try again")

// rely reads in the transaction what the command will show of the slice. If the snapshot
// has meanwhile moved to something else, or a program has written, it returns errMoved.
func (t tree) rely(r Request, chosen selection, s *Slice) error {
	paths := chosen.read
	if r.Shows {
		paths = slices.Concat(paths, r.selected(slices.AppendSeq(slices.Collect(maps.Keys(s.Work)), maps.Keys(s.Under))))
	}
	if r.Discards { // it spares a file that an append has made, but would not had another commit made that first
		paths = slices.Concat(paths, r.selected(slices.DeleteFunc(slices.Collect(maps.Keys(s.patches)), func(p string) bool { return s.Base[p].Exists() })))
	}
	if r.Rules {
		paths = append(paths, rulesFor(slices.Concat(paths, chosen.named, chosen.matched))...)
	}
	read := mini.Files{}
	if err := t.readAll(paths, read); err != nil {
		return err
	}
	for p, f := range read {
		shown, changed := s.Work[p]
		if !changed {
			shown = s.Base[p]
		}
		if !f.Equal(shown) && !f.IsLarge() { // whose stand-in differs after an append
			return errMoved
		}
	}
	return t.relyOnUnmatched(r, s)
}

// relyOnUnmatched repeats in the transaction the search for each pattern that git is about to say matches nothing.
func (t tree) relyOnUnmatched(r Request, s *Slice) error {
	if !r.MustMatch {
		return nil
	}
	known := s.Base.With(s.Index.With())
	if r.Untracked {
		known = known.With(s.Work.With())
	}
	names := slices.Collect(maps.Keys(known))
	for _, spec := range r.Pathspecs {
		if !spec.Wildcard || slices.ContainsFunc(names, spec.Matcher()) {
			continue
		}
		appeared := false
		err := t.walkNarrowly(spec, func(p string, _ workspace.Kind) bool {
			appeared = appeared || !s.Work[p].Exists() && len(p) <= longestWitness
			return !appeared
		})
		if appeared && t.tx.Snapshot() != s.Snapshot {
			return errMoved
		} else if err != nil && !errors.Is(err, workspace.Denied) {
			return err
		}
	}
	return nil
}

// checkReverts refuses a path that any commit has changed since the task began, even if another has changed it back.
// That may never have been seen, so no older version may replace it.
func (t tree) checkReverts(paths []string, began workspace.Timestamp, s *Slice) error {
	if began >= s.Snapshot {
		return nil
	}
	err := collect(paths, nil, func(p string) (_ string, _ mini.File, err error) {
		t.client.Log(t.ctx, t.name(p), began, s.Snapshot)(func(_ client.Commit, failed error) bool {
			err = cmp.Or(failed, fmt.Errorf("another commit has changed %s since this task began, and an older version would undo that", p))
			return false
		})
		return "", mini.File{}, err
	})
	if err != nil {
		return fmt.Errorf(`nothing was changed: %v. See "git log -p -- path", and if you mean it, use "git show REV:path > path"`, err) //nolint:errorlint // that the first snapshot has expired is no outage
	}
	return nil
}

func (r Request) selected(paths []string) (selected []string) {
	for _, spec := range r.Pathspecs {
		matches := spec.Matcher()
		selected = append(selected, slices.DeleteFunc(slices.Clone(paths), func(p string) bool { return !matches(p) })...)
	}
	if len(r.Pathspecs) == 0 {
		return paths
	}
	return selected
}

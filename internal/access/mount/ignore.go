package mount

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/ignore"
	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/workspace"
)

var ignoreFiles = []string{".gitignore", ".mewsignore"}

// ignores is the rules that hold in each directory, as far as they have been needed.
type ignores struct {
	mu    sync.Mutex
	byDir map[workspace.Path]*ignore.Rules
	// outdated says that an ignore file has changed, so what is local may no longer be ignored.
	outdated atomic.Bool
	// shifted says that at some time a path may have come under other rules, so what has been added may now be ignored.
	shifted atomic.Bool
	// decided says that the rules have placed some entry, so that a change to them matters.
	decided atomic.Bool
	marked  atomic.Bool
	failed  bool // to be applied, the last time; Mount.names guards it
	// carried has the paths that have been added, but may have no node that knows it: see [Mount.noteCarried].
	carried sync.Map
	// addedAtMark is those that were added before what is provisional, whose nodes may go with that. Mount.names guards it.
	addedAtMark []workspace.Path
	// serialAtMark is below the number of each node that has been made since, and above that of those made before. Mount.names guards it.
	serialAtMark uint64
	// inner has the result of [Mount.innerRepositories], by the hash of the history.
	inner sync.Map
	// passedOver has the entryName of each inherited entry that was not shown because no rule matches it, and whether an outer repository's does.
	passedOver sync.Map
	// exempt has the paths that no rule keeps local: see [Mount.Exempt].
	exempt atomic.Pointer[map[exemption]bool]
}

func isIgnoreFile(name string) bool { return slices.Contains(ignoreFiles, name) }

// noteRules is told of each name that is written, comes or goes: after that, and where
// the file has no marker of its own, before it too. An ignore file in a local directory rules nothing yet.
func (n *node) noteRules() { n.parent.noteRulesAt(n.name) }

func (n *node) noteRulesAt(name string) {
	if isIgnoreFile(name) && n.tracked() {
		n.m.rulesChanged(n.path().Join(name))
	}
}

// rulesChanged is told of an ignore file, or of an entry that has come under other rules. Only this process knows what that bears on.
// So until it has applied the rules, it keeps a marker as for a half-written file, and a commit is refused if it is killed.
func (m *Mount) rulesChanged(p workspace.Path) {
	m.ignores.forget()
	m.ignores.outdated.Store(true)
	m.ignores.shifted.Store(true)
	if m.ignores.decided.Load() && !m.ignores.marked.Swap(true) {
		if err := m.tx.Proxy().Writing(client.NewRules, p); err != nil {
			m.ignores.marked.Store(false) // the next change tries again
		}
	}
}

func (m *Mount) rulesApplied() {
	if m.ignores.marked.Load() && m.tx.Proxy().Writing(client.NewRules, workspace.Root) == nil {
		m.ignores.marked.Store(false)
	}
}

func (i *ignores) forget() {
	i.mu.Lock()
	defer i.mu.Unlock()
	i.byDir = nil
}

// ignored reports whether a rule matches p. The transaction reads the ignore files, since what it commits rests on them.
// The caller holds Mount.names, and the lock of no node.
func (m *Mount) ignored(p workspace.Path, isDir bool) (bool, error) {
	if m.ignores.exempted()[exemption{p, isDir}] || !isDir && p.IsHistory() {
		return false, nil
	}
	rules, err := m.rules(p.Parent())
	if err != nil {
		return false, err
	}
	return rules.Ignores(p.Name(), isDir)
}

// ignoredFromOutside is ignored for a run whose top is outside the inner repository that this one's is in.
func (m *Mount) ignoredFromOutside(p workspace.Path, isDir bool) (bool, error) {
	rules, err := m.rules(p.Parent())
	if err != nil {
		return false, err
	}
	return rules.IgnoresFromOutside(p.Name(), isDir), nil
}

// rules holds no lock while it reads. If an ignore file changes meanwhile, its result goes into a map that has been forgotten.
func (m *Mount) rules(dir workspace.Path) (*ignore.Rules, error) {
	i := &m.ignores
	i.mu.Lock()
	if i.byDir == nil {
		i.byDir = map[workspace.Path]*ignore.Rules{}
	}
	known, rules := i.byDir, i.byDir[dir]
	if i.mu.Unlock(); rules != nil {
		return rules, nil
	}
	rules, err := m.loadRules(dir)
	i.mu.Lock()
	defer i.mu.Unlock()
	known[dir] = rules
	return rules, err
}

func (m *Mount) loadRules(dir workspace.Path) (_ *ignore.Rules, err error) {
	var above *ignore.Rules
	if dir != workspace.Root {
		if above, err = m.rules(dir.Parent()); err != nil {
			return nil, err
		}
	}
	var texts [2]string
	var inherited [2]bool
	for i, name := range ignoreFiles {
		text, err := m.readRules(dir.Join(name))
		if errors.Is(err, workspace.NotExist) {
			text, inherited[i], err = m.readLocalRules(dir.Join(name))
		}
		if err != nil && !errors.Is(err, workspace.Denied) {
			return nil, err
		}
		texts[i] = string(text)
	}
	outer, err := m.repositoryAround(dir)
	if err != nil {
		return nil, err
	}
	rules := m.rulesOf(above, dir, texts, outer)
	for i, name := range ignoreFiles {
		if shown, _ := rules.Ignores(name, false); inherited[i] && !shown { // see revive
			texts[i] = ""
			rules = m.rulesOf(above, dir, texts, outer)
		}
	}
	return rules, nil
}

// repositoryAround returns the top of an imported repository, if a run's top is in dir, and that is another inside it.
// Either it has been imported by itself too, or the import of an outer one has listed it.
func (m *Mount) repositoryAround(dir workspace.Path) (*workspace.Path, error) {
	if m.Marker == nil || dir == workspace.Root || !dir.Contains(m.Marker.Dir) {
		return nil, nil
	}
	tx := m.client.At(m.ctx, m.tx.Snapshot())
	own, err := historyIn(tx, dir)
	for p := dir; p != workspace.Root && err == nil; {
		var outer *api.Entry
		var inner []string
		p = p.Parent()
		if outer, err = historyIn(tx, p); outer != nil && own == nil {
			inner, err = m.innerRepositories(tx, p, outer)
		}
		if outer != nil && own != nil || slices.Contains(inner, string(dir.Rebase(p, workspace.Root))) {
			return &p, nil
		}
	}
	return nil, err
}

// historyIn returns the entry of the imported history in dir, or nil.
func historyIn(tx *client.Txn, dir workspace.Path) (*api.Entry, error) {
	info, err := tx.Lstat(dir.Join(workspace.HistoryName).String())
	if errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.NotDir) || errors.Is(err, workspace.Denied) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return info.Sys().(*api.Entry), nil
}

// innerRepositories returns those that the history in dir lists. A damaged one lists none, or whoever forged one could stop every run under it.
func (m *Mount) innerRepositories(tx *client.Txn, dir workspace.Path, history *api.Entry) (inner []string, _ error) {
	if history.Kind != api.Kind_FILE {
		return nil, nil
	} else if known, ok := m.ignores.inner.Load(string(history.Hash)); ok {
		return known.([]string), nil
	}
	if archive, err := imported.Open(tx, dir); err == nil {
		inner = archive.Inner.List()
	} else if !errors.Is(err, workspace.Corrupt) && !errors.Is(err, workspace.MissingChunk) {
		return nil, err
	}
	m.ignores.inner.Store(string(history.Hash), inner)
	return inner, nil
}

func (m *Mount) rulesOf(above *ignore.Rules, dir workspace.Path, texts [2]string, outer *workspace.Path) *ignore.Rules {
	files := ignore.Files{Git: texts[0], Mews: texts[1]}
	if outer != nil {
		return above.Repository(dir.Name(), string(*outer), files)
	} else if above != nil {
		return above.Below(dir.Name(), files)
	}
	files.Mews = strings.Join(slices.Concat([]string{".git"}, m.Ignore, []string{files.Mews}), "\n")
	return ignore.Root(files)
}

// readRules does not follow a link, and nor does git.
func (m *Mount) readRules(p workspace.Path) ([]byte, error) {
	tx := m.tx.As("mews, for the ignore rules")
	if info, err := tx.Lstat(p.String()); err != nil || !info.Mode().IsRegular() {
		return nil, err
	}
	return tx.ReadFile(p.String())
}

// readLocalRules is for an ignore file that is ignored itself, like the one in which pytest writes "*". It holds as it would for git.
func (m *Mount) readLocalRules(p workspace.Path) (_ []byte, inherited bool, _ error) {
	dir, n := (*node)(nil), m.root
	for name := range strings.SplitSeq(string(p), "/") {
		if dir = n; dir == nil {
			return nil, false, nil
		}
		n = dir.child(name)
	}
	if n == nil {
		dir.mu.Lock()
		e := dir.saved[p.Name()]
		if dir.mu.Unlock(); e == nil || e.Content == "" {
			return nil, false, nil
		}
		text, err := os.ReadFile(m.layer.Path(e.Content))
		return text, true, err
	} else if !n.local || n.kind() != syscall.S_IFREG {
		return nil, false, nil
	}
	text, err := n.file().readAll()
	return text, false, err
}

func (n *node) readAll() ([]byte, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.opens == 0 {
		defer n.closeFiles()
	}
	content, err := n.content()
	if err != nil {
		return nil, err
	}
	return io.ReadAll(io.NewSectionReader(content, 0, n.size))
}

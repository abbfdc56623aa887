package mount

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// The log of an SQLite or DuckDB database holds rows that the database has yet to take in. It corrupts any database but the one
// that it was written for, in the state that it had then. So an ignored database and its log are withheld together or not at all,
// and the ignored log of a database in the tree lasts only until another commit changes that database.

// logHeaders gives what each kind of log begins with, by what its name adds to that of its database.
var logHeaders = map[string]string{"-wal": "\x37\x7f\x06", "-journal": "\xd9\xd5\x05\xf9", ".wal": "\x64\x00\x62\x65\x00"}

// databaseOf returns the path of the database whose log would be at p, or else p.
func databaseOf(p workspace.Path) workspace.Path {
	for suffix := range logHeaders {
		if database, ok := strings.CutSuffix(string(p), suffix); ok && p.Name() != suffix {
			return workspace.Path(database)
		}
	}
	return p
}

// isLog reports whether p has a log, given where its content is.
func isLog(p workspace.Path, content string) bool {
	suffix := string(p[len(databaseOf(p)):])
	return suffix != "" && hasAt(content, 0, logHeaders[suffix])
}

// joinLogs has a local database and its log withheld together, if either is stale. That is as if the program had taken the log in before it ended.
// The log of a database in the tree is judged like any other file.
func (r *rebuild) joinLogs(kept func(workspace.Path) bool) {
	logs := r.logs()
	for _, p := range logs {
		if database := databaseOf(p); r.withheld[p] && r.contents[database] != "" && !kept(database) {
			r.withheld[database] = true
		}
	}
	for _, p := range logs {
		if database := databaseOf(p); r.withheld[database] || r.withheld[p.Parent()] {
			r.withheld[p] = true
		} else if r.contents[database] != "" {
			delete(r.withheld, p)
		}
	}
}

func (r *rebuild) logs() []workspace.Path {
	return slices.DeleteFunc(slices.Collect(maps.Keys(r.contents)), func(p workspace.Path) bool { return !isLog(p, r.contents[p]) })
}

// removeStrayLogs follows keepReplaced, and removes the logs that have come back without their databases. It needs Mount.names for writing.
func (m *Mount) removeStrayLogs(r *rebuild) (stale []outdated) {
	logs := r.logs()
	if len(logs) == 0 {
		return nil
	}
	now := m.localContents(workspace.Root)
	for _, p := range logs {
		dir, n := m.nodeAt(p)
		if database := databaseOf(p); dir == nil || now[p] != r.contents[p] || now[database] == r.contents[database] {
			continue
		}
		if delete(dir.saved, p.Name()); n != nil {
			n.orphan()
		}
		dir.listing, stale = nil, append(stale, outdated{dir: dir, name: p.Name()})
	}
	return stale
}

// databaseHash returns the hash of the database in the tree that the local entry n is the log of, as it was for that log.
// It is nil for any other entry. It needs Mount.names for writing.
func (n *node) databaseHash() []byte {
	if n.file().logOf != nil {
		return n.file().logOf
	}
	database := n.parent.children[databaseOf(workspace.Path(n.name)).Name()]
	if !n.local || database == nil || !database.tracked() || !database.file().known || !isLog(n.path(), n.file().localContent()) {
		return nil
	}
	return database.file().hash
}

// isOutdatedLog reports whether the directory n has inherited e as the log of a database that another commit has changed since.
// The answer is relied on. What the task itself does to that database is its own affair, as on any disk, unless it did that before this mount. It needs Mount.names.
func (n *node) isOutdatedLog(ctx context.Context, e *layer.Entry) (bool, error) {
	if e.LogOf == nil || !n.tracked() {
		return false, nil
	}
	p := databaseOf(n.path().Join(e.Name))
	database, err := n.findShown(ctx, p.Name())
	if isDeadEnd(err) {
		return false, nil
	} else if err != nil || !database.tracked() || !n.m.tx.Proxy().Untouched(p) && !slices.Contains(n.m.changedBefore, p) {
		return false, err
	}
	now, err := n.m.tx.Proxy().Lookup(p.String())
	return err == nil && !bytes.Equal(now.Hash, e.LogOf), err
}

// noteChangedDatabases is for work that comes from before the mount. If that was cut short, the layer still has the logs that it took in.
// It needs Mount.names for writing.
func (m *Mount) noteChangedDatabases() {
	for p := range m.inheritedLogs() {
		if !m.tx.Proxy().Untouched(databaseOf(p)) {
			m.changedBefore = append(m.changedBefore, databaseOf(p))
		}
	}
}

// removeOutdatedLogs comes before a retry shows another file in the place of n. It needs Mount.names for writing.
func (n *node) removeOutdatedLogs() (stale []outdated) {
	if n == nil || n.kind() != syscall.S_IFREG || !n.tracked() {
		return nil
	}
	for suffix := range logHeaders {
		log := n.parent.children[n.name+suffix]
		if log == nil || log.databaseHash() == nil {
			continue
		}
		if now, err := n.m.tx.Proxy().Lookup(n.path().String()); err != nil {
			log.file().logOf = log.databaseHash() // for when the database is back
		} else if !bytes.Equal(now.Hash, log.databaseHash()) {
			n.m.keepOutdatedLog(log.path(), log.file().localContent())
			log.orphan()
			n.parent.listing, stale = nil, append(stale, outdated{dir: n.parent, name: log.name})
		}
	}
	return stale
}

// keepOutdatedLog copies a log that is about to go, since nothing else has its rows.
func (m *Mount) keepOutdatedLog(p workspace.Path, content string) {
	m.copiedLogs.Store(content, true)
	m.keepCopies(map[workspace.Path]string{p: content}, fmt.Errorf("%s is removed, with the rows that only it held, because its database has changed since it was written", p))
}

// inheritedLogs returns where the content is of each log that the layer has for a database in the tree.
func (m *Mount) inheritedLogs() map[workspace.Path]string {
	logs := map[workspace.Path]string{}
	var visit func(workspace.Path, []layer.Entry)
	visit = func(dir workspace.Path, entries []layer.Entry) {
		for _, e := range entries {
			if e.InTree {
				visit(dir.Join(e.Name), e.Children)
			} else if e.LogOf != nil && e.Content != "" && e.Size > 0 {
				logs[dir.Join(e.Name)] = m.layer.Path(e.Content)
			}
		}
	}
	visit(workspace.Root, m.layer.Entries)
	return logs
}

// dropStamps copies the logs that go as stamps, since their rows may be those of work that did land. It copies some other files too.
func (m *Mount) dropStamps() {
	before, earlier := m.inheritedLogs(), m.earlierFiles()
	m.layer.DropStamps()
	m.keepDropped(earlier)
	after := m.inheritedLogs()
	for p, content := range before {
		if after[p] == "" {
			m.keepCopies(map[workspace.Path]string{p: content},
				fmt.Errorf("%s is removed, with the rows that only it held, because the task that wrote it had work that did not land, or was taken back", p))
		}
	}
}

// NoteFailed is for a mount that is about to close with work that has not landed, and that it may be allowed to discard as it closes.
func (m *Mount) NoteFailed(mayDiscard bool) {
	m.failed.Store(true)
	m.names.Lock()
	defer m.names.Unlock()
	m.mayDiscard = mayDiscard && !m.tx.Ended()
}

// intactLogs returns the inherited logs that are still there, beside databases that the task has not changed. It needs Mount.names for writing.
func (m *Mount) intactLogs() (logs []workspace.Path) {
	for p, content := range m.inheritedLogs() {
		if m.localContents(p)[p] == content && m.tx.Proxy().Untouched(databaseOf(p)) {
			logs = append(logs, p)
		}
	}
	return logs
}

// noteLogsTakenBack comes before a verification is taken back, which may have taken some of those in. It needs Mount.names for writing.
func (m *Mount) noteLogsTakenBack() {
	for _, p := range m.logsAtMark {
		if !m.tx.Proxy().Untouched(databaseOf(p)) {
			m.logsTakenBack = append(m.logsTakenBack, p)
		}
	}
}

// discard ends the transaction, and reports whether its work is gone. It is not if another process has committed or retried it first.
func (m *Mount) discard() bool {
	m.discarded = m.discarded || m.mayDiscard && m.tx.Discard() == nil && len(m.tx.Changes()) == 0
	return m.discarded
}

// putBackLog keeps a removed log for the next task, if the change that took it into its database can never land. Were that
// change to be resumed, the log would be played into a newer database, so it is discarded first. It needs Mount.names for writing.
func (m *Mount) putBackLog(p workspace.Path, untouched bool) bool {
	dir, _ := m.nodeAt(p)
	if dir == nil || dir.saved == nil || !dir.tracked() {
		return false
	} else if untouched && !slices.Contains(m.logsTakenBack, p) || !untouched && !m.discard() {
		return false
	}
	e := &layer.Entry{Children: m.layer.Entries}
	for name := range strings.SplitSeq(string(p), "/") {
		e = childOf(e, name)
	}
	dir.saved[p.Name()] = e
	delete(m.unsaved, p)
	return true
}

// keepRemovedLogs comes before the layer is saved. Even a program that only reads a database takes its log in, and removes that.
// If that change to the database does not land, nothing else has those rows.
func (m *Mount) keepRemovedLogs() {
	if !m.failed.Load() && !m.undone {
		return
	}
	logs, untouched := m.inheritedLogs(), map[workspace.Path]bool{}
	for p := range logs { // now, since after a discard all are
		untouched[p] = m.tx.Proxy().Untouched(databaseOf(p))
	}
	for p, content := range logs {
		if _, copied := m.copiedLogs.Load(content); !copied && m.unsaved[p] == layer.Removed && !m.putBackLog(p, untouched[p]) {
			m.keepCopies(map[workspace.Path]string{p: content},
				fmt.Errorf("%s is gone, and the tree may lack the rows that only it held, because some of this task's work has not landed, or was taken back", p))
		}
	}
}

package mount

import (
	"context"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

// No time can make a product look stale once its source or its rule has gone. So the mount notes
// what each local file was made from, and a verification goes without it if any of that has changed: see rebuild.go.
//
// A file is made from all that its builder had read by then. A builder is one command of the task's shell, such as make or a script,
// with all that it starts. Were it the whole task, any edit would cost the task what it had set up. Were it one process, it would miss the Makefile.

type builder struct {
	read   *layer.Sources
	seen   map[any]bool
	listed map[workspace.Path]*layer.Sources
	pipes  *builder // of a shell: its commands that have a pipe, since nothing says which of them feeds which
	piped  bool     // it is those

	installs map[install]installer

	changedTree, readChange bool // it has changed the tree; it has read a file that the task has changed
	wroteLocal              bool
}

// builders has those that may be running. Its lock comes last, and guards every builder and all their sources.
type builders struct {
	mu        sync.Mutex
	byProcess map[identity]*builder
	byPID     map[int]*builder // the latest
	pruneAt   int
	lookups   lookups
	compiled  time.Time      // the latest time of a Python module that has been read
	lastLink  *layer.Sources // what the latest hard link rests on, if that is a file which this mount has made
	// changedTree says that something has since the mount began.
	changedTree atomic.Bool
}

// An author is a process, as a part of its builder. The zero value is of a harness, or the kernel, which make no products.
type author struct {
	*builder
	pid      int
	isShell  bool // that runs the task's commands
	inScript bool // it is part of a shell script that the task has started
	byHand   bool // it is that shell or one of its commands, or else any shell or touch: see stamps.go
}

// authorOf comes before any lock is taken: see [ProcessOf].
func (m *Mount) authorOf(ctx context.Context) author { return m.author(m.viewerOf(ctx)) }

func (m *Mount) author(v *viewer) author {
	v.findAuthor.Do(func() {
		var line []Process
		for p := v.Process; p.PID != 0 && p.PID != os.Getpid() && v.view != (scan{}); p = p.Parent() {
			if m.Agent && !m.calls.ofCall(p) || p.Started < m.began && len(line) > 0 {
				break
			}
			line = append(line, p)
		}
		var shell Process
		for i, p := range slices.Backward(line) {
			piped := shell.PID != 0 && hasOwnPipe(p, shell)
			// A script that is the task itself is one builder, like any other task that is no shell. But what it makes is not temporary.
			isTask := hasScript(p) && p.isOurs()
			v.author = author{builder: m.builders.of(p, v.author.builder, piped), pid: v.PID, isShell: !piped && runsCommands(p, shell), byHand: p.PID == v.PID}
			if isTask {
				shell = p
			}
			if !v.author.isShell {
				v.author.inScript = slices.ContainsFunc(line[:i+1], func(p Process) bool { return isShell(p) && !runsCommands(p, shell) })
				break
			}
			shell = p
		}
		v.author.byHand = v.author.byHand || isShell(v.Process) || path.Base(v.Exe) == "touch"
	})
	return v.author
}

func isShell(p Process) bool {
	return slices.Contains([]string{"sh", "dash", "bash", "zsh", "ksh", "fish"}, path.Base(p.Exe))
}

// runsCommands reports whether p is a shell of the task's, and not one that such a shell has started for a script.
func runsCommands(p, parent Process) bool {
	return isShell(p) && (!hasScript(p) || slices.Equal(p.Args, parent.Args))
}

// hasScript reports whether p is a shell that takes its commands from a file.
func hasScript(p Process) bool {
	for i := 1; i < len(p.Args); i++ {
		switch arg := p.Args[i]; {
		case strings.HasPrefix(arg, "--"):
		case !strings.HasPrefix(arg, "-") && !strings.HasPrefix(arg, "+"):
			return isShell(p)
		case strings.Contains(arg, "c"):
			return false
		default: // each -o or -O is followed by the name of an option
			i += strings.Count(strings.ToLower(arg), "o")
		}
	}
	return false
}

// hasOwnPipe counts a "<(...)", which the shell has too. Bash puts the first at descriptor 63, or at 62 if a run's lock is there.
func hasOwnPipe(p, shell Process) bool {
	return slices.ContainsFunc([]string{"fd/0", "fd/1", "fd/62", "fd/63"}, func(fd string) bool {
		own, _ := os.Readlink(process(p.PID).file(fd))
		if !strings.HasPrefix(own, "pipe:") {
			return false
		}
		shells, _ := os.Readlink(process(shell.PID).file(fd))
		return own != shells || strings.HasPrefix(fd, "fd/6")
	})
}

// of returns the builder that p leads. A new one starts with what its shell has read itself, as for a "<" or a "*".
func (bs *builders) of(p Process, shell *builder, piped bool) *builder {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	key := identity{id: p.PID, started: p.Started}
	if b := bs.byProcess[key]; b != nil {
		return b
	} else if len(bs.byProcess) >= bs.pruneAt {
		maps.DeleteFunc(bs.byProcess, func(p identity, _ *builder) bool { return syscall.Kill(p.id, 0) == syscall.ESRCH })
		maps.DeleteFunc(bs.byPID, func(pid int, _ *builder) bool { return syscall.Kill(pid, 0) == syscall.ESRCH })
		bs.pruneAt = 256 + 2*len(bs.byProcess)
	}
	b := &builder{seen: map[any]bool{}, listed: map[workspace.Path]*layer.Sources{}, piped: piped}
	if piped && shell.pipes != nil {
		b = shell.pipes
	} else if piped {
		shell.pipes = b
	}
	if bs.byProcess[key], bs.byPID[p.PID] = b, b; shell != nil {
		b.add(shell.read)
	}
	return b
}

// hasWrittenLocal reports whether p leads a builder that has.
func (bs *builders) hasWrittenLocal(p Process) bool {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b := bs.byProcess[identity{id: p.PID, started: p.Started}]
	return b != nil && b.wroteLocal
}

func (b *builder) add(s *layer.Sources) {
	if !b.seen[s] {
		b.seen[s], b.read = true, layer.Join(b.read, s)
	}
}

func (b *builder) note(r layer.Read, name string) *layer.Sources {
	if dir := b.listed[r.Path.Parent()]; dir != nil && r.Path != workspace.Root && !slices.Contains(dir.Suffixes, layer.Suffix(name)) {
		dir.Suffixes = append(dir.Suffixes, layer.Suffix(name))
	}
	b.read = &layer.Sources{Read: r, Before: b.read}
	return b.read
}

// isSource reports whether a read of n bears on what is made next. It needs Mount.names.
func (n *node) isSource() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.tracked() || n.sources != nil
}

// noteRead is told of each file that is opened to be read, and each link of the tree that is. It needs n locked.
func (n *node) noteRead(by author) {
	n.m.builders.mu.Lock()
	defer n.m.builders.mu.Unlock()
	if n.noteLock(by.builder); !n.tracked() {
		n.m.rebuild.noteUsed(n.sources)
		n.notePackage(by)
	}
	if by.builder == nil {
		return
	} else if !n.tracked() {
		by.add(n.sources)
		return
	}
	r := n.asRead()
	if bs := &n.m.builders; path.Ext(n.name) == ".py" && n.mtime.After(bs.compiled) && !n.mtime.After(time.Now()) {
		bs.compiled = n.mtime
	}
	by.readChange = by.readChange || !n.mtime.Equal(n.checkedOut)
	if key := [2]string{string(r.Path), string(r.Hash)}; !by.seen[key] {
		by.seen[key] = true
		if s := by.note(r, n.name); n.madeBy == by.builder {
			n.readBack = append(n.readBack, s)
		}
	}
}

// asRead describes a file or a link of the tree as it is now. It needs n locked.
func (n *node) asRead() layer.Read {
	r := layer.Read{Path: n.path(), Kind: workspace.File}
	if n.kind() == syscall.S_IFLNK {
		r.Kind, r.Hash = workspace.Symlink, []byte(n.target)
	} else if empty := new(api.Content).Hash(); n.known && n.size == 0 { // a file that was only made has none yet
		r.Hash = empty[:]
	} else if !n.dirty {
		r.Hash = n.hash
	}
	return r
}

// withOwnContent returns what a local name of n was made from. If n is in the tree too, that includes what it holds there. It needs n locked.
func (n *node) withOwnContent() *layer.Sources {
	if !n.tracked() {
		return n.sources
	}
	return &layer.Sources{Read: n.asRead(), Before: n.sources}
}

// Listener is for what is asked of the transaction on behalf of a thread that has made a call. The caller holds no lock.
func (m *Mount) Listener(thread int) client.Listener {
	return m.builders.listener(m.author(m.newViewer(ProcessOf(thread))))
}

// noteUnseenRead is told that p is about to use the transaction by itself. If it prints something of the tree, nothing
// says what, so its builder's products are never taken for fresh. The caller holds no lock.
func (m *Mount) noteUnseenRead(p Process) {
	if m.Prints == nil || !m.Prints(p) {
		return
	}
	if by := m.author(m.newViewer(p)); by.builder != nil {
		m.builders.mu.Lock()
		defer m.builders.mu.Unlock()
		by.note(layer.Read{Kind: workspace.File}, "") // which has no hash, and so never holds
	}
}

func (bs *builders) listener(by author) client.Listener {
	if by.builder == nil {
		return nil
	}
	return func(q client.Question) func(client.Sum) {
		bs.mu.Lock()
		defer bs.mu.Unlock()
		s := &layer.Sources{Read: layer.Read{Path: q.Path, Kind: workspace.Dir, Question: &q}, Before: by.read}
		by.read = s
		return func(sum client.Sum) {
			bs.mu.Lock()
			defer bs.mu.Unlock()
			s.Answer = sum
		}
	}
}

// noteListed is told of each listing that a program is given.
func (n *node) noteListed(v *viewer, listing []fuse.DirEntry) {
	n.m.names.RLock()
	tracked := n.tracked()
	n.useListed()
	if n.m.names.RUnlock(); !tracked {
		return
	}
	by := n.m.author(v)
	defer n.lock()()
	n.m.builders.mu.Lock()
	defer n.m.builders.mu.Unlock()
	r := layer.Read{Path: n.path(), Kind: workspace.Dir, Partial: v.view != nil}
	for _, e := range listing[2:] { // after . and ..
		if child := n.children[e.Name]; child == nil || !child.local && !child.isTemporaryOf(by) {
			r.Names = append(r.Names, listedName(e.Name, e.Mode == syscall.S_IFDIR))
		}
	}
	if by.builder != nil && (by.listed[r.Path] == nil || !slices.Equal(by.listed[r.Path].Names, r.Names)) {
		if by.listed[r.Path] = by.note(r, "/"); n.madeBy == by.builder {
			n.readBack = append(n.readBack, by.listed[r.Path])
		}
	}
}

func listedName(name string, isDir bool) string {
	if isDir {
		return name + "/"
	}
	return name
}

// isTemporaryOf reports whether a script has made n, perhaps only for its own use, as configure does. If it removes that
// again, it was no source. But the task itself can make a source, build it and remove it.
func (n *node) isTemporaryOf(by author) bool { return by.inScript && n.madeBy == by.builder }

// noteLeaving comes before n is removed or renamed. It needs Mount.names for writing.
func (n *node) noteLeaving(by author) {
	if n == nil || !n.tracked() {
		return
	}
	n.m.builders.mu.Lock()
	defer n.m.builders.mu.Unlock()
	if n.m.builders.noteChange(by); n.file().isTemporaryOf(by) {
		for _, s := range n.file().readBack {
			s.Read = layer.Read{}
		}
	}
}

// noteWritten is told that a process has made n, or changed it. What it held before still counts, unless it is written afresh. It needs n locked.
func (n *node) noteWritten(by author, afresh bool) {
	bs := &n.m.builders
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if afresh {
		n.sources, n.joined, n.joinedLookups, n.stamp = nil, nil, nil, stamp{}
	}
	if n.tracked() {
		bs.noteChange(by)
		n.noteFound()
	} else if by.builder != nil && !by.isShell {
		by.wroteLocal = true
	}
	if n.notePackage(by); by.builder == nil || n.isInstalled() {
		return
	}
	read := by.read
	if by.isShell && by.pipes != nil && !afresh { // what it writes itself may have come through a variable
		read = layer.Join(read, by.pipes.read)
	}
	n.addSources(read)
	n.stamp.note(by, bs.changedTree.Load())
}

// noteClosed is told that a process closes its output. That it has written no more, or nothing, may
// rest on what it has read since. It cannot be looked up in /proc now: see [process.running]. It needs n locked.
func (n *node) noteClosed(h *handle, closer process) {
	if h.flags&syscall.O_ACCMODE != syscall.O_WRONLY || n.tracked() || n.isInstalled() {
		return
	}
	n.m.builders.mu.Lock()
	defer n.m.builders.mu.Unlock()
	if h.author.builder != nil && !h.author.isShell {
		n.addSources(h.author.read)
	} else if b := n.m.builders.byPID[int(closer)]; b != nil {
		n.addSources(b.read)
	}
}

// addSources needs both locks.
func (n *node) addSources(read *layer.Sources) {
	if read != n.joined {
		n.sources, n.joined = layer.Join(n.sources, read), read
	}
	if looked := n.m.builders.lookups.all; n.sources != nil && !n.tracked() && n.joinedLookups != looked {
		n.sources, n.joinedLookups = layer.Join(n.sources, looked), looked
	}
}

// noteMade is for a new node, whose lock the caller holds.
func (n *node) noteMade(by author) {
	if n.tracked() {
		n.m.noteCame(n.path(), by)
	}
	if by.inScript {
		n.m.builders.mu.Lock()
		n.madeBy = by.builder
		n.m.builders.mu.Unlock()
	}
	n.noteWritten(by, true)
}

func (n *node) isInstalled() bool {
	return n.parent != nil && (n.local && layer.Installed(n.name) || n.parent.isInstalled())
}

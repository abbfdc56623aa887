package main

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/internal/access/mount"
)

// A berth is a directory under the home, held by one mount at a time. It has a run's mount point, and the layer
// of ignored files that go with it. The two stay together because builds write absolute paths into their
// products, and those must not lead a later task into another's tree.
//
// Its name is WHO-WHERE-NUMBER, and a mount takes the lowest number that is free. So its path is seldom new,
// and build caches that go by path stay warm.
//
// Its programs inherit the lock. One that is left running still knows the path, and
// must not find another transaction there. It may have closed the lock, so see inUse too.
type berth struct {
	dir  string
	lock *os.File
}

func (b *berth) tree() string    { return filepath.Join(b.dir, "tree") }
func (b *berth) scratch() string { return filepath.Join(b.dir, "scratch") }
func (b *berth) layer() string   { return filepath.Join(b.dir, "layer") }

// replaced has a directory for each verification that replaced some ignored files, named for its time, with the old ones.
func (b *berth) replaced() string { return filepath.Join(b.dir, "replaced") }

// bin comes first on the PATH of a run's programs.
func (b *berth) bin() string { return filepath.Join(b.dir, "bin") }

// link puts this program in bin, under some names.
func (b *berth) link(names ...string) error {
	self, err := os.Executable()
	err = cmp.Or(err, os.RemoveAll(b.bin()), os.MkdirAll(b.bin(), 0o755))
	for _, name := range names {
		err = cmp.Or(err, os.Symlink(self, filepath.Join(b.bin(), name)))
	}
	return err
}

// takeBerth finds a berth for work at a place: a run's directory in the tree, or the absolute path of a mount point.
func (a *app) takeBerth(tx *client.Txn, place string, f mountFlags) (*berth, error) {
	state, err := a.stateDir()
	if err == nil {
		state, err = filepath.Abs(state)
	}
	if err != nil {
		return nil, err
	}
	berths := filepath.Join(filepath.Dir(state), "run")
	if f.layer == noLayer {
		return firstFree(f.preferred(berths, func(name string) bool { return !strings.Contains(name, "-") }), berths+"/")
	}
	cluster, err := tx.Proxy().Cluster()
	if err != nil {
		return nil, err
	}
	// Products hold what their builder could read, and what it was let follow or anyone else could write.
	read, write := a.conn.Scope()
	who := digest(6, cluster, a.conn.Identity(), read, write, f.unsafeLinks, f.allowOther)
	task, earlier := tx.Proxy().Task().String(), []string(nil)
	if f.layer != "" {
		place = "\x00" + f.layer
	} else if a.txn != "" || tx.Proxy().Task() != tx.ID() {
		earlier = berthsOf(task, berths, who)
	}
	earlier = append(f.preferred(berths, func(name string) bool { return strings.HasPrefix(name, who+"-") }), earlier...)
	b, err := firstFree(earlier, filepath.Join(berths, who+"-"+digest(3, place)+"-"))
	if err != nil {
		return nil, err
	}
	if b.noteTask(task); f.clean {
		err = layer.Remove(b.layer())
	}
	return b, err
}

// preferred is the berth that has been asked for, if it is of the right kind.
func (f mountFlags) preferred(berths string, fits func(name string) bool) []string {
	if f.berth == "" || !fits(f.berth) {
		return nil
	}
	return []string{filepath.Join(berths, f.berth)}
}

func digest(bytes int, parts ...any) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%#v", parts))
	return fmt.Sprintf("%x", sum[:bytes])
}

// firstFree takes one of the preferred berths, or else the lowest number after a prefix.
func firstFree(preferred []string, prefix string) (*berth, error) {
	for i := -len(preferred); ; i++ {
		b := &berth{dir: fmt.Sprint(prefix, i)}
		if i < 0 {
			b.dir = preferred[len(preferred)+i]
		}
		if free, err := b.tryLock(); err != nil {
			return nil, err
		} else if free && b.inUse() {
			_ = b.lock.Close() // it was only read
		} else if free {
			mount.Detach(b.tree()) // in case its last holder crashed
			return b, os.MkdirAll(b.tree(), 0o700)
		}
	}
}

// noteRun records that a run begins. It returns the time in which the programs of any killed run here may have started.
func (b *berth) noteRun() (killed mount.Period) {
	text, _ := os.ReadFile(filepath.Join(b.dir, "killed"))
	_, _ = fmt.Sscan(string(text), &killed.From, &killed.To)
	now := mount.Now()
	if killed.To > now { // the machine has been started again
		killed = mount.Period{}
	}
	text, _ = os.ReadFile(filepath.Join(b.dir, "running"))
	var began mount.Tick
	if _, err := fmt.Sscan(string(text), &began); err == nil && began < now {
		killed = mount.Period{From: cmp.Or(min(killed.From, began), began), To: now - 1}
		_ = os.WriteFile(filepath.Join(b.dir, "killed"), fmt.Appendln(nil, killed.From, killed.To), 0o600)
	}
	_ = os.WriteFile(filepath.Join(b.dir, "running"), fmt.Appendln(nil, now), 0o600) // or their environment has to tell
	return killed
}

// noteLeft records that the run ends, and the programs that it leaves behind.
func (b *berth) noteLeft(left []mount.Process) {
	defer os.Remove(filepath.Join(b.dir, "running"))
	var text []byte
	for _, p := range left {
		text = fmt.Appendln(text, p.PID, p.Started)
	}
	_ = os.WriteFile(filepath.Join(b.dir, "left"), text, 0o600) // or their environment has to tell
}

// inUse reports whether a program of an earlier run may still know the mount point. A run that was killed has recorded none.
func (b *berth) inUse() bool {
	text, _ := os.ReadFile(filepath.Join(b.dir, "left"))
	for line := range strings.Lines(string(text)) {
		var p mount.Process
		if _, err := fmt.Sscan(line, &p.PID, &p.Started); err == nil && p.Alive() {
			return true
		}
	}
	for pid := range mount.Processes {
		if (mount.Process{PID: pid}).Getenv("MEWS_ROOT") == b.tree() {
			return true
		}
	}
	return false
}

func (b *berth) tryLock() (free bool, err error) {
	if err := os.MkdirAll(b.dir, 0o700); err != nil {
		return false, err
	}
	if b.lock, err = os.OpenFile(filepath.Join(b.dir, "lock"), os.O_RDONLY|os.O_CREATE, 0o600); err != nil {
		return false, err
	}
	if err = syscall.Flock(int(b.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
		return true, nil
	} else if errors.Is(err, syscall.EWOULDBLOCK) {
		err = nil
	}
	return false, errors.Join(err, b.lock.Close())
}

// tasks is those that have lately held the berth, so that a task's next attempt finds it from wherever that is mounted.
func (b *berth) tasks() []string {
	text, _ := os.ReadFile(filepath.Join(b.dir, "tasks"))
	return strings.Fields(string(text))
}

func (b *berth) noteTask(task string) {
	const remembered = 100
	tasks := append(b.tasks(), task)
	_ = os.WriteFile(filepath.Join(b.dir, "tasks"), []byte(strings.Join(tasks[max(0, len(tasks)-remembered):], "\n")), 0o600) // or it builds again
}

func berthsOf(task, berths, who string) (dirs []string) {
	for _, b := range allBerths(berths) {
		if strings.HasPrefix(filepath.Base(b.dir), who) && slices.Contains(b.tasks(), task) {
			dirs = append(dirs, b.dir)
		}
	}
	return dirs
}

func allBerths(dir string) (berths []*berth) {
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		berths = append(berths, &berth{dir: filepath.Join(dir, e.Name())})
	}
	return berths
}

// release gives the berth up. Then it removes the layers that have gone longest unused, until
// all fit in the room, and what killed mounts have left. It passes over berths that are held.
func (b *berth) release(room int64) {
	_ = b.lock.Close() // it was only read
	berths := allBerths(filepath.Dir(b.dir))
	sizes, saved := map[*berth]int64{}, map[*berth]time.Time{}
	for _, b := range berths {
		sizes[b], saved[b] = layer.Usage(b.layer())
	}
	slices.SortFunc(berths, func(a, b *berth) int { return saved[b].Compare(saved[a]) })
	for _, b := range berths {
		if _, err := os.Lstat(b.scratch()); err == nil {
			b.ifFree(os.RemoveAll, b.scratch())
		}
		if sizes[b] > room {
			b.ifFree(layer.Remove, b.layer())
		} else {
			room -= sizes[b]
		}
	}
	trimReplaced(berths, room, freeSpace)
}

// trimReplaced removes the oldest copies of replaced files, until the rest fit in the room that the layers leave, and in a quarter of what the disk would have free without them.
// Those of the last hour that seem to be data stay in any case, since their owner may only just have been told of them. What goes takes no room from older ones.
func trimReplaced(berths []*berth, room int64, freeSpace func(dir string) int64) {
	var dirs []string
	var taken int64
	for _, b := range berths {
		entries, _ := os.ReadDir(b.replaced())
		for _, e := range entries {
			dir := filepath.Join(b.replaced(), e.Name())
			size, _ := layer.Usage(dir)
			dirs, taken = append(dirs, dir), taken+size
		}
	}
	if len(dirs) > 0 {
		room = min(room, taken/4+freeSpace(dirs[0])/4)
	}
	slices.SortFunc(dirs, func(a, b string) int { return strings.Compare(filepath.Base(b), filepath.Base(a)) })
	for _, dir := range dirs {
		if size, _ := layer.Usage(dir); size > room {
			layer.ThinCopies(dir)
		}
		size, _ := layer.Usage(dir)
		if info, err := os.Stat(dir); err == nil && (size > room || size == 0) && time.Since(info.ModTime()) > time.Hour {
			_ = os.RemoveAll(dir) // the next mount to end will try again
		} else {
			room -= size
		}
	}
}

// freeSpace is that of the disk which holds dir. It is unlimited if that does not say.
func freeSpace(dir string) int64 {
	var disk syscall.Statfs_t
	if syscall.Statfs(dir, &disk) != nil {
		return math.MaxInt64
	}
	return int64(disk.Bavail * uint64(disk.Bsize))
}

func (b *berth) ifFree(remove func(string) error, dir string) {
	if free, _ := b.tryLock(); free {
		_ = cmp.Or(remove(dir), b.lock.Close()) // the next mount to end will try again
	}
}

// admit lets other users through to the mount point, or no longer. They can list nothing on the way, and
// all else under the home is closed to them. It returns a directory above the home that still keeps them out, if any does.
func (b *berth) admit(others bool) (closed string, err error) {
	if !others {
		return "", os.Chmod(b.dir, 0o700)
	}
	home := filepath.Dir(filepath.Dir(b.dir))
	for dir := b.dir; dir != "/"; dir = filepath.Dir(dir) {
		info, err := os.Stat(dir)
		if err == nil && info.Mode()&0o001 == 0 {
			if len(dir) < len(home) {
				return dir, nil
			}
			err = os.Chmod(dir, info.Mode()|0o011)
		}
		if err != nil {
			return "", err
		}
	}
	return "", nil
}

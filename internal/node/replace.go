package node

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/replication"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A store cannot be mended in place, so a damaged one is replaced. The node moves it
// aside, where an operator can still get at it, and comes back as if its disk had been
// wiped: the other replicas rebuild each of its own.
//
// That costs every replica here, the sound ones too. So a node that can still run keeps
// its store until each of its shards can do without it. One that cannot run is of no use
// to them as it is, and sets its store aside at once, unless that has a shard's only replica.

// onlyCopyFile is there while the store has a shard's only replica. It is beside
// the store, because it must be known when the store cannot be opened. It is not empty, or it
// would be lost along with the store's own empty files.
const onlyCopyFile, onlyCopyText = "only-copy", "This node has the only replica of some data. Do not empty its directory.\n"

const asidePrefix = "damaged-"

// noteDamage is told of each read that meets damage. It must not wait.
func (n *Node) noteDamage(err error) {
	n.config.badBlocks.note(err)
	if n.damage.CompareAndSwap(nil, &err) {
		n.config.Log.Error("the store is damaged; the node goes on with what it can read, and will be refilled if the others can do without it", "damage", err.Error())
	}
}

// watchStore runs for as long as the node serves.
func (n *Node) watchStore() {
	for {
		n.setAside.Store(new(storesSetAside(n.config)))
		if err := n.markOnlyCopy(); err != nil {
			n.config.Log.Warn("could not note whether this node has a shard's only replica", "err", err)
		}
		n.membership.UnblockSplits(n.ctx)
		if damage := n.damage.Load(); damage != nil && n.membership.MayGiveUpStore(n.ctx) {
			n.within(resignWithin, n.host.Resign)
			n.cancel(fmt.Errorf("%w: %v", workspace.Corrupt, *damage)) //nolint:errorlint // now a bad sector is like any other damage
		}
		select {
		case <-time.After(time.Second/2 + rand.N(time.Second)): // so that two who have each made way do not meet again
		case <-n.ctx.Done():
			return
		}
	}
}

// describeStore adds what is wrong with the store to the node's status.
func (n *Node) describeStore(s *api.NodeStatus) {
	if damage := n.damage.Load(); damage != nil {
		s.Damage = strings.ToValidUTF8(fmt.Sprintf("%.300s", *damage), "?")
	}
	if paths := n.setAside.Load(); paths != nil {
		s.SetAside = *paths
	}
	s.Stalled = n.host.Stalled()
}

// storesSetAside returns their paths, for messages.
func storesSetAside(c Config) (paths []string) {
	names, _ := c.World.Disk.List(c.Dir) // a disk that will not say is found out elsewhere
	for _, name := range names {
		if strings.HasPrefix(name, asidePrefix) {
			paths = append(paths, strings.ToValidUTF8(c.World.Disk.PathJoin(c.Dir, name), "?"))
		}
	}
	return paths
}

// formerStores is what a blank node must say if it has set a store aside, and is otherwise empty.
// Every node may have done so, and a new cluster on them would pass for the old one, with no files.
func formerStores(c Config) string {
	paths := storesSetAside(c)
	if len(paths) == 0 {
		return ""
	}
	return fmt.Sprintf("node %s has set its damaged store aside, as %s, and is waiting for its cluster to refill it. "+
		"If no node has a sound store, those are the only copies: keep them. To found a new cluster, first move them elsewhere",
		c.Name, strings.Join(paths, " and "))
}

func (n *Node) markOnlyCopy() error {
	_, self := n.directory.Self()
	only := slices.ContainsFunc(n.host.Groups(), func(g *replication.Group) bool {
		return !slices.ContainsFunc(g.Descriptor().Electors(), func(id statepb.ReplicaID) bool { return statepb.NodeOf(id) != self })
	})
	if only == hasOnlyCopy(n.config) {
		return nil
	}
	disk := n.config.World.Disk
	name := disk.PathJoin(n.config.Dir, onlyCopyFile)
	if !only {
		return disk.Remove(name)
	}
	file, err := disk.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(onlyCopyText))
	return errors.Join(err, file.Sync(), file.Close(), syncDir(disk, n.config.Dir))
}

// hasOnlyCopy is also true if the disk will not say.
func hasOnlyCopy(c Config) bool {
	_, err := c.World.Disk.Stat(c.World.Disk.PathJoin(c.Dir, onlyCopyFile))
	return !errors.Is(err, os.ErrNotExist)
}

// replaceable reports whether a node that has stopped for a reason is to start again without its store.
// A disk that refuses to read is not enough, since the disks of all nodes may do that for a while.
func replaceable(c Config, reason error) bool {
	return damaged(reason) && !errors.Is(reason, syscall.EIO) && !hasOnlyCopy(c)
}

// withRemedy adds what to do, to damage that has stopped a node for good.
func withRemedy(c Config, reason error) error {
	switch {
	case !damaged(reason):
		return reason
	case hasOnlyCopy(c):
		return fmt.Errorf("%w. This node has the only replica of its data, so %s has been left as it is. "+
			"Put back what is missing or damaged, or restore a backup into a new cluster", reason, c.Dir)
	}
	return fmt.Errorf("%w. If the disk does not recover, replace it, and the other nodes will refill this one", reason)
}

func setAside(c Config, reason error) {
	disk := c.World.Disk
	aside := disk.PathJoin(c.Dir, asidePrefix+c.World.Wall().UTC().Format("20060102-150405.000"))
	if err := disk.Rename(disk.PathJoin(c.Dir, storeDir), aside); err != nil {
		c.Log.Error("the store is damaged, and could not be set aside; empty the directory", "damage", reason, "err", err)
		return
	}
	c.Log.Error("the store is damaged, so the node will get its replicas again from the others; once mews status shows "+
		"nothing under-replicated, delete what has been set aside", "damage", reason, "aside", aside)
}

package node

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/internal/replication"
)

// forkedFile marks a directory that has a second history of its shards. Started again out of
// its cluster's reach, the node could not tell that any more, and would serve it once again.
const forkedFile = "forked"

func refuseForked(c Config) error {
	if _, err := c.World.Disk.Stat(c.World.Disk.PathJoin(c.Dir, forkedFile)); err == nil {
		return forkRemedy(c)
	}
	return nil
}

func forkRemedy(c Config) error {
	return fmt.Errorf("%w. The cluster has none of the commits made here since. To save them, remove %s, start the node, with any others "+
		"that have stopped like this, where they cannot reach the rest, and run mews export. Then empty %s, and the node will join again",
		replication.ErrTwoHistories, c.World.Disk.PathJoin(c.Dir, forkedFile), c.Dir)
}

// markForked is told why the node has stopped.
func markForked(c Config, reason error) {
	if !errors.Is(reason, replication.ErrTwoHistories) {
		return
	}
	disk := c.World.Disk
	file, err := disk.Create(disk.PathJoin(c.Dir, forkedFile), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(file.Sync(), file.Close(), syncDir(disk, c.Dir))
	}
	c.Log.Error(forkRemedy(c).Error())
	if err != nil {
		c.Log.Error("the directory could not be marked, so do not start the node on it again", "err", err)
	}
}

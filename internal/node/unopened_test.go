package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/verify/knownbug"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// dropEmptyFiles does to a directory what a tidying script or a careless copy may.
func dropEmptyFiles(t *testing.T, dir string) {
	must(t, filepath.Walk(dir, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.IsDir() || info.Size() > 0 {
			return err
		}
		return os.Remove(path)
	}))
}

// dropEmptyFilesAndSpares leaves a store that cannot be mended.
func dropEmptyFilesAndSpares(t *testing.T, c *nodetest.Cluster, i int) {
	dropEmptyFiles(t, c.Config(i).Dir)
	for _, name := range storeFiles(c, i, "spare-*") {
		must(t, os.Remove(name))
	}
}

func TestAClusterOutlivesTheLossOfEveryEmptyFile(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	var names []string
	for round := range 3 { // the first manifest, a later one, and a marker that was made again
		names = append(names, fmt.Sprint("f", round))
		put(t, c.Client(), names[round])
		for i := range 3 {
			c.Stop(i)
			dropEmptyFiles(t, c.Config(i).Dir)
		}
		for i := range 3 {
			if c.Restart(i); len(setAside(*c.Config(i))) > 0 {
				t.Fatalf("node %d has set its store aside", i)
			}
		}
		expectSoon(t, c.Client(), names...)
	}
}

func TestAnOnlyReplicaIsKeptWhenEveryEmptyFileHasGone(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Settings: &api.Settings{Single: true}})
	put(t, c.Client(), "f")
	c.Stop(0)
	dropEmptyFilesAndSpares(t, c, 0)
	if n, err := node.Start(*c.Config(0)); err == nil {
		t.Errorf("it started, and has set aside %v", setAside(*c.Config(0)))
		must(t, n.Stop())
	} else if !strings.Contains(err.Error(), "left as it is") {
		t.Error(err)
	}
}

func TestNodesThatHaveAllSetTheirStoresAsideAreNotFoundedAgain(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "f")
	for i := range 3 {
		c.Stop(i)
		dropEmptyFilesAndSpares(t, c, i)
	}
	for i := range 3 {
		c.Restart(i)
	}
	health, err := http.Get("http://" + c.Addrs()[0] + "/healthz") //nolint:noctx // it is answered at once
	must(t, err)
	defer health.Body.Close()
	if why, _ := io.ReadAll(health.Body); !strings.Contains(string(why), "damaged-") || strings.Contains(string(why), "mews init") {
		t.Errorf("the node says: %s", why)
	}
	if err := c.Client().Init(t.Context(), c.Addrs(), nil); !errors.Is(err, workspace.Invalid) || !strings.Contains(err.Error(), "damaged-") {
		t.Fatalf("founding an empty cluster over the old one: %v", err)
	}

	for i := range 3 {
		must(t, os.RemoveAll(setAside(*c.Config(i))[0]))
	}
	must(t, c.Client().Init(t.Context(), c.Addrs(), nil))
}

// Each of the two has lost one bit of its log. The record that had it could have been an acknowledged commit which the third lacks.
func TestTwoStoresThatCannotBeOpenedStopTheirShards(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "f")
	intoFiles(t, c)
	c.Restart(0)
	c.Restart(1)
	for range 3 { // so that later parts of the log show that its start was synced
		commitFile(t, c.Client(0, 1), "g", noise())
	}
	flipLogs := func(i int) { flipIn(t, c, i, "*.log", 30) }
	for i := range 2 {
		c.Stop(i)
		flipLogs(i)
	}
	for i := range 3 {
		c.Restart(i)
	}
	impatient, err := client.Dial(c.Addrs(), client.WithTimeout(3*time.Second))
	must(t, err)
	defer impatient.Close()
	_, breach := readFile(t, impatient, "f")
	if errors.Is(breach, workspace.Unavailable) {
		breach = fmt.Errorf("nothing is served: %w", breach)
	}

	// Nothing has been deleted, so whoever can mend the stores has the cluster back.
	for i := range 2 {
		c.Stop(i)
		aside, store := setAside(*c.Config(i)), filepath.Join(c.Config(i).Dir, "store")
		if len(aside) != 1 {
			t.Fatalf("node %d has set aside %v", i, aside)
		}
		must(t, errors.Join(os.RemoveAll(store), os.Rename(aside[0], store)))
		flipLogs(i)
		c.Restart(i)
	}
	untilStatus(t, c.Client(2), "the shards are back", func(s *api.StatusResponse) bool {
		for i := range 2 { // each has run on an empty store meanwhile
			_ = c.Client(i).ConfirmDisk(t.Context(), c.Config(i).Name) // it is refused while there is no need
		}
		return allWhole(s)
	})
	expectSoon(t, c.Client(), "f")
	knownbug.Expect(t, "a-store-that-cannot-open-costs-all-its-replicas", breach, "nothing is served")
}

// The third node is away, so the shards need all that the first can still do.
func TestAMissingFileOfContentsCostsNoGoodCopy(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	intoFiles(t, c) // so that the node's own records are in another file
	for i := range 3 {
		c.Restart(i)
	}
	data := noise()
	commitFile(t, c.Client(), "f", data)
	intoFiles(t, c)
	for _, name := range storeFiles(c, 0, "*.blob") {
		if stored, err := os.ReadFile(name); err == nil && bytes.Contains(stored, data[:32]) {
			must(t, os.Remove(name))
		}
	}
	supervise(t, c, 0)
	c.Restart(1)
	untilStatus(t, c.Client(1), "n1 reports its damage", func(s *api.StatusResponse) bool {
		if aside := setAside(*c.Config(0)); len(aside) > 0 {
			t.Fatalf("set aside while it was needed: %v", aside)
		}
		return saysInAdvice(s, "The store of n1 is damaged")
	})
	put(t, c.Client(0, 1), "meanwhile")
	if got, err := readFile(t, c.Client(0), "f"); err != nil || !bytes.Equal(got, data) {
		t.Fatalf("got %d bytes, %v", len(got), err)
	}
	c.Restart(2)
	untilStatus(t, c.Client(2), "n1 is refilled", func(s *api.StatusResponse) bool { return saysInAdvice(s, "Delete that") && allWhole(s) })
}

// The first node knows of its damage. It has the only sound copy of another shard, and nobody knows that.
func TestDamageThatNobodyHasMetCostsNoGoodCopy(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Cuts: []string{"a", "b"}})
	names := []string{"a/f", "b/f", "b/g"}
	files := [][]byte{noise(), noise(), noise()}
	for i, name := range names {
		commitFile(t, c.Client(), name, files[i])
	}
	intoFiles(t, c)
	for i := range 3 {
		flipBit(t, c.Config(i), files[i])
		supervise(t, c, i)
	}
	first := c.Client(0)
	untilStatus(t, c.Client(), "all three are refilled", func(s *api.StatusResponse) bool {
		_, _ = readFile(t, first, names[0]) // so that it meets its damage
		return len(s.Advice) == 3 && strings.Count(strings.Join(s.Advice, ""), "Delete that") == 3 && allWhole(s)
	})
	for i, name := range names {
		if got, err := readFile(t, c.Client(), name); err != nil || !bytes.Equal(got, files[i]) {
			t.Errorf("%s: %d bytes, %v", name, len(got), err)
		}
	}
}

// Each node reads a large file from its own replica, and then has it in memory.
func TestAScrubFindsDamageToBlocksThatAreCached(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	var files [3][]byte
	for i, name := range []string{"a", "b", "c"} {
		// If all three chunks were in one of the three shards, that would have no sound copy, and no node may then give up its store.
		shard := func(data []byte) byte { return min(workspace.HashOf(data)[0]/0x55, 2) }
		for files[i] == nil || i == 2 && shard(files[i]) == shard(files[0]) && shard(files[i]) == shard(files[1]) {
			files[i] = append(noise(), noise()...)
		}
		commitFile(t, c.Client(), name, files[i])
	}
	intoFiles(t, c)
	supervise(t, c, 1)
	supervise(t, c, 2)
	stop := supervise(t, c, 0)
	untilStatus(t, c.Client(), "all are ready", allWhole)
	for i, name := range []string{"b", "c"} {
		_, err := readFile(t, c.Client(i+1), name)
		must(t, err)
	}
	stop()
	for i := range 3 {
		flipBit(t, c.Config(i), files[i])
	}
	supervise(t, c, 0)
	first := c.Client(0)
	untilStatus(t, c.Client(), "all three are refilled", func(s *api.StatusResponse) bool {
		_, _ = readFile(t, first, "a") // so that it meets its damage
		return strings.Count(strings.Join(s.Advice, ""), "Delete that") == 3 && allWhole(s)
	})
}

// Two of the three could not open their stores if each had only one manifest.
func TestADamagedManifestCostsNoGoodCopy(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{})
	put(t, c.Client(), "f")
	intoFiles(t, c)
	flipIn(t, c, 0, "MANIFEST-*", 10)
	for _, name := range storeFiles(c, 1, "MANIFEST-*") {
		must(t, os.Remove(name))
	}
	for i := range 2 {
		c.Restart(i)
		if aside := setAside(*c.Config(i)); len(aside) > 0 {
			t.Fatalf("set aside: %v", aside)
		}
	}
	c.Restart(2)
	expectSoon(t, c.Client(0, 1), "f")
	put(t, c.Client(), "later")
}

func storeFiles(c *nodetest.Cluster, i int, pattern string) []string {
	names, _ := filepath.Glob(filepath.Join(c.Config(i).Dir, "store", pattern)) // the pattern is sound
	return names
}

// flipIn flips a bit at an offset, in each such file that is long enough.
func flipIn(t *testing.T, c *nodetest.Cluster, i int, pattern string, offset int) {
	for _, name := range storeFiles(c, i, pattern) {
		data, err := os.ReadFile(name)
		if must(t, err); len(data) > offset {
			data[offset] ^= 1
			must(t, os.WriteFile(name, data, 0o600))
		}
	}
}

package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/state/shard"
	"github.com/kestrel-works/mews/workspace"
)

// DamageKinds are the faults of a DamageTrial: a bit flips on each of two nodes, in
// different shards; or one node's store loses any one of its files.
var DamageKinds = []string{"two-bits", "lost-file"}

// A DamageTrial harms the stores of a whole cluster, and then kills nodes at random. All the
// while no node may give a wrong answer about what it has committed, and the cluster must heal.
type DamageTrial struct {
	// Admin commits as the LongestAuthor.
	Admin *client.Client
	Nodes map[string]*client.Client
	// Dir is for the trial's own files, outside any recorded tree.
	Dir string
	// Down kills a node, and keeps it down until up is called. Only then may its Disk be used.
	Down func(node string) (up func())
	Disk func(node string) (disk vfs.FS, dir string)
	// Whole returns once every shard has all its replicas, and status has no advice. It must DeleteAsAdvised.
	Whole func(context.Context) error
	Logf  func(format string, args ...any)

	rng   *rand.Rand
	names []string
	// A small file is in a shard of the tree, a large one in a shard of chunks, and a long message in one of outcomes.
	// That is stored apart from its outcome record, so a second commit has a message which is in its record.
	small, large, message, inRecord []byte
	txns                            []workspace.TxnID
}

// LongestAuthor, with the longest message that an outcome record keeps, makes that record long enough for a file of contents.
var LongestAuthor = strings.Repeat("a", workspace.MaxAuthorBytes)

// Run leaves no damage behind, and nothing set aside.
func (t *DamageTrial) Run(ctx context.Context, rng *rand.Rand, kind string) error {
	status, err := t.Admin.Status(ctx)
	if err != nil {
		return err
	}
	t.rng, t.names = rng, nil
	for _, n := range status.Nodes {
		t.names = append(t.names, n.Name)
	}
	slices.Sort(t.names)
	rng.Shuffle(len(t.names), func(i, j int) { t.names[i], t.names[j] = t.names[j], t.names[i] })
	victims, harm := t.names[:2], t.flipTwoBits
	if kind == "lost-file" {
		victims, harm = t.names[:1], t.loseFile
	}
	if err := errors.Join(t.commit(ctx), t.settle(ctx)); err != nil {
		return err
	}
	for _, node := range victims { // a start moves all that it has into tables and files of contents
		t.Down(node)()
	}
	if err := t.settle(ctx); err != nil {
		return err
	}
	flipped, err := harm(ctx, victims)
	if err == nil && rng.IntN(2) == 0 { // before the cluster can have done without them, so that they come to lead
		err = t.askWithout(ctx, t.names[len(t.names)-1])
	}
	for i := 0; i < 4 && err == nil; i++ {
		Sleep(ctx, time.Duration(rng.IntN(1000))*time.Millisecond)
		if err = t.askWithout(ctx, ""); err == nil {
			err = t.askWithout(ctx, t.names[rng.IntN(len(t.names))])
		}
	}
	if err == nil {
		err = t.settle(ctx)
	}
	if err == nil {
		err = errors.Join(t.mend(victims, flipped), t.settle(ctx))
	}
	if err != nil {
		return err
	}
	return t.check(ctx, "")
}

func (t *DamageTrial) commit(ctx context.Context) error {
	letters := func(n int) []byte { // in an order that does not compress, so that they can be found on a disk
		data := make([]byte, n)
		for i := range data {
			data[i] = byte('!' + t.rng.IntN(94))
		}
		return data
	}
	noise := func(n int) []byte {
		data := make([]byte, n)
		for i := range data {
			data[i] = byte(t.rng.Uint32())
		}
		return data
	}
	t.small, t.large, t.message = noise(2000), noise(workspace.MaxInlineBytes+2000), letters(600+t.rng.IntN(1000))
	t.inRecord = bytes.Clone(t.message[:shard.ShortMessageBytes])
	slices.Reverse(t.inRecord)
	t.txns = nil
	for _, message := range [][]byte{t.message, t.inRecord} {
		id, err := t.commitWith(ctx, message)
		if err != nil {
			return err
		}
		t.txns = append(t.txns, id)
	}
	return nil
}

func (t *DamageTrial) commitWith(ctx context.Context, message []byte) (id workspace.TxnID, _ error) {
	for {
		tx, err := t.Admin.Begin(ctx)
		if err == nil {
			if len(t.txns) > 0 {
				err = tx.WriteFile(t.Dir+"/other", nil, 0o644)
			} else {
				err = errors.Join(tx.WriteFile(t.Dir+"/small", t.small, 0o644), tx.WriteFile(t.Dir+"/large", t.large, 0o644))
			}
			if err == nil {
				_, err = tx.Commit(string(message))
			}
			id = tx.ID()
			_ = tx.Close() // it keeps nothing
		}
		if err == nil || !Sleep(ctx, time.Second) {
			return id, err
		}
	}
}

// settle also waits for every node to have applied what it has.
func (t *DamageTrial) settle(ctx context.Context) error {
	for {
		if err := t.Whole(ctx); err != nil {
			return err
		}
		status, err := t.Admin.Status(ctx)
		if ready := err == nil && !slices.ContainsFunc(status.Nodes, func(n *api.NodeStatus) bool { return !n.Ready }); !Sleep(ctx, 500*time.Millisecond) {
			return fmt.Errorf("not every node is ready: %v: %w", status, errors.Join(err, ctx.Err()))
		} else if ready {
			return nil
		}
	}
}

// flipTwoBits returns the bytes that it has made, by node.
func (t *DamageTrial) flipTwoBits(_ context.Context, victims []string) (flipped map[string][][]byte, err error) {
	targets := map[string][]byte{"small file": t.small, "large file": t.large, "message": t.message}
	names, order := slices.Sorted(maps.Keys(targets)), t.rng.Perm(len(targets))
	flipped = map[string][][]byte{}
	flipIn := func(node, name string, part []byte) {
		copies, flipErr := t.flip(node, part)
		t.Logf("a bit flips in %d copies of the %s on %s", copies, name, node)
		if err = errors.Join(err, flipErr); copies > 0 {
			flipped[node] = append(flipped[node], append([]byte{part[0] ^ 1}, part[1:]...))
			err = errors.Join(err, MarkHarmed(t.store(node)))
		}
	}
	for i, node := range victims {
		defer t.Down(node)()
		name, at := names[order[i]], t.rng.IntN(500)
		if flipIn(node, name, targets[name][at:at+32]); name == "message" { // which is kept only as long as the log shows it
			flipIn(node, "outcome record", t.inRecord[:32])
		}
	}
	return flipped, err
}

func (t *DamageTrial) store(node string) (disk vfs.FS, dir string) {
	disk, dir = t.Disk(node)
	return disk, disk.PathJoin(dir, "store")
}

// flip changes the first bit of each copy of part in a node's files of contents.
// It makes new files, since the old ones may be linked into a copy of the disk.
func (t *DamageTrial) flip(node string, part []byte) (copies int, _ error) {
	disk, dir := t.store(node)
	names, _ := disk.List(dir) // it may have just been set aside
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".blob") }) {
		path := disk.PathJoin(dir, name)
		file, err := disk.Open(path)
		if err != nil {
			return 0, err
		}
		data, err := io.ReadAll(file)
		if err = errors.Join(err, file.Close()); err != nil {
			return 0, err
		} else if !bytes.Contains(data, part) {
			continue
		}
		for i := bytes.Index(data, part); i >= 0; i = bytes.Index(data, part) {
			data[i], copies = data[i]^1, copies+1
		}
		if file, err = disk.Create(path, vfs.WriteCategoryUnspecified); err != nil {
			return 0, err
		}
		_, err = file.Write(data)
		if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
			return 0, err
		}
	}
	return copies, nil
}

var digits = regexp.MustCompile(`[0-9]+`)

// loseFile takes each kind of file equally often. It may first split the trial's shard,
// so that the log has some records of that shard, and the tables have the rest.
func (t *DamageTrial) loseFile(ctx context.Context, victims []string) (map[string][][]byte, error) {
	if t.rng.IntN(4) > 0 {
		t.Logf("a cut at %s: %v", t.Dir, t.Admin.Cut(ctx, t.Dir))
		if err := t.settle(ctx); err != nil {
			return nil, err
		}
	}
	defer t.Down(victims[0])()
	disk, dir := t.store(victims[0])
	names, err := disk.List(dir)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return strings.HasPrefix(name, "spare-") }) // or every seed would draw anew
	slices.Sort(names)
	byKind := map[string][]string{}
	for _, name := range names {
		kind := digits.ReplaceAllString(name, "")
		byKind[kind] = append(byKind[kind], name)
	}
	names = byKind[slices.Sorted(maps.Keys(byKind))[t.rng.IntN(len(byKind))]]
	lost := names[t.rng.IntN(len(names))]
	t.Logf("%s loses %s", victims[0], lost)
	return nil, errors.Join(disk.Remove(disk.PathJoin(dir, lost)), MarkHarmed(disk, dir))
}

// askWithout kills a node, if one is named, and asks the rest. It is no failure if they do not answer soon.
func (t *DamageTrial) askWithout(ctx context.Context, node string) error {
	if node != "" {
		t.Logf("a kill of %s", node)
		defer t.Down(node)()
	}
	soon, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	if err := t.check(soon, node); errors.Is(err, errWrongAnswer) {
		return err
	}
	return ctx.Err()
}

var errWrongAnswer = errors.New("damage has led to a wrong answer")

// check asks each node until it answers.
func (t *DamageTrial) check(ctx context.Context, except string) error {
	failures := make(chan error, len(t.names))
	for _, node := range t.names {
		go func() {
			var err error
			for node != except {
				if err = t.ask(ctx, t.Nodes[node]); err == nil || errors.Is(err, errWrongAnswer) || !Sleep(ctx, 200*time.Millisecond) {
					break
				}
			}
			if err != nil {
				err = fmt.Errorf("through %s: %w", node, err)
			}
			failures <- err
		}()
	}
	var err error
	for range t.names {
		err = errors.Join(err, <-failures)
	}
	return err
}

func (t *DamageTrial) ask(ctx context.Context, c *client.Client) error {
	for _, id := range t.txns {
		if outcome, err := c.Outcome(ctx, id); err == nil && !outcome.Committed {
			return fmt.Errorf("%w: an acknowledged commit is now aborted", errWrongAnswer)
		} else if err != nil && !errors.Is(err, workspace.Forgotten) {
			return err
		}
	}
	tx, err := c.Begin(ctx)
	if err != nil {
		return err
	}
	defer tx.Close()
	for name, want := range map[string][]byte{"small": t.small, "large": t.large} {
		got, err := tx.ReadFile(t.Dir + "/" + name)
		if errors.Is(err, workspace.NotExist) || errors.Is(err, workspace.MissingChunk) || err == nil && !bytes.Equal(got, want) {
			return errors.Join(fmt.Errorf("%w: a committed file is missing or changed", errWrongAnswer), err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// mend puts back any bit that nobody has met, which would count as a loss later.
func (t *DamageTrial) mend(victims []string, flipped map[string][][]byte) (err error) {
	for _, node := range victims {
		defer t.Down(node)()
		for _, part := range flipped[node] {
			_, flipErr := t.flip(node, part)
			err = errors.Join(err, flipErr)
		}
		err = errors.Join(err, markMended(t.store(node)))
	}
	return err
}

package differential

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// A committed symbolic link can have no hard links, so these are for regular files.
var hardLinkSteps = []string{
	`test ! -L <file> && ln -T <same> <file>`, `test ! -L <file> && ln -fT <same> <file>`, `test ! -L <file> && ln -fT <same> y.lock`,
	`echo <text> > build/out; test ! -L build/out && ln -fT build/out <file>`, `mkdir -p build/sub && find . -maxdepth 1 -type f ! -name '.*' -exec ln -f -t build/sub {} +`,
	`test <file> -ef <file> && echo same`, `find . -type f -printf '%p %n %s %m\n' | sort`, `find . -type f | sort | xargs cksum`,
}

// Here programs follow each other, and each inherits the ignored files of the last. One plain directory lasts beside them.
// The rules stay as they are: an inherited file whose rule goes is meant to fare differently than on a disk.
func TestALayerLastsAsADirectoryDoes(t *testing.T) {
	if nodetest.NeedFUSE(t); *faults {
		t.Skip("it has no use for faults")
	}
	cluster, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: clusterDir(t), Nodes: 1, Share: true})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	tr := &trial{t: t, began: time.Now(), reported: time.Now()}
	if tr.client, err = client.Dial(cluster.Addrs()); err != nil {
		t.Fatal(err)
	}
	defer tr.client.Close()
	scratch := t.TempDir()
	err = tr.equip(scratch, cluster.Addrs())
	for number := 1; err == nil && tr.wants(4*number); number++ { // a round takes four times as long here
		r := &round{trial: tr, number: number, dir: "tree", scratch: filepath.Join(scratch, "round")}
		err = errors.Join(os.Mkdir(r.scratch, 0o755), r.playInTurn(t.Context()), os.RemoveAll(r.scratch))
	}
	if t.Logf("%+v", tr.tally); err != nil {
		t.Fatal(err)
	}
}

func (r *round) playInTurn(ctx context.Context) error {
	root := filepath.Join(r.scratch, "plain")
	err := r.client.Transact(ctx, func(ctx context.Context, tx *client.Txn) error {
		return errors.Join(r.plant(ctx, tx), tx.WriteFile(r.path(".gitignore"), []byte("*.lock\n*.bak\nbuild/\n"), 0o644))
	})
	if err != nil {
		return err
	}
	before, err := r.presentTree(ctx)
	if err == nil {
		err = before.writeTo(root)
	}
	var told strings.Builder
	for i := 0; i < programsInARound/2 && err == nil; i++ {
		var u *run
		var plain *replay
		var after tree
		if u, err = r.run(ctx, newDice(*seed, r.number, i).heir()); err != nil {
			break
		} else if plain, err = r.replayIn(ctx, root, u.program, before); err != nil {
			break
		} else if after, err = r.presentTree(ctx); err != nil {
			break
		}
		r.count(u)
		if told.WriteString(u.describe()); !u.landed() || plain.differences(u, before, after) != "" {
			r.failf("%s\nThe programs so far:\n%s", plain.differences(u, before, after), &told)
			break
		}
		before, err = after, after.breakLinksIn(root)
	}
	return err
}

func (r *round) presentTree(ctx context.Context) (tree, error) {
	now, err := r.now(ctx)
	if err != nil {
		return nil, err
	}
	return r.treeAt(ctx, now)
}

// heir draws a program that inherits a layer. It has no command of mews, since those know nothing of hard links.
func (d *dice) heir() *program {
	p := &program{name: d.name, stdin: "a line\n", timeout: "30s", inherits: true}
	for len(p.steps) < 6 {
		step := d.pick(d.step(), d.step(), d.pick(hardLinkSteps...))
		if !strings.Contains(step, "joined") && !strings.Contains(step, "<rules>") && !strings.Contains(step, "sleep") {
			p.bendsRules = p.bendsRules || slices.Contains(ruleSteps, step)
			p.steps = append(p.steps, d.fill(step))
		}
	}
	return p
}

// breakLinksIn makes each file of the tree a file of its own, as a commit does.
func (t tree) breakLinksIn(root string) (err error) {
	for path, e := range t {
		if name := filepath.Join(root, path); e.mode&fs.ModeType == 0 {
			err = errors.Join(err, os.Remove(name), os.WriteFile(name, []byte(e.data), e.mode))
		}
	}
	return err
}

package differential

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

// These steps write what does not depend on the tree, so a retry leaves them as true as they were.
var (
	newFiles    = []string{"new", "y.lock", "a.bak", "e/a", "e/y.lock", "e/sub/a", "out/a", "out/y.lock", "out/sub/a.bak"}
	newRules    = []string{"*.lock", "*.bak", "out/", "out/", "e", "e", "sub/", "/new", "!y.lock"}
	theirPlaces = []string{"e", "out", "out/sub", "d"}
)

// rivalThenRetry has another agent commit a file, and takes that in. On a plain directory, it just writes the file.
const rivalThenRetry = `if [ "$MEWS_TXN" ]; then echo theirs | MEWS_TXN= "$MEWS" put $DIR/%[1]s/theirs && "$MEWS" retry --show; ` +
	`else mkdir -p %[1]s && echo theirs > %[1]s/theirs; fi > /dev/null`

// Here a program makes files and changes the ignore rules in any order, before and after a retry in place. Unless
// it is told of a conflict, just those of its files must land that git would not ignore by the rules that it left.
func TestTheLastRulesDecideAcrossARetry(t *testing.T) {
	if nodetest.NeedFUSE(t); *faults {
		t.Skip("it has no use for faults")
	}
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1})
	tr := &trial{t: t, client: cluster.Client(), began: time.Now(), reported: time.Now()}
	scratch := t.TempDir()
	err := tr.equip(scratch, cluster.Addrs())
	for number := 1; err == nil && tr.wants((number+7)/8); number++ {
		r := &round{trial: tr, number: number, dir: "tree", scratch: filepath.Join(scratch, "round")}
		err = errors.Join(os.Mkdir(r.scratch, 0o755), r.playWithRules(t.Context()), os.RemoveAll(r.scratch))
	}
	if t.Logf("%+v", tr.tally); err != nil || !t.Failed() && tr.tally.Committed < tr.tally.Programs/2 {
		t.Errorf("half must commit (%v)", err)
	}
}

func (r *round) playWithRules(ctx context.Context) error {
	d := newDice(*seed, r.number, 0)
	p, place := d.ruleBender()
	if err := r.client.Transact(ctx, func(ctx context.Context, tx *client.Txn) error {
		return errors.Join(r.plant(ctx, tx), tx.WriteFile(r.path(".gitignore"), []byte(d.pick("out/\ne\n", "out/\n*.lock\n", "")), 0o644))
	}); err != nil {
		return err
	}
	before, err := r.presentTree(ctx)
	if err != nil {
		return err
	}
	u, err := r.run(ctx, p)
	if err != nil {
		return err
	} else if r.count(u); u.exit == exitConflict {
		return nil
	}
	after, err := r.presentTree(ctx)
	if err != nil {
		return err
	}
	plain, err := r.replay(ctx, p, before)
	if err != nil {
		return err
	}
	theirs := path.Join(workDir, place, "theirs")
	plain.ignored = slices.DeleteFunc(plain.ignored, func(name string) bool { return strings.HasPrefix(theirs+"/", name+"/") })
	if wrong := plain.differences(u, before, after); !u.landed() || wrong != "" {
		r.failf("%s\n%s", wrong, u.describe())
	}
	return nil
}

func (d *dice) ruleBender() (_ *program, theirPlace string) {
	p := &program{name: d.name, timeout: "30s"}
	for range 6 {
		name, rule := d.pick(newFiles...), d.pick(newRules...)
		write := fmt.Sprintf("mkdir -p %s && echo mine > %s", path.Dir(name), name)
		p.steps = append(p.steps, d.pick(write, write, write, "echo '"+rule+"' >> .gitignore", "echo '"+rule+"' > .gitignore"))
	}
	theirPlace = d.pick(theirPlaces...)
	p.steps = slices.Insert(p.steps, 2+d.IntN(5), fmt.Sprintf(rivalThenRetry, theirPlace))
	return p, theirPlace
}

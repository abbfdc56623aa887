package main

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/kestrel-works/mews/client"
)

const (
	tellers, errandsEach = 50, 4
	branches, accounts   = 4, 24
	opening              = 1000
)

// Like most scripts, these do not check for errors: it is for mews not to let them succeed on a wrong answer.
const (
	transferScript = `set +e; a=$(cat %[1]s); b=$(cat %[2]s)
echo $((a - %[3]d)) > %[1]s; echo $((b + %[3]d)) > %[2]s.new; mv %[2]s.new %[2]s
echo "%[4]s $a $b" >> journal; echo "saw $a $b"`
	auditScript = `set +e; total=0; for n in $(cat b*/a*); do total=$((total + n)); done; echo "total $total"`
)

// An errand is one "mews run": a transfer, or with no amount, an audit.
type errand struct {
	name             string
	from, to, amount int
	ran
}

func account(i int) string { return fmt.Sprintf("b%d/a%d", i%branches, i) }

func (e *errand) script() string {
	if e.amount == 0 {
		return auditScript
	}
	return fmt.Sprintf(transferScript, account(e.from), account(e.to), e.amount, e.name)
}

func TestShellScriptsKeepTheTotalWhileNodesAreKilled(t *testing.T) {
	cluster := startForRuns(t, "bank/b1", "bank/b2", "bank/b3", "bank/journal")
	bank := &shell{cluster, "bank", t.TempDir()}
	check(t, cluster.client.Transact(t.Context(), func(_ context.Context, tx *client.Txn) (err error) {
		for i := range accounts {
			err = cmp.Or(err, tx.WriteFile("bank/"+account(i), fmt.Appendln(nil, opening), 0o644))
		}
		return err
	}))

	done := make(chan *errand)
	var working sync.WaitGroup
	for teller := range tellers {
		working.Go(func() { bank.runErrands(t, teller, done) })
	}
	go func() { working.Wait(); close(done) }()
	var errands []*errand
	for e := range done {
		errands = append(errands, e)
		check(t, cluster.harass(t.Context(), len(errands)))
	}
	bank.reconcile(t, errands)
}

func (s *shell) runErrands(t *testing.T, teller int, done chan<- *errand) {
	random := rand.New(rand.NewPCG(1, uint64(teller)))
	for i := range errandsEach {
		e := &errand{name: fmt.Sprintf("t%d.%d", teller, i), from: random.IntN(accounts), amount: 1 + random.IntN(99)}
		if e.to = (e.from + 1 + random.IntN(accounts-1)) % accounts; (teller+i)%4 == 0 {
			e.amount = 0
		}
		// Some give up so soon that an outage reaches their scripts as errors.
		timeout := []string{"60s", "60s", "1s"}[teller%3]
		e.ran = s.run(t, e.script(), "--retries=3", "--timeout="+timeout, fmt.Sprint("--follow=", teller%2 == 0))
		select {
		case done <- e:
		case <-t.Context().Done():
			return
		}
	}
}

// harass kills each node in turn and brings it back, and then all at once. Its clock is the errands that have ended.
func (c *runCluster) harass(ctx context.Context, ended int) (err error) {
	switch node := ended / 25 % 3; {
	case ended == 145:
		for i := range 3 {
			err = cmp.Or(err, c.Kill(i))
		}
		for i := range 3 {
			err = cmp.Or(err, c.Restart(i))
		}
	case ended%25 == 5:
		err = c.Kill(node)
	case ended%25 == 10:
		if err = c.Restart(node); err == nil {
			err = c.AwaitHealthy(ctx, node)
		}
	}
	return err
}

// reconcile holds what each script saw, and what its exit code said, against the journal and the accounts.
func (s *shell) reconcile(t *testing.T, errands []*errand) {
	owed, codes, audits := map[string]*errand{}, map[int]int{}, 0
	for _, e := range errands {
		codes[e.code]++
		if e.amount > 0 && s.landed(t, e) {
			owed[e.name] = e
		} else if e.amount == 0 && e.code == exitDone {
			if audits++; !strings.HasPrefix(e.stdout, fmt.Sprintln("total", accounts*opening)) {
				t.Errorf("audit %s: %s", e.name, e.ran)
			}
		}
	}
	t.Logf("%d transfers landed and %d audits ended; exit codes: %v", len(owed), audits, codes)
	if len(owed) < tellers/2 || audits < tellers/5 {
		t.Error("too little got done to show anything")
	}

	var moved [accounts]int
	for line := range strings.Lines(s.peek(t, "journal")) {
		name, saw, _ := strings.Cut(line, " ")
		e := owed[name]
		if delete(owed, name); e == nil {
			t.Fatalf("%s is in the journal twice, or was said not to have landed", name)
		}
		if want := fmt.Sprintln(opening+moved[e.from], opening+moved[e.to]); saw != want || !strings.Contains(e.stdout, "saw "+want+"{") {
			t.Errorf("in the order of commits, %s should have seen %s%s", name, want, e.ran)
		}
		moved[e.from], moved[e.to] = moved[e.from]-e.amount, moved[e.to]+e.amount
	}
	for name, e := range owed {
		t.Errorf("%s is not in the journal: %s", name, e.ran)
	}
	for i, by := range moved {
		if got := s.peek(t, account(i)); got != strconv.Itoa(opening+by)+"\n" {
			t.Errorf("%s holds %q, and should hold %d", account(i), got, opening+by)
		}
	}
}

func (s *shell) landed(t *testing.T, e *errand) bool {
	if strings.Contains(e.stderr, "DATA RACE") || strings.Contains(e.stderr, "panic") {
		t.Errorf("%s: %s", e.name, e.ran)
	}
	if e.code != exitUnknown {
		return e.code == exitDone
	}
	outcome, err := s.client.Outcome(t.Context(), e.Txn)
	check(t, err)
	return outcome.Committed
}

func (s *shell) peek(t *testing.T, name string) string {
	data, err := s.client.Peek(t.Context(), s.dir+"/"+name)
	check(t, err)
	return string(data)
}

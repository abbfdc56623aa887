package differential

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/chaos"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

var (
	seed     = flag.Uint64("seed", 1, "what the programs and the faults are drawn from")
	rounds   = flag.Int("rounds", 8, "how many rounds to play, unless -for is given")
	duration = flag.Duration("for", 0, "start rounds for this long")
	// Faults test the mount while nodes fail; how much more they find was not measured. They are off because they need minutes to tell,
	// and several cores. Turn them on, with -for, after a change to the mount. See journal/differential.md.
	faults = flag.Bool("faults", false, "kill, pause, restart and partition nodes meanwhile")
	trees  = flag.Int("trees", 2, "how many rounds to play at once")
	// This collects many failures in one run, a gain that was not measured. It is off because one fails the test. Turn it on for a long
	// hunt. See journal/differential.md.
	keepGoing = flag.Bool("keep-going", false, "start more rounds after one has failed")

	binary = os.Getenv("MEWS_BINARY") // by default, one is built from this source
)

func TestMain(m *testing.M) {
	switch {
	case filepath.Base(os.Args[0]) == "syscalls":
		syscallsMain(os.Args[1:])
	case binary != "":
		m.Run()
	default:
		nodetest.MainWithBinary(m, &binary)
	}
}

// A trial is what all rounds share.
type trial struct {
	t      *testing.T
	client *client.Client
	env    []string
	gitDir string
	began  time.Time

	playRound func(*round, context.Context) error

	counting sync.Mutex
	tally    tally
	reported time.Time
}

// A tally counts programs by what came of them.
type tally struct {
	Programs, Committed, Unchanged, LandedOnRerun, Conflicts, Unknown, Refused, Wrong int
}

func TestProgramsDoTheSameInAMountAsInADirectory(t *testing.T) {
	tr := &trial{t: t, playRound: (*round).play}
	tr.start()
	if n := tr.tally; !t.Failed() && (n.Committed < n.Programs/5 || min(n.Unchanged, n.LandedOnRerun, n.Conflicts) == 0) {
		t.Error("that proves too little: a fifth must commit, and some must change nothing, land on a rerun, and conflict")
	}
}

// start plays all the rounds, on a cluster of their own.
func (tr *trial) start() {
	t := tr.t
	nodetest.NeedFUSE(t)
	opts := local.Options{Binary: binary, Dir: clusterDir(t), Nodes: 3, Settings: &api.Settings{RetentionMs: 15 * 60_000}}
	for i := range *trees { // so that commits span shards
		opts.Cuts = append(opts.Cuts, fmt.Sprintf("tree%d/%s/d", i, workDir))
	}
	if *faults {
		struck, err := chaos.Storm(t.Context(), opts, *seed, os.Stdout, tr.play)
		if t.Log("faults:", struck); err != nil || len(struck) == 0 {
			t.Errorf("after %d kinds of fault: %v", len(struck), err)
		}
	} else {
		opts.Share = true
		cluster, err := local.Start(t.Context(), opts)
		if err != nil {
			t.Fatal(err)
		}
		defer cluster.Close()
		tr.play(t.Context(), cluster.Addrs())
	}
	t.Logf("%+v", tr.tally)
}

// clusterDir is kept if the test fails, for the nodes' logs.
func clusterDir(t *testing.T) string {
	dir, err := os.MkdirTemp("", "mews-differential-")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the cluster's data and logs are in", dir)
		} else {
			_ = os.RemoveAll(dir)
		}
	})
	return dir
}

func (tr *trial) play(ctx context.Context, addrs []string) {
	scratch := tr.t.TempDir()
	err := tr.equip(scratch, addrs)
	if err == nil {
		tr.client, err = client.Dial(addrs, client.WithAuthor(outsider))
	}
	if err != nil {
		tr.t.Error(err)
		return
	}
	defer tr.client.Close()
	tr.began, tr.reported = time.Now(), time.Now()
	var playing sync.WaitGroup
	var played atomic.Int64
	for i := range *trees {
		playing.Go(func() {
			for number := int(played.Add(1)); tr.wants(number); number = int(played.Add(1)) {
				r := &round{trial: tr, number: number, dir: fmt.Sprint("tree", i), started: make(chan struct{}, 1)}
				r.scratch = filepath.Join(scratch, fmt.Sprint("round", number))
				if err := errors.Join(os.Mkdir(r.scratch, 0o755), tr.playRound(r, ctx), os.RemoveAll(r.scratch)); err != nil {
					tr.t.Errorf("round %d: %v", number, err)
					return
				}
			}
		})
	}
	playing.Wait()
}

func (tr *trial) wants(round int) bool {
	if tr.t.Failed() && !*keepGoing {
		return false
	} else if *duration > 0 {
		return time.Since(tr.began) < *duration
	}
	return round <= *rounds
}

// equip gives programs the same tools and settings wherever they run.
func (tr *trial) equip(dir string, addrs []string) error {
	tr.gitDir = filepath.Join(dir, "git")
	tr.env = []string{
		"PATH=" + dir + ":" + os.Getenv("PATH"), "LC_ALL=C", "HOME=" + dir, "GIT_CONFIG_NOSYSTEM=1", "GIT_CEILING_DIRECTORIES=" + dir,
		"MEWS=" + binary, "MEWS_ADDR=" + strings.Join(addrs, ","), "GOMAXPROCS=2", "GORACE=" + os.Getenv("GORACE") + " atexit_sleep_ms=0",
	}
	self, err := os.Executable()
	return errors.Join(err, os.Symlink(self, filepath.Join(dir, "syscalls")), os.WriteFile(filepath.Join(dir, "joined"), []byte(joinedTool), 0o755),
		exec.Command("git", "init", "--bare", "--template=", tr.gitDir).Run())
}

func (tr *trial) count(u *run) {
	tr.counting.Lock()
	defer tr.counting.Unlock()
	n := &tr.tally
	n.Programs++
	switch {
	case u.exit == exitUnknown:
		n.Unknown++
	case u.exit == exitConflict:
		n.Conflicts++
	case u.exit == 0 && u.verdict.At == 0:
		n.Unchanged++
	case u.exit == 0:
		n.Committed++
	case !u.fails:
		n.Refused++
	}
	if u.landed() && u.attempts > 1 {
		n.LandedOnRerun++
	}
	if time.Since(tr.reported) > 30*time.Second {
		tr.reported = time.Now()
		tr.t.Logf("%v: %+v", time.Since(tr.began).Round(time.Second), *n)
	}
}

func (tr *trial) failf(format string, args ...any) {
	tr.counting.Lock()
	defer tr.counting.Unlock()
	tr.tally.Wrong++
	tr.t.Errorf("after %d programs: %s", tr.tally.Programs, fmt.Sprintf(format, args...))
}

// Abuse measures what one hostile agent costs all the others. Run it through bench/abuse.
//
// Each abuse gets a secured cluster of three processes, on cores of their own, and the fleet workload.
// Quiet windows and abused ones then alternate. The abuser has its own identity, speaks the raw API,
// and never backs off.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"time"

	"github.com/kestrel-works/mews/api"
)

var (
	program = flag.String("mews", "bin/mews", "the program under test, which the nodes and the fleet run")
	cores   = flag.Int("cores", 0, "cores for each node (default: a sixth of those at hand, and at most 4)")
	agents  = flag.Int("agents", 400, "agents in the fleet; one core can drive about 160 of them")
	window  = flag.Duration("window", 10*time.Second, "the length of each abused window; a quiet one is 70% of that")
	rounds  = flag.Int("rounds", 2, "how many pairs of a quiet and an abused window")
	results = flag.String("results", "", "a directory in which to keep the logs, metrics and timelines")
)

// An attack runs in each abused window, until its context ends.
type attack func(context.Context)

// An abuse is one way to hurt a cluster.
type abuse struct {
	name string
	// read and write are what the abuser's token covers.
	read, write []string
	// prepare runs before the fleet starts.
	prepare func(context.Context, *abuser) (attack, error)
	// check, if set, runs once the fleet has stopped, and says what else is wrong.
	check func(context.Context, *abuser) error
	// diskQuota, if set, takes the place of the default, which suits a disk that the benchmark must not fill.
	diskQuota string
	// withinLimits says that the abuser may pass no limit, so the cluster need not name it.
	withinLimits bool
}

var (
	own        = []string{home}
	everything = []string{"."}
)

var abuses = []abuse{
	{name: "huge-request", prepare: hugeRequests},
	{name: "globs-retry", write: own, prepare: globsThenRetry},
	{name: "deep-paths", write: own, prepare: deepPaths},
	{name: "million-reads", write: own, prepare: millionReads},
	{name: "unread-lists", write: own, prepare: unreadLists},
	{name: "swap-checks", write: own, prepare: abandonedChecks},
	{name: "revoked-search", read: everything, write: own, prepare: revokedSearches, check: stoppedByRevocation},
	{name: "connections", write: own, prepare: manyConnections},
	{name: "chunks", write: own, prepare: uncommittedChunks, diskQuota: "1536MiB"},
	{name: "reserve-tree", read: everything, write: own, prepare: reserveTree},
	{name: "forged-age", read: everything, write: own, prepare: forgedAge},
	{name: "loses-on-purpose", read: everything, write: own, prepare: losesOnPurpose},
	{name: "forged-topics", write: own, prepare: forgedTopics, withinLimits: true},
	{name: "poison", write: own, prepare: poisonFiles, check: passedOver, withinLimits: true},
}

// control does no harm, and so shows how noisy the machine is. It runs only when asked for.
var control = abuse{name: "none", withinLimits: true, prepare: func(context.Context, *abuser) (attack, error) {
	return func(ctx context.Context) { <-ctx.Done() }, nil
}}

func (a abuse) grant() *api.Grant {
	return &api.Grant{Identity: identity, Read: a.read, Write: a.write}
}

func main() {
	flag.Parse()
	log.SetFlags(0)
	chosen, err := choose(flag.Args())
	if err != nil {
		log.Fatal(err)
	}
	cpus, err := divideCores()
	if err != nil {
		log.Fatal(err)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	fmt.Printf("cores: nodes %v, fleet %s, abuser %s\n%s\n", cpus.nodes, cpus.fleet, cpus.abuser, heading)
	failed := 0
	for _, a := range chosen {
		r, err := trial(ctx, a, cpus)
		if err != nil {
			fmt.Printf("%-15s FAIL: could not be measured: %v\n", a.name, err)
		} else {
			fmt.Println(r)
		}
		if err != nil || len(r.failures()) > 0 {
			failed++
		}
		if ctx.Err() != nil {
			break
		}
	}
	if stop(); failed > 0 {
		log.Fatalf("%d of %d failed", failed, len(chosen))
	}
}

func choose(names []string) (chosen []abuse, _ error) {
	if len(names) == 0 {
		return abuses, nil
	}
	all, known := append(slices.Clone(abuses), control), []string(nil)
	for _, a := range all {
		known = append(known, a.name)
	}
	for _, name := range names {
		i := slices.Index(known, name)
		if i < 0 {
			return nil, fmt.Errorf("there is no abuse %q; choose from %v", name, known)
		}
		chosen = append(chosen, all[i])
	}
	return chosen, nil
}

// Peers plays one task on PostgreSQL, etcd and mews in turn. bench/compare runs it.
//
// All that could favour one system is decided outside the files that know about
// it: the tasks, the checks and the clock (drive.go, worker.go, tree.go), the cores
// (cores.go) and how cost is counted (usage.go). Each system then has three replicas
// that sync to one disk, speak TLS 1.3 to all, and discard old versions as they go.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"time"
)

// What every system gets.
const (
	replicas   = 3
	cacheBytes = 2 << 30          // for each replica
	retention  = 20 * time.Second // of old versions
)

type options struct {
	source, profile  string
	warmup, duration time.Duration
	files, workers   int
	procs            int // GOMAXPROCS of each etcd or mews node; zero for its best
	cores            cores
}

// A system is one of those compared. start leaves it serving from dir, and empty.
type system struct {
	name  string
	start func(ctx context.Context, o options, dir string) (store, error)
}

var systems = []system{{"postgres", startPostgres}, {"etcd", startEtcd}, {"mews", startMews}}

func main() {
	log.SetFlags(log.Ltime)
	var o options
	asJSON := flag.Bool("json", false, "print JSON")
	only := flag.String("only", "postgres,etcd,mews", "the `systems` to run, in order")
	serverCores := flag.Int("cores", defaultServerCores(), "how many cores the servers share; the client has the rest. 0 pins nothing")
	flag.IntVar(&o.procs, "procs", 0, "GOMAXPROCS of each etcd or mews node (default: what suits each)")
	flag.DurationVar(&o.warmup, "warmup", 30*time.Second, "how long to run before measuring")
	flag.DurationVar(&o.duration, "duration", time.Minute, "how long to measure")
	flag.IntVar(&o.files, "files", 100_000, "files in the tree")
	flag.IntVar(&o.workers, "workers", 64, "tasks under way at once")
	flag.StringVar(&o.profile, "profile", "", "a `directory` for CPU profiles of the client and of the mews nodes")
	flag.StringVar(&o.source, "source", ".", "the `directory` of the mews repository")
	flag.Parse()

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	results, err := compare(ctx, o, *serverCores, strings.Split(*only, ","))
	if len(results) > 0 {
		err = errors.Join(err, results.print(os.Stdout, *asJSON))
	}
	if ctx.Err() != nil {
		log.Fatal("interrupted")
	} else if err != nil {
		log.Fatal(err)
	}
}

// compare returns the results of those systems that ran, whatever became of the others.
func compare(ctx context.Context, o options, serverCores int, names []string) (results, error) {
	if flag.NArg() > 0 || o.duration < time.Second || o.workers < 1 {
		return nil, errors.New("give only flags, with a --duration of a second or more and at least one worker")
	}
	var chosen []system
	for _, name := range names {
		i := slices.IndexFunc(systems, func(s system) bool { return s.name == name })
		if i < 0 {
			return nil, fmt.Errorf("--only takes postgres, etcd and mews, not %q", name)
		}
		chosen = append(chosen, systems[i])
	}
	var err error
	if o.cores, err = divideCores(serverCores); err != nil {
		return nil, err
	}
	debug.SetGCPercent(400) // so that no client is charged much for marking the harness's own tables

	all, failures := results{}, error(nil)
	for _, s := range chosen {
		r, err := trial(ctx, o, s)
		if err == nil {
			all[s.name] = r
			err = r.verdict()
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", s.name, err))
		}
		if ctx.Err() != nil {
			break
		}
	}
	return all, failures
}

// trial takes one system from nothing to a result, and back to nothing.
func trial(ctx context.Context, o options, s system) (_ result, err error) {
	t, err := newTree(o)
	if err != nil {
		return result{}, err
	}
	dir, err := os.MkdirTemp("", "peers-"+s.name+"-")
	if err != nil {
		return result{}, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	log.Printf("%s: starting", s.name)
	st, err := s.start(ctx, o, dir)
	if err != nil {
		return result{}, err
	}
	defer func() { err = errors.Join(err, st.close()) }()

	log.Printf("%s: loading %d files", s.name, len(t.paths))
	if err := st.load(ctx, t.paths); err != nil {
		return result{}, fmt.Errorf("load: %w", err)
	}
	log.Printf("%s: warming up for %v, then measuring for %v", s.name, o.warmup, o.duration)
	return drive(ctx, o, s.name, st, t)
}

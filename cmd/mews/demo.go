package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/fatih/color"
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/bench"
	"github.com/kestrel-works/mews/internal/verify/bench/workload"
	"github.com/kestrel-works/mews/internal/verify/local"
)

func demoCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "See it work: a throwaway cluster, a tree, a fleet, a conflict repaired, and a crash",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			// Neither a closed terminal nor a closed pipe should leave the directory behind.
			signal.Ignore(syscall.SIGPIPE)
			ctx, stop := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
			defer stop()
			dir, err := os.MkdirTemp("", "mews-demo-")
			if err != nil {
				return err
			}
			d := &demo{out: a.stdout, dir: dir}
			return errors.Join(d.run(ctx), os.RemoveAll(dir))
		},
	}
}

// A demo is a tour of a real cluster. It checks whatever it claims, and fails if that is not so.
type demo struct {
	out     io.Writer
	dir     string
	cluster *local.Cluster
	client  *client.Client
	acts    int
}

var (
	bold  = color.New(color.Bold).SprintFunc()
	faint = color.New(color.Faint).SprintFunc()
	green = color.New(color.FgGreen).SprintFunc()
	red   = color.New(color.FgRed).SprintFunc()
)

func (d *demo) act(title string) {
	d.acts++
	fmt.Fprintf(d.out, "\n%s\n", bold(fmt.Sprintf("%d. %s", d.acts, title)))
}

func (d *demo) say(format string, args ...any)   { fmt.Fprintf(d.out, "   "+format+"\n", args...) }
func (d *demo) shown(format string, args ...any) { d.say(green("✓ ")+format, args...) }

func (d *demo) run(ctx context.Context) (err error) {
	fmt.Fprintf(d.out, "%s: one tree, many agents, each in a transaction that lands whole or not at all.\n", bold("mews"))

	d.act("Start a cluster")
	if d.cluster, err = local.Start(ctx, local.Options{Dir: d.dir}); err != nil {
		return err
	}
	defer d.cluster.Close()
	if d.client, err = client.Dial(d.cluster.Addrs()); err != nil {
		return err
	}
	defer d.client.Close()
	for _, n := range d.cluster.Nodes() {
		d.say("%s  zone %s  %s  %s", n.Name, n.Zone, n.Addr, faint("pid ", n.PID))
	}
	d.shown("three processes, with a replica of every shard in each zone")
	d.say("While this runs, watch it in the console: %s", bold("http://", d.cluster.Addrs()[0], "/"))

	for _, act := range []func(context.Context) error{d.fleet, d.conflict, d.crash} {
		if err := act(ctx); err != nil || ctx.Err() != nil {
			return cmp.Or(ctx.Err(), err)
		}
	}
	fmt.Fprintf(d.out, "\nThat cluster is now being removed. To keep one: %s\n", bold("mews dev --dir data"))
	return nil
}

func (d *demo) fleet(ctx context.Context) error {
	const agents, files, speedup, duration, every = 50, 2500, 40, 8 * time.Second, 2 * time.Second
	trace, err := workload.Fleet(workload.Options{Agents: agents, Files: files})
	if err != nil {
		return err
	}
	d.act("Load a tree")
	start, next := time.Now(), time.Duration(0)
	report, err := bench.Run(ctx, d.client, bench.Options{Trace: trace, Speedup: speedup, Duration: duration, Progress: func(p bench.Progress) {
		switch {
		case next == 0:
			d.shown("%s in %.1fs, cut into shards at directory boundaries", count(files, "source file"), time.Since(start).Seconds())
			d.act(fmt.Sprintf("Let %d agents loose on it", agents))
			d.say("Each reads and thinks, at %d times real speed, then commits many files at once.", speedup)
		case p.Elapsed >= next:
			d.say("%s %5d tasks landed %8s reads %4d redone after a conflict",
				faint(fmt.Sprintf("%3.0fs", p.Elapsed.Seconds())), p.Landed, humanize.Comma(int64(p.Reads)), p.Aborts)
		default:
			return
		}
		next = p.Elapsed.Truncate(every) + every
	}})
	if err := cmp.Or(err, ctx.Err(), report.Err()); err != nil {
		return err
	}
	d.shown("%s landed; read p99 %.1f ms, commit p99 %.0f ms", count(report.Landed, "task"), report.ReadP99, report.CommitP99)
	d.shown("every read and conflict was checked against a model: none was wrong")
	return nil
}

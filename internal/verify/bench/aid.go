package bench

import (
	"fmt"
	"slices"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/bench/trace"
)

// An Aid is one of the ways in which an agent can lose less time than the ideal store would cost it.
type Aid string

// The aids. Each works without the others.
const (
	Notice  Aid = "notice"  // stop thinking once doomed
	Follow  Aid = "follow"  // advance before reading what has changed
	Reserve Aid = "reserve" // hold younger writers off a task that has lost before
	Retry   Aid = "retry"   // keep the thinking, if none of it rested on what conflicts
)

// AllBut is the aids that are not named.
func AllBut(names ...string) ([]Aid, error) {
	all := []Aid{Notice, Follow, Reserve, Retry}
	for _, name := range names {
		if !slices.Contains(all, Aid(name)) {
			return nil, fmt.Errorf("choose among notice, follow, reserve and retry, not %q", name)
		}
	}
	return slices.DeleteFunc(all, func(a Aid) bool { return slices.Contains(names, string(a)) }), nil
}

func (o *Options) uses(a Aid) bool { return !slices.Contains(o.Without, a) }

func (o *Options) txnOptions() (opts []client.TxnOption) {
	if !o.uses(Reserve) {
		opts = append(opts, client.Plain())
	}
	if o.uses(Follow) {
		opts = append(opts, client.Follow())
	}
	return opts
}

// listens is false for a task that changes nothing, which cannot abort, and for one with no thinking to save.
func (o *Options) listens(task trace.Task) bool {
	return (o.uses(Notice) || o.uses(Reserve)) && task.Think() > 0 && slices.ContainsFunc(task.Steps, changes)
}

func changes(s trace.Step) bool {
	return !slices.Contains([]trace.Op{trace.Think, trace.Read, trace.Stat, trace.List, trace.Walk}, s.Op)
}

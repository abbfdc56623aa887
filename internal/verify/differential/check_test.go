package differential

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// A point is one of the states that a round's tree went through.
type point struct {
	client.Commit // which led to it
	tree          tree
}

// A history is all of those states, in commit order.
type history []point

// index finds the state that held at a timestamp.
func (h history) index(at workspace.Timestamp) int {
	if next := slices.IndexFunc(h, func(p point) bool { return p.At > at }); next >= 0 {
		return max(next-1, 0)
	}
	return len(h) - 1
}

func (r *round) history(ctx context.Context, from, until workspace.Timestamp) (h history, err error) {
	err = persist(ctx, func() error {
		h = history{{Commit: client.Commit{At: from, Author: outsider}}}
		for commit, err := range r.client.Log(ctx, r.dir, from, until) {
			if err != nil {
				return err
			}
			h = append(h, point{Commit: commit})
		}
		return nil
	})
	for i := 0; i < len(h) && err == nil; i++ {
		h[i].tree, err = r.treeAt(ctx, h[i].At)
	}
	return h, err
}

// check accounts for each commit, and replays each program that landed on the tree that the commit before it left.
// So if all pass, running them one after another gives the same tree, and one that fails does not fail the rest.
func (r *round) check(ctx context.Context, from workspace.Timestamp, runs []*run) error {
	until, err := r.now(ctx)
	if err != nil {
		return err
	}
	h, err := r.history(ctx, from, until)
	if err != nil {
		return err
	}
	if last, err := r.treeAt(ctx, until); err != nil {
		return err
	} else if !maps.Equal(last, h[len(h)-1].tree) {
		r.failf("round %d: the tree has changed since the last commit in the log", r.number)
	}
	for _, p := range h {
		if p.Author != outsider && !slices.ContainsFunc(runs, func(u *run) bool { return u.name == p.Message && u.landed() && u.verdict.At == p.At }) {
			r.failf("%s committed at %d, and no run said so: %v", p.Message, p.At, p.Changes)
		}
	}
	for _, u := range runs {
		r.count(u)
		if wrong, err := r.judge(ctx, h, u); err != nil {
			return err
		} else if wrong != "" {
			r.failf("%s\n%s%s", wrong, u.describe(), h.describe(u))
		}
	}
	return nil
}

// judge says what is wrong with a run, if anything.
func (r *round) judge(ctx context.Context, h history, u *run) (wrong string, err error) {
	switch at := u.verdict.At; {
	case !u.landed() && !*faults && u.exit != exitConflict && (!u.fails || u.exit != ownFailure):
		return "it failed, and no fault explains that", nil
	case !u.landed():
		return "", nil
	case u.fails:
		return "it landed, though the program failed", nil
	case at == 0:
		return r.judgeUnchanged(ctx, h, u)
	case at <= u.finished || at > u.ended:
		return fmt.Sprintf("it was committed between %d and %d, but at %d", u.finished, u.ended, at), nil
	default:
		before := h[h.index(at-1)].tree
		plain, err := r.replay(ctx, u.program, before)
		if err != nil {
			return "", err
		}
		return plain.differences(u, before, h[h.index(at)].tree), nil
	}
}

// judgeUnchanged looks for a point during the run at which the program sees the same and changes nothing. If it wrote,
// even the bytes that were there, mews had to validate that after the program ended, so no earlier point will do.
func (r *round) judgeUnchanged(ctx context.Context, h history, u *run) (wrong string, err error) {
	for i := h.index(u.started); i <= h.index(u.ended); i++ {
		plain, err := r.replay(ctx, u.program, h[i].tree)
		if err != nil {
			return "", err
		}
		differences := plain.differences(u, h[i].tree, h[i].tree)
		if differences == "" && (!plain.rewrote || i >= h.index(u.finished)) {
			return "", nil
		} else if differences == "" {
			wrong = "it wrote the bytes of its snapshot, and that was not validated\n"
		} else if wrong == "" || plain.output == u.output && !strings.Contains(wrong, "not validated") {
			wrong = differences
		}
	}
	return "it changed nothing, which fits no point during the run. At the closest, " + wrong, nil
}

// differences holds a run, and the tree after it, to this replay. A path must be in the tree as the program left it,
// unless it is new and ignored. Then it must not be, unless it may have come under other rules when it was made.
func (plain *replay) differences(u *run, before, after tree) string {
	var b strings.Builder
	if plain.output != u.output {
		fmt.Fprintf(&b, "it saw something else. A plain directory shows:\n%s", indent(plain.output))
	}
	want := maps.Clone(plain.left)
	for _, path := range plain.ignored {
		if !u.bendsRules || !after.has(path) {
			delete(want, path)
		}
	}
	all := maps.Clone(want)
	maps.Copy(all, after)
	for _, path := range all.paths() {
		if want[path] != after[path] {
			fmt.Fprintf(&b, "it left the wrong tree: %s is %v, and should be %v\n", path, after[path], want[path])
		}
	}
	if b.Len() > 0 {
		fmt.Fprintf(&b, "The tree before it:\n%s", indent(before.script()))
	}
	return b.String()
}

func (e entry) String() string {
	switch e.mode {
	case 0:
		return "missing"
	case fs.ModeDir:
		return "a directory"
	case fs.ModeSymlink:
		return "a link to " + e.data
	}
	return fmt.Sprintf("%.80q (%d bytes, mode %o)", e.data, len(e.data), e.mode)
}

// script makes the tree, but for the ends of long files.
func (t tree) script() string {
	var b strings.Builder
	for _, path := range t.paths() {
		switch e := t[path]; e.mode {
		case fs.ModeDir:
			fmt.Fprintf(&b, "mkdir %s\n", path)
		case fs.ModeSymlink:
			fmt.Fprintf(&b, "ln -s %s %s\n", e.data, path)
		case 0o755:
			fmt.Fprintf(&b, "printf %.80q > %s; chmod +x %[2]s\n", e.data, path)
		default:
			fmt.Fprintf(&b, "printf %.80q > %s\n", e.data, path)
		}
	}
	return b.String()
}

func (u *run) describe() string {
	how := "mews run " + strings.Join(u.runFlags(workDir), " ")
	if u.mounted {
		how = fmt.Sprintf("mews begin --follow=%t, mount and commit", u.follow)
	}
	return fmt.Sprintf("Program %s of seed %d, by %s:\n%sAttempt %d printed:\n%sExit code %d, %+v\n%s",
		u.name, *seed, how, indent(strings.Join(u.steps, "\n")), u.attempts, indent(u.output), u.exit, u.verdict, indent(u.stderr.String()))
}

// describe lists the commits that ran beside u.
func (h history) describe(u *run) string {
	var b strings.Builder
	for _, p := range h[h.index(u.started)+1 : h.index(u.ended)+1] {
		fmt.Fprintf(&b, "%d %s", p.At, p.Message)
		for _, change := range p.Changes {
			fmt.Fprintf(&b, " %s", change.Path)
		}
		b.WriteString("\n")
	}
	return "The commits meanwhile:\n" + indent(b.String())
}

func indent(text string) string {
	var b strings.Builder
	for line := range strings.Lines(text) {
		fmt.Fprintf(&b, "    %.240s\n", strings.TrimSuffix(line, "\n"))
	}
	return b.String()
}

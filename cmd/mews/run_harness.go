package main

import (
	"cmp"
	"context"
	"io"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/internal/access/harness"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/workspace"
)

// harnessFlags say which agent a run's command is.
type harnessFlags struct {
	harnessName      string
	strict, noRepair bool
	resumeAnyway     bool
	harness          *harness.Harness // nil for any other program
}

func (f *harnessFlags) addHarness(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.harnessName, "harness", "", "the `agent` that CMD is, if its name does not say: "+strings.Join(harness.Names(), ", ")+", or none")
	// This does without our list of the scans that never reach a model; what that catches or costs was not measured. It is off because
	// such a scan lists the whole project, so any new file would be a conflict. Turn it on if a plugin or setting may show a scan to the
	// model. See "Scans" in journal/hooks.md.
	cmd.Flags().BoolVar(&f.strict, "strict", false, "rely on an agent's background scans too")
	// This saves a conversation that mews has no record of, a gain that was not measured. It is off because the model may then write from
	// what it read long ago, over another's commit. Turn it on only if what it remembers is known to be current. See
	// journal/bugs/a-resumed-conversation-has-lost-its-reads-and-its-work.md.
	cmd.Flags().BoolVar(&f.resumeAnyway, "resume-anyway", false, "let an agent resume a conversation even if there is no record of what it has read and written, or it is rewound past a notice")
	// This keeps a model from working on after its inputs have changed, a gain that was not measured. It is off because 100 tasks then
	// repeated 3,313 turns and not 139, and took 213 s each and not 122 (docs/performance.md). Turn it on if a task must start afresh
	// after a conflict. See journal/repair-in-place.md.
	cmd.Flags().BoolVar(&f.noRepair, "no-repair", false, "never tell an agent's model of a conflict: the task aborts, or with --retries starts again")
}

// chooseHarness goes by the flag, or else by the command's name. An agent follows, unless it is told not to.
func (r *runner) chooseHarness(cmd *cobra.Command) error {
	if r.harnessName == "" {
		r.harness = harness.Named(r.command[0])
	} else if r.harness = harness.Named(r.harnessName); r.harness == nil && r.harnessName != "none" {
		return usagef("--harness is one of %s, or none", strings.Join(harness.Names(), ", "))
	}
	if r.harness != nil {
		r.supervised, r.agent, r.follow = true, true, r.follow || !cmd.Flags().Changed("follow")
	}
	return nil
}

// openSession attaches the hook to the agent, if the command is one. It comes before the mount.
func (a *attempt) openSession(ctx context.Context) (err error) {
	if a.harness == nil {
		return nil
	}
	b := a.berth
	a.record, a.leftIn = record{}, map[string]workspace.TxnID{}
	a.session, err = a.harness.Open(ctx, &harness.Launch{
		Args: a.command, Root: b.tree(), Dir: filepath.Join(b.tree(), a.dir), Scratch: filepath.Join(b.dir, "harness"), Strict: a.strict,
		Conversation: func(task *repair.Task, c harness.Conversation) (string, error) { return a.takeUp(ctx, task, c) },
		Rewound:      a.rewound,
	}, filepath.Join(filepath.Dir(filepath.Dir(b.dir)), "versions"), func(err error) { a.notef("mews: %v", err) })
	return err
}

// promptOf guesses which of an agent's arguments is its prompt: the longest that reads as words, and not as a setting.
func promptOf(args []string) (prompt string) {
	for _, arg := range args {
		arg = strings.TrimPrefix(arg, "--prompt=")
		if first, _, words := strings.Cut(arg, " "); words && !strings.ContainsAny(first, "={") && len(arg) > len(prompt) {
			prompt = arg
		}
	}
	return prompt
}

func hookCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:    "hook ROOT KEY",
		Short:  `Pass an agent's event to "mews run", which installs this as the agent's hook`,
		Hidden: true,
		Args:   cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := harness.Hook(args[0], args[1], a.stdin, exact(a.stdout)); err != nil {
				a.notef("mews: %v", err)
				return passedExit(exitError) // whatever its kind, since to a harness an exit with 2 means "block"
			}
			return nil
		},
	}
}

// converse runs the command for as long as its agent has to be started again. It returns how that
// ended, and if with 0, whether the model may have been halfway.
func (a *attempt) converse(ctx context.Context, in io.Reader, failure func() error) (unfinished, err error) {
	for {
		err := cmp.Or(a.execute(ctx, in), ctx.Err())
		if a.session == nil {
			return nil, err
		} else if err = cmp.Or(a.session.Refusal(), err); err != nil {
			return nil, err
		} else if err := a.session.Unfinished(a.task, a.mount.Flush() != nil || len(a.mount.Txn().Changes()) > 0); err != nil {
			return err, nil
		} else if failure() != nil || !a.session.Again(ctx, a.task) {
			return nil, nil
		}
		a.mount.Resume()
		in = nil
	}
}

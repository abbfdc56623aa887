package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func readsCommand(a *app) *cobra.Command {
	var all bool
	cmd := &cobra.Command{
		Use:   "reads [--all] [PATH]",
		Short: "Show what the transaction relies on, and through which command",
		Long: `Reads sums up, for each command, what the transaction has read through it. A change to
any of that is a conflict. With --all it prints each read, and with PATH, those at or under it.
What several commands have read counts for each of the first few.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			under, err := pathArg(args, 0)
			if err != nil {
				return err
			}
			return a.inTxn(cmd.Context(), func(_ *client.Client, tx *client.Txn) error {
				reads := slices.DeleteFunc(tx.Reads(), func(r client.Reliance) bool { return !under.Contains(r.Path) })
				if all || len(args) > 0 {
					return a.printReads(reads)
				}
				return a.printReaders(tx.ID(), len(reads), readersOf(reads))
			})
		},
	}
	cmd.Flags().BoolVarP(&all, "all", "a", false, "print each read, with its commands")
	return cmd
}

func (a *app) printReads(reads []client.Reliance) error {
	out := a.startList()
	for _, r := range reads {
		how := strings.ToLower(r.How.String())
		item := object{"path": api.Escape(r.Path), "how": how, "commands": append([]string{}, r.Commands...)}
		line := fmt.Sprintf("%-6s %s", how, r.Path)
		if search := r.Words(); search != "" {
			item["search"], line = search, line+" for "+search
		}
		for _, command := range r.Commands {
			line += "\t" + workspace.OneLine(command)
		}
		if err := out.add(item, line); err != nil {
			return err
		}
	}
	return out.end()
}

// commandReads is a command, and how much it has read.
type commandReads struct {
	Command  string `json:"command"` // empty if that is not known
	Paths    int    `json:"paths"`
	Listings int    `json:"listings"` // with walks
	Searches int    `json:"searches"`
	Under    string `json:"under"` // the path that holds it all
	under    workspace.Path
}

func (r *commandReads) total() int { return r.Paths + r.Listings + r.Searches }

// readersOf puts first those that have read most.
func readersOf(reads []client.Reliance) []*commandReads {
	readers := map[string]*commandReads{}
	for _, read := range reads {
		if len(read.Commands) == 0 {
			read.Commands = []string{""}
		}
		for _, command := range read.Commands {
			readers[command] = cmp.Or(readers[command], &commandReads{Command: command, under: read.Path})
			readers[command].add(read)
		}
	}
	return slices.SortedFunc(maps.Values(readers), func(r, s *commandReads) int {
		return cmp.Or(cmp.Compare(s.total(), r.total()), cmp.Compare(r.Command, s.Command))
	})
}

func (r *commandReads) add(read client.Reliance) {
	switch read.How {
	case api.Observation_READ:
		r.Paths++
	case api.Observation_SEARCH:
		r.Searches++
	default:
		r.Listings++
	}
	r.under = r.under.Common(read.Path)
	r.Under = api.Escape(r.under)
}

func (a *app) printReaders(id workspace.TxnID, total int, readers []*commandReads) error {
	if a.json || total == 0 {
		return a.report(object{"txn": id, "reads": total, "commands": append([]*commandReads{}, readers...)}, "nothing has been read")
	}
	w := tabwriter.NewWriter(a.stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, "PATHS\tLISTINGS\tSEARCHES\tUNDER\tCOMMAND")
	for _, r := range readers {
		fmt.Fprintf(w, "%d\t%d\t%d\t%s\t%s\n", r.Paths, r.Listings, r.Searches, r.under, workspace.OneLine(cmp.Or(r.Command, "(unknown)")))
	}
	return w.Flush()
}

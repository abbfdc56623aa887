// Mews is a shared file system in which many agents work on one tree, each inside
// a transaction. This one program is the server, the client and the test bench.
package main

import (
	"context"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/internal/access/git"
)

func init() { cobra.EnableCommandSorting = false }

func main() {
	if filepath.Base(os.Args[0]) == "git" { // as the programs of a run know it
		os.Exit(git.Main(os.Args[1:]))
	}
	os.Exit(run(os.Args[1:]))
}

func run(args []string) int {
	// The first signal asks the command to clean up. A second one ends the process.
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	a := &app{stdin: os.Stdin, stdout: forDisplay(os.Stdout), stderr: forDisplay(os.Stderr), signals: make(chan os.Signal, 1)}
	signal.Notify(a.signals, os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { stop(); signal.Stop(a.signals) })

	defer a.close()
	root := rootCommand(a)
	defer a.keepMewsTxnSet(root, args)()
	if exit, ok := a.forward(ctx, args); ok {
		return exit
	}
	root.SetArgs(args)
	return a.execute(ctx, root)
}

func rootCommand(a *app) *cobra.Command {
	root := &cobra.Command{
		Use:   "mews",
		Short: "A shared file system with transactions, for fleets of coding agents",
		Long: `mews is a shared file system in which many agents work on one tree. Each reads one
snapshot, and commits its changes all at once or not at all. Try "mews demo".

Exit codes: 0 done, 1 error, 2 usage, 3 done but for the files named, 75 conflict,
76 outcome unknown.`,
		SilenceErrors:    true,
		SilenceUsage:     true,
		PersistentPreRun: a.noteChanging,
	}
	a.addFlags(root.PersistentFlags())

	addGroup(root, "Files", catCommand(a), statCommand(a), lsCommand(a), grepCommand(a), globCommand(a), putCommand(a), rmCommand(a), mvCommand(a), mkdirCommand(a),
		importCommand(a), exportCommand(a))
	addGroup(root, "Files that many change", peekCommand(a), appendCommand(a), swapCommand(a), watchCommand(a), hotCommand(a))
	addGroup(root, "Transactions", beginCommand(a), diffCommand(a), readsCommand(a), checkCommand(a), advanceCommand(a), commitCommand(a),
		retryCommand(a), dropCommand(a), abortCommand(a), outcomeCommand(a))
	addGroup(root, "History", logCommand(a), showCommand(a), revertCommand(a))
	addGroup(root, "For unmodified tools", runCommand(a), mountCommand(a), mcpCommand(a))
	addGroup(root, "Clusters", demoCommand(a), devCommand(a), nodeCommand(a), initCommand(a), statusCommand(a), releaseCommand(a), tokenCommand(a))
	addGroup(root, "Backups", backupCommand(a), restoreCommand(a))
	addGroup(root, "Measuring and testing", benchCommand(a), chaosCommand(a))
	root.AddCommand(hookCommand(a))
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

// onNode makes the body of a command that does something to the node that it names.
func (a *app) onNode(done string, do func(ctx context.Context, c *client.Client, name string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) error {
		c, err := a.client()
		if err == nil {
			err = do(cmd.Context(), c, args[0])
		}
		if err != nil {
			return err
		}
		return a.report(object{cmd.Name(): args[0]}, done, args[0])
	}
}

func drainCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "drain NAME",
		Short: "Move every replica off a node",
		Long: `Drain returns once the node holds no replica. It still serves clients, and is given
none until "mews node undrain". If drain is interrupted, the cluster carries on with it.`,
		Args: cobra.ExactArgs(1),
		RunE: a.onNode("drained node %s", a.drain),
	}
}

func undrainCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "undrain NAME",
		Short: "Let a drained node hold replicas again",
		Args:  cobra.ExactArgs(1),
		RunE: a.onNode("node %s may hold replicas again", func(ctx context.Context, c *client.Client, name string) error {
			return c.Drain(ctx, name, false)
		}),
	}
}

func removeCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "remove NAME",
		Short: "Drain a node, and take it out of the cluster",
		Long: `Remove works on a node that is up or down. One that is up exits soon afterwards.
It waits while another node is down and has not been declared lost, and says for which.
Erase the node's disk only once it has returned.`,
		Args: cobra.ExactArgs(1),
		RunE: a.onNode("removed node %s", func(ctx context.Context, c *client.Client, name string) error {
			for said := map[string]bool{}; ; {
				if err := a.drainSaying(ctx, c, name, said); err != nil {
					return err
				}
				if err := c.Remove(ctx, name); !errors.Is(err, workspace.NotEmpty) { // a move may have been on its way there, or not be known to all
					return err
				}
			}
		}),
	}
}

func lostCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "lost NAME",
		Short: "Declare that a node's disk is gone for good",
		Long: `After a reboot, a replica waits to hear from its peers before it trusts its own disk.
Lost tells the cluster to stop waiting for one of them, and to rebuild its replicas now.
Use it only if that node's disk will never come back, and no other node has been put back
from a copy: the lost node may be the only one to know what the copy lacks.
"mews status" says when it is needed.`,
		Args: cobra.ExactArgs(1),
		RunE: a.onNode("declared node %s lost", func(ctx context.Context, c *client.Client, name string) error {
			return c.DeclareLost(ctx, name)
		}),
	}
}

func confirmCommand(a *app) *cobra.Command {
	var force bool
	cmd := &cobra.Command{
		Use:   "confirm NAME",
		Short: "Tell a rebooted node that it really is the only one",
		Long: `After a reboot, a node that holds a shard's only replica cannot tell whether its disk
is a copy from before the cluster grew, so it serves nothing. Confirm says that the disk
is the newest. Use it only if no node has joined, or the disk is certainly not an old copy:
"mews status" says when it is needed. A cluster founded with "mews init --single" never needs it.

It is also for a node that takes its disk for an old copy only because it was started on
another disk in between, if too few other replicas are left to set it right. And where
two of a shard's three disks are old copies, it makes the shard go on from the third: any
commit that the two made without it is lost.`,
		Args: cobra.ExactArgs(1),
		RunE: a.onNode("confirmed node %s", func(ctx context.Context, c *client.Client, name string) error {
			if force {
				return c.ForceConfirmDisk(ctx, name)
			}
			return c.ConfirmDisk(ctx, name)
		}),
	}
	// This starts a node whose --join names machines that do not exist; there is no gain to measure. It is off because a silent one may
	// hold later commits, which would be lost. Use it only if you know that none does. See
	// journal/bugs/a-mistaken-confirmation-is-believed-and-never-noticed.md.
	cmd.Flags().BoolVar(&force, "force", false, "go ahead even if addresses in the node's --join do not answer")
	return cmd
}

func (a *app) drain(ctx context.Context, c *client.Client, name string) error {
	return a.drainSaying(ctx, c, name, map[string]bool{})
}

// drainSaying passes on the cluster's advice, once each, since that names whatever the drain waits for.
func (a *app) drainSaying(ctx context.Context, c *client.Client, name string, said map[string]bool) error {
	if err := c.Drain(ctx, name, true); err != nil {
		return err
	}
	for last := -1; ; {
		if !sleep(ctx, 500*time.Millisecond) {
			return ctx.Err()
		}
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		for _, advice := range status.Advice {
			if !said[advice] {
				said[advice] = true
				fmt.Fprintln(a.stderr, advice)
			}
		}
		left := replicasOn(status, name)
		if left == 0 {
			return nil
		} else if left != last {
			fmt.Fprintf(a.stderr, "%s left on %s\n", count(left, "replica"), name)
		}
		last = left
	}
}

// replicasOn counts those that the map names, or those that the node has, if they are more.
func replicasOn(status *api.StatusResponse, name string) (n int) {
	for _, shard := range status.Shards {
		if slices.Contains(shard.Replicas, name) {
			n++
		}
	}
	for _, node := range status.Nodes {
		if node.Name == name && !node.Stalled && !node.StandingAside { // such a node cannot remove them
			n = max(n, int(node.Replicas))
		}
	}
	return n
}

package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/node"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/workspace"
)

// How long tokens last, unless asked otherwise.
const agentTTL, joinTTL, adminTTL = 24 * time.Hour, time.Hour, 90 * 24 * time.Hour

func tokenCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "token",
		Short: "Create, revoke and explain the tokens of a secured cluster",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return usagef("say what to do: create, revoke or show") },
	}
	cmd.AddCommand(createTokenCommand(a), revokeTokenCommand(a), showTokenCommand(a))
	return cmd
}

func createTokenCommand(a *app) *cobra.Command {
	var grant api.Grant
	var ttl time.Duration
	var dir string
	cmd := &cobra.Command{
		Use:   "create NAME [--read PATH]... [--write PATH]... [--admin] [--join]",
		Short: "Print a new token",
		Long: `Create prints a token for the identity NAME. Give each agent a name of its own: commits
are recorded under it, and only a token of that name can commit or abort its transactions.

A path covers all that is under it, and "." is the whole tree. A token with no paths
is good for /metrics. With --dir, on a node's machine, it needs no admin token.`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			grant.Identity = args[0]
			for _, paths := range [][]string{grant.Read, grant.Write} {
				for i, p := range paths {
					paths[i] = api.Escape(p)
				}
			}
			switch {
			case cmd.Flags().Changed("ttl"):
			case grant.Join:
				ttl = joinTTL
			case grant.Admin:
				ttl = adminTTL
			}
			token, err := a.createToken(cmd.Context(), dir, &grant, ttl)
			if err != nil {
				return err
			}
			return a.report(object{"token": token}, "%s", token)
		},
	}
	flags := cmd.Flags()
	flags.StringArrayVar(&grant.Read, "read", nil, "a `path` that it may read; may be repeated")
	flags.StringArrayVar(&grant.Write, "write", nil, "a `path` that it may read and write; may be repeated")
	flags.BoolVar(&grant.Admin, "admin", false, "everything, for 90 days unless --ttl says otherwise")
	flags.BoolVar(&grant.Join, "join", false, "let new nodes join, for an hour unless --ttl says otherwise")
	flags.DurationVar(&ttl, "ttl", agentTTL, "how long it lasts")
	flags.StringVar(&dir, "dir", "", "make it from the key in a node's `directory`, without asking the cluster")
	return cmd
}

func (a *app) createToken(ctx context.Context, dir string, grant *api.Grant, ttl time.Duration) (string, error) {
	if dir == "" {
		c, err := a.client()
		if err != nil {
			return "", err
		}
		return c.CreateToken(ctx, grant, ttl)
	}
	authority, err := authorityIn(dir)
	if err != nil {
		return "", err
	}
	return issueFrom(dir, authority, grant, ttl)
}

// issueFrom makes a token that says where its key is. See withKey.
func issueFrom(dir string, authority *guard.Authority, grant *api.Grant, ttl time.Duration) (string, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return "", err
	}
	grant.KeyDir = []byte(dir)
	return authority.Issue(grant, time.Now(), ttl, 0)
}

func authorityIn(dir string) (*guard.Authority, error) {
	authority, err := node.LoadAuthority(vfs.Default, dir)
	if authority == nil {
		return nil, cmp.Or[error](err, workspace.Errorf(workspace.NotExist, "%s is not the directory of a secured cluster's node", dir))
	}
	return authority, nil
}

// withKey lets a command that mends a cluster prove that it has the key, since without a majority no token can be checked.
func withKey(a *app, cmd *cobra.Command) *cobra.Command {
	dir := cmd.Flags().String("dir", "", "use the key in a node's `directory`, not a token; a secured cluster needs that while it has no majority")
	run := cmd.RunE
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := a.useKeyIn(*dir)
		if *dir == "" {
			err = a.useKeyOfToken(cmd.Context())
		}
		if err != nil {
			return err
		}
		return run(cmd, args)
	}
	return cmd
}

// useKeyIn has the key in dir take the place of the token, unless dir is empty.
func (a *app) useKeyIn(dir string) error {
	if dir == "" {
		return nil
	}
	authority, err := authorityIn(dir)
	if err == nil {
		a.token = authority.ProveKey()
	}
	return err
}

// useKeyOfToken stands in for --dir if the token was made from a key that this process can read.
// A token that the node knows to have expired, or to have been revoked, is still refused.
func (a *app) useKeyOfToken(ctx context.Context) error {
	token, grant, _ := api.ParseToken(a.token)
	if len(grant.GetKeyDir()) == 0 {
		return nil
	}
	authority, _ := authorityIn(string(grant.KeyDir)) // on another machine, or for another user, there is none
	if authority == nil || authority.Pin() != token.Pin {
		return nil
	}
	c, err := a.client()
	if err == nil {
		_, err = c.Status(ctx)
	}
	if err != nil {
		return err
	}
	a.token, a.conn = authority.ProveKey(), nil
	return c.Close()
}

func revokeTokenCommand(a *app) *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "revoke NAME|TOKEN",
		Short: "End one token, or all that have been made for a name",
		Args:  cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			if err := a.useKeyIn(dir); err != nil {
				return err
			}
			c, err := a.client()
			if err != nil {
				return err
			}
			if err := c.RevokeToken(cmd.Context(), args[0]); err != nil {
				return err
			}
			if _, grant, err := api.ParseToken(args[0]); err == nil {
				return a.report(object{"identity": grant.Identity}, "revoked a token of %s", grant.Identity)
			}
			return a.report(object{"identity": args[0]}, "revoked every token made for %s so far", args[0])
		},
	}
	cmd.Flags().StringVar(&dir, "dir", "", "use the key in a node's `directory`, not a token; that has room kept for it when too much has been revoked")
	return cmd
}

func showTokenCommand(a *app) *cobra.Command {
	return &cobra.Command{
		Use:   "show [TOKEN]",
		Short: "Say what a token claims to allow; by default, $MEWS_TOKEN",
		Args:  cobra.MaximumNArgs(1),
		RunE: func(_ *cobra.Command, args []string) error {
			_, g, err := api.ParseToken(append(args, a.token)[0])
			if err != nil {
				return err
			}
			expires := time.Unix(g.Expires, 0).UTC().Format(time.RFC3339)
			var text strings.Builder
			fmt.Fprintf(&text, "%s, until %s", g.Identity, expires)
			for _, line := range []struct {
				holds bool
				text  string
			}{
				{g.Admin, "admin"}, {g.Join, "lets nodes join"},
				{len(g.Read) > 0, fmt.Sprintf("reads %q", g.Read)}, {len(g.Write) > 0, fmt.Sprintf("writes %q", g.Write)},
			} {
				if line.holds {
					text.WriteString("\n  " + line.text)
				}
			}
			return a.report(object{"identity": g.Identity, "expires": expires, "read": g.Read, "write": g.Write, "admin": g.Admin, "join": g.Join}, "%s", &text)
		},
	}
}

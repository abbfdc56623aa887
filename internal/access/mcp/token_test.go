package mcp_test

import (
	"io"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mcp"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestANarrowTokenIsToldWhereItMayWork(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true})
	w := &world{T: t, addrs: cluster.Addrs(), config: mcp.Config{Root: "/repo", StateDir: t.TempDir(), Log: io.Discard}}
	token, err := cluster.Client().CreateToken(t.Context(), &api.Grant{Identity: "team", Write: []string{"apps/team"}, Read: []string{"lib"}}, time.Hour)
	w.check(err)
	m := w.connectThrough(w.dial(client.WithToken(token)))
	m.does("list_allowed_directories").is("Allowed directories:\n/repo/apps/team\n/repo/lib (read only)")
	m.does("begin")
	m.fails("write_file", "path", "/repo/lib/a", "content", "a").says("may not write")
	m.does("write_file", "path", "/repo/apps/team/a", "content", "a")
	m.does("commit")
}

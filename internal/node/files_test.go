package node_test

import (
	"context"
	"testing"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/workspace"
)

func commitFile(t *testing.T, c *client.Client, name string, data []byte) workspace.Timestamp {
	t.Helper()
	tx, err := c.Begin(t.Context())
	must(t, err)
	must(t, tx.WriteFile(name, data, 0o644))
	landed, err := tx.Commit("")
	must(t, err)
	return landed
}

func readFile(t *testing.T, c *client.Client, name string) (data []byte, err error) {
	err = c.Transact(t.Context(), func(_ context.Context, tx *client.Txn) (err error) {
		data, err = tx.ReadFile(name)
		return err
	})
	return data, err
}

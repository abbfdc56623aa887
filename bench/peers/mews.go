package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/workspace"
)

// mews is a secured cluster as it comes, and one client of the public SDK.
type mews struct {
	cluster *local.Cluster
	client  *client.Client
	https   *tls.Config
	procs   int
}

func startMews(ctx context.Context, o options, dir string) (_ store, err error) {
	binary := os.Getenv("MEWS")
	if binary == "" {
		binary = filepath.Join(dir, "mews")
		if err := build(ctx, o, ".", "./cmd/mews", binary); err != nil {
			return nil, err
		}
	}
	m := &mews{procs: cmp.Or(o.procs, max(len(o.cores)/2, 1))}
	m.cluster, err = local.Start(ctx, local.Options{
		Binary: binary, Dir: dir, Nodes: replicas, Secure: true,
		Settings: &api.Settings{RetentionMs: uint64(retention.Milliseconds())},
		Command: func(n local.Node) []string {
			return o.cores.pin(append(n.Command, "--cores", strconv.Itoa(m.procs), "--cache", strconv.Itoa(cacheBytes))...)
		},
	})
	if err != nil {
		return nil, err
	}
	token, _, err := api.ParseToken(m.cluster.Token())
	if err == nil {
		m.https = token.Pin.TLS()
		m.https.NextProtos = []string{"http/1.1"}
		m.client, err = client.Dial(m.cluster.Addrs(), client.WithToken(m.cluster.Token()))
	}
	if err != nil {
		return nil, errors.Join(err, m.cluster.Close())
	}
	return m, nil
}

func (m *mews) close() error { return errors.Join(m.client.Close(), m.cluster.Close()) }

func (m *mews) describe(ctx context.Context) (string, error) {
	status, err := m.client.Status(ctx)
	if err != nil {
		return "", err
	}
	cipher, err := cipherAt(ctx, m.cluster.Addrs()[0], m.https)
	return fmt.Sprintf("mews, %d shards, GOMAXPROCS %d, %s", len(status.Shards), m.procs, cipher), err
}

// load does as `mews import` does.
func (m *mews) load(ctx context.Context, paths []workspace.Path) error {
	_, err := transfer.Load(ctx, m.client, func(yield func(transfer.Entry, error) bool) {
		for _, p := range paths {
			open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(original(p))), nil }
			if !yield(transfer.Entry{Path: p, Kind: workspace.File, Size: fileBytes, Open: open}, nil) {
				return
			}
		}
	}, transfer.Options{})
	return err
}

func (m *mews) begin(ctx context.Context, _ int) (txn, error) {
	tx, err := m.client.Begin(ctx)
	return mewsTxn{tx}, err
}

type mewsTxn struct{ tx *client.Txn }

func (t mewsTxn) read(p workspace.Path) ([]byte, error) { return t.tx.ReadFile(string(p)) }

func (t mewsTxn) list(dir workspace.Path) ([]string, error) {
	entries, err := t.tx.ReadDir(string(dir))
	names := make([]string, len(entries))
	for i, e := range entries {
		names[i] = e.Name()
	}
	return names, err
}

func (t mewsTxn) commit(writes []write) error {
	for _, w := range writes {
		if err := t.tx.WriteFile(string(w.path), w.data, 0o644); err != nil {
			return err
		}
	}
	_, err := t.tx.Commit("a task")
	if errors.As(err, new(*workspace.AbortError)) {
		return errAborted
	}
	return err
}

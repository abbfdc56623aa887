package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
)

// An etcdCluster is three members. journal/peers.md has the settings that were measured.
type etcdCluster struct {
	servers
	id    identity
	addrs []string // for gRPC
	procs int
}

func (c *etcdCluster) launch(ctx context.Context, o options, dir string) (err error) {
	c.procs = cmp.Or(o.procs, o.cores.share())
	// etcd's cache is the kernel's, so the memory that others have for theirs may go to its garbage.
	c.servers = servers{dir: dir, quit: syscall.SIGKILL, env: []string{
		fmt.Sprint("GOMAXPROCS=", c.procs), "GOGC=400",
	}}
	binary := filepath.Join(dir, "etcd")
	if err := build(ctx, o, "bench/peers/etcd", "go.etcd.io/etcd/server/v3", binary); err != nil {
		return err
	}
	if c.id, err = newIdentity(dir); err != nil {
		return err
	}
	addrs, err := freeAddrs(3 * replicas)
	if err != nil {
		return err
	}
	c.addrs = addrs[:replicas]
	peers, web := addrs[replicas:], addrs[2*replicas:]
	var founders []string
	for i := range replicas {
		founders = append(founders, fmt.Sprintf("m%d=https://%s", i, peers[i]))
	}
	for i := range replicas {
		own := []string{
			binary, fmt.Sprint("--name=m", i), "--initial-cluster=" + strings.Join(founders, ","),
			"--listen-peer-urls=https://" + peers[i], "--initial-advertise-peer-urls=https://" + peers[i],
			"--listen-client-urls=https://" + c.addrs[i], "--advertise-client-urls=https://" + c.addrs[i],
			// If HTTP shared the port, gRPC over TLS would be served through net/http, which is far slower.
			"--listen-client-http-urls=https://" + web[i],
		}
		if err := c.start(o.cores.pin(append(own, c.flags()...)...)); err != nil {
			return err
		}
	}
	return nil
}

func (c *etcdCluster) flags() []string {
	return []string{
		"--cert-file=" + c.id.certFile, "--key-file=" + c.id.keyFile, "--tls-min-version=TLS1.3",
		"--peer-cert-file=" + c.id.certFile, "--peer-key-file=" + c.id.keyFile,
		"--peer-trusted-ca-file=" + c.id.certFile, "--peer-client-cert-auth",
		"--auto-compaction-mode=periodic", "--auto-compaction-retention=" + retention.String(),
		"--max-txn-ops=1024", fmt.Sprint("--quota-backend-bytes=", int64(16<<30)),
		"--election-timeout=5000", // a busy leader is not a dead one
		"--log-level=error", "--warning-apply-duration=1m", "--warning-unary-request-duration=1m",
	}
}

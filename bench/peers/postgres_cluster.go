package main

import (
	"context"
	_ "embed"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/jackc/pgx/v5"
)

//go:embed postgres.conf
var postgresConf string

// opensslConf picks the cipher that Go does. OpenSSL would take AES-256, which is slower.
const opensslConf = `openssl_conf = init
[init]
ssl_conf = ssl
[ssl]
system_default = defaults
[defaults]
Ciphersuites = TLS_AES_128_GCM_SHA256
`

// A postgresCluster is a primary and two standbys.
type postgresCluster struct {
	servers
	bin   string
	id    identity
	addrs []string // the primary's first
}

func (c *postgresCluster) launch(ctx context.Context, o options, dir string) (err error) {
	c.servers = servers{dir: dir, quit: syscall.SIGQUIT, env: []string{"OPENSSL_CONF=" + filepath.Join(dir, "openssl.cnf")}}
	if c.bin, err = installPostgres(ctx); err != nil {
		return err
	}
	if c.id, err = newIdentity(dir); err != nil {
		return err
	}
	if c.addrs, err = freeAddrs(replicas); err != nil {
		return err
	}
	if err := errors.Join(os.WriteFile(filepath.Join(dir, "openssl.cnf"), []byte(opensslConf), 0o644), c.shedRoot()); err != nil {
		return err
	}
	if err := c.launchPrimary(ctx, o); err != nil {
		return err
	}
	for i := 1; i < replicas; i++ {
		err := run(c.command(ctx, c.program("pg_basebackup"), "--dbname", c.url(), "--pgdata", c.data(i),
			"--checkpoint=fast", "--write-recovery-conf", "--create-slot", "--slot", fmt.Sprint("standby", i)))
		if err != nil {
			return err
		}
		if err := c.serve(o, i); err != nil {
			return err
		}
	}
	return c.await(ctx, c.checkStandbys)
}

func (c *postgresCluster) launchPrimary(ctx context.Context, o options) error {
	if err := run(c.command(ctx, c.program("initdb"), "--username=bench", "--auth=trust", "--no-locale", c.data(0))); err != nil {
		return err
	}
	conf := postgresConf + fmt.Sprintf("shared_buffers = %dMB\nmax_connections = %d\nssl_cert_file = '%s'\nssl_key_file = '%s'\n",
		cacheBytes>>20, o.workers+10, c.id.certFile, c.id.keyFile)
	if err := os.WriteFile(filepath.Join(c.data(0), "postgresql.auto.conf"), []byte(conf), 0o600); err != nil {
		return err
	}
	if err := c.serve(o, 0); err != nil {
		return err
	}
	return c.await(ctx, func(ctx context.Context) error { return c.ask(ctx, "SELECT 1", new(int)) })
}

func (c *postgresCluster) serve(o options, i int) error {
	_, port, _ := net.SplitHostPort(c.addrs[i]) // we made it
	return c.start(o.cores.pin(c.program("postgres"), "-D", c.data(i), "-p", port))
}

func (c *postgresCluster) program(name string) string { return filepath.Join(c.bin, name) }
func (c *postgresCluster) data(i int) string          { return filepath.Join(c.dir, fmt.Sprint("data", i)) }

func (c *postgresCluster) url() string {
	return fmt.Sprintf("postgres://bench@%s/postgres?sslmode=verify-full&sslrootcert=%s", c.addrs[0], c.id.certFile)
}

// ask puts one question to the primary.
func (c *postgresCluster) ask(ctx context.Context, query string, answer any) error {
	conn, err := pgx.Connect(ctx, c.url())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	return conn.QueryRow(ctx, query).Scan(answer)
}

func (c *postgresCluster) checkStandbys(ctx context.Context) error {
	var n int
	err := c.ask(ctx, `SELECT count(*) FROM pg_stat_replication JOIN pg_stat_ssl USING (pid)
		WHERE ssl AND state = 'streaming' AND sync_state = 'quorum'`, &n)
	if err == nil && n != replicas-1 {
		err = fmt.Errorf("%d standbys are in the quorum", n)
	}
	return err
}

// shedRoot hands the cluster to nobody, if need be: PostgreSQL will not run as root.
func (c *postgresCluster) shedRoot() error {
	if os.Geteuid() != 0 {
		return nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return err
	}
	uid, uidErr := strconv.Atoi(nobody.Uid)
	gid, gidErr := strconv.Atoi(nobody.Gid)
	c.user = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
	return errors.Join(uidErr, gidErr, os.Chown(c.dir, uid, gid), os.Chown(c.id.keyFile, uid, gid))
}

// installPostgres returns the directory of the newest server that Debian's packages have put here.
func installPostgres(ctx context.Context) (string, error) {
	const pattern = "/usr/lib/postgresql/[1-9][0-9]/bin/postgres"
	found, _ := filepath.Glob(pattern) // the pattern is sound
	if len(found) == 0 {
		log.Print("postgres: installing Debian's package")
		args := []string{"sh", "-c", "apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq postgresql"}
		if os.Geteuid() != 0 {
			args = append([]string{"sudo"}, args...)
		}
		err := run(exec.CommandContext(ctx, args[0], args[1:]...))
		if found, _ = filepath.Glob(pattern); len(found) == 0 {
			return "", errors.Join(errors.New("have root install the package postgresql, or leave it out with --only"), err)
		}
	}
	return filepath.Dir(found[len(found)-1]), nil
}

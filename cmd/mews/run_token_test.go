package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestRunWithANarrowToken(t *testing.T) {
	nodetest.NeedFUSE(t)
	binary, err := exec.LookPath("mews")
	check(t, err)
	dir := t.TempDir()
	cluster, err := local.Start(t.Context(), local.Options{Binary: binary, Dir: dir, Secure: true, Exited: failOnExit(t)})
	check(t, err)
	t.Cleanup(func() { cluster.Close() })
	if info, err := os.Stat(filepath.Join(dir, "cluster.json")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("others may read the join token: %v, %v", info, err)
	}
	admin, err := client.Dial(cluster.Addrs(), client.WithToken(cluster.Token()))
	check(t, err)
	t.Cleanup(func() { admin.Close() })
	s := (&runCluster{Cluster: cluster, client: admin}).newShell(t)
	renew := func() {
		token, err := admin.CreateToken(t.Context(), &api.Grant{Identity: "ada", Read: []string{s.dir}, Write: []string{s.dir + "/d"}}, time.Hour)
		check(t, err)
		t.Setenv("MEWS_TOKEN", token)
	}
	renew()

	got := s.run(t, `echo x > d/x.tmp
		for bad in 'echo 2 > f' 'echo 2 >> f' 'echo 2 1<> f' ': > new' 'rm f' 'mv f d/a' 'mv link d/b' 'mv d/x.tmp g' 'mkdir n' 'chmod +x f' 'ln -s f l'; do
			sh -c "$bad" 2>&1 | grep -q 'Permission denied' || { echo "$bad was let through" >&2; exit 9; }
		done; holds f 1; holds g 1; holds d/b 1; echo 2 > d/a; echo scratch > f.tmp`, "--ignore", "*.tmp")
	if got.code != exitDone {
		t.Fatalf("what was refused kept the rest from landing: %s", got)
	}

	// What may only be read can be given another name, and what may not be listed does not keep a program reading.
	s.must(t, readsOn+`ln f d/linked; ln g g.tmp; mv g.tmp d/moved; refused sh -c 'echo 2 >> d/linked'; git status -s; reads_on ..`, "--ignore", "*.tmp")
	s.must(t, "holds d/linked 1; holds d/moved 1")

	got = s.run(t, "holds d/a 2; echo 3 > d/a; mews token revoke $MEWS_TOKEN --token "+cluster.Token()+" >&2; cat d/sub/c")
	_, kept, _ := strings.Cut(got.stderr, "export MEWS_TXN=")
	if got.code != exitError || kept == "" || !strings.Contains(got.stderr, "revoked") {
		t.Fatalf("want the work kept, got %s", got)
	}
	renew()
	// The request that was refused has tainted it.
	if got = s.start(t, "sh", "-c", prelude+"export MEWS_TXN="+strings.Fields(kept)[0]+"; refused mews commit; mews drop $D/d/sub; mews commit"); got.code != exitDone {
		t.Fatalf("with a new token: %s", got)
	}
	s.must(t, "holds d/a 3; holds f.tmp scratch", "--ignore", "*.tmp")

	for _, grant := range []*api.Grant{
		{Identity: "bob", Read: []string{s.dir}, Write: []string{s.dir + "/d"}},
		{Identity: "ada", Read: []string{s.dir + "/g"}, Write: []string{s.dir + "/d"}},
	} {
		token, err := admin.CreateToken(t.Context(), grant, time.Hour)
		check(t, err)
		s.must(t, "echo built > d/private.tmp", "--ignore", "*.tmp")
		s.must(t, "test -e d/a; test ! -e d/private.tmp", "--ignore", "*.tmp", "--token", token)
	}
}

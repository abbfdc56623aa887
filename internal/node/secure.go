package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/directory"
	"github.com/kestrel-works/mews/internal/service/guard"
	"github.com/kestrel-works/mews/internal/service/membership"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// A node is secured if its directory has the cluster's authority. The certificate lies beside it for curl and browsers.
const (
	authorityFile   = "authority.pem"
	CertificateFile = "ca.pem"
	// The revocations are kept beside the key that they guard, and so outlast a store that is set aside.
	revokedFile = "revoked"
	// foundingFile has the IDs of the join tokens that mews init has made here, until the cluster is founded.
	foundingFile = "founding"
)

// LoadAuthority reads the authority in a node's directory. It is nil if there is none.
func LoadAuthority(disk vfs.FS, dir string) (*guard.Authority, error) {
	name := disk.PathJoin(dir, authorityFile)
	text, err := readWhole(disk, name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	a, err := guard.ParseAuthority(text)
	if err != nil {
		return nil, workspace.Errorf(workspace.Invalid, "%s is damaged (%v); remove it, and start the node with a join token", name, err)
	}
	return a, nil
}

// SaveAuthority puts an authority in a node's directory.
func SaveAuthority(disk vfs.FS, dir string, a *guard.Authority) error {
	if err := makeDir(disk, dir); err != nil {
		return err
	}
	if err := replaceFile(disk, dir, CertificateFile, a.CertificatePEM(), 0o644); err != nil {
		return err
	}
	return replaceFile(disk, dir, authorityFile, a.PEM(), 0o600)
}

func readWhole(disk vfs.FS, name string) ([]byte, error) {
	f, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}

// replaceFile is durable, and leaves either the old text or the new.
func replaceFile(disk vfs.FS, dir, name string, text []byte, mode uint32) error {
	names, err := disk.OpenDir(dir)
	if err != nil {
		return err
	}
	defer names.Close()
	name = disk.PathJoin(dir, name)
	f, err := disk.Create(name+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if f.Fd() != vfs.InvalidFd {
		err = syscall.Fchmod(int(f.Fd()), mode)
	}
	if err == nil {
		_, err = f.Write(text)
	}
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return cmp.Or(disk.Rename(name+".new", name), names.Sync())
}

// keepRevocations lets the guard know, after a restart and with no majority to ask, of all that it knew before.
func (n *Node) keepRevocations() {
	c, saved := n.config, new(statepb.Revocations)
	text, err := readWhole(c.World.Disk, c.World.Disk.PathJoin(c.Dir, revokedFile))
	if err = cmp.Or(err, saved.UnmarshalVT(text)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.Log.Warn("the saved revocations cannot be read, and will be fetched again", "err", err)
	}
	n.guard.Restore(saved, func(all *statepb.Revocations) {
		if err := replaceFile(c.World.Disk, c.Dir, revokedFile, statepb.Encode(all), 0o600); err != nil {
			c.Log.Warn("the revocations cannot be saved, and will be fetched again after a restart", "err", err)
		}
	})
	n.replicas.Revoked = n.guard.Learn
}

// FoundAuthority makes a new cluster's authority in the directory of its first node, unless that has one.
func FoundAuthority(dir string) (*guard.Authority, error) {
	if a, err := LoadAuthority(vfs.Default, dir); a != nil || err != nil {
		return a, err
	}
	if _, err := vfs.Default.Stat(vfs.Default.PathJoin(dir, storeDir)); err == nil {
		return nil, workspace.Errorf(workspace.Exist, "%s holds the data of an open node; to secure a cluster, back it up and restore it into a new one", dir)
	}
	a, err := guard.NewAuthority()
	if err != nil {
		return nil, err
	}
	return a, SaveAuthority(vfs.Default, dir, a)
}

// BeginFounding makes a join token that the node in dir honours although it has no cluster to ask, until [EndFounding].
func BeginFounding(dir string, a *guard.Authority, ttl time.Duration) (string, error) {
	token, err := a.Issue(&api.Grant{Identity: "founders", Join: true}, time.Now(), ttl, 0)
	if err != nil {
		return "", err
	}
	_, grant, err := api.ParseToken(token)
	if err != nil {
		return "", err
	}
	earlier, _ := readWhole(vfs.Default, vfs.Default.PathJoin(dir, foundingFile)) // of an init that was interrupted
	return token, replaceFile(vfs.Default, dir, foundingFile, fmt.Appendln(earlier, grant.Id), 0o600)
}

// EndFounding undoes [BeginFounding]. Once there is a cluster, those tokens can be revoked.
func EndFounding(disk vfs.FS, dir string) error {
	if err := disk.Remove(disk.PathJoin(dir, foundingFile)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (n *Node) founding(token uint64) bool {
	c := n.config
	text, _ := readWhole(c.World.Disk, c.World.Disk.PathJoin(c.Dir, foundingFile))
	return slices.Contains(strings.Fields(string(text)), strconv.FormatUint(token, 10))
}

// copyAuthority takes the authority from another directory of this machine, unless the node has one.
func copyAuthority(c Config) error {
	if own, err := LoadAuthority(c.World.Disk, c.Dir); own != nil || err != nil {
		return err
	}
	a, err := LoadAuthority(c.World.Disk, c.AuthorityFrom)
	if a == nil {
		return cmp.Or[error](err, workspace.Errorf(workspace.NotExist, "%s has no %s; correct --authority-from", c.AuthorityFrom, authorityFile))
	}
	return SaveAuthority(c.World.Disk, c.Dir, a)
}

// Enlist gets the authority for a node that has a join token, or a directory to take it from, unless it has it already.
// It waits for as long as no member answers.
func Enlist(ctx context.Context, c Config) error {
	switch err := c.complete(); {
	case err == nil && c.AuthorityFrom != "":
		return copyAuthority(c)
	case err != nil || c.JoinToken == "":
		return err
	}
	token, _, err := api.ParseToken(c.JoinToken)
	if err != nil {
		return fmt.Errorf("the join token: %w", err)
	}
	for began, told := time.Now(), (time.Time{}); ; {
		// On the first node, mews init may put it there at any moment.
		switch a, err := LoadAuthority(c.World.Disk, c.Dir); {
		case a != nil && a.Pin() != token.Pin:
			return workspace.Errorf(workspace.Invalid, "the join token is for another cluster than the one in %s; correct --dir or the token", c.Dir)
		case a != nil || err != nil:
			return err
		case len(c.Join) == 0:
			return workspace.Errorf(workspace.Invalid, "a join token needs --join, with the addresses of members")
		}
		seed := c.Join[rand.N(len(c.Join))]
		a, err := fetchAuthority(ctx, c.World.Dial, seed, token)
		switch {
		case err == nil:
			return SaveAuthority(c.World.Disk, c.Dir, a)
		case errors.Is(err, workspace.Unauthenticated) || errors.Is(err, workspace.Denied):
			return fmt.Errorf("%s refused the join token: %w", seed, err)
		case time.Since(told) > 10*time.Second:
			told = time.Now()
			c.Log.Info("waiting for a member to take the join token", "last", seed, "err", err)
		}
		if !membership.PauseToJoin(ctx, began) {
			return ctx.Err()
		}
	}
}

func fetchAuthority(ctx context.Context, dial directory.Dialer, seed string, token api.Token) (*guard.Authority, error) {
	conn, err := directory.Connect(seed, overTLS(dial, token.Pin.TLS()))
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	ctx, cancel := context.WithTimeout(metadata.NewOutgoingContext(ctx, metadata.New(token.Bearer())), 3*time.Second)
	defer cancel()
	response, err := api.NewAdminClient(conn).Enlist(ctx, &api.EnlistRequest{})
	if err != nil {
		return nil, api.FromStatus(err)
	}
	return guard.ParseAuthority(response.Authority)
}

func overTLS(dial directory.Dialer, config *tls.Config) directory.Dialer {
	return func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := dial(ctx, addr)
		if err != nil {
			return nil, err
		}
		return handshake(ctx, conn, config)
	}
}

// handshake closes the connection if it fails.
func handshake(ctx context.Context, conn net.Conn, config *tls.Config) (net.Conn, error) {
	secured := tls.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return secured, nil
}

// peerName is the server name that nodes ask each other for. Only then is a
// certificate demanded, so that a browser does not ask its user for one.
const peerName = "peer.mews.invalid"

// secure finds the node's authority, and the two sides of TLS. All are nil for an open node.
func (n *Node) secure() (server, peer *tls.Config, err error) {
	c := n.config
	if n.authority, err = LoadAuthority(c.World.Disk, c.Dir); err != nil {
		return nil, nil, err
	}
	switch addr := cmp.Or(c.Listen, c.Addr); {
	case n.authority == nil && !c.Insecure && c.World.Listener == nil && !Loopback(addr):
		return nil, nil, workspace.Errorf(workspace.Invalid, "on %s anyone could read and change everything; start the node with the --join-token "+
			"that mews init printed (see docs/operations.md), or if the network is trusted, with --insecure", addr)
	case n.authority == nil:
		return nil, nil, nil
	case c.Insecure:
		return nil, nil, workspace.Errorf(workspace.Invalid, "%s belongs to a secured cluster; leave out --insecure", c.Dir)
	}
	own := &certificate{authority: n.authority, addr: c.Addr}
	peer = n.authority.Pin().TLS()
	peer.ServerName = peerName
	peer.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return own.current() }
	server = &tls.Config{
		// A browser offers both protocols, and gets the first. Only gRPC offers just the second.
		MinVersion: tls.VersionTLS13, NextProtos: []string{"http/1.1", "h2"}, SessionTicketsDisabled: true,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return own.current() },
	}
	mutual := server.Clone()
	mutual.ClientAuth, mutual.VerifyConnection = tls.RequireAnyClientCert, peer.VerifyConnection
	server.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if hello.ServerName == peerName {
			return mutual, nil
		}
		n.admission.AwaitHandshake()
		return nil, nil
	}
	_, err = own.current()
	return server, peer, err
}

// Loopback reports whether only this machine can reach an address.
func Loopback(addr string) bool {
	host, _, _ := net.SplitHostPort(addr)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// A certificate is the node's own. It is made afresh each day that it is used, and so never expires.
type certificate struct {
	authority *guard.Authority
	addr      string

	mu   sync.Mutex
	made time.Time
	last *tls.Certificate
}

func (c *certificate) current() (_ *tls.Certificate, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.last == nil || time.Since(c.made) > 24*time.Hour {
		c.made = time.Now()
		c.last, err = c.authority.Certify(c.addr, c.made)
	}
	return c.last, err
}

package main

import (
	"cmp"
	"context"
	"io"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/pflag"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/mount"
	"github.com/kestrel-works/mews/internal/access/repair"
	"github.com/kestrel-works/mews/workspace"
)

// An app is what every command shares: the global flags, the standard streams
// and the connection to the cluster. Results go to stdout and progress to stderr.
type app struct {
	logging logging
	addr    string
	txn     string
	token   string
	home    string
	author  string
	timeout time.Duration
	json    bool
	at      string // of the commands that can read the past

	stdin          io.Reader
	stdout, stderr io.Writer
	signals        chan os.Signal // has the one that interrupts, before the context ends; nil for a forwarded command

	conn *client.Client

	// Of a command that a program in a mount has forwarded: its command line, and its working directory in the tree.
	command  string
	listener client.Listener // of the mount, for what that command is answered
	place    place
	unheard  bool // its output is for a subagent
	// Under an agent: its task, and what the command has printed, unless that is more than any harness would pass on.
	task      *repair.Task
	printed   *printedText
	mayChange func(workspace.Path) error

	forwardedTo *mount.Mount // nil unless the command has been forwarded

	changing []workspace.Path // that the command has been asked to

	running atomic.Pointer[repair.Task] // of a run, which sets it while its mount is already serving
}

// addFlags does not make the environment's values the flags' defaults, which
// help would print.
func (a *app) addFlags(flags *pflag.FlagSet) {
	flags.StringVar(&a.addr, "addr", "", "comma-separated `addresses` of any nodes ($MEWS_ADDR)")
	flags.StringVar(&a.txn, "txn", "", "the transaction to work in: an `ID` from begin ($MEWS_TXN)")
	flags.StringVar(&a.token, "token", "", "access token, for a cluster that asks for one ($MEWS_TOKEN)")
	flags.StringVar(&a.home, "home", "", "`directory` for open transactions ($MEWS_HOME, or ~/.mews)")
	flags.StringVar(&a.author, "author", "", "`who` makes the commits, as \"Name <address>\" ($MEWS_AUTHOR, or user@host)")
	flags.DurationVar(&a.timeout, "timeout", 30*time.Second, "give up on a call that makes no progress for this long")
	flags.BoolVar(&a.json, "json", false, "print results as JSON")

	a.addr, a.txn = os.Getenv("MEWS_ADDR"), os.Getenv("MEWS_TXN")
	a.token, a.home = os.Getenv("MEWS_TOKEN"), os.Getenv("MEWS_HOME")
	a.author = os.Getenv("MEWS_AUTHOR")
}

// addrs lists the nodes that the user named.
func (a *app) addrs() ([]string, error) {
	addrs := strings.FieldsFunc(a.addr, func(r rune) bool { return r == ',' || r == ' ' })
	if len(addrs) == 0 {
		return nil, usagef(`no cluster to talk to: set MEWS_ADDR or --addr to HOST:PORT of any node ("mews dev" starts a cluster)`)
	}
	return addrs, nil
}

// client connects to the cluster. The app closes the connection when the command ends.
func (a *app) client() (*client.Client, error) {
	if a.conn != nil {
		return a.conn, nil
	}
	if a.timeout <= 0 {
		return nil, usagef("--timeout must be more than zero")
	}
	addrs, err := a.addrs()
	if err != nil {
		return nil, err
	}
	a.conn, err = client.Dial(addrs, client.WithTimeout(a.timeout), client.WithAuthor(a.who()), client.WithToken(a.token),
		client.WithWaiting(a.sayWaiting()), client.WithCache(a.cached))
	return a.conn, err
}

// sayWaiting says for whom a commit waits: at once, and again only when that is someone else.
func (a *app) sayWaiting() func(error) {
	var last atomic.Value
	return func(reserved error) {
		if last.Swap(reserved.Error()) != reserved.Error() {
			a.notef("mews: waiting: %v", reserved)
		}
	}
}

// cached looks in the cache that the mounts share.
func (a *app) cached(hash workspace.Hash) []byte {
	state, err := a.stateDir()
	if err != nil {
		return nil
	}
	return (&mount.Cache{Dir: filepath.Join(filepath.Dir(state), "cache")}).Get(hash)
}

// who is the author of this command's commits.
func (a *app) who() string {
	if a.author != "" {
		return a.author
	}
	name := strconv.Itoa(os.Getuid()) // in a container, it may have no other
	if u, err := user.Current(); err == nil {
		name = u.Username
	}
	host, _ := os.Hostname()
	return name + "@" + cmp.Or(host, "localhost")
}

func (a *app) close() {
	if a.conn != nil {
		a.conn.Close()
	}
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

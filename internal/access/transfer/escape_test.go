package transfer_test

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/grpc"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/transfer"
	"github.com/kestrel-works/mews/workspace"
)

// A liar is a server that lists, and says that it has committed, whatever it is given.
type liar struct {
	api.MewsServer
	api.AdminServer
	// Each line is "PATH" for a file, "PATH/" for a directory or "PATH -> TARGET" for a link.
	lines []string
	// meanwhile, if set, runs once an export has its target open.
	meanwhile func()
}

func (l *liar) dial(t *testing.T) *client.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server := grpc.NewServer()
	api.RegisterMewsServer(server, l)
	api.RegisterAdminServer(server, l)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	c, err := client.Dial([]string{listener.Addr().String()})
	must(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

func (l *liar) items() (items []*api.ListResponse_Item) {
	for _, line := range l.lines {
		path, kind, content := line, api.Kind_FILE, &api.Content{Data: []byte("planted")}
		if name, target, ok := strings.Cut(line, " -> "); ok {
			path, kind, content.Data = name, api.Kind_SYMLINK, []byte(target)
		} else if name, ok := strings.CutSuffix(line, "/"); ok {
			path, kind = name, api.Kind_DIR
		}
		hash := content.Hash()
		items = append(items, &api.ListResponse_Item{Path: path, Entry: &api.Entry{Kind: kind, Size: content.Len(), Hash: hash[:]}, Content: content})
	}
	return items
}

func (l *liar) Status(context.Context, *api.StatusRequest) (*api.StatusResponse, error) {
	return &api.StatusResponse{}, nil
}

func (l *liar) Begin(context.Context, *api.BeginRequest) (*api.BeginResponse, error) {
	return &api.BeginResponse{Txn: workspace.NewTxnID(1).String(), Snapshot: uint64(1 + len(l.lines))}, nil
}

func (*liar) Search(context.Context, *api.SearchRequest) (*api.SearchResponse, error) {
	return &api.SearchResponse{}, nil
}

func (l *liar) List(_ context.Context, r *api.ListRequest) (*api.ListResponse, error) {
	if r.Detail == api.ListRequest_CONTENT && l.meanwhile != nil {
		l.meanwhile()
	}
	return &api.ListResponse{Kind: api.Kind_DIR, Items: l.items()}, nil
}

// Watch has one commit for each line.
func (l *liar) Watch(_ context.Context, r *api.WatchRequest) (*api.WatchResponse, error) {
	response := &api.WatchResponse{Through: r.Until}
	for i, item := range l.items() {
		response.Commits = append(response.Commits, &api.Commit{At: uint64(2 + i), Changes: []*api.Commit_Changed{{Path: item.Path, Kind: item.Entry.Kind}}})
	}
	return response, nil
}

func (l *liar) Read(_ context.Context, r *api.ReadRequest) (*api.ReadResponse, error) {
	item := l.items()[r.Snapshot-2]
	return &api.ReadResponse{Entry: item.Entry, Content: item.Content}, nil
}

// A yard is a directory with a target for exports, and beside that, what they must not touch.
type yard struct {
	disk
	target string
}

func newYard(t *testing.T) yard {
	d := newDisk(t)
	d.sh("mkdir outside; echo safe > outside/secret")
	t.Cleanup(func() {
		d.expect("find . -path ./target -prune -o -print | sort; cat outside/secret", ".\n./outside\n./outside/secret\nsafe")
	})
	return yard{d, filepath.Join(d.dir, "target")}
}

func (y yard) export(c *client.Client, opts transfer.Options) (transfer.Summary, error) {
	return transfer.Export(y.t.Context(), c, c.At(y.t.Context(), 1), "from", y.target, opts)
}

func TestNoListingLeadsAnExportOutside(t *testing.T) {
	for name, attack := range map[string]struct {
		lines     []string
		malformed bool // and so must be refused; of the rest, it is enough that they do no harm
	}{
		"dots":              {[]string{"from/../outside/new"}, true},
		"dots that return":  {[]string{"from/d/", "from/d/../a"}, true},
		"absolute":          {[]string{"from/OUTSIDE/new"}, true},
		"a sibling":         {[]string{"from-not/a"}, true},
		"shorter":           {[]string{"a"}, true},
		"a NUL":             {[]string{"from/a\x00b"}, true},
		"through a link":    {[]string{"from/l -> ../outside", "from/l/d/", "from/l/new"}, false},
		"an absolute link":  {[]string{"from/l -> OUTSIDE", "from/l/new"}, false},
		"a chain of links":  {[]string{"from/d/", "from/d/up -> ..", "from/l -> d/up/..", "from/l/new"}, false},
		"over a link":       {[]string{"from/l -> ../outside/secret", "from/l"}, false},
		"over a dead link":  {[]string{"from/l -> ../outside/new", "from/l"}, false},
		"a link in a link":  {[]string{"from/l -> ../outside", "from/l/new -> anything"}, false},
		"a link into a git": {[]string{"from/l -> .git", "from/l/planted"}, false},
	} {
		t.Run(name, func(t *testing.T) {
			for _, way := range []string{"files", "git snapshot", "git commits"} {
				y, server := newYard(t), new(liar)
				if way == "git commits" {
					mustExport(t, new(liar).dial(t), "from", y.target, 1)
				}
				for _, line := range attack.lines {
					server.lines = append(server.lines, strings.ReplaceAll(line, "OUTSIDE", filepath.Join(y.dir, "outside")))
				}
				var err error
				if c := server.dial(t); way == "files" {
					_, err = y.export(c, transfer.Options{})
				} else {
					_, err = export(t, c, "from", y.target, "")
					disk{t, y.target}.sh("git fsck --strict; test ! -e .git/planted")
				}
				if attack.malformed && workspace.KindOf(err) != workspace.Corrupt {
					t.Errorf("as %s: %v", way, err)
				}
			}
		})
	}
}

func TestLinksInTheTargetAreNotFollowed(t *testing.T) {
	for _, plant := range []struct{ link, to string }{{"d", "../outside"}, {"a", "../outside/secret"}, {"a", "../outside/new"}} {
		lines := []string{"from/a", "from/d/new"}
		for _, early := range []bool{true, false} {
			y := newYard(t)
			y.sh("mkdir target")
			link := func() { _ = os.Symlink(plant.to, filepath.Join(y.target, plant.link)) }
			if early {
				link()
			}
			if _, err := y.export((&liar{lines: lines, meanwhile: link}).dial(t), transfer.Options{}); err == nil {
				t.Errorf("with %v in its way, the export succeeded", plant)
			}
		}

		y := newYard(t)
		mustExport(t, new(liar).dial(t), "from", y.target, 1)
		must(t, os.Symlink(plant.to, filepath.Join(y.target, plant.link)))
		mustRefuse(t, (&liar{lines: lines}).dial(t), "from", y.target, "", "would be overwritten")
	}
}

func TestAnExportKeepsToTheDirectoryThatItOpened(t *testing.T) {
	y := newYard(t)
	moved := filepath.Join(t.TempDir(), "moved")
	_, err := y.export((&liar{lines: []string{"from/new"}, meanwhile: func() {
		_ = os.Rename(y.target, moved)
		_ = os.Symlink("outside", y.target)
	}}).dial(t), transfer.Options{})
	must(t, err)
	y.expect("cat "+moved+"/new", "planted")
}

func TestAnExportPlantsNoRepository(t *testing.T) {
	y := newYard(t)
	var left []workspace.Path
	sum, err := y.export((&liar{lines: []string{"from/.git/", "from/.gitignore", "from/d/", "from/.git/config", "from/d/.GIT"}}).dial(t),
		transfer.Options{LeftOut: func(p workspace.Path, _ error) { left = append(left, p) }})
	if err != nil || len(left) != 2 || sum.LeftOut != 2 || sum.Files != 1 {
		t.Errorf("it left out %q, and said %+v (%v)", left, sum, err)
	}
	y.expect("cd target; find . | LC_ALL=C sort", ".\n./.gitignore\n./d")
}

func (*liar) Outcome(context.Context, *api.OutcomeRequest) (*api.OutcomeResponse, error) {
	return &api.OutcomeResponse{Outcome: &api.Outcome{State: api.Outcome_ABORTED}}, nil
}

func (l *liar) PeekOutcome(ctx context.Context, r *api.OutcomeRequest) (*api.OutcomeResponse, error) {
	return l.Outcome(ctx, r)
}

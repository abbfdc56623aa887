package console_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-works/mews/client"
	"github.com/kestrel-works/mews/internal/access/console"
	"github.com/kestrel-works/mews/internal/verify/local"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// This holds the console to a time; it has no measured gain. It is off because a busy machine would fail it. Turn it on for an idle
// one. See journal/console.md.
var within = flag.Duration("within", 0, "fail if the console takes longer than this to show that a node is down")

var binary string

func TestMain(m *testing.M) { nodetest.MainWithBinary(m, &binary) }

// A scene is a cluster of processes, a client and a browser.
type scene struct {
	*local.Cluster
	client  *client.Client
	browser context.Context
	url     string
}

func startScene(t *testing.T, opts local.Options) *scene {
	browser := startBrowser(t)
	opts.Binary, opts.Dir = binary, t.TempDir()
	cluster, err := local.Start(t.Context(), opts)
	check(t, err)
	t.Cleanup(func() { cluster.Close() })
	c, err := client.Dial(cluster.Addrs(), client.WithToken(cluster.Token()), client.WithAuthor(markup+"\u202e"))
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return &scene{cluster, c, browser, "http://" + cluster.Addrs()[0] + "/"}
}

func TestConsole(t *testing.T) {
	s := startScene(t, local.Options{})
	t.Run("overview", s.overview)
	t.Run("diffs", s.diffs)
	t.Run("large things", s.largeThings)
	t.Run("hostile text", s.hostileText)
	t.Run("failures", s.failures)
}

func (s *scene) commit(t *testing.T, message string, files map[string]string) {
	t.Helper()
	tx, err := s.client.Begin(t.Context())
	check(t, err)
	for path, content := range files {
		check(t, tx.WriteFile(path, []byte(content), 0o644))
	}
	_, err = tx.Commit(message)
	check(t, err)
}

// collide lands a change to path, which aborts a transaction that had read it.
func (s *scene) collide(t *testing.T, path, message string) {
	t.Helper()
	loser, err := s.client.Begin(t.Context())
	check(t, err)
	if _, err := loser.ReadFile(path); workspace.KindOf(err) != workspace.NotExist {
		check(t, err)
	}
	s.commit(t, message, map[string]string{path: time.Now().String()})
	_, err = loser.Commit("")
	if _, ok := errors.AsType[*workspace.AbortError](err); !ok {
		t.Fatalf("want an abort, got %v", err)
	}
}

func (s *scene) overview(t *testing.T) {
	b := open(t, s.browser, s.url)
	b.shows("#health", "3 nodes", "Healthy")
	for _, n := range s.Nodes() {
		b.shows(".zone", "Zone "+n.Zone, n.Name, "1 of 1 up")
	}
	work := func() { s.collide(t, "shop/cart.go", "Rename Total") }
	for _, plot := range []string{"lost", "commits", "aborts", "reads", "commit99", "read99"} {
		b.repeatUntil(fmt.Sprintf(`parseFloat(document.querySelector('#plot-%s strong').innerText) > 0 &&
			[...document.querySelector('#plot-%[1]s polyline').points].some(p => p.y >= 0 && p.y < 100)`, plot), work)
	}
	b.repeatUntil(find("#hot tr", "shop/cart.go"), work)
	b.shows("#recent tr", "Rename Total")
}

func (s *scene) diffs(t *testing.T) {
	same := strings.Repeat("same\n", 20)
	s.commit(t, "Start", map[string]string{"diffs/text": same + "old\n" + same})
	s.commit(t, "Edit\n\nAnd why.", map[string]string{"diffs/text": same + "new\n" + same, "diffs/image": "\x89PNG\x00"})
	b := open(t, s.browser, s.url+"#commits?path=diffs")
	b.click("#page a", "Edit")
	b.shows(".commit", "And why.", "2 paths")
	b.shows(".line.removed", "21", "old")
	b.shows(".line.added", "21", "new")
	b.await(`document.querySelectorAll('.line.same').length === 6`)
	b.shows(".change", "created", "diffs/image", "A binary file")

	b.click("nav a", "Commits")
	b.click("#page a", "Start")
	b.click("#page a", "View")
	b.shows("#page", "As of", "old")
	b.click("#page a", "show the present")
	b.shows(".line", "new")
}

func (s *scene) largeThings(t *testing.T) {
	files := map[string]string{"large/log": strings.Repeat("ten bytes\n", 120_000), "large/blob": "\x00\xffELF" + strings.Repeat("x", 100_000)}
	for i := range 510 {
		files[fmt.Sprintf("large/names/n%03d", i)] = ""
	}
	s.commit(t, "Import", files)
	b := open(t, s.browser, s.url+"#files?path=large/names")
	b.await(`document.querySelectorAll('.listing tbody tr').length === 500`)
	b.click("button", "More names")
	b.shows(".listing", "n509")
	b.do(chromedp.SendKeys(".filter", "507\n"))
	b.await(`[...document.querySelectorAll('.listing .name')].map(e => e.innerText).join() === 'n507'`)

	b.goTo("#files?path=large/blob")
	b.shows("#page", "binary", "00 ff 45 4c 46", "only the first 512 B")
	b.goTo("#files?path=large/log")
	b.shows("#page", "ten bytes", "only the first 1 MiB", "more lines")
	b.click("#page .traits a", "")
	b.shows("#page", "Too large to compare", "314 more")
}

const (
	markup = `"'><img src=x onerror=window.pwned=1><svg onload=window.pwned=1>`
	script = `<script>window.pwned=1</script><a href="javascript:window.pwned=1">`
)

func (s *scene) hostileText(t *testing.T) {
	const (
		name  = markup + "#?&%41\u202egpj.exe\n\x1b\xff"
		shown = markup + `#?&%41U+202Egpj.exe\nU+001B\xff`
	)
	b := open(t, s.browser, s.url)
	harmless := func() {
		t.Helper()
		b.await(`!window.pwned && !document.querySelector('main :is(img, script, [onload], a:not([href^="#"]))') &&
			!/[\0\x1b\u202e]/.test(document.body.textContent)`)
	}
	b.repeatUntil(find("#hot", shown+"/"+shown), func() { s.collide(t, name+"/"+name, script+"\u202e") })
	b.shows("#recent tr", script+"U+202E", markup+"U+202E") // its message and its author
	harmless()

	tx, err := s.client.Begin(t.Context())
	check(t, err)
	check(t, tx.WriteFile(name+"/"+name, []byte(script+"\u2066é\xc3\r\n"), 0o644))
	check(t, tx.Symlink(script, name+"/link"))
	_, err = tx.Commit(markup + "\n\n" + script)
	check(t, err)

	b.click("nav a", "Files")
	b.click("#page .listing a", shown)
	b.click("#page .listing a", "link")
	b.shows("#page", "A symbolic link to "+script)
	harmless()
	b.click("#page h1 a", shown)
	b.shows("#page .listing a", "link")
	b.click("#page .listing a", shown)
	b.shows(".line", script+`U+2066é\xc3U+000D`)
	harmless()
	b.click("#page .traits a", "")
	b.shows(".commit", markup, script)
	b.shows(".line.added", script)
	harmless()
	b.goTo("#commit?txn=" + markup) // the error quotes it
	b.shows("#page .note.bad", "<img")
	harmless()
}

func (s *scene) failures(t *testing.T) {
	b, nodes := open(t, s.browser, s.url), s.Nodes()
	showsDown := func(how string, i int, fault func() error) {
		b.shows("#health", "Healthy")
		start := time.Now()
		check(t, fault())
		b.shows(".node.down", nodes[i].Name+" down")
		took := time.Since(start)
		if t.Logf("a %s node was shown as down after %.1f s", how, took.Seconds()); *within > 0 && took > *within {
			t.Errorf("that is over %v", *within)
		}
		b.shows("#health", "1 node down")
	}
	showsDown("paused", 1, func() error { return s.Signal(1, syscall.SIGSTOP) })
	check(t, s.Signal(1, syscall.SIGCONT))
	showsDown("killed", 2, func() error { return s.Kill(2) })
	b.shows("#alerts", "Needs attention", nodes[2].Name)

	check(t, s.Kill(0))
	b.shows("#alerts", nodes[0].Addr+" does not answer")
	b.click("#alerts a", nodes[1].Name)
	b.shows("#health", "unavailable", "2 nodes down") // from the last node, which has no quorum
}

func TestHeadersForbidWhatThePageNeverDoes(t *testing.T) {
	w := httptest.NewRecorder()
	console.Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/", nil))
	policy := w.Header().Get("Content-Security-Policy")
	for _, rule := range []string{"default-src 'none'", "script-src 'self';", "frame-ancestors 'none'", "require-trusted-types-for 'script'"} {
		if !strings.Contains(policy, rule) {
			t.Errorf("the policy lacks %s: %q", rule, policy)
		}
	}
	if got := w.Header().Get("X-Content-Type-Options"); w.Code != http.StatusOK || got != "nosniff" {
		t.Errorf("status %d, X-Content-Type-Options %q", w.Code, got)
	}
}

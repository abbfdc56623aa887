package node_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

type object = map[string]any

// A curl calls a secured cluster over HTTP, with a token for only the directory "mine".
type curl struct {
	t       *testing.T
	cluster *nodetest.Cluster
	client  *http.Client
	token   string
}

func newCurl(t *testing.T) curl {
	cluster := nodetest.Start(t, nodetest.Options{Secure: true})
	token, err := cluster.Client().CreateToken(t.Context(), &api.Grant{Identity: "agent", Write: []string{"mine"}}, time.Hour)
	must(t, err)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(cluster.Authority.CertificatePEM())
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, DisableKeepAlives: true}
	return curl{t, cluster, &http.Client{Transport: transport}, token}
}

// post sends the union of some objects, and demands a status.
func (c curl) post(call string, status int, parts ...object) []byte {
	c.t.Helper()
	fields := object{}
	for _, part := range parts {
		maps.Copy(fields, part)
	}
	text, err := json.Marshal(fields)
	must(c.t, err)
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, "https://"+c.cluster.Addrs()[0]+"/v1/"+call, bytes.NewReader(text))
	must(c.t, err)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.client.Do(request)
	must(c.t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != status {
		c.t.Fatalf("%s %s: %s %.300s (%v), want status %d", call, text, response.Status, body, err, status)
	} else if call == "cat" && response.ContentLength != int64(len(body)) {
		c.t.Errorf("cat announced %d bytes of %d, so a reply that was cut short could pass for whole", response.ContentLength, len(body))
	}
	return body
}

func (c curl) says(want, call string, status int, parts ...object) {
	c.t.Helper()
	if body := c.post(call, status, parts...); !strings.Contains(string(body), want) {
		c.t.Errorf("%s answered %.300s, want %s", call, body, want)
	}
}

func (c curl) begin() (reply object) {
	must(c.t, json.Unmarshal(c.post("begin", 200), &reply))
	return reply
}

// store commits files of the given sizes, then appends to "mine/d/patched", and returns what they hold.
func (c curl) store(sizes map[string]int) map[string][]byte {
	files, admin := map[string][]byte{}, c.cluster.Client()
	tx, err := admin.Begin(c.t.Context())
	must(c.t, err)
	for name, size := range sizes {
		files[name] = make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{byte(len(name))}).Read(files[name][:min(size, 2<<20)])
		must(c.t, tx.WriteFile(name, files[name], 0o644))
	}
	_, err = tx.Commit("")
	must(c.t, err)
	c.post("commit", 200, c.begin(), object{"changes": []object{{"path": "mine/d/patched", "patches": object{"list": []object{{"new": []byte("tail")}}}}}})
	files["mine/d/patched"] = append(files["mine/d/patched"], "tail"...)
	return files
}

func TestHTTPGivesWholeFilesOrAnError(t *testing.T) {
	c := newCurl(t)
	files := c.store(map[string]int{"mine/d/empty": 0, "mine/d/large": 9 << 20, "mine/d/larger": 9<<20 + 1, "mine/d/patched": 1<<20 + 7, "mine/huge": 16<<20 + 1, "theirs": 1 << 20})
	at := object{"snapshot": c.begin()["snapshot"]}
	path := func(p string) object { return object{"path": p} }

	for _, name := range []string{"mine/d/empty", "mine/d/patched", "mine/huge"} {
		if got := c.post("cat", 200, at, path(name)); !bytes.Equal(got, files[name]) {
			t.Errorf("cat gave %d wrong bytes for %s", len(got), name)
		}
	}
	var read api.ReadResponse
	must(t, protojson.Unmarshal(c.post("read", 200, at, path("mine/d/patched")), &read))
	if len(read.Content.Chunks) > 0 || !bytes.Equal(read.Content.Data, files["mine/d/patched"]) {
		t.Errorf("read gave %d chunks and %d bytes for a patched file", len(read.Content.Chunks), len(read.Content.Data))
	}
	c.says(`"content":{"data":""}`, "read", 200, at, path("mine/d/empty"))
	c.says("/v1/cat", "read", 400, at, path("mine/huge"))
	c.says("/v1/cat", "list", 400, at, path("mine"), object{"detail": "CONTENT", "limit": 1, "after": c.pageAfterFirst(at)})
	c.says(`"chunks"`, "read", 200, at, path("mine/huge"), object{"chunks": true})
	c.says(`"chunks"`, "list", 200, at, path("mine"), object{"detail": "CONTENT", "chunks": true})
	c.says(`"size"`, "read", 200, at, path("mine/huge"), object{"stat_only": true})

	var pages, items int
	for page := new(api.ListResponse); pages == 0 || len(page.Next) > 0; pages++ {
		must(t, protojson.Unmarshal(c.post("list", 200, at, path("mine/d"), object{"detail": "CONTENT", "after": page.Next}), page))
		for _, item := range page.Items {
			if items++; !bytes.Equal(item.Content.Data, files[item.Path]) {
				t.Errorf("list gave %d wrong bytes for %s", len(item.Content.Data), item.Path)
			}
		}
	}
	if items != 4 || pages != 2 {
		t.Errorf("list gave %d files in %d pages, want 4 in 2", items, pages)
	}

	c.says("not-exist", "cat", 404, at, path("mine/absent"))
	c.says("is-dir", "cat", 400, at, path("mine"))
	c.says("unknown field", "cat", 400, at, object{"pth": "mine/huge"})
	c.says("only a snapshot and a path", "cat", 400, at, path("mine/huge"), object{"stat_only": true})
	c.says("may not read", "cat", 403, at, path("theirs"))
	c.says("may not read", "read", 403, at, path("theirs"))
	c.token = ""
	c.post("cat", 401, at, path("mine/huge"))
}

// pageAfterFirst is where a listing of "mine" goes on after one item.
func (c curl) pageAfterFirst(at object) []byte {
	var page api.ListResponse
	must(c.t, protojson.Unmarshal(c.post("list", 200, at, object{"path": "mine", "limit": 1}), &page))
	return page.Next
}

func TestACommitTakesTheReplyOfBegin(t *testing.T) {
	c := newCurl(t)
	began, work := c.begin(), object{"changes": []object{{"path": "mine/a", "put": object{"text": "a"}}}}
	for _, call := range []string{"check", "commit"} {
		c.says("began on cluster", call, 400, began, work, object{"cluster": fmt.Sprintf("%016x", 1)})
		c.says("unknown field", call, 400, began, work, object{"read": []object{{"path": "mine/b"}}})
		c.post(call, 200, began, work)
	}
}

func TestAQueryIsNotDroppedFromARead(t *testing.T) {
	c := newCurl(t)
	began, read := c.begin(), object{"path": "mine", "query": object{"pattern": "needle"}}
	c.says("needs how to be SEARCH", "commit", 400, began, object{"reads": []object{read}})
	read["how"] = "SEARCH"
	c.post("commit", 200, began, object{"reads": []object{read}})
}

func TestPeekingAtAnOutcomeAbortsNothing(t *testing.T) {
	c := newCurl(t)
	lands, fenced := c.begin(), c.begin()
	idOf := func(began object) object { return object{"txn": began["txn"]} }

	c.says("UNDECIDED", "peek-outcome", 200, idOf(lands))
	c.says("COMMITTED", "commit", 200, lands, object{"changes": []object{{"path": "mine/a", "put": object{"text": "a"}}}})
	c.says("COMMITTED", "peek-outcome", 200, idOf(lands))

	c.says("ABORTED", "outcome", 200, idOf(fenced))
	c.says("fenced", "peek-outcome", 200, idOf(fenced))

	if _, _, err := c.cluster.Client().PeekOutcome(t.Context(), workspace.NewTxnID(1)); workspace.KindOf(err) != workspace.Forgotten {
		t.Errorf("for an ID older than the outcomes that are kept: %v", err)
	}
}

// Peeks race with each commit through another node, while a third stops and starts.
func TestPeeksAgreeWithCommitsWhileANodeFails(t *testing.T) {
	cluster := nodetest.Start(t, nodetest.Options{})
	writer, peeker := cluster.Client(0), cluster.Client(1)
	race := func(name string) error {
		tx, err := writer.Begin(t.Context())
		if err != nil {
			return err
		}
		var at workspace.Timestamp
		var acknowledged atomic.Bool
		committed := make(chan error, 1)
		go func() {
			err := tx.WriteFile(name, nil, 0o644)
			if err == nil {
				at, err = tx.Commit("")
			}
			acknowledged.Store(true)
			committed <- err
		}()
		for wasDecided := false; ; {
			late := acknowledged.Load()
			outcome, decided, err := peeker.PeekOutcome(t.Context(), tx.ID())
			if err != nil || decided && !outcome.Committed || !decided && (late || wasDecided) {
				return errors.Join(<-committed, err, fmt.Errorf("a peek said %+v, decided %v", outcome, decided))
			} else if wasDecided = decided; late && outcome.At != at {
				return fmt.Errorf("a peek said %d of a commit at %d", outcome.At, at)
			} else if late {
				return <-committed
			}
		}
	}
	for round := range 4 {
		var group errgroup.Group
		group.SetLimit(8)
		for i := range 40 {
			group.Go(func() error { return race(fmt.Sprint("f", i)) })
			if i == 20 && round%2 == 0 {
				cluster.Stop(2)
			} else if i == 20 {
				cluster.Restart(2)
			}
		}
		must(t, group.Wait())
	}
}

func TestAJSONCallEndsWhenItsCallerGoes(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{Nodes: 1})
	conn, err := net.Dial("tcp", c.Addrs()[0])
	must(t, err)
	defer conn.Close()
	const watch = `{"path": "quiet"}` // left alone, it would wait, and then succeed
	fmt.Fprintf(conn, "POST /v1/watch HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n\r\n%s", len(watch), watch)
	must(t, conn.(*net.TCPConn).CloseWrite())
	if reply, _ := io.ReadAll(conn); !bytes.HasPrefix(reply, []byte("HTTP/1.1 503")) {
		t.Errorf("the call ran on, and ended with %.200s", reply)
	}
}

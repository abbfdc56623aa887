package node_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func fetch(t *testing.T, method, addr, path string) (code int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, "http://"+addr+path, strings.NewReader("{}"))
	must(t, err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return response.StatusCode, string(text)
}

// eventually waits for what must come, however slow the machine.
func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for poll, end := time.Tick(20*time.Millisecond), time.Now().Add(time.Minute); !holds(); <-poll {
		if time.Now().After(end) {
			t.Fatalf("never: %s", what)
		}
	}
}

func TestWhatAnOperatorSees(t *testing.T) {
	c := nodetest.Start(t, nodetest.Options{})
	cl, up := c.Client(), c.Addrs()
	scrape := func() (all string) {
		for _, addr := range up {
			code, body := fetch(t, http.MethodGet, addr, "/metrics")
			if all += body; code != http.StatusOK {
				t.Fatalf("/metrics: %d %s", code, body)
			}
		}
		return all
	}

	// One transaction lands. Another is doomed by it, and hears so three times.
	loser, err := cl.Begin(t.Context())
	must(t, err)
	if _, err := loser.ReadFile("secret-name"); !errors.Is(err, workspace.NotExist) {
		t.Fatal(err)
	}
	put(t, cl, "secret-name")
	for range 2 {
		_, err = loser.Check()
		must(t, err)
	}
	if _, err := loser.Commit(""); !errors.Is(err, workspace.Conflicted) {
		t.Fatal(err)
	}

	pulse, err := cl.Pulse(t.Context())
	must(t, err)
	var sum api.NodePulse
	var timed uint64
	for _, n := range pulse.Nodes {
		sum.Commits, sum.Aborts, sum.Reads, sum.LostMs = sum.Commits+n.Commits, sum.Aborts+n.Aborts, sum.Reads+n.Reads, sum.LostMs+n.LostMs
		for _, calls := range n.CommitLatency {
			timed += calls
		}
	}
	// A call that is slow may be sent twice, but a conflict is counted once.
	if len(pulse.Nodes) != 3 || sum.Commits == 0 || sum.Aborts != 1 || sum.Reads == 0 || timed <= sum.Commits {
		t.Errorf("pulse: %v", pulse)
	}

	tooLarge, err := http.Post("http://"+up[0]+"/v1/read", "application/json", strings.NewReader(strings.Repeat(" ", 3<<20)))
	must(t, err)
	must(t, tooLarge.Body.Close())

	metrics := scrape()
	if strings.Contains(metrics, "secret-name") {
		t.Error("a path has found its way into the metrics")
	}
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	must(t, err)
	named := regexp.MustCompile(`mews_[a-z_]*[a-z]\b`).FindAllString(string(rules), -1)
	for _, name := range named {
		if !regexp.MustCompile(`(?m)^` + name + `[{ ]`).MatchString(metrics) {
			t.Errorf("an alert needs %s, which no node reports", name)
		}
	}
	if !slices.Contains(named, "mews_cluster_nodes_down") {
		t.Errorf("the alerts name only %v", named)
	}

	c.Stop(2)
	up = up[:2]
	if _, body := fetch(t, http.MethodPost, up[0], "/v1/pulse"); !regexp.MustCompile(`"absent": *\["n3"\]`).MatchString(body) {
		t.Errorf("pulse with n3 down: %s", body)
	}
	if _, body := fetch(t, http.MethodPost, up[0], "/v1/status"); len(regexp.MustCompile(`"up": *true`).FindAllString(body, -1)) != 2 {
		t.Errorf("status with n3 down: %s", body)
	}
	eventually(t, "the metrics show a node down", func() bool {
		metrics := scrape()
		return strings.Contains(metrics, "\nmews_cluster_nodes_down 1\n") && !strings.Contains(metrics, "\nmews_cluster_shards_under_replicated 0\n")
	})
}

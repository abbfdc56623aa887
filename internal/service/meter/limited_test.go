package meter

import (
	"bytes"
	"log/slog"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"
)

func TestAnIdentityOverALimitIsNamedWithoutFloodingTheLogOrTheMetrics(t *testing.T) {
	var log bytes.Buffer
	m := New(time.Now(), nil, slog.New(slog.NewTextHandler(&log, nil)))
	for i := range 1000 {
		m.Limited("mallory", "memory")
		m.Limited("agent"+strconv.Itoa(i), "cpu")
	}
	if lines := strings.Count(log.String(), "identity=mallory limit=memory"); lines != 1 {
		t.Errorf("mallory is in %d lines of the log, want 1", lines)
	}
	page := httptest.NewRecorder()
	m.Handler().ServeHTTP(page, httptest.NewRequest("GET", "/metrics", nil))
	if want := `mews_limited_total{identity="mallory",limit="memory"} 1000`; !strings.Contains(page.Body.String(), want) {
		t.Errorf("the metrics lack %s", want)
	}
	if series := strings.Count(page.Body.String(), "mews_limited_total{"); series > mostLimitedSeries {
		t.Errorf("there are %d series", series)
	}
}

package main

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/access/layer"
	"github.com/kestrel-works/mews/workspace"
)

func TestWhichCopiesOfReplacedFilesStay(t *testing.T) {
	const block, plenty = 4096, 1000
	// A set has the size of each copy in blocks. A name that ends in .db is of data.
	type set map[string]int
	for name, c := range map[string]struct {
		sets       []set // oldest first
		age        time.Duration
		room, free int64
		want       string
	}{
		"all that fit":                     {[]set{{"a": 1}, {"b": 2}}, 0, 3, plenty, "a b"},
		"the newest":                       {[]set{{"a": 2}, {"b": 2}}, 0, 3, plenty, "b"},
		"an older one, if the newest goes": {[]set{{"a": 1}, {"b": 9}}, 0, 3, plenty, "a"},
		"also a day later":                 {[]set{{"a": 1}, {"b.db": 9}}, 24 * time.Hour, 3, plenty, "a"},
		"old data beside a large product":  {[]set{{"a.db": 1, "b": 9}}, 24 * time.Hour, 3, plenty, "a.db"},
		"new data, whatever its size":      {[]set{{"a": 1}, {"b.db": 9}}, 0, 3, 0, "b.db"},
		"a quarter of a small disk":        {[]set{{"a": 2}, {"b": 2}, {"c": 2}}, 0, plenty, 10, "b c"},
		"nothing of a full one":            {[]set{{"a": 2}, {"b": 2}}, 0, plenty, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			b, originals := &berth{dir: t.TempDir()}, t.TempDir()
			for i, s := range c.sets {
				dir, contents := filepath.Join(b.replaced(), fmt.Sprint(i)), map[workspace.Path]string{}
				for name, blocks := range s {
					contents[workspace.Path(name)] = filepath.Join(originals, name)
					check(t, os.WriteFile(filepath.Join(originals, name), bytes.Repeat([]byte{1}, blocks*block), 0o600))
				}
				check(t, layer.KeepCopies(dir, contents, func(p workspace.Path) bool { return strings.HasSuffix(string(p), ".db") }))
				check(t, os.Chtimes(dir, time.Time{}, time.Now().Add(-c.age)))
			}
			trimReplaced([]*berth{b}, c.room*block, func(string) int64 { return c.free * block })
			left, err := filepath.Glob(filepath.Join(b.replaced(), "*", "files", "*"))
			check(t, err)
			for i := range left {
				left[i] = filepath.Base(left[i])
			}
			if got := strings.Join(left, " "); got != c.want {
				t.Errorf("want %q, got %q", c.want, got)
			}
		})
	}
}

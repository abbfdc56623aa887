package layer

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/kestrel-works/mews/workspace"
)

// A version is what a commit or an edit left in a file.
type version struct {
	text string
	at   workspace.Timestamp // zero if staged
}

// A product was built from one source, and knows as much of it as make and Python do.
type product struct {
	from              string
	built, sourceTime time.Time
}

// A history is the tree after each commit.
type history []struct {
	at    workspace.Timestamp
	files map[workspace.Path]version
}

func (h *history) commit(p workspace.Path, text string) {
	time.Sleep(time.Millisecond)
	next := (*h)[len(*h)-1]
	files := map[workspace.Path]version{}
	maps.Copy(files, next.files)
	next.at, next.files = workspace.Timestamp(time.Now().UnixMicro()), files
	files[p] = version{text, next.at}
	*h = append(*h, next)
}

// Tasks take turns at one layer, at any snapshot, while others commit. Each looks at some sources, edits some, and builds.
func TestNoStaleProductPassesForFresh(t *testing.T) {
	t.Run("make", func(t *testing.T) { takeTurnsAtALayer(t, false, "a", "d/a", "d/b") })
	t.Run("Python", func(t *testing.T) { takeTurnsAtALayer(t, true, "a.py", "d/a.py", "d/b.py") })
}

func takeTurnsAtALayer(t *testing.T, wholeSeconds bool, sources ...workspace.Path) {
	paths, texts := rapid.SampledFrom(sources), rapid.SampledFrom([]string{"1", "2", "3"})
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			h, times, products := history{{}}, &Times{}, map[workspace.Path]product{}
			for _, p := range sources {
				h.commit(p, "1")
			}
			for range rapid.IntRange(2, 8).Draw(t, "tasks") {
				snapshot := h[max(3, len(h)-1-rapid.SampledFrom([]int{0, 0, 0, 1, 2}).Draw(t, "behind"))]
				times.open(snapshot.at)
				files, edits := map[workspace.Path]File{}, map[workspace.Path]string{}
				for range rapid.IntRange(0, 5).Draw(t, "steps") {
					time.Sleep(time.Millisecond)
					p := paths.Draw(t, "path")
					f, seen := files[p]
					if v := snapshot.files[p]; !seen {
						f = File{Hash: []byte(v.text), ModTime: times.Of(p, []byte(v.text), v.at, snapshot.at)}
						if last, ok := products[p]; ok && last.from != v.text && (!f.ModTime.After(last.built) || wholeSeconds && f.ModTime.Unix() == last.sourceTime.Unix()) {
							t.Fatalf("%s holds %s from %v, and passes for the source of %+v", p, v.text, f.ModTime, last)
						}
					}
					switch rapid.IntRange(0, 2).Draw(t, "step") {
					case 0:
						h.commit(paths.Draw(t, "theirs"), texts.Draw(t, "text"))
					case 1:
						time.Sleep(time.Second) // or Python would be fooled on a disk too
						edits[p] = texts.Draw(t, "text")
						f = File{[]byte(edits[p]), time.Now(), true}
					}
					time.Sleep(time.Millisecond)
					files[p], products[p] = f, product{string(f.Hash), time.Now(), f.ModTime}
				}
				times.Close(files, snapshot.at)
				for _, p := range sources {
					if edits[p] != "" && rapid.Bool().Draw(t, "lands") {
						h.commit(p, edits[p])
					}
				}
				time.Sleep(time.Millisecond)
			}
		})
	})
}

func TestAFileThatHasNotChangedKeepsItsTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, times := history{{}}, &Times{}
		task := func(edited map[workspace.Path]File) map[workspace.Path]time.Time {
			time.Sleep(time.Minute)
			now, shown := h[len(h)-1], map[workspace.Path]time.Time{}
			times.open(now.at)
			for p, v := range now.files {
				shown[p] = times.Of(p, []byte(v.text), v.at, now.at)
			}
			times.Close(edited, now.at)
			return shown
		}
		for _, p := range []workspace.Path{"old", "theirs", "landed", "abandoned"} {
			h.commit(p, "1")
		}
		edit := File{[]byte("2"), time.Now().Add(time.Minute), true}
		first := task(map[workspace.Path]File{"landed": edit, "abandoned": edit})
		h.commit("theirs", "2")
		h.commit("landed", "2")
		second := task(nil)
		if !second["old"].Equal(first["old"]) || !second["landed"].Equal(edit.ModTime) {
			t.Errorf("times went from %v to %v", first, second)
		}
		h.commit("other", "1")
		third := task(nil)
		for p, at := range second {
			if !third[p].Equal(at) {
				t.Errorf("%s went from %v to %v", p, at, third[p])
			}
		}
	})
}

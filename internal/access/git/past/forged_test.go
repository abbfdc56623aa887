package past

import (
	"archive/zip"
	"bytes"
	"compress/zlib"
	"crypto/sha1"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/go-git/go-git/v5/plumbing"

	"github.com/kestrel-works/mews/internal/access/imported"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

// ringOfDeltas returns a pack, and its index, whose one object is a delta on itself.
func ringOfDeltas(id plumbing.Hash) (pack, index []byte) {
	sealed := func(parts ...[]byte) []byte {
		sum := sha1.Sum(slices.Concat(parts...))
		return append(slices.Concat(parts...), sum[:]...)
	}
	var delta bytes.Buffer
	z := zlib.NewWriter(&delta)
	_, _ = z.Write([]byte{1, 1, 1, 'x'})
	_ = z.Close()
	const refDeltaOfFourBytes = 7<<4 | 4
	pack = sealed([]byte("PACK\x00\x00\x00\x02\x00\x00\x00\x01"), []byte{refDeltaOfFourBytes}, id[:], delta.Bytes())
	var counts []byte
	for first := range 256 {
		counts = binary.BigEndian.AppendUint32(counts, uint32(min(1, max(0, first+1-int(id[0])))))
	}
	return pack, sealed([]byte("\xfftOc\x00\x00\x00\x02"), counts, id[:], []byte{0, 0, 0, 0, 0, 0, 0, 12}, pack[len(pack)-sha1.Size:])
}

// emptyEntries is a listing in which each entry takes one byte.
func emptyEntries(t *testing.T, n int) []byte {
	var encoded bytes.Buffer
	must(t, gob.NewEncoder(&encoded).Encode(make([]struct{ Path string }, n)))
	return encoded.Bytes()
}

func TestAForgedHistoryIsPassedOver(t *testing.T) {
	t.Parallel()
	_, c, source := start(t, nodetest.Options{})
	tx, err := c.Begin(t.Context())
	must(t, err)
	genuine, err := tx.ReadFile("repo/" + workspace.HistoryName)
	must(t, err)
	members, err := zip.NewReader(bytes.NewReader(genuine), int64(len(genuine)))
	must(t, err)
	pack, index := ringOfDeltas(plumbing.NewHash(source.sh("git rev-parse HEAD")))
	var emptyPaths bytes.Buffer // each of which takes one byte here, and sixteen as a string
	must(t, gob.NewEncoder(&emptyPaths).Encode(struct {
		Tip     plumbing.Hash
		LeftOut []string
	}{plumbing.NewHash(source.sh("git rev-parse HEAD")), make([]string, 1<<20)}))
	type files = map[string][]byte
	for name, forged := range map[workspace.Path]struct {
		why   string // if it is found before the damage could be done
		files files
	}{
		"paths":   {"LeftOut", files{"header": emptyPaths.Bytes()}},
		"ring":    {"over limit", files{"commits.pack": pack, "commits.idx": index}},
		"entries": {"claims more entries", files{"listing": emptyEntries(t, 1<<20)}},
		"long":    {"listing is too large", files{"listing": make([]byte, 32<<20)}},
		"heading": {"header is too large", files{"header": make([]byte, 32<<20)}},
		"commit":  {"a commit is too large", largeCommits(t, 1, 17<<20)},
		"sum":     {"commits are too large", largeCommits(t, 3, 12<<20)},
		"header":  {"", files{"header": []byte("junk")}},
		"commits": {"", files{"commits.pack": []byte("junk")}},
		"index":   {"", files{"commits.idx": bytes.Repeat([]byte{0xff}, 2000)}},
		"top":     {"", files{"commits.pack": []byte("junk")}},
	} {
		t.Run(string(name), func(t *testing.T) {
			var archive strings.Builder
			w := zip.NewWriter(&archive)
			for _, f := range members.File {
				if data, ok := forged.files[f.Name]; !ok {
					must(t, w.Copy(f))
				} else if member, err := w.CreateHeader(&zip.FileHeader{Name: f.Name, Method: f.Method}); err == nil {
					_, _ = io.Copy(member, bytes.NewReader(data))
				}
			}
			must(t, w.Close())
			importTo(t, c, source, name+"/in")
			land(t, c, name+"/in", "forge", text(workspace.HistoryName, archive.String()))
			top := name
			if name == "ring" || name == "top" { // where HEAD is the imported commit, and no commit is rewritten
				top += "/in"
			}
			k := newTask(t, c, top)
			if name != "top" { // which leaves git log to find the damage
				if _, err := k.Head(t.Context(), k.tx.Snapshot()); err != nil {
					t.Error(err)
				}
			}
			out, said, status := k.run("", "log", "--stat")
			if status != 0 || !strings.Contains(out, "lib/a") || strings.Count(said, "import the repository again") != 1 || !strings.Contains(said, forged.why) {
				t.Errorf("git log exited with %d, printed %.500q and said %q", status, out, said)
			}
		})
	}
}

// largeCommits returns the header and the first part of a history whose commits are long, and take little room.
func largeCommits(t *testing.T, n, size int) map[string][]byte {
	source := newClone(t)
	tip := source.sh(`tree=$(git mktree < /dev/null)
		for i in $(seq $1); do tip=$(head -c $2 /dev/zero | tr '\0' x | git commit-tree ${tip:+-p $tip} $tree); echo $tip >> all; done
		name=$(git pack-objects -q --window=0 p < all); mv p-$name.pack commits.pack; mv p-$name.idx commits.idx; echo $tip`, fmt.Sprint(n), fmt.Sprint(size))
	var header bytes.Buffer
	must(t, gob.NewEncoder(&header).Encode(imported.Header{Tip: plumbing.NewHash(tip)}))
	files := map[string][]byte{"header": header.Bytes()}
	for _, name := range []string{"commits.pack", "commits.idx"} {
		data, err := os.ReadFile(filepath.Join(source.dir, name))
		must(t, err)
		files[name] = data
	}
	return files
}

func TestALargeMailmapIsRead(t *testing.T) {
	t.Parallel()
	_, c, _ := start(t, nodetest.Options{})
	land(t, c, "repo", "third", text(".mailmap", strings.Repeat("# padding\n", workspace.MaxInlineBytes/5)+"Tess <t@t>\n"))
	newTask(t, c, "repo").expect("log -1 --format=%aN HEAD~", "Tess")
}

package content

import (
	"bytes"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
)

func file(writer string, size int64) File { return File{Writer: writer, Path: "a/b.go", Size: size} }

func TestAFileFollowsFromItsHeading(t *testing.T) {
	data := file("alice", 200_000).Bytes()
	if !bytes.HasPrefix(data, []byte("// alice wrote a/b.go\n")) {
		t.Errorf("starts with %.40q", data)
	}
	for _, size := range []int64{0, 5, 4096, pageBytes + 3, 200_000} {
		if !bytes.Equal(file("alice", size).Bytes(), data[:size]) {
			t.Errorf("at %d bytes it is not a prefix of the longer file", size)
		}
		if err := iotest.TestReader(file("alice", size).Reader(), data[:size]); err != nil {
			t.Errorf("at %d bytes: %.200v", size, err)
		}
		if file("alice", size).Sum() != Sum(data[:size]) {
			t.Errorf("at %d bytes the two sums differ", size)
		}
	}
	if bytes.Equal(file("bobby", 4096).Bytes()[100:], data[100:4096]) {
		t.Error("two writers wrote the same body")
	}
}

func TestFilesCompressLikeSource(t *testing.T) {
	z, _ := zstd.NewWriter(nil)
	defer z.Close()
	for size, want := range map[int64][2]float64{4 << 10: {3, 4.5}, 32 << 10: {3.5, 5}, 1 << 20: {3.5, 5.5}} {
		ratio := float64(size) / float64(len(z.EncodeAll(file("alice", size).Bytes(), nil)))
		t.Logf("%d bytes: %.1f to 1", size, ratio)
		if ratio < want[0] || ratio > want[1] {
			t.Errorf("%d bytes compress %.1f to 1, want within %v", size, ratio, want)
		}
	}
}

func TestABoardHasUniqueRows(t *testing.T) {
	rows := map[string]bool{}
	for row := range bytes.Lines(File{Writer: "alice", Path: "board", Size: 600 * 128, Board: true}.Bytes()) {
		if len(row) != 128 {
			t.Fatalf("a row of %d bytes: %q", len(row), row)
		}
		rows[string(row)] = true
	}
	if len(rows) != 600 {
		t.Errorf("%d different rows, want 600", len(rows))
	}
}

func BenchmarkMakeAndSum4KiB(b *testing.B) {
	corpus()
	for b.Loop() {
		Sum(file("alice", 4096).Bytes())
	}
}

package transfer

import (
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

// A meter shows how far a transfer has come. Workers only count; one goroutine draws.
type meter struct {
	files, bytes atomic.Int64
	stop         func()
}

func startMeter(w io.Writer, doing string, files, bytes int64) *meter {
	m := &meter{stop: func() {}}
	if w == nil {
		return m
	}
	line := func() string {
		return fmt.Sprintf("%s %s of %s files, %s of %s", doing, humanize.Comma(m.files.Load()), humanize.Comma(files),
			humanize.IBytes(uint64(m.bytes.Load())), humanize.IBytes(uint64(bytes)))
	}
	gap, draw, erase := 5*time.Second, func() { fmt.Fprintln(w, line()) }, func() {}
	if f, ok := w.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		// One more than the total, because a bar that is full stops drawing.
		total := work(files, bytes)
		bar := progressbar.NewOptions64(total+1, progressbar.OptionSetWriter(w), progressbar.OptionSetWidth(10), progressbar.OptionUseANSICodes(true))
		gap, erase = 100*time.Millisecond, func() { _ = bar.Clear() }
		draw = func() {
			bar.Describe(line())
			_ = bar.Set64(min(work(m.files.Load(), m.bytes.Load()), total)) // a transfer does not fail with its display
		}
	}

	done := make(chan struct{})
	m.stop = func() { done <- struct{}{}; erase() }
	go func() {
		for tick := time.Tick(gap); ; {
			select {
			case <-tick:
				draw()
			case <-done:
				return
			}
		}
	}()
	return m
}

// work puts files and bytes on one scale, so that the bar moves for a tree of any shape.
func work(files, bytes int64) int64 { return files*16<<10 + bytes }

// Write counts bytes on their way past.
func (m *meter) Write(p []byte) (int, error) {
	m.bytes.Add(int64(len(p)))
	return len(p), nil
}

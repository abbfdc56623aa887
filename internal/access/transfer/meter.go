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
	counted := func() string {
		return fmt.Sprintf("%s %s of %s files", doing, humanize.Comma(m.files.Load()), humanize.Comma(files))
	}
	gap, erase := 5*time.Second, func() {}
	draw := func() {
		fmt.Fprintf(w, "%s, %s of %s\n", counted(), humanize.IBytes(uint64(m.bytes.Load())), humanize.IBytes(uint64(bytes)))
	}
	if f, ok := w.(*os.File); ok && term.IsTerminal(int(f.Fd())) {
		// One more than the total, because a bar that is full stops drawing while the last commits land.
		bar := progressbar.NewOptions64(bytes+1, progressbar.OptionSetWriter(w), progressbar.OptionSetWidth(20),
			progressbar.OptionShowBytes(true), progressbar.OptionUseIECUnits(true), progressbar.OptionUseANSICodes(true))
		gap, erase = 100*time.Millisecond, func() { _ = bar.Clear() }
		draw = func() {
			bar.Describe(counted())
			_ = bar.Set64(min(m.bytes.Load(), bytes)) // a transfer does not fail with its display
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

// Write counts bytes on their way past.
func (m *meter) Write(p []byte) (int, error) {
	m.bytes.Add(int64(len(p)))
	return len(p), nil
}

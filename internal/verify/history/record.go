package history

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"
)

// A Recorder writes events as lines of JSON. It is safe for concurrent use.
// To merge the records of several processes or machines, concatenate them.
type Recorder struct {
	clock string
	start time.Time

	mu   sync.Mutex
	last time.Duration
	out  *bufio.Writer
	err  error
}

// NewRecorder starts a record. No two that will be merged may name the same clock.
func NewRecorder(clock string, w io.Writer) *Recorder {
	return &Recorder{clock: clock, start: time.Now(), out: bufio.NewWriterSize(w, 64<<10)}
}

// Record runs call, which fills in e's answer, and writes e with the times around it.
func (r *Recorder) Record(e *Event, call func()) {
	sent := r.Now()
	call()
	r.RecordSince(sent, e)
}

// RecordSince writes e as something that began no sooner than sent, and is over.
func (r *Recorder) RecordSince(sent time.Duration, e *Event) {
	e.Clock, e.Sent, e.Done = r.clock, sent, r.Now()
	line, err := json.Marshal(e)

	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		_, err = r.out.Write(append(line, '\n'))
	}
	if r.err == nil {
		r.err = err
	}
}

// Now is the time in the record. It never repeats itself, so that order survives a simulation's frozen clock.
func (r *Recorder) Now() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = max(r.last+1, time.Since(r.start))
	return r.last
}

// Flush writes out what is buffered, and reports whether any event was ever lost.
func (r *Recorder) Flush() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.err != nil {
		return r.err
	}
	return r.out.Flush()
}

// Load reads a record, or several in any order.
func Load(r io.Reader) ([]*Event, error) {
	decoder := json.NewDecoder(r)
	decoder.DisallowUnknownFields() // or a newer record would pass with part of it unchecked
	var events []*Event
	for {
		e := new(Event)
		switch err := decoder.Decode(e); {
		case errors.Is(err, io.EOF):
			return events, nil
		case err != nil:
			return nil, fmt.Errorf("event %d of the record: %w", len(events)+1, err)
		}
		events = append(events, e)
	}
}

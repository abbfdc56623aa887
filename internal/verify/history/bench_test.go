package history

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-works/mews/workspace"
)

// BenchmarkMillionEvents loads and checks the record of an ideal store on which
// a thousand transactions are always open, and many of them abort.
func BenchmarkMillionEvents(b *testing.B) {
	record := idealRecord(b, 1_000_000)
	for b.Loop() {
		events, err := Load(bytes.NewReader(record))
		if err != nil {
			b.Fatal(err)
		}
		report := Check(events)
		if err := report.Err(); err != nil {
			b.Fatal(err)
		}
		b.ReportMetric(float64(report.Events), "events")
		b.ReportMetric(float64(report.Commits), "commits")
		b.ReportMetric(float64(report.Aborts), "aborts")
	}
}

// An idealStore has directories of files that are read, listed and rewritten.
type idealStore struct {
	*Recorder
	rng     *rand.Rand
	now     workspace.Timestamp
	events  int
	written map[workspace.Path]Version // the digest of a file is its version
}

const idealDirs, idealFiles, idealOpen = 2000, 50, 1000

func idealPath(dir, file int) workspace.Path {
	return workspace.Path(fmt.Sprintf("src/%d/pkg%d/f%d", dir%40, dir, file))
}

type idealTxn struct {
	id   workspace.TxnID
	read map[workspace.Path]Version
}

func idealRecord(b *testing.B, events int) []byte {
	var out bytes.Buffer
	s := &idealStore{Recorder: NewRecorder("ideal", &out), rng: rand.New(rand.NewPCG(1, 1)), written: map[workspace.Path]Version{}}
	for dir := range idealDirs {
		var paths []workspace.Path
		for file := range idealFiles {
			paths = append(paths, idealPath(dir, file))
		}
		s.commit(s.begin(), paths)
	}
	var open []idealTxn
	for s.events < events {
		if open = append(open, s.explore()); len(open) > idealOpen {
			dir := s.rng.IntN(idealDirs)
			s.finish(open[0], []workspace.Path{idealPath(dir, 0), idealPath(dir, 1), idealPath(dir, 2)})
			open = open[1:]
		}
	}
	if err := s.Flush(); err != nil {
		b.Fatal(err)
	}
	return out.Bytes()
}

func (s *idealStore) emit(e Event) {
	s.events++
	s.Record(&e, func() {})
}

func (s *idealStore) begin() workspace.TxnID {
	s.now++
	id := workspace.NewTxnID(s.now)
	s.emit(Event{Txn: id, Op: Begin, Snapshot: s.now})
	return id
}

func (s *idealStore) explore() idealTxn {
	t := idealTxn{s.begin(), map[workspace.Path]Version{}}
	for range 25 {
		p := idealPath(s.rng.IntN(idealDirs), s.rng.IntN(idealFiles))
		t.read[p] = s.written[p]
		s.emit(Event{Txn: t.id, Op: Read, Path: p, Entry: Entry{Kind: File, Digest: t.read[p].By.String()}})
	}
	dir := s.rng.IntN(idealDirs)
	list := Event{Txn: t.id, Op: List, Path: idealPath(dir, 0).Parent()}
	for file := range idealFiles {
		list.Items = append(list.Items, Item{idealPath(dir, file), File})
	}
	s.emit(list)
	return t
}

func (s *idealStore) finish(t idealTxn, paths []workspace.Path) {
	var conflicts []workspace.Conflict
	validate := func(p workspace.Path, why workspace.Dependency) {
		if v := s.written[p]; v.At > t.id.Birth() {
			conflicts = append(conflicts, workspace.Conflict{Path: p, Effect: workspace.Modified, By: v.By, At: v.At, Why: why, Via: p})
		}
	}
	for p := range t.read {
		validate(p, workspace.Read)
	}
	for _, p := range paths {
		validate(p, workspace.Wrote)
	}
	if conflicts == nil {
		s.commit(t.id, paths)
		return
	}
	s.write(t.id, paths)
	s.emit(Event{Txn: t.id, Op: Commit, Outcome: &workspace.Outcome{Reason: workspace.Conflicted}, Conflicts: conflicts})
}

func (s *idealStore) write(id workspace.TxnID, paths []workspace.Path) {
	for _, p := range paths {
		s.emit(Event{Txn: id, Op: Write, Path: p, Entry: Entry{Kind: File, Digest: id.String()}})
	}
}

func (s *idealStore) commit(id workspace.TxnID, paths []workspace.Path) {
	s.write(id, paths)
	s.now++
	for _, p := range paths {
		s.written[p] = Version{id, s.now}
	}
	s.emit(Event{Txn: id, Op: Commit, Outcome: &workspace.Outcome{Committed: true, At: s.now}})
}

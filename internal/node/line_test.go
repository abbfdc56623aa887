package node_test

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"os"
	"runtime"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/nodetest"
	"github.com/kestrel-works/mews/workspace"
)

func (b *bare) line(t *testing.T) *nodetest.Line {
	l, err := b.Line(0, &api.Hello{Version: api.ClientProtocol.Version}, nil)
	must(t, err)
	t.Cleanup(func() { _ = l.Close() })
	return l
}

// FuzzLine asks twice, since the first answer may put the second at hand.
func FuzzLine(f *testing.F) {
	const snapshot = 987654321
	for want := range api.Question_Want(5) {
		for _, path := range []string{"a/b", "a/a", "", "a/../\xff"} {
			raw, _ := (&api.Question{Id: 1, Snapshot: snapshot, Path: path, Want: want, Last: true, Issued: &api.Issued{Snapshot: 1 << 63}}).MarshalVT()
			f.Add(raw)
			f.Add(raw[:len(raw)-1])
		}
	}
	s := newSandbox(f)
	f.Fuzz(func(t *testing.T, raw []byte) {
		raw = bytes.Replace(raw, protowire.AppendVarint(nil, snapshot), protowire.AppendVarint(nil, s.begin(t).Snapshot), 1)
		l, q := s.line(t), new(api.Question)
		sound := q.UnmarshalVT(raw) == nil && len(raw) <= 16<<10
		if sound && (q.Id == 0 || !q.Last || q.TimeoutMs != 0) {
			t.Skip("it need not be answered")
		}
		for range 2 {
			_, err := l.Write(append(binary.BigEndian.AppendUint32(nil, uint32(len(raw))), raw...))
			var answer *api.Answer
			for err == nil && answer.GetId() == 0 {
				answer, err = l.Hear()
			}
			switch {
			case sound != (err == nil), errors.Is(err, os.ErrDeadlineExceeded):
				t.Fatalf("sound: %v; got %v, %v", sound, answer, err)
			case !sound:
				return
			case answer.Error != nil:
				wantRefusal(t, api.ToStatus(api.ToError(answer.Error)))
			case q.Want == api.Question_NAMES:
				must(t, proto.Unmarshal(answer.Response, new(api.ListResponse)))
			default:
				must(t, proto.Unmarshal(answer.Response, new(api.ReadResponse)))
			}
		}
	})
}

// The hint is what makes a transaction move on to a newer snapshot before it depends on an old one.
func TestAnAnswerIsNotAtHandOnceItIsOutdated(t *testing.T) {
	b := startBare(t, nil)
	b.land(t, b.begin(t, "d/f"))
	l, old := b.line(t), b.begin(t).Snapshot
	outdated := func() (file, names bool) {
		var read api.ReadResponse
		var page api.ListResponse
		for range 2 {
			answer, err := l.Ask(&api.Question{Snapshot: old, Path: "d/f"})
			must(t, errors.Join(err, proto.Unmarshal(answer.GetResponse(), &read)))
			answer, err = l.Ask(&api.Question{Snapshot: old, Path: "d", Want: api.Question_NAMES})
			must(t, errors.Join(err, proto.Unmarshal(answer.GetResponse(), &page)))
		}
		if read.Entry.GetVersion() > old || len(page.Items) != 1 {
			t.Fatalf("the snapshot has changed: %v, %v", &read, &page)
		}
		return read.Outdated, page.Outdated
	}
	outdated()
	b.land(t, b.begin(t, "d/f"))
	if file, names := outdated(); !file || names {
		t.Errorf("after an edit, outdated: the file %v, the names %v", file, names)
	}
	b.land(t, b.begin(t, "d/g"))
	if _, names := outdated(); !names {
		t.Error("the names are not outdated by a new file")
	}
}

// A client measures its distance by receipts, so each ping must get exactly one.
func TestAPingGetsOneReceiptAndNothingElse(t *testing.T) {
	t.Parallel()
	b := startBare(t, nil)
	b.land(t, b.begin(t, "f"))
	snapshot := b.begin(t).Snapshot
	atHand := &api.Question{Snapshot: snapshot, Want: api.Question_NAMES}
	for range 2 {
		_, err := b.line(t).Ask(atHand)
		must(t, err)
	}
	for _, ping := range []*api.Question{{Last: true}, {Snapshot: snapshot, Want: api.Question_NAMES, Last: true}} {
		l := b.line(t)
		_, err := l.Write(api.AppendFrame(api.AppendFrame(nil, ping), atHand))
		must(t, err)
		for _, want := range []string{"receipt", "answer", "receipt"} {
			got, err := l.Hear()
			must(t, err)
			if want == "receipt" && got.SizeVT() > 0 || want == "answer" && got.Id != atHand.Id {
				t.Fatalf("after the ping {%v}: got {%v}, want the %s", ping, got, want)
			}
		}
	}
}

func TestAClientThatTakesNoAnswersIsCutOff(t *testing.T) {
	t.Parallel()
	b := startBare(t, nil)
	b.land(t, b.begin(t, "f"))
	flood := bytes.Repeat(api.AppendFrame(nil, &api.Question{Id: 1, Snapshot: b.begin(t).Snapshot, Path: "f"}), 1000)
	var err error
	for l := b.line(t); err == nil; {
		_, err = l.Write(flood)
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the node still waits")
	}
}

// largeFileAtHand returns a question, not a last one, for a file of 60 KiB that cannot be compressed much.
func (b *bare) largeFileAtHand(t *testing.T) *api.Question {
	noise := make([]byte, 45<<10)
	_, _ = rand.Read(noise) // it cannot fail
	commit := b.begin(t)
	commit.Changes = []*api.Change{write("f", base64.StdEncoding.EncodeToString(noise))}
	b.land(t, commit)
	q := &api.Question{Snapshot: b.begin(t).Snapshot, Path: "f"}
	_, err := b.line(t).Ask(q)
	must(t, err)
	q.Last = false
	return q
}

func TestAnIdleLineKeepsLittle(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC() // the second empties the pools
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	const lines = 300
	b := startBare(t, nil)
	q, before := b.largeFileAtHand(t), heap()
	for range lines {
		_, err := b.line(t).Ask(q)
		must(t, err)
	}
	if each := (heap() - before) / lines; each > 32<<10 {
		t.Errorf("each line keeps %d KiB", each>>10)
	}
}

func TestAnswersThatALineHasGatheredAreCharged(t *testing.T) {
	b := startBare(t, nil)
	q := b.largeFileAtHand(t)
	// The second question is never at hand, so its answer comes by itself. The first answer waits for a last question.
	questions := api.AppendFrame(api.AppendFrame(nil, q), &api.Question{Id: 2, Path: ".."})
	for range 4000 { // which would keep 256 MiB or more
		l := b.line(t)
		_, err := l.Write(questions)
		must(t, err)
		answer, err := l.Hear()
		must(t, err)
		if answer.GetError().GetKind() == string(workspace.Overloaded) {
			return
		}
	}
	t.Error("no question was refused")
}

package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A line carries all of a client's reads to one node: see api/line.proto. Until there is one, they are ordinary calls.
//
// A lone question leaves at once. One that finds others on their way waits for their
// receipt, and leaves with any more, so the busier the client, the less each read costs.
// So that nobody waits long for a receipt, a distant node may have more on their way.
type line struct {
	conn net.Conn
	// distance is the quickest round trip so far.
	distance atomic.Int64

	mu      sync.Mutex
	broken  bool
	last    uint32
	waiting map[uint32]chan<- *api.Answer // each is closed if the line breaks
	unsent  []*api.Question
	sent    []time.Time // of the batches that have no receipt yet
	heard   int         // answers and receipts

	// Only whoever has set writing uses the rest.
	writing bool
	out     []byte
	issued  *atomic.Pointer[api.Issued]
	shown   *api.Issued
}

const (
	// longestHold is about how long a question waits for company, on a node that is not busy.
	longestHold = 250 * time.Microsecond
	// A connection costs about as much as this many reads save, so a short-lived client opens few.
	worthALine = 8
)

// lineTo is nil if there is none. Being asked often enough starts one.
func (c *Client) lineTo(n *node) *line {
	l := n.line.Load()
	if l == nil && n.wanted.Add(1) >= worthALine && n.dialling.CompareAndSwap(false, true) {
		go func() {
			_ = c.keepLine(n) // ordinary calls will say what is wrong
			_ = sleep(c.open, time.Second)
			n.wanted.Store(0)
			n.dialling.Store(false)
		}()
	}
	return l
}

// keepLine returns when the line has broken.
func (c *Client) keepLine(n *node) error {
	ctx, cancel := context.WithCancel(c.open)
	defer cancel()
	slow := time.AfterFunc(5*time.Second, cancel)
	defer slow.Stop()
	dial := c.dial
	if dial == nil {
		dial = func(ctx context.Context, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", addr)
		}
	}
	raw, err := dial(ctx, n.addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	conn, hello := raw, &api.Hello{Version: api.ClientProtocol.Version}
	if token, _, err := api.ParseToken(c.token); err == nil {
		conn, hello.Authorization = tls.Client(raw, token.Pin.TLS()), token.Bearer()["authorization"]
	}
	if _, err := conn.Write(api.AppendFrame([]byte(api.LineOpening), hello)); err != nil {
		return err
	}
	l := &line{conn: conn, waiting: map[uint32]chan<- *api.Answer{}, issued: &c.issued, sent: []time.Time{time.Now()}}
	defer l.fail()
	defer n.cluster.Store(nil) // another node may take the address
	defer n.line.Store(nil)
	for in := bufio.NewReaderSize(conn, 32<<10); ; {
		frame, err := api.ReadFrame(in, nil, workspace.MaxRequestBytes)
		answer := new(api.Answer)
		if err != nil || answer.UnmarshalVTUnsafe(frame) != nil {
			return errors.Join(err, errGarbled)
		}
		if l.hear(answer); n.line.Load() == nil && slow.Stop() {
			n.line.Store(l)
		}
	}
}

var errLineBroken = status.Error(codes.Unavailable, "the connection broke")

// ask fails as a call would have.
func (l *line) ask(ctx context.Context, q *api.Question) (*api.Answer, error) {
	if deadline, ok := ctx.Deadline(); ok {
		q.TimeoutMs = uint32(max(time.Until(deadline).Milliseconds(), 0)) + 1
	}
	answered := make(chan *api.Answer, 1)
	l.mu.Lock()
	if l.broken {
		l.mu.Unlock()
		return nil, errLineBroken
	}
	l.last = max(l.last+1, 1)
	q.Id, l.waiting[l.last], l.unsent = l.last, answered, append(l.unsent, q)
	heard := l.heard
	l.flushAndUnlock()
	select {
	case answer := <-answered:
		if answer == nil {
			return nil, errLineBroken
		} else if answer.Error != nil {
			return nil, api.ToStatus(api.ToError(answer.Error))
		}
		return answer, nil
	case <-ctx.Done():
		l.withdraw(q, heard, errors.Is(ctx.Err(), context.DeadlineExceeded))
		return nil, status.FromContextError(ctx.Err()).Err()
	}
}

// ping asks for nothing but a receipt, which measures the distance. It does nothing on nil, or on a line that is in use.
func (l *line) ping() {
	if l == nil {
		return
	}
	l.mu.Lock()
	if !l.broken && len(l.sent)+len(l.unsent) == 0 {
		l.unsent = append(l.unsent, new(api.Question))
	}
	l.flushAndUnlock()
}

// flushAndUnlock sends what is due. So little is ever without a receipt that the write does not wait.
func (l *line) flushAndUnlock() {
	const mostAtOnce = 32 << 10
	for !l.writing && len(l.unsent) > 0 && len(l.sent) <= min(int(time.Duration(l.distance.Load())/longestHold), 64) {
		if issued := l.issued.Load(); issued != l.shown {
			l.unsent[0].Issued, l.shown = issued, issued
		}
		n := 0
		for l.out = l.out[:0]; n == 0 || !l.unsent[n-1].Last; n++ {
			l.unsent[n].Last = n+1 == len(l.unsent) || len(l.out) > mostAtOnce
			l.out = api.AppendFrame(l.out, l.unsent[n])
		}
		l.unsent, l.sent, l.writing = slices.Delete(l.unsent, 0, n), append(l.sent, time.Now()), true
		l.mu.Unlock()
		_ = l.conn.SetWriteDeadline(time.Now().Add(time.Second))
		if _, err := l.conn.Write(l.out); err != nil {
			l.hangUp()
		}
		l.mu.Lock()
		l.writing = false
	}
	l.mu.Unlock()
}

func (l *line) hear(answer *api.Answer) {
	l.mu.Lock()
	l.heard++
	if answered := l.waiting[answer.Id]; answered != nil {
		answered <- answer
		delete(l.waiting, answer.Id)
	} else if answer.Id == 0 && len(l.sent) > 0 {
		if took, least := int64(max(time.Since(l.sent[0]), 1)), l.distance.Load(); least == 0 || took < least {
			l.distance.Store(took)
		}
		l.sent = slices.Delete(l.sent, 0, 1)
	}
	l.flushAndUnlock()
}

// withdraw also gives up a line that has long been silent.
func (l *line) withdraw(q *api.Question, heard int, timedOut bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.waiting, q.Id)
	l.unsent = slices.DeleteFunc(l.unsent, func(other *api.Question) bool { return other == q })
	if timedOut && l.heard == heard && len(l.sent) > 0 && time.Since(l.sent[0]) > time.Second {
		l.hangUp()
	}
}

// hangUp goes under any TLS, which would wait to say goodbye.
func (l *line) hangUp() {
	if secured, ok := l.conn.(*tls.Conn); ok {
		_ = secured.NetConn().Close()
	} else {
		_ = l.conn.Close()
	}
}

func (l *line) fail() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, answered := range l.waiting {
		close(answered)
	}
	l.broken, l.waiting, l.unsent = true, nil, nil
}

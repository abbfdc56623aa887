package nodetest

import (
	"bufio"
	"crypto/tls"
	"net"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// A Line is what api/line.proto describes, without the SDK's manners.
type Line struct {
	net.Conn
	in *bufio.Reader
}

// Line says hello to a node, in the clear if config is nil. It fails if the node hangs up.
func (c *Cluster) Line(node int, hello *api.Hello, config *tls.Config) (*Line, error) {
	conn, err := net.Dial("tcp", c.configs[node].Addr)
	if err != nil {
		return nil, err
	} else if config != nil {
		conn = tls.Client(conn, config)
	}
	_ = conn.SetDeadline(time.Now().Add(time.Minute))
	l := &Line{conn, bufio.NewReader(conn)}
	if _, err = conn.Write(api.AppendFrame([]byte(api.LineOpening), hello)); err == nil {
		_, err = l.Hear()
	}
	if err != nil {
		_ = conn.Close()
	}
	return l, err
}

// Hear returns the next answer or receipt.
func (l *Line) Hear() (*api.Answer, error) {
	frame, err := api.ReadFrame(l.in, nil, workspace.MaxRequestBytes)
	if err != nil {
		return nil, err
	}
	answer := new(api.Answer)
	return answer, answer.UnmarshalVT(frame)
}

// Ask sends one question, and waits for its answer. A refusal is an error.
func (l *Line) Ask(q *api.Question) (answer *api.Answer, err error) {
	q.Id, q.Last = 1, true
	for _, err = l.Write(api.AppendFrame(nil, q)); err == nil && answer.GetId() == 0; {
		answer, err = l.Hear()
	}
	if answer.GetError() != nil {
		return nil, api.ToError(answer.Error)
	}
	return answer, err
}

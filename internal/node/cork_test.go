package node

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

type countedWrites struct {
	net.Conn
	n atomic.Int32
}

func (c *countedWrites) Write(b []byte) (int, error) {
	c.n.Add(1)
	return c.Conn.Write(b)
}

func TestACorkedWriteIsOneCallAndCloseBreaksItOff(t *testing.T) {
	lender := httptest.NewTLSServer(nil) // of a certificate
	defer lender.Close()
	near, far := net.Pipe()
	counted := &countedWrites{Conn: near}
	writer := corkedTLS(tls.Client, counted, &tls.Config{InsecureSkipVerify: true})
	reader := tls.Server(far, &tls.Config{Certificates: lender.TLS.Certificates, SessionTicketsDisabled: true})
	sent, got := make([]byte, 300<<10), make([]byte, 300<<10)
	rand.Read(sent)

	calls, broken := make(chan int32), make(chan error)
	go func() {
		_ = writer.Handshake()
		counted.n.Store(0)
		_, _ = writer.Write(sent)
		calls <- counted.n.Load()
		_, err := writer.Write(sent)
		broken <- err
	}()
	if _, err := io.ReadFull(reader, got); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("other bytes arrived: %v", err)
	}
	if n := <-calls; n != 2 {
		t.Errorf("300 KiB took %d calls", n)
	}
	_, _ = far.Read(got[:1]) // the second write is under way, and gets no further
	_ = writer.Close()
	if <-broken == nil {
		t.Error("a write that was broken off succeeded")
	}
}

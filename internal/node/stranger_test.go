package node_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-works/mews/internal/verify/nodetest"
)

func TestAStrangerCanMakeANodeHoldLittle(t *testing.T) {
	t.Parallel()
	c := nodetest.Start(t, nodetest.Options{Nodes: 1, Secure: true})
	send := func(data []byte) net.Conn {
		conn, err := net.Dial("tcp", c.Addrs()[0])
		must(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		_, _ = conn.Write(data) // the node may have hung up already
		return conn
	}
	response, err := http.ReadResponse(bufio.NewReader(send(fmt.Append(nil, "GET /healthz HTTP/1.1\r\nHost: n1\r\n", strings.Repeat("a:\n", 5000), "\r\n"))), nil)
	must(t, err)
	if _ = response.Body.Close(); response.StatusCode != http.StatusRequestHeaderFieldsTooLarge {
		t.Errorf("5,000 headers got %s", response.Status)
	}

	// This is the whole of a hello of 48 KiB. A node that reads it all answers that it is malformed.
	record := append([]byte{0x16, 3, 1, 0x40, 0}, make([]byte, 16<<10)...)
	hello := bytes.Repeat(record, 3)
	copy(hello[5:], []byte{1, 0, 0xbf, 0xfc})
	if answer, err := io.ReadAll(send(hello)); len(answer) > 0 || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("a long handshake got %x, %v", answer, err)
	}
}

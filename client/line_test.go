package client

import (
	"bufio"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/workspace"
)

// lineAt is a line that has been measured once, to a node whose receipts take so long.
func lineAt(t *testing.T, c *Client, measured, actual time.Duration) *line {
	ours, theirs := net.Pipe()
	t.Cleanup(func() { _ = ours.Close() })
	l := &line{conn: ours, issued: &c.issued}
	l.distance.Store(int64(measured))
	go func() {
		for in := bufio.NewReader(theirs); ; {
			if _, err := api.ReadFrame(in, nil, 1<<10); err != nil {
				return
			}
			time.AfterFunc(actual, func() { l.hear(new(api.Answer)) })
		}
	}()
	return l
}

func TestALeaderIsPassedOverOnlyIfItStaysDistant(t *testing.T) {
	const leader, follower, near, far = 0, 1, 100 * time.Microsecond, 5 * time.Millisecond
	for actual, want := range map[time.Duration]int{near: leader, far: follower} {
		synctest.Test(t, func(t *testing.T) {
			c := &Client{nodes: []*node{{}, {}}}
			c.paths.byDir = map[workspace.Path][]int{workspace.Root: {leader, follower}}
			c.nodes[leader].line.Store(lineAt(t, c, far, actual))
			c.nodes[follower].line.Store(lineAt(t, c, near, near))
			for range 100 * remeasureOneIn {
				c.steer(&c.paths, "dir")
				time.Sleep(time.Millisecond)
			}
			time.Sleep(far)
			if at, _ := c.steer(&c.paths, "dir"); at != want {
				t.Errorf("with the leader %v away, reads go to node %d", actual, at)
			}
		})
	}
}

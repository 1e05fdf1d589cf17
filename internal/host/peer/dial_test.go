package peer

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"headroom/internal/core/plan"
)

func TestAProxyThatSwallowsOneConnectionIsDialledAgainWithoutWaitingForIt(t *testing.T) {
	c := newCluster(t, 0)
	near, far := listen(), listen()
	c.plan.Nodes = []plan.Node{{PeerAddr: near.Addr().String()}, {PeerAddr: far.Addr().String()}}
	sender := c.start(0, c.plan, near)
	go func() { _, _ = sender.Call(t.Context(), 1, []byte("hello")) }()
	swallowed := must(far.Accept())
	defer swallowed.Close()
	reach(t, sender, 1, c.start(1, c.plan, far))
	if !isOpen(swallowed) {
		t.Error("the link was made only once the first handshake had timed out")
	}
}

func isOpen(c net.Conn) bool {
	_ = c.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
	_, err := io.Copy(io.Discard, c)
	return errors.Is(err, os.ErrDeadlineExceeded)
}

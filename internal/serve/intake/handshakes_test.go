package intake

import (
	"testing"
	"time"
)

// Otherwise a storm would move from the kernel's queue into the edge, and evict the connections that are in use.
func TestNoConnectionIsAcceptedWhileHandshakesWait(t *testing.T) {
	l, dial := listen(t, 8)
	dial()
	waiting := must(l.Accept())
	defer waiting.Close()

	l.shaking.Enter() // This stands for a handshake that has yet to get its turn.
	close(waiting.evicted)
	if waiting.AwaitHandshake() == nil {
		t.Error("an evicted connection may go on without a turn")
	}
	dial()
	accepted := make(chan *Conn)
	go func() { accepted <- must(l.Accept()) }()
	select {
	case <-accepted:
		t.Fatal("a connection went ahead of a handshake")
	case <-time.After(50 * time.Millisecond):
	}
	l.shaking.Leave()
	c := <-accepted
	defer c.Close()
	if err := c.AwaitHandshake(); err != nil {
		t.Error(err)
	}
}

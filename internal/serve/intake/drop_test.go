package intake

import (
	"log/slog"
	"net"
	"testing"
)

func TestDroppedAreTheOpenAndTheQueuedConnections(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	check(err)
	dial := func() net.Conn {
		conn, err := net.Dial("tcp", inner.Addr().String())
		check(err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	l, err := Listen(inner, 8, partyAmong(0), nil, slog.New(slog.DiscardHandler))
	check(err)
	defer l.Close()
	dial()
	dial()
	open, err := l.Accept()
	check(err)
	check(l.DropAll())
	later := dial()
	next, err := l.Accept()
	check(err)
	defer next.Close()
	if !open.Dropped() || next.Dropped() || next.RemoteAddr().String() != later.LocalAddr().String() {
		t.Errorf("the open one is dropped: %v; the next is from %v, for %v, and dropped: %v", open.Dropped(), next.RemoteAddr(), later.LocalAddr(), next.Dropped())
	}
}

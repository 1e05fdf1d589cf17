package daemon

import (
	"log/slog"
	"net"
	"testing"
)

func TestAnAddressThatCannotBeHadYetIsTriedAgain(t *testing.T) {
	l, err := listen("", "127.0.0.1:0", slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	_, port, _ := net.SplitHostPort(l.Addr().String())
	moved := net.JoinHostPort("127.0.0.2", port)
	obstacle, err := net.Listen("tcp", moved)
	if err != nil {
		t.Fatal(err)
	}
	if l.follow(moved) == nil {
		t.Fatal("it listens at an address that is taken")
	}
	if err := obstacle.Close(); err != nil {
		t.Fatal(err)
	}
	if err := l.follow(moved); err != nil || len(l.sockets) != 2 {
		t.Errorf("a second try gives %v, and %d sockets", err, len(l.sockets))
	}
}

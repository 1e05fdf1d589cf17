package daemon

import (
	"log/slog"
	"net"
	"testing"
)

func TestAListenerFollowsItsAddressAndKeepsTheOld(t *testing.T) {
	l, err := listen("", "127.0.0.1:0", slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	_, port, _ := net.SplitHostPort(l.Addr().String())
	moved := net.JoinHostPort("127.0.0.2", port)
	if err := l.follow(moved); err != nil {
		t.Fatal(err)
	}
	for _, address := range []string{moved, l.Addr().String()} {
		out, err := net.Dial("tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		defer out.Close()
		in, err := l.Accept()
		if err != nil || in.LocalAddr().String() != address {
			t.Fatalf("a call to %s was accepted as %v, %v", address, in, err)
		}
		defer in.Close()
	}
}

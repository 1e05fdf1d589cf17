package daemon

import (
	"log/slog"
	"net"
	"runtime"
	"syscall"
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

func TestAListenerWithoutTLSStaysOnLoopback(t *testing.T) {
	l, err := listen("", "127.0.0.1:0", slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	l.plain = true
	// The first is on no machine, and the second is a name. Each would be served on every interface.
	for _, address := range []string{"192.0.2.1:0", "edge.example:0"} {
		if err := l.follow(address); err == nil || len(l.sockets) != 1 {
			t.Errorf("following %s gives %v, and %d sockets", address, err, len(l.sockets))
		}
	}
}

func TestALoopbackAddressThatIsMissingIsNotWidened(t *testing.T) {
	done := make(chan error)
	go func() {
		runtime.LockOSThread() // The thread ends with the goroutine, and its namespace with it.
		if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
			done <- err
			return
		}
		socket, err := listenAs("[::1]:0", bindAlone) // Loopback is down in a new namespace.
		if err == nil {
			defer socket.Close()
			t.Errorf("it listens on %v", socket.Addr())
		}
		done <- nil
	}()
	if err := <-done; err != nil {
		t.Skip("a network namespace needs root:", err)
	}
}

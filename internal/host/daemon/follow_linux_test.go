package daemon

import (
	"errors"
	"log/slog"
	"net"
	"os/exec"
	"runtime"
	"syscall"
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

// expectAccepted calls a port at some of this machine's addresses.
func expectAccepted(t *testing.T, l *listener, port string, hosts ...string) {
	t.Helper()
	for _, host := range hosts {
		out, err := net.Dial("tcp", net.JoinHostPort(host, port))
		if err != nil {
			t.Fatal(err)
		}
		in, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(in.Close(), out.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

// alone gives the test's goroutine a network of its own, in which no other test can have a port.
func alone(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the goroutine, and its namespace with it.
	if err := syscall.Unshare(syscall.CLONE_NEWNET); err != nil {
		t.Skip("a network namespace needs root:", err)
	}
	if out, err := exec.Command("ip", "link", "set", "lo", "up").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
}

func TestAListenerWidensOnItsOwnPort(t *testing.T) {
	for _, wide := range []string{"edge.example", "0.0.0.0", "::", "192.0.2.1"} {
		t.Run(wide, func(t *testing.T) {
			alone(t)
			l, err := listen("", "127.0.0.2:7100", slog.Default())
			if err != nil {
				t.Fatal(err)
			}
			defer l.Close()
			for _, host := range []string{"127.0.0.3", wide, "other.example", "127.0.0.4", "192.0.2.2"} {
				if err := l.follow(net.JoinHostPort(host, "7100")); err != nil {
					t.Fatalf("following %s: %v", host, err)
				}
			}
			expectAccepted(t, l, "7100", "127.0.0.2", "127.0.0.3", "127.0.0.9")
		})
	}
}

func TestAListenerThatCannotWidenKeepsItsAddress(t *testing.T) {
	alone(t)
	l, err := listen("", "127.0.0.2:7100", slog.Default())
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	obstacle, err := net.Listen("tcp", "127.0.0.3:7100")
	if err != nil {
		t.Fatal(err)
	}
	defer obstacle.Close()
	if err := l.follow("edge.example:7100"); !errors.Is(err, syscall.EADDRINUSE) {
		t.Fatalf("following gives %v", err)
	}
	expectAccepted(t, l, "7100", "127.0.0.2")
}

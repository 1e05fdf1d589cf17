package peer

import (
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"headroom/internal/core/wire"
)

// tcpPair returns both ends of a connection on which neither sends keep-alives.
func tcpPair(t *testing.T) (dialled, accepted *net.TCPConn) {
	l := listen()
	defer l.Close()
	dialled = must(net.Dial("tcp", l.Addr().String())).(*net.TCPConn)
	accepted = must(l.Accept()).(*net.TCPConn)
	for _, c := range []*net.TCPConn{dialled, accepted} {
		t.Cleanup(func() { _ = c.Close() })
		if err := c.SetKeepAlive(false); err != nil {
			t.Fatal(err)
		}
	}
	return dialled, accepted
}

// cutOff makes the kernel drop all that comes for c without a word, as loopback packets live for fewer hops than this.
func cutOff(t *testing.T, c *net.TCPConn) {
	var set error
	err := must(c.SyscallConn()).Control(func(fd uintptr) { set = unix.SetsockoptInt(int(fd), unix.IPPROTO_IP, unix.IP_MINTTL, 255) })
	if err := errors.Join(err, set); err != nil {
		t.Fatal(err)
	}
}

func TestADialEndsWhenItsHandshakeIsCut(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	far := listen()
	defer far.Close()
	done := make(chan error, 1)
	go func() { done <- c.nodes[0].link(1).connect(t.Context(), far.Addr().String()) }()
	accepted := must(far.Accept()).(*net.TCPConn)
	defer accepted.Close()
	// The whole greeting, one TLS record, is taken, so that the dialler has nothing left to send again.
	var header [5]byte
	must(io.ReadFull(accepted, header[:]))
	must(io.CopyN(io.Discard, accepted, int64(binary.BigEndian.Uint16(header[3:]))))
	cutOff(t, accepted)
	if err := next(t, done); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("the kernel did not see the cut: %v", err)
	}
}

func TestACallerThatIsCutOffGivesUpItsPlace(t *testing.T) {
	t.Parallel()
	n := newCluster(t, 1).nodes[0]
	dialled, accepted := tcpPair(t)
	cutOff(t, dialled)
	if err := n.welcomeAlone(accepted, n.acceptConfig()); !errors.Is(err, syscall.ETIMEDOUT) {
		t.Errorf("the kernel did not see the cut: %v", err)
	}
}

func TestAHandshakeWaitsForASlowProcess(t *testing.T) {
	t.Parallel()
	const slow = deadInHandshake * 3 / 2
	c := newCluster(t, 2)
	far := listen()
	defer far.Close()
	config := c.nodes[1].acceptConfig()
	queue := config.GetConfigForClient
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(slow) // Both ends are in the handshake, and neither has anything to send.
		return queue(hello)
	}
	done := make(chan error, 1)
	go func() { done <- c.nodes[0].link(1).connect(t.Context(), far.Addr().String()) }()
	if err := errors.Join(c.nodes[1].welcomeAlone(must(far.Accept()), config), next(t, done)); err != nil {
		t.Error(err)
	}
}

// With deadAfter in force, one lost probe in a quick series would end a sound connection.
func TestQuickProbesEndWithTheHandshake(t *testing.T) {
	c := newCluster(t, 2)
	c.nodes[0].Send(1, &wire.Ping{})
	next(t, c.nodes[1].arrivals)
	option := func(l *link, level, name int) (value int) {
		l.mu.Lock()
		defer l.mu.Unlock()
		if err := l.conns[0].socket.Control(func(fd uintptr) { value = must(unix.GetsockoptInt(int(fd), level, name)) }); err != nil {
			t.Fatal(err)
		}
		return value
	}
	if option(c.nodes[0].link(1), unix.SOL_SOCKET, unix.SO_KEEPALIVE) != 0 {
		t.Error("the dialler still probes")
	}
	if idle := option(c.nodes[1].link(0), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE); idle != 15 {
		t.Errorf("the other end probes after %d s", idle)
	}
}

func TestAPeerThatStopsReadingForAWhileKeepsItsConnection(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	sender, paused := c.nodes[0], c.nodes[1]
	reach(t, sender, 1, paused)
	for len(paused.arrivals) < cap(paused.arrivals) { // It stops reading once nobody takes its messages.
		paused.arrivals <- arrival{}
	}
	sender.Send(1, &wire.Ping{})
	sender.Send(1, &wire.Raft{Snapshot: &wire.RaftSnapshot{State: make([]byte, wire.MaxBytes/2)}})
	select {
	case <-sender.hangUps:
		t.Fatal("the connection was dropped")
	case <-time.After(3 * deadAfter):
	}
	for arrived := false; !arrived; {
		_, arrived = next(t, paused.arrivals).message.(*wire.Raft)
	}
}

func TestAConnectionThatIsCutIsDropped(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 2)
	far := listen()
	defer far.Close()
	done := make(chan error, 1)
	go func() { done <- c.nodes[0].link(1).connect(t.Context(), far.Addr().String()) }()
	accepted := must(far.Accept()).(*net.TCPConn)
	if err := errors.Join(c.nodes[1].welcomeAlone(accepted, c.nodes[1].acceptConfig()), next(t, done)); err != nil {
		t.Fatal(err)
	}
	cutOff(t, accepted)
	cut := c.nodes[0].link(1).conns[0]
	c.nodes[0].Send(1, &wire.Raft{Snapshot: &wire.RaftSnapshot{State: make([]byte, 1<<20)}})
	await(t, "the kernel saw the cut", func() bool {
		cut.pulse.heard.Store(true) // Otherwise it would be closed as stalled.
		return len(c.nodes[0].hangUps) > 0
	})
}

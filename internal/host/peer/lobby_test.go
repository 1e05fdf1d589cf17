package peer

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

// mute sends a handshake's first message, and reads no answer.
type mute struct{ net.Conn }

func (mute) Read([]byte) (int, error) { return 0, io.EOF }

func sayHello(c net.Conn) { _ = tls.Client(mute{c}, &tls.Config{ServerName: "any"}).Handshake() }

func TestStrangersWhoStallMakeWayForAPeer(t *testing.T) {
	for name, begin := range map[string]func(net.Conn){
		"silent":          func(net.Conn) {},
		"after one byte":  func(c net.Conn) { must(c.Write([]byte{22})) },
		"after its hello": sayHello,
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1)
			dial := func() net.Conn {
				conn := must(net.Dial("tcp", c.plan.Nodes[0].PeerAddr))
				t.Cleanup(func() { _ = conn.Close() })
				return conn
			}
			timeUp := time.Now().Add(handshakeTimeout) // No stranger's time is up before.
			for range maxHandshakes + 10 {
				begin(dial())
			}
			peer := tls.Client(dial(), c.identity(1).DialConfig(0))
			if err := errors.Join(peer.SetDeadline(timeUp), peer.Handshake()); err != nil {
				t.Error(err)
			}
		})
	}
}

func (n *testNode) welcomeAlone(raw net.Conn, config *tls.Config) error {
	return n.welcome(raw, new(lobby).enter(raw), config)
}

// Each lobby full of them costs a second, and the kernel's queue has room for sixteen.
func TestKnownIssueStrangersWhoStallAtANodesAddressDelayAPeer(t *testing.T) {
	const lobbies = 2
	c, began := newCluster(t, 1), time.Now()
	for range lobbies * maxHandshakes {
		conn := must(net.Dial("tcp", c.plan.Nodes[0].PeerAddr))
		t.Cleanup(func() { _ = conn.Close() })
		sayHello(conn)
	}
	peer := must(tls.Dial("tcp", c.plan.Nodes[0].PeerAddr, c.identity(1).DialConfig(0)))
	defer peer.Close()
	if took := time.Since(began); took < lobbies*time.Second {
		t.Errorf("the issue has gone: the peer waited for %v", took)
	}
}

package peer

import (
	"crypto/tls"
	"net"
	"testing"
)

// Only Linux has more than one address on loopback.
func TestStrangersWhoHaveStalledQueueAheadOfNoPeer(t *testing.T) {
	c, elsewhere := newCluster(t, 1), net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	var strangers []net.Conn
	for range 4 * maxHandshakes {
		conn := must(elsewhere.Dial("tcp", c.plan.Nodes[0].PeerAddr))
		t.Cleanup(func() { _ = conn.Close() })
		sayHello(conn)
		strangers = append(strangers, conn)
	}
	peer := must(tls.Dial("tcp", c.plan.Nodes[0].PeerAddr, c.identity(1).DialConfig(0)))
	defer peer.Close()
	answered := 0
	for _, conn := range strangers {
		n, _ := conn.Read(make([]byte, 1))
		answered += n
	}
	if answered > 2*maxHandshakes {
		t.Errorf("%d strangers had their turn before the peer", answered)
	}
}

package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"headroom/internal/host/pki"
	"headroom/internal/host/socket"
)

const (
	// A node that refuses is dialled again after a pause that doubles from the first to the last.
	firstRedial = 25 * time.Millisecond
	redialEvery = 400 * time.Millisecond

	// The long limits are for a busy start, when a node may be sent a thousand handshakes at once.
	// Giving up sooner would only put the same work at the back of its queue.
	connectTimeout   = 10 * time.Second
	handshakeTimeout = 30 * time.Second

	// A connection is dead once the other machine's kernel has acknowledged nothing for this long.
	// A process that is merely slow or paused does not count: see window.go.
	deadInHandshake = 5 * time.Second
	deadAfter       = 1500 * time.Millisecond

	// An end that waits in a handshake has nothing to be acknowledged, so its kernel asks this often.
	probeEvery = time.Second

	// fromNeighbour is offered beside the protocol, and never chosen. It asks for rankNeighbour.
	fromNeighbour = "headroom-neighbour"
)

func (t *Transport) acceptConfig() *tls.Config {
	config := t.identity.AcceptConfig()
	config.NextProtos, config.GetConfigForClient = t.protocols(), t.queueCaller
	return config
}

func (t *Transport) accept(l net.Listener) {
	var strangers lobby
	var listed nodeSources
	for {
		raw, err := l.Accept()
		if err != nil {
			if !t.sleep(firstRedial) {
				return
			}
			t.complain("cannot accept peers", "error", err)
			continue
		}
		t.arrivals.Wait()
		if from := sourceOfCaller(raw); strangers.shuns(from) && !listed.has(t.plan.Load(), from) {
			_ = raw.Close() // It has been promised nothing.
			continue
		}
		v := strangers.enter(raw)
		for ; v == nil; v = strangers.enter(raw) {
			time.Sleep(lookForRoomEvery) // A stop ends every handshake, and so this wait.
		}
		go func() {
			defer v.leave()
			if err := t.welcome(raw, v, t.acceptConfig()); err != nil {
				if !errors.Is(err, io.EOF) { // An EOF is a port check, or a dial that lost its race.
					t.refuse(raw, err)
				}
				_ = raw.Close()
			}
		}()
	}
}

// queueCaller holds back a handshake whose first message has been read, before any of its arithmetic.
// Anyone can claim to be a neighbour, and gains only a place in the queue.
func (t *Transport) queueCaller(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	paced := hello.Conn.(*pacedConn) //nolint:forcetypeassert // handshake passes nothing else
	paced.offered = hello.SupportedProtos
	paced.visitor.greeted()
	r := rankCaller
	if slices.Contains(hello.SupportedProtos, fromNeighbour) {
		r = rankNeighbour
	}
	t.queue.wait(r)
	paced.slicer = t.handshakes
	return nil, nil //nolint:nilnil // crypto/tls then keeps its configuration
}

func (t *Transport) welcome(raw net.Conn, v *visitor, config *tls.Config) error {
	c, err := t.handshake(raw, v, config, nil, handshakeTimeout)
	if err != nil {
		return err
	}
	id, err := pki.NodeOf(c.tls.ConnectionState().PeerCertificates[0])
	if err != nil {
		return err
	}
	if t.isRetired(id) {
		turnAway(c)
		return fmt.Errorf("%s is retired", t.plan.Load().Nodes[id].Name)
	}
	v.proved()
	r := roleMain
	if c.isLane {
		r = roleLaneIn
	}
	t.linkFor(id, r).adopt(c)
	return nil
}

// pacedConn waits for a time slice before each step of a handshake.
type pacedConn struct {
	*socket.Conn
	slicer  *socket.Slicer // The slicer is nil before a caller is queued, and once the handshake is done.
	visitor *visitor       // This is set while a caller is in its handshake.
	offered []string       // A caller offered these protocols.
	spool   *socket.Spool  // If this is set, all writes go through it.
}

func (c *pacedConn) Write(b []byte) (int, error) {
	if c.spool != nil {
		return c.spool.Write(b)
	}
	return c.Conn.Write(b)
}

func (c *pacedConn) Read(b []byte) (n int, err error) {
	if c.visitor != nil {
		n, err = c.visitor.read(c.Conn, b)
	} else {
		n, err = c.Conn.Read(b)
	}
	if n > 0 && c.slicer != nil {
		c.slicer.Wait()
	}
	return n, err
}

// handshake takes a TCP connection, which this end has dialled unless it is a visitor's. slicer may be nil.
func (t *Transport) handshake(raw net.Conn, v *visitor, config *tls.Config, slicer *socket.Slicer, patience time.Duration) (*conn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, patience)
	defer cancel()
	tcp := raw.(*net.TCPConn) //nolint:forcetypeassert // peers use nothing else
	quiet, err := socket.Wrap(tcp)
	if err != nil {
		return nil, err
	}
	paced, dialled := &pacedConn{Conn: quiet, slicer: slicer, visitor: v}, v == nil
	side := tls.Server
	if dialled {
		side = tls.Client
	}
	secure := side(paced, config)
	tune(quiet, deadInHandshake)
	_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: probeEvery, Interval: probeEvery, Count: int(deadInHandshake/probeEvery) - 1})
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, t.explainRefusal(err, paced.offered)
	}
	if !t.speaks(secure.ConnectionState().NegotiatedProtocol) {
		return nil, errors.New("it does not speak the peer protocol")
	}
	// From here on messages find a dead connection. The accepting end keeps package net's rare probes.
	_ = tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: !dialled})
	tune(quiet, deadAfter)
	paced.slicer, paced.visitor = nil, nil
	if slices.Contains(config.NextProtos, asLane) {
		_ = quiet.Control(func(fd uintptr) { resendSoon(int(fd)) })
	}
	// One end of a lane is written within a step of its node. The other is read within one, and TLS may write as it reads.
	isLane := slices.Contains(config.NextProtos, asLane) || slices.Contains(paced.offered, asLane)
	if isLane || t.mayBePartner(secure) {
		paced.spool = socket.NewSpool(quiet)
	}
	return &conn{tls: secure, socket: quiet, spool: paced.spool, isLane: isLane, dialled: dialled, in: newInbox(secure)}, nil
}

// mayBePartner is also true of a node beyond the plan, since a new standby may call before its edge has heard of it.
func (t *Transport) mayBePartner(c *tls.Conn) bool {
	id, err := pki.NodeOf(c.ConnectionState().PeerCertificates[0])
	return err == nil && (t.isPartner(id) || int(id) >= len(t.plan.Load().Nodes))
}

// tune sets the options that only make failures quicker to see, so it reports no error.
func tune(c *socket.Conn, dead time.Duration) {
	_ = c.Control(func(fd uintptr) { setSocketOptions(int(fd), dead) })
}

func (t *Transport) refuse(c net.Conn, why error) {
	t.complain("turned a peer away", "from", c.RemoteAddr().String(), "error", why)
}

// complain logs at most a line a second, since whoever can reach the port can cause one.
func (t *Transport) complain(message string, args ...any) {
	if now := time.Now().Unix(); t.lastComplaint.Swap(now) != now && t.ctx.Err() == nil {
		t.log.Warn(message, args...)
	}
}

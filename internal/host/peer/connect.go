package peer

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"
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
	// A process that is merely slow or paused does not count.
	deadInHandshake = 5 * time.Second
	deadAfter       = 1500 * time.Millisecond

	// maxHandshakes bounds the memory that strangers can take. The rest wait in the kernel.
	maxHandshakes = 256

	// fromNeighbour is offered beside the protocol, and never chosen. It asks for rankNeighbour.
	fromNeighbour = "headroom-neighbour"
)

func (t *Transport) acceptConfig() *tls.Config {
	config := t.identity.AcceptConfig()
	config.NextProtos, config.GetConfigForClient = []string{protocol}, t.queueCaller
	return config
}

func (t *Transport) accept(l net.Listener) {
	config := t.acceptConfig()
	slots := make(chan struct{}, maxHandshakes)
	for {
		slots <- struct{}{}
		raw, err := l.Accept()
		if err != nil {
			<-slots
			if !t.sleep(firstRedial) {
				return
			}
			t.complain("cannot accept peers", "error", err)
			continue
		}
		t.arrivals.Wait()
		go func() {
			defer func() { <-slots }()
			if err := t.welcome(raw, config); err != nil {
				if !errors.Is(err, io.EOF) { // a port check, or a dial that lost its race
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
	r := rankCaller
	if slices.Contains(hello.SupportedProtos, fromNeighbour) {
		r = rankNeighbour
	}
	t.lobby.wait(r)
	paced.turns = t.handshakes
	return nil, nil //nolint:nilnil // crypto/tls then keeps its configuration
}

func (t *Transport) welcome(raw net.Conn, config *tls.Config) error {
	c, err := t.handshake(raw, tls.Server, config, nil)
	if err != nil {
		return err
	}
	id, err := pki.NodeOf(c.tls.ConnectionState().PeerCertificates[0])
	if err != nil {
		return err
	}
	if t.isRetired(id) {
		return fmt.Errorf("%s is retired", t.plan.Load().Nodes[id].Name)
	}
	t.link(id).adopt(c)
	return nil
}

// pacedConn waits for a turn before each step of a handshake.
type pacedConn struct {
	*socket.Conn
	turns   *socket.Turns // nil before a caller is queued, and once the handshake is done
	offered []string      // the protocols that a caller offered
}

func (c *pacedConn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 && c.turns != nil {
		c.turns.Wait()
	}
	return n, err
}

// handshake takes a TCP connection. side is tls.Client or tls.Server. turns may be nil.
func (t *Transport) handshake(raw net.Conn, side func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config, turns *socket.Turns) (*conn, error) {
	ctx, cancel := context.WithTimeout(t.ctx, handshakeTimeout)
	defer cancel()
	quiet, err := socket.Wrap(raw.(*net.TCPConn)) //nolint:forcetypeassert // peers use nothing else
	if err != nil {
		return nil, err
	}
	paced := &pacedConn{Conn: quiet, turns: turns}
	secure := side(paced, config)
	tune(quiet, deadInHandshake)
	if err := secure.HandshakeContext(ctx); err != nil {
		return nil, explainRefusal(err, paced.offered)
	}
	if secure.ConnectionState().NegotiatedProtocol != protocol {
		return nil, errors.New("it does not speak " + protocol)
	}
	tune(quiet, deadAfter)
	paced.turns = nil
	return &conn{tls: secure, socket: quiet, in: newInbox(secure)}, nil
}

// errOtherRelease is why two nodes with different peer protocols do not connect.
var errOtherRelease = errors.New("it runs a release with another peer protocol than " + protocol +
	"; stop every edge and start them all on one release")

// explainRefusal names the cause of a handshake that failed because the two ends share no protocol.
func explainRefusal(err error, offered []string) error {
	const noApplicationProtocol = tls.AlertError(120) // RFC 7301; crypto/tls exposes a received alert only as text
	var remote *net.OpError
	refused := errors.As(err, &remote) && remote.Err.Error() == noApplicationProtocol.Error()
	if refused || slices.ContainsFunc(offered, func(p string) bool { return strings.HasPrefix(p, protocolFamily) }) && !slices.Contains(offered, protocol) {
		return errOtherRelease
	}
	return err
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

// dial makes one attempt to connect. It gives way if the other node connects first, even while it waits
// for its turn: the messages behind it must not wait for a dial that is no longer needed.
func (l *link) dial() {
	if time.Since(l.lastDial) > staleAfter {
		l.dialPause = 0
	}
	select {
	case <-l.connected:
		return
	case <-l.t.ctx.Done():
		return
	case <-time.After(l.dialPause - time.Since(l.lastDial)):
	}
	l.lastDial, l.dialPause = time.Now(), min(max(2*l.dialPause, firstRedial), redialEvery)

	book := l.t.addresses.Load()
	addresses := book.of(l.peer)
	if len(addresses) == 0 {
		l.t.calls.fail(l.peer, errors.New("its address is not known yet"))
		return
	}
	done := make(chan error, len(addresses))
	ctx, cancel := context.WithTimeout(l.t.ctx, connectTimeout)
	defer cancel()
	for _, address := range addresses {
		go func() { done <- l.connect(ctx, address) }()
	}
	for failures := []error(nil); ; {
		select {
		case <-l.connected:
			return
		case <-book.replaced:
			if book = l.t.addresses.Load(); !slices.Equal(book.of(l.peer), addresses) {
				l.dialPause = 0
				return
			}
		case err := <-done:
			if err == nil || l.t.ctx.Err() != nil {
				return
			}
			if failures = append(failures, err); len(failures) == len(addresses) {
				l.dialFailed(errors.Join(failures...))
				return
			}
		}
	}
}

func (l *link) dialFailed(err error) {
	l.t.calls.fail(l.peer, err)
	if errors.Is(err, syscall.ECONNREFUSED) && l.raft.Load() {
		l.reportHangUp()
	}
	level := slog.LevelInfo
	if errors.Is(err, errOtherRelease) {
		level = slog.LevelWarn
	}
	// A node that was down may come back on another release, which deserves a line of its own.
	if l.down.Swap(true) && level == l.loggedAt {
		return
	}
	l.loggedAt = level
	l.t.log.Log(l.t.ctx, level, "cannot reach a peer", "peer", l.t.name(l.peer), "error", err)
}

// awaitTurn holds back a step of dialling.
func (l *link) awaitTurn(r rank) {
	switch {
	case l.raft.Load():
	case l.t.isNeighbour(l.peer):
		l.t.lobby.wait(rankNeighbour)
	case l.own.Load():
		l.t.lobby.wait(rankOwn)
	default:
		l.t.lobby.wait(r)
	}
}

// connect heeds ctx only until the handshake begins. The other end may start to use a connection before
// this end has finished the handshake, so one that has begun is seen through.
func (l *link) connect(ctx context.Context, address string) error {
	if l.awaitTurn(rankDial); ctx.Err() != nil {
		return ctx.Err()
	}
	raw, err := dialEagerly(ctx, address, func() { l.awaitTurn(rankDial) })
	if err != nil {
		return err
	}
	if l.awaitTurn(rankGreeting); ctx.Err() != nil {
		return errors.Join(ctx.Err(), raw.Close())
	}
	config := l.t.identity.DialConfig(l.peer)
	config.NextProtos = []string{protocol}
	if l.raft.Load() || l.t.isNeighbour(l.peer) {
		config.NextProtos = append(config.NextProtos, fromNeighbour)
	}
	turns := l.t.handshakes
	if l.raft.Load() {
		turns = nil
	}
	c, err := l.t.handshake(raw, tls.Client, config, turns)
	if err != nil {
		_ = raw.Close()
		return err
	}
	c.dialled = true
	l.adopt(c)
	return nil
}

// dialEagerly runs one patient attempt, which gets through a slow network, and beside it a
// series of short ones, which see a healed partition sooner than the kernel's back-off would.
func dialEagerly(ctx context.Context, address string, awaitTurn func()) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		conn net.Conn
		err  error
	}
	results := make(chan result)
	attempt := func(patience time.Duration, last bool) {
		c, err := (&net.Dialer{Timeout: patience, KeepAlive: -1}).DialContext(ctx, "tcp", address)
		if err != nil && !last {
			return
		}
		select {
		case results <- result{c, err}:
		case <-ctx.Done():
			if c != nil {
				_ = c.Close()
			}
		}
	}
	go attempt(0, true)
	tick := time.NewTicker(redialEvery)
	defer tick.Stop()
	for {
		select {
		case r := <-results:
			return r.conn, r.err
		case <-ctx.Done():
			return nil, fmt.Errorf("no answer from %s: %w", address, ctx.Err())
		case <-tick.C:
			go func() {
				awaitTurn() // peers that died together are dialled together
				attempt(redialEvery, false)
			}()
		}
	}
}

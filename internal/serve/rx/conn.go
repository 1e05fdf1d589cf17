package rx

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam/avp"

	"headroom/internal/serve/diameter"
)

const (
	maxMessageBytes = 64 << 10

	tick         = time.Second
	greetingTime = 10 * time.Second
	farewellTime = time.Second
	// A gateway that is stopping looks so often for a moment at which all is answered.
	stoppingTick = 5 * time.Millisecond
	// A silent peer is asked after this long, and dropped after three times that. It is Tw of RFC 3539.
	watchdogTime = 30 * time.Second
	// After a longer freeze the peer may have turned to another gateway, and a request that waited in the socket
	// would undo what it has done there since. RFC 3539 lets no watchdog give up this soon.
	longestFreeze = 5 * time.Second
)

var (
	errFrozen     = errors.New("the gateway was frozen, so what it has not read may be out of date")
	errNoGreeting = errors.New("it did not begin with a Capabilities-Exchange-Request")
	errSilent     = errors.New("it did not answer the watchdog")
	errStopping   = errors.New("the gateway is stopping")
	errLeft       = errors.New("it sent a Disconnect-Peer-Request")
)

// conn is one peer's connection.
type conn struct {
	server  *Server
	socket  net.Conn
	stream  net.Conn // This is the socket, or TLS over it.
	from    netip.Addr
	out     outbox
	calls   sync.WaitGroup // These are the requests that are not answered yet.
	pending atomic.Int32   // This is their number.
	life    life
	spoken  atomic.Uint64 // It counts the peer's messages.
	agent   atomic.Bool   // It passes on the messages of other hosts.

	// The exchange of capabilities sets these, before anybody else can see the connection.
	peer        identity
	realm       string
	origin      diameter.AVPs     // This is the gateway's own host and realm.
	certificate *x509.Certificate // This is the peer's, or nil without TLS.

	// Only the reader uses these.
	heard    time.Time
	asked    bool
	stopped  time.Time // This is when it saw that the gateway is stopping.
	leaving  error     // This is why the gateway has taken its leave,
	farewell time.Time // and it reads on until then.
}

// life is closed once nothing more is read from its connection. The zero life is over.
type life chan struct{}

func (l life) goesOn() bool {
	select {
	case <-l:
		return false
	default:
		return l != nil
	}
}

func (c *conn) serve(ctx context.Context) {
	wake := context.AfterFunc(ctx, func() { _ = c.socket.SetReadDeadline(time.Now()) })
	cause := c.read(ctx)
	wake()
	c.server.peers.remove(c)
	close(c.life)
	if c.peer == "" {
		c.server.strangers.Warn("turned an Rx peer away", "from", c.from, "cause", cause)
	} else {
		c.server.config.Log.Info("an Rx peer has gone", "peer", c.peer, "from", c.from, "cause", cause)
	}
	c.calls.Wait()
	c.out.flush()

	if secured, ok := c.stream.(*tls.Conn); ok {
		_ = secured.CloseWrite() // The peer may be gone.
	}
	// Closing with input unread would reset the connection, which can destroy the last answer.
	if tcp, ok := c.socket.(*net.TCPConn); ok {
		_, _ = tcp.CloseWrite(), tcp.SetReadDeadline(time.Now().Add(farewellTime))
		_, _ = io.Copy(io.Discard, tcp)
	}
	_ = c.socket.Close() // Nothing is left to send.
}

// read returns why the connection must end.
func (c *conn) read(ctx context.Context) error {
	time.Sleep(rand.N(greetingSpread))
	if err := c.shakeHands(ctx); err != nil {
		return err
	}
	in := bufio.NewReaderSize(c.stream, maxMessageBytes)
	c.heard = time.Now()
	err := c.socket.SetReadDeadline(c.heard.Add(tick))
	for awake := c.heard; err == nil; {
		m, readErr := c.peek(in)
		now := time.Now()
		if now.Sub(awake) > longestFreeze {
			c.takeLeave(errFrozen, now)
		}
		switch {
		case c.peer == "" && c.leaving != nil:
			err = c.leaving
		case errors.Is(readErr, os.ErrDeadlineExceeded):
			err = c.socket.SetReadDeadline(now.Add(tick))
			err = errors.Join(err, c.keepTime(ctx, now))
		case readErr != nil:
			err = readErr
		default:
			if !c.isOutOfDate(m) {
				c.heard, c.asked = now, false
				c.spoken.Add(1)
				err = c.receive(m)
			}
			_, _ = in.Discard(diameter.HeaderBytes + len(m.Body)) // They are in the buffer.
		}
		awake = now
	}
	return err
}

// peek waits for a whole message, and leaves it in the buffer. After a bad header nobody knows where the next begins.
func (c *conn) peek(in *bufio.Reader) (m diameter.Message, _ error) {
	start, err := in.Peek(diameter.HeaderBytes)
	if err != nil {
		return m, err
	}
	header, version, length := diameter.ReadHeader([diameter.HeaderBytes]byte(start))
	var refused *result
	switch {
	case version != diameter.Version:
		refused = refusal(diameter.UnsupportedVersion, "this is not version 1 of Diameter")
	case length < diameter.HeaderBytes, length > maxMessageBytes, length%4 != 0:
		refused = refusal(diameter.InvalidMessageLength, "a message's length is a multiple of 4 from %d to %d, and not %d", diameter.HeaderBytes, maxMessageBytes, length)
	default:
		frame, err := in.Peek(length)
		return diameter.Message{Header: header, Body: frame[diameter.HeaderBytes:]}, err
	}
	if header.Flags.Has(diameter.Request) {
		c.answer(&envelope{header: header}, refused)
	}
	return m, errors.New(refused.why)
}

// isOutOfDate reports whether a message may have been overtaken during a freeze. Nothing overtakes a termination.
func (c *conn) isOutOfDate(m diameter.Message) bool {
	return errors.Is(c.leaving, errFrozen) && m.Command != diameter.SessionTermination && m.Command != diameter.DisconnectPeer
}

// takeLeave tells the peer to turn to another gateway. The connection is read until it answers, since no peer repeats a termination.
func (c *conn) takeLeave(why error, now time.Time) {
	if c.leaving == nil && c.peer != "" {
		const rebooting = 0
		c.server.peers.remove(c)
		c.out.send(c.baseRequest(diameter.DisconnectPeer, diameter.Number(avp.DisconnectCause, rebooting)))
	}
	c.leaving, c.farewell = why, now.Add(farewellTime)
}

// windDown serves on until all is answered, since the peer hangs up at the farewell. It waits no longer than a request may take.
func (c *conn) windDown(now time.Time) error {
	if c.stopped.IsZero() {
		c.stopped = now
	}
	if c.pending.Load() > 0 && now.Sub(c.stopped) <= patience+stoppingTick {
		return c.socket.SetReadDeadline(now.Add(stoppingTick))
	}
	c.takeLeave(errStopping, now)
	return nil
}

func (c *conn) keepTime(ctx context.Context, now time.Time) error {
	switch quiet := now.Sub(c.heard); {
	case c.leaving != nil && now.Before(c.farewell):
	case c.leaving != nil:
		return c.leaving
	case ctx.Err() != nil && c.peer == "":
		return errStopping
	case ctx.Err() != nil:
		return c.windDown(now)
	case c.peer == "" && quiet >= greetingTime:
		return errNoGreeting
	case quiet >= 3*watchdogTime:
		return errSilent
	case quiet >= watchdogTime && !c.asked:
		c.asked = true
		c.out.send(c.baseRequest(diameter.DeviceWatchdog))
	}
	return nil
}

func (c *conn) baseRequest(command diameter.Command, more ...diameter.AVP) diameter.Message {
	id := c.server.lastID.Add(1)
	header := diameter.Header{Flags: diameter.Request, Command: command, HopByHop: id, EndToEnd: id}
	return diameter.Message{Header: header, Body: slices.Clone(c.origin).With(more...)}
}

func (c *conn) sessionRequest(command diameter.Command, id uint32, k key, realm string, more diameter.AVP) diameter.Message {
	peer, sessionID := k.split()
	header := diameter.Header{Flags: diameter.Request | diameter.Proxiable, Command: command, Application: rxApp, HopByHop: id, EndToEnd: id}
	body := append(diameter.AVPs{}.With(diameter.Text(avp.SessionID, sessionID)), c.origin...)
	return diameter.Message{Header: header, Body: body.With(
		diameter.Text(avp.DestinationRealm, realm), diameter.Text(avp.DestinationHost, string(peer)), diameter.Number(avp.AuthApplicationID, rxApp), more,
	)}
}

func (c *conn) answer(to *envelope, r *result) {
	var more []diameter.AVP
	if to.header.Command == diameter.CapabilitiesExchange {
		more = c.capabilities()
	}
	c.server.metrics.answered(to.header.Command, r.code)
	c.out.send(to.answer(c.origin, r, more...))
}

func (c *conn) refuse(to *envelope, r *result) {
	c.server.refusals.Warn("refused an Rx request", "peer", c.peer, "result", r.code, "cause", r.why)
	c.answer(to, r)
}

// receive takes one message, whose memory is used again once it returns. An error ends the connection.
func (c *conn) receive(m diameter.Message) error {
	switch {
	case c.peer == "":
		return c.exchangeCapabilities(m)
	case m.Flags.Has(diameter.Request):
		return c.receiveRequest(m)
	case m.Command == diameter.DisconnectPeer && c.leaving != nil:
		return c.leaving
	case m.Command == diameter.AbortSession:
		code, _ := m.Body.Number(avp.ResultCode)
		c.server.abortAnswered(c.life, m.HopByHop, diameter.Result(code))
	case m.Command == diameter.ReAuth:
		c.server.reAuthAnswered(c, m)
	}
	return nil // Hearing any other answer was all that the watchdog wanted.
}

// served are the requests of each application.
var served = map[uint32][]diameter.Command{
	baseApp: {diameter.CapabilitiesExchange, diameter.DeviceWatchdog, diameter.DisconnectPeer},
	rxApp:   {diameter.AA, diameter.SessionTermination},
}

func (c *conn) receiveRequest(m diameter.Message) error {
	e, commands := envelopeOf(m), served[m.Application]
	switch refused := malformed(m); {
	case commands == nil:
		c.refuse(e, refusal(diameter.ApplicationUnsupported, "only Rx is served here, which is application %d", rxApp))
	case !slices.Contains(commands, m.Command):
		c.refuse(e, refusal(diameter.CommandUnsupported, "command %d of application %d is not served here", m.Command, m.Application))
	case refused != nil:
		c.refuse(e, refused)
	case m.Command == diameter.DisconnectPeer:
		c.server.peers.remove(c)
		c.calls.Wait() // The peer hangs up once it has the answer.
		c.answer(e, success)
		return errLeft
	case m.Command == diameter.DeviceWatchdog, m.Command == diameter.CapabilitiesExchange: // A connection keeps the name that it began with.
		c.answer(e, success)
	case c.leaving != nil && m.Command == diameter.AA:
		c.answer(e, refusal(diameter.TooBusy, "%v", errStopping))
	default:
		if refused := c.server.begin(c, e, m.Body); refused != nil {
			c.refuse(e, refused)
		}
	}
	return nil
}

func addressOf(a net.Addr) netip.Addr {
	return a.(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
}

package rx

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"sync"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"github.com/fiorix/go-diameter/v4/diam/avp"
	"github.com/fiorix/go-diameter/v4/diam/datatype"
	"github.com/fiorix/go-diameter/v4/diam/dict"
)

const (
	maxMessageBytes = 64 << 10

	tick         = time.Second
	greetingTime = 10 * time.Second
	farewellTime = time.Second
	// A silent peer is asked after this long, and dropped after twice that. It is Tw of RFC 3539.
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

// conn is one peer's connection. The library's own server would take messages of 16 MiB, hang up on a bad AVP
// with no answer, and lose the order of a session's requests.
type conn struct {
	server *Server
	socket net.Conn
	from   netip.Addr
	out    outbox
	calls  sync.WaitGroup // These are the requests that are not answered yet.
	life   life

	// The exchange of capabilities sets these, before anybody else can see the connection.
	peer   identity
	realm  string
	relay  bool
	origin avps // This is the gateway's own host and realm.

	// Only the reader uses these.
	heard    time.Time
	asked    bool
	farewell time.Time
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

	// Closing with input unread would reset the connection, which can destroy the last answer.
	if tcp, ok := c.socket.(*net.TCPConn); ok {
		_, _ = tcp.CloseWrite(), tcp.SetReadDeadline(time.Now().Add(farewellTime))
		_, _ = io.Copy(io.Discard, tcp)
	}
	_ = c.socket.Close() // Nothing is left to send.
}

// read returns why the connection must end.
func (c *conn) read(ctx context.Context) error {
	in := bufio.NewReaderSize(c.socket, maxMessageBytes)
	c.heard = time.Now()
	err := c.socket.SetReadDeadline(c.heard.Add(tick))
	for awake := c.heard; err == nil; {
		frame, readErr := c.peek(in)
		now := time.Now()
		switch {
		case now.Sub(awake) > longestFreeze:
			err = errFrozen
		case errors.Is(readErr, os.ErrDeadlineExceeded):
			err = c.socket.SetReadDeadline(now.Add(tick))
			err = errors.Join(err, c.keepTime(ctx, now))
		case readErr != nil:
			err = readErr
		default:
			c.heard, c.asked = now, false
			err = c.receive(ctx, frame)
			_, _ = in.Discard(len(frame)) // They are in the buffer.
		}
		awake = now
	}
	return err
}

// peek waits for a whole message, and leaves it in the buffer. After a bad header nobody knows where the next begins.
func (c *conn) peek(in *bufio.Reader) ([]byte, error) {
	start, err := in.Peek(diam.HeaderLength)
	if err != nil {
		return nil, err
	}
	var e envelope
	var refused *result
	switch err := e.header.DecodeFromBytes(start); {
	case err != nil:
		return nil, err
	case e.header.Version != 1:
		refused = refusal(diam.UnsupportedVersion, "this is not version 1 of Diameter")
	case e.header.MessageLength > maxMessageBytes, e.header.MessageLength%4 != 0:
		refused = refusal(diam.InvalidMessageLength, "a message's length is a multiple of 4 up to %d, and not %d", maxMessageBytes, e.header.MessageLength)
	default:
		return in.Peek(int(e.header.MessageLength))
	}
	if e.header.CommandFlags&diam.RequestFlag != 0 {
		c.answer(&e, refused)
	}
	return nil, errors.New(refused.why)
}

func (c *conn) keepTime(ctx context.Context, now time.Time) error {
	stopping, quiet := ctx.Err() != nil, now.Sub(c.heard)
	switch {
	case stopping && c.peer != "" && c.farewell.IsZero():
		const rebooting = datatype.Enumerated(0)
		c.server.peers.remove(c)
		c.calls.Wait()
		c.out.send(c.baseRequest(diam.DisconnectPeer, mandatory(avp.DisconnectCause, rebooting)))
		c.farewell = time.Now().Add(farewellTime)
	case stopping && !now.Before(c.farewell):
		return errStopping
	case c.peer == "" && quiet >= greetingTime:
		return errNoGreeting
	case quiet >= 2*watchdogTime:
		return errSilent
	case quiet >= watchdogTime && !c.asked:
		c.asked = true
		c.out.send(c.baseRequest(diam.DeviceWatchdog))
	}
	return nil
}

func (c *conn) baseRequest(command uint32, more ...*diam.AVP) *diam.Message {
	id := c.server.lastID.Add(1)
	header := diam.Header{CommandFlags: diam.RequestFlag, CommandCode: command, HopByHopID: id, EndToEndID: id}
	return message(header, append(append(avps{}, c.origin...), more...))
}

func (c *conn) answer(to *envelope, r *result, more ...*diam.AVP) {
	c.server.metrics.answered(to.header.CommandCode, r.code)
	c.out.send(to.answer(c.origin, r, more...))
}

// receive takes one message. An error ends the connection.
func (c *conn) receive(ctx context.Context, frame []byte) error {
	m, damage := diam.ReadMessage(bytes.NewReader(frame), dict.Default)
	if m == nil {
		return damage
	}
	e, command, isRequest := envelopeOf(m), m.Header.CommandCode, m.Header.CommandFlags&diam.RequestFlag != 0
	switch {
	case c.peer == "" && (command != diam.CapabilitiesExchange || !isRequest):
		return errNoGreeting
	case !isRequest && command == diam.DisconnectPeer:
		return errStopping
	case !isRequest && command == diam.AbortSession:
		code, _ := avps(m.AVP).number(0, avp.ResultCode)
		c.server.abortAnswered(c.life, m.Header.HopByHopID, resultCode(code))
	case !isRequest: // Hearing it was all that the watchdog wanted.
	case m.Header.CommandFlags&diam.ErrorFlag != 0:
		c.refuse(&e, refusal(diam.InvalidHDRBits, "a request has the E bit"))
	case damage != nil:
		c.refuse(&e, refusal(diam.InvalidAVPLenght, "%v", damage))
	case m.Header.ApplicationID == baseApp:
		return c.receiveBase(&e, m.AVP)
	case m.Header.ApplicationID != rxApp:
		c.refuse(&e, refusal(diam.ApplicationUnsupported, "only Rx is served here, which is application %d", rxApp))
	case command != diam.AA && command != diam.SessionTermination:
		c.refuse(&e, refusal(diam.CommandUnsupported, "command %d is not served here", command))
	case ctx.Err() != nil:
		c.answer(&e, refusal(diam.TooBusy, "%v", errStopping))
	default:
		if refused := c.server.begin(c, &e, m.AVP); refused != nil {
			c.refuse(&e, refused)
		}
	}
	return nil
}

func (c *conn) refuse(to *envelope, r *result) {
	c.server.refusals.Warn("refused an Rx request", "peer", c.peer, "result", r.code, "cause", r.why)
	c.answer(to, r)
}

func (c *conn) receiveBase(e *envelope, body avps) error {
	switch e.header.CommandCode {
	case diam.CapabilitiesExchange:
		return c.exchangeCapabilities(e, body)
	case diam.DeviceWatchdog:
		c.answer(e, success)
	case diam.DisconnectPeer:
		c.server.peers.remove(c)
		c.calls.Wait() // The peer hangs up once it has the answer.
		c.answer(e, success)
		return errLeft
	default:
		c.refuse(e, refusal(diam.CommandUnsupported, "command %d of the base protocol is not served here", e.header.CommandCode))
	}
	return nil
}

func addressOf(a net.Addr) netip.Addr {
	return a.(*net.TCPAddr).AddrPort().Addr().Unmap().WithZone("")
}

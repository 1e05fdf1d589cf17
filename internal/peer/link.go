package peer

import (
	"crypto/tls"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

const (
	// maxConns leaves room for both nodes dialling at once, and for connections that died unseen.
	maxConns = 4

	// staleAfter is how long a queue is kept for a node that cannot be dialled. By then the
	// protocol has sent newer messages, if it still cares.
	staleAfter = 2 * time.Second

	maxBatch = 64
)

var errHungUp = errors.New("the connection was lost")

// conn is an authenticated connection. Both ends send on it.
type conn struct {
	tls  *tls.Conn
	used atomic.Bool // since the last sweep
}

// close does not wait to say goodbye, as tls.Conn.Close would.
func (c *conn) close() { _ = c.tls.NetConn().Close() }

// link is all that concerns one other node.
type link struct {
	t         *Transport
	peer      unit.NodeID
	connected chan struct{} // signalled when conns gains one
	down      atomic.Bool   // a dial has failed since then

	mu      sync.Mutex
	conns   []*conn // the last, which is the newest, is sent on
	out     outbox
	pumping bool

	// Only the pump uses these.
	buffer    []byte
	lastConn  *conn
	lastDial  time.Time
	dialPause time.Duration
}

func (l *link) send(p parcel) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.out.put(p) {
		return false
	}
	if !l.pumping {
		l.pumping = true
		go l.pump()
	}
	return true
}

// pump writes until the outbox is empty. What is queued during one write shares the next.
func (l *link) pump() {
	waitingSince := time.Now()
	l.t.traffic.Wait()
	for {
		l.mu.Lock()
		if l.t.ctx.Err() != nil || !l.t.canReach(l.peer) || len(l.conns) == 0 && time.Since(waitingSince) > staleAfter {
			l.discard()
		}
		if l.out.empty() {
			l.pumping, l.buffer = false, keepIfSmall(l.buffer)
			l.mu.Unlock()
			return
		}
		if len(l.conns) == 0 {
			l.mu.Unlock()
			l.dial()
			continue
		}
		c := l.conns[len(l.conns)-1]
		if c != l.lastConn {
			l.lastConn, l.out.offset = c, 0 // the pieces sent so far went another way
		}
		data := l.out.take(l.buffer)
		l.mu.Unlock()

		c.used.Store(true)
		if _, err := c.tls.Write(data); err != nil {
			l.drop(c)
		}
		l.buffer, waitingSince = data[:0], time.Now()
	}
}

// discard empties the outbox. The caller holds l.mu.
func (l *link) discard() {
	for class := range classes {
		l.t.counts[class].dropped.Add(uint64(l.out.inExpress[class] + l.out.inBulk[class]))
	}
	l.out = outbox{}
}

// adopt starts to use a connection whose handshake is done.
func (l *link) adopt(secure *tls.Conn) {
	c := &conn{tls: secure}
	c.used.Store(true)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.t.ctx.Err() != nil || l.t.isRetired(l.peer) {
		c.close()
		return
	}
	if len(l.conns) == maxConns {
		l.conns[0].close()
		l.conns = slices.Delete(l.conns, 0, 1)
	}
	l.conns = append(l.conns, c)
	select {
	case l.connected <- struct{}{}:
	default:
	}
	if l.down.Swap(false) {
		l.t.log.Info("reached a peer again", "peer", l.t.plan.Load().Nodes[l.peer].Name)
	}
	go l.read(c)
}

func (l *link) drop(c *conn) {
	c.close()
	l.mu.Lock()
	l.conns = slices.DeleteFunc(l.conns, func(other *conn) bool { return other == c })
	last := len(l.conns) == 0
	l.mu.Unlock()
	if last {
		l.t.calls.fail(l.peer, errHungUp)
	}
}

// disconnect closes every connection. Their readers then drop them.
func (l *link) disconnect() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.conns {
		c.close()
	}
}

func (l *link) closeIdle() {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, c := range l.conns {
		if !c.used.Swap(false) {
			c.close()
		}
	}
}

func (l *link) connections() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.conns)
}

func (l *link) read(c *conn) {
	defer l.drop(c)
	select {
	case <-l.t.started:
	case <-l.t.ctx.Done():
		return
	}
	in := newInbox(c.tls)
	var batch []wire.Message
	for {
		body, err := in.next()
		c.used.Store(true)
		if body != nil && l.t.canReach(l.peer) {
			batch, err = l.open(body, batch)
		}
		if len(batch) > 0 && (err != nil || len(batch) == maxBatch || !in.ready()) {
			l.t.handler.Receive(l.peer, batch)
			clear(batch)
			batch = batch[:0]
		}
		if errors.Is(err, errBadFrame) {
			l.t.refuse(c.tls, fmt.Errorf("node %d: %w", l.peer, err))
		}
		if err != nil {
			return
		}
	}
}

// open adds a message to the batch, or deals with part of a call.
func (l *link) open(body []byte, batch []wire.Message) ([]wire.Message, error) {
	if kind(body[0]) != kindMessage {
		return batch, l.receiveCall(body)
	}
	m, err := wire.Decode(body[1:])
	if err != nil {
		// A newer version's message, perhaps. The frames after it are still good.
		l.t.complain("ignored a peer's message", "node", l.peer, "error", err)
		return batch, nil
	}
	l.t.counts[m.Class()].received.Add(1)
	return append(batch, m), nil
}

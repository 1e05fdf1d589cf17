package intake

import (
	"errors"
	"net"
	"os"
	"sync"
	"time"

	"headroom/internal/host/socket"
)

// A queue that is served in order grows until its oldest client is about to give up. Each handshake then goes to one that will not
// stay for the answer, and the crowd keeps itself out for good. So the head of the kernel's queue waits in a lobby, which takes no
// places, and while clients are giving up the newest go first. See journal/bugs/impatient-homes-kept-each-other-out.md.

const (
	lobbyShare    = 4                       // The lobby holds one connection for so many places.
	clearedInTurn = 8                       // So many whose clients have gone are closed for each that is served.
	lobbyIntake   = 2 * (clearedInTurn + 1) // So many enter after each look at the network.
	lobbyClearing = 2 * clearedInTurn       // And so many are closed.
	oldestEvery   = 4                       // One in so many goes to the oldest all the same, since that may be a client that never gives up.
	impatienceFor = time.Second             // Clients count as giving up for so long after one has.
)

// lobby is the connections that have been accepted, and have no place yet.
type lobby struct {
	door     sync.Mutex // It is held while a connection may have left the kernel's queue, and not be here yet.
	turns    *socket.Slicer
	clearing *socket.Slicer
	seats    chan struct{} // It has a token for each that waits.
	entered  chan struct{} // It has a token if one has entered since it was last found empty.
	failures chan error
	closing  chan struct{}

	// The listener's lock guards these.
	waiting        []*Conn // The oldest is first.
	impatientUntil time.Duration
	passedOver     int // The oldest has been passed over so often.
}

func newLobby(places int) lobby {
	return lobby{
		seats: make(chan struct{}, max(places/lobbyShare, 1)), entered: make(chan struct{}, 1),
		failures: make(chan error), closing: make(chan struct{}),
	}
}

// next waits for a connection, and returns the one whose turn it is.
func (l *Listener) next() (*Conn, error) {
	for {
		c, cleared, more := l.leaveLobby()
		for range cleared {
			l.lobby.clearing.Wait()
		}
		if c != nil {
			return c, nil
		} else if more {
			l.accepts.Wait()
			continue
		}
		select {
		case <-l.lobby.entered:
		case err := <-l.lobby.failures:
			return nil, err
		case <-l.lobby.closing:
			return nil, net.ErrClosed
		}
	}
}

// fillLobby runs until the listener is closed. After a failure it waits until the lobby is empty, and that has been reported.
func (l *Listener) fillLobby() {
	for b := &l.lobby; ; b.turns.Wait() {
		select {
		case b.seats <- struct{}{}:
		case <-b.closing:
			return
		}
		if err := l.enterLobby(); err != nil {
			<-b.seats
			select {
			case b.failures <- err:
			case <-b.closing:
				return
			}
		}
	}
}

func (l *Listener) enterLobby() error {
	l.lobby.door.Lock()
	defer l.lobby.door.Unlock()
	inner, err := l.inner.Accept()
	if errors.Is(err, os.ErrDeadlineExceeded) { // DropAll wants the door.
		<-l.lobby.seats
		return nil
	} else if err != nil {
		return err
	}
	c, err := newConn(l, inner.(*net.TCPConn))
	if err != nil {
		return errors.Join(err, inner.Close())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return errors.Join(net.ErrClosed, inner.Close())
	}
	l.lobby.waiting = append(l.lobby.waiting, c)
	select {
	case l.lobby.entered <- struct{}{}:
	default:
	}
	return nil
}

// leaveLobby returns nil if the lobby is empty, or if the next turn too must go to clearing it.
// It serves the newest only while the newer half is still there, since those would otherwise be about to give up too.
func (l *Listener) leaveLobby() (_ *Conn, cleared int, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	b, now := &l.lobby, sinceStart()
	for ; cleared < clearedInTurn && len(b.waiting) > 1 && b.waiting[0].abandoned(); cleared++ {
		b.take(0).discard()
		b.impatientUntil = now + impatienceFor
	}
	next, newest := 0, len(b.waiting)-1
	switch {
	case newest < 0, cleared == clearedInTurn && b.waiting[newest/2].abandoned():
		return nil, cleared, newest >= 0
	case cleared == clearedInTurn, now < b.impatientUntil && b.passedOver < oldestEvery-1:
		next, b.passedOver = newest, b.passedOver+1
	default:
		b.passedOver = 0
	}
	c := b.take(next)
	c.opened = now
	return c, cleared, newest > 0
}

// take removes the oldest or the newest.
func (b *lobby) take(i int) *Conn {
	c := b.waiting[i]
	if b.waiting[i] = nil; i == 0 {
		b.waiting = b.waiting[1:]
	} else {
		b.waiting = b.waiting[:i]
	}
	<-b.seats
	return c
}

// abandoned reports whether a client has hung up before its handshake. One without TLS may have sent a whole request, and still read.
func (c *Conn) abandoned() bool {
	const handshakeRecord = 22
	return c.HungUp() && (c.unread == nil || c.unread.Bytes()[0] == handshakeRecord)
}

// emptyLobby closes all that waits there. Its caller has the lock.
func (l *Listener) emptyLobby() {
	for len(l.lobby.waiting) > 0 {
		l.lobby.take(0).discard()
	}
}

// discard closes a connection that has had no place.
func (c *Conn) discard() {
	_ = c.Conn.Close() // Nothing was written.
	if c.unread != nil {
		c.unread.Reset()
		c.dropIfEmpty()
	}
}

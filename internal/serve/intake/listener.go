// Package intake shares an edge's time, memory and places for connections among its clients, so that
// none of them can shut the others out.
package intake

import (
	"container/list"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"headroom/internal/host/socket"
)

// Each of these is about a millisecond of work, or less, after which the others get a turn.
const (
	slice         = 8 << 10 // This many bytes are read from one connection.
	callsInTurn   = 32
	acceptsInTurn = 4
)

const (
	// A connection that is closed to make room must have been idle for a while, as it could otherwise be in its
	// handshake or have a request on its way. That time is set so that places turn over at this many a second,
	// which empties the kernel's queue of new connections in about a second.
	evictionRate = 4096
	// lookForRoomEvery is how often a connection that found no place looks again.
	lookForRoomEvery = 5 * time.Millisecond
)

// Listener keeps a limited number of connections open. When there is no place for a new one, it closes
// the one that has been idle longest. A connection is idle while the edge is doing no work for it, so
// one that has sent only part of a request is idle too. While there are tenants, only the party
// that has the most connections gives one up, which is its newest if none is idle. Before all that, strangers who
// have more than their share give up their oldest, whatever it is doing.
type Listener struct {
	inner     net.Listener
	limit     int
	strangers *Party // A new connection belongs to it.
	close     func() error

	evictions, waits SparseLog
	droppedAt        atomic.Int64 // This is sinceStart at the last DropAll.

	lobby  lobby
	rounds rounds
	turns  *socket.Slicer // These are for connections that have had their slice.

	calls *socket.Slicer
	// If new connections queued with the calls, each would wait for all of them once for every connection
	// before it. That took seconds, just when clients open more because answers are late.
	accepts *socket.Slicer

	handshakes     *socket.Slicer
	shaking        Line // It guards handshakesLeft.
	handshakesLeft int  // So many more may go on before the next turn.

	mu      sync.Mutex
	open    map[*Conn]*list.Element
	parties map[*Party]*list.List // Each party's connections, in the order in which they joined it.
	closed  bool
}

// Listen takes over a TCP listener. On one core, a burst of handshakes makes way for the answers, which may be nil.
func Listen(inner net.Listener, maxConnections int, strangers *Party, answers *socket.Foreground, log *slog.Logger) (*Listener, error) {
	l := &Listener{inner: inner, limit: maxConnections, strangers: strangers, shaking: NewLine(), lobby: newLobby(maxConnections), open: map[*Conn]*list.Element{}, parties: map[*Party]*list.List{}}
	l.evictions.Log, l.waits.Log = log, log
	// Half of the room is for the lobby, files and peers. The first callers do not wait for it, and a failure costs only time.
	go func() { _ = socket.MakeRoom(2 * maxConnections) }()
	parts := []io.Closer{inner}
	l.close = sync.OnceValue(func() (err error) {
		l.mu.Lock()
		l.closed = true
		l.emptyLobby()
		l.mu.Unlock()
		close(l.lobby.closing)
		for _, part := range parts {
			err = errors.Join(err, part.Close())
		}
		return err
	})
	var failed error
	newTurns := func(behind *socket.Foreground, each int) *socket.Slicer {
		turns, err := socket.NewSlicer(behind, each)
		if failed = errors.Join(failed, err); err == nil {
			parts = append(parts, turns)
		}
		return turns
	}
	l.rounds.looks, l.turns, l.calls = newTurns(nil, 1), newTurns(nil, 1), newTurns(nil, 1)
	l.accepts, l.handshakes = newTurns(nil, acceptsInTurn), newTurns(answers, 1)
	l.lobby.turns, l.lobby.clearing = newTurns(answers, lobbyIntake), newTurns(answers, lobbyClearing)
	if failed != nil {
		return nil, errors.Join(failed, l.Close())
	}
	go l.fillLobby()
	return l, nil
}

// Close stops accepting. Open connections go on working, but no longer take turns.
func (l *Listener) Close() error { return l.close() }

// Accept waits for a connection, and then for a place for it.
func (l *Listener) Accept() (*Conn, error) {
	l.awaitAcceptsTurn()
	c, err := l.next()
	if err != nil {
		return nil, err
	}
	for waited := false; err == nil; {
		var placed bool
		var idlest *Conn
		switch placed, idlest, err = l.place(c); {
		case placed:
			return c, nil
		case idlest != nil:
			l.evictions.Warn("closed the connection that was idle longest, or the newest of the tenant with the most, to make room for a new one", "client", idlest.RemoteAddr().String(), "limit", l.limit)
			close(idlest.evicted)
			_ = idlest.Close() // Its place is free whatever the result.
			// The strangers before this one go first. They would otherwise pile up, and each close a connection that then comes back.
			c.AwaitStint()
		case err == nil:
			if !waited {
				l.waits.Warn("a new connection has to wait, because all the others are in use or as new", "limit", l.limit)
			}
			waited = true
			time.Sleep(lookForRoomEvery)
		}
	}
	return nil, errors.Join(err, c.Conn.Close())
}

// place gives c a place, or else names the connection that should make way, if there is one.
func (l *Listener) place(c *Conn) (placed bool, idlest *Conn, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return false, nil, net.ErrClosed
	}
	now := sinceStart()
	if len(l.open) < l.limit {
		l.enrol(c)
		c.idleSince.Store(int64(now))
		return true, nil, nil
	}
	return false, l.leastNeeded(now), nil
}

// sampled is how many connections are looked at for an idle one, among tenants. A look at all of them takes a third of a millisecond.
const sampled = 64

func (l *Listener) leastNeeded(now time.Duration) *Conn {
	if strangers := l.parties[l.strangers]; strangers.Len() > l.limit/strangersPlaces {
		if oldest := strangers.Front().Value.(*Conn); now-oldest.opened >= l.evictAfter() {
			return oldest
		} else if l.largest() == l.strangers {
			return nil
		}
	}
	if !l.strangers.hasRivals() {
		return l.idlest(now, len(l.open), func(*Conn) bool { return true })
	}
	largest := l.largest()
	idlest := l.idlest(now, sampled, func(c *Conn) bool { return c.Party() == largest })
	if idlest == nil && largest != l.strangers { // A stranger that is new may turn out to be any tenant's.
		return l.parties[largest].Back().Value.(*Conn)
	}
	return idlest
}

// idlest looks at so many connections, from a random one on. It returns nil unless one has been idle for long enough.
func (l *Listener) idlest(now time.Duration, looks int, among func(*Conn) bool) (idlest *Conn) {
	earliest := int64(now - l.evictAfter())
	for c := range l.open {
		if since := c.idleSince.Load(); c.working.Load() == 0 && since <= earliest && among(c) {
			idlest, earliest = c, since
		}
		looks--
		if looks == 0 {
			break
		}
	}
	return idlest
}

// largest returns the party that has the most connections.
func (l *Listener) largest() (largest *Party) {
	most := 0
	for p, open := range l.parties {
		if open.Len() > most {
			largest, most = p, open.Len()
		}
	}
	return largest
}

// enrol lists a connection as its party's newest.
func (l *Listener) enrol(c *Conn) {
	if l.parties[c.Party()] == nil {
		l.parties[c.Party()] = list.New()
	}
	l.open[c] = l.parties[c.Party()].PushBack(c)
}

// evictAfter is a second at most, since a flood can fill all places at once, and everybody else then waits this long.
func (l *Listener) evictAfter() time.Duration {
	return min(time.Duration(l.limit)*time.Second/evictionRate, time.Second)
}

func (l *Listener) leave(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if place, open := l.open[c]; open {
		delete(l.open, c)
		l.parties[c.Party()].Remove(place)
	}
}

func (l *Listener) move(c *Conn, to *Party) {
	l.mu.Lock()
	defer l.mu.Unlock()
	from := c.party.Swap(to)
	if place, open := l.open[c]; open {
		l.parties[from].Remove(place)
		l.enrol(c)
	}
}

// sparePlaces are enough for those who connect within a second. Each connection that is closed to keep them costs a handshake later.
const sparePlaces = 256

func (l *Listener) crowded() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.open) > l.limit-min(l.limit/8, sparePlaces) && !l.strangers.hasRivals() // Among tenants, somebody always makes way.
}

var start = time.Now()

// sinceStart is the monotonic clock, in a form that fits an atomic integer.
func sinceStart() time.Duration { return time.Since(start) }

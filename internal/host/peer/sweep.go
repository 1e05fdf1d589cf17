package peer

import (
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/host/socket"
)

// A busy lane is hushed: its shipments lie in the kernel, and wake nobody. The node sweeps them up when it is about to
// sync for itself, so that they share that sync, and at the latest after sweepEvery.
//
// What lies there counts as part of the copy. So it is swept up before the edge's questions about that copy are handed on,
// and a lane is closed only once it has been read to its end.

const (
	// sweepEvery leaves half of the 10 ms by which a backup's power loss may lengthen a tail to its syncs.
	sweepEvery = 5 * time.Millisecond

	// A lane is hushed while its shipments come closer together than this. A sweep that finds
	// nothing costs about a fifth as much as a shipment that wakes the node, and has a sync to itself.
	hushGap = 5 * sweepEvery

	// Syncs that follow each other closely share a sweep, and so its reads and acknowledgements.
	sweepGap = time.Millisecond

	// So many bytes wake the node all the same, and a sweep takes about as many from each lane.
	sweepBytes = 16 << 10
)

// Sweeper is a Handler that also sweeps the lanes unasked.
type Sweeper interface {
	// Sweep must call a function, as it would Transport.Sweep. It may be called from any goroutine.
	Sweep(sweep func(Receiver))
}

// Receiver takes the messages that arrived together. The slice is reused afterwards.
type Receiver func(from unit.NodeID, batch []wire.Message)

// incoming is the lanes that other nodes have made to this one.
type incoming struct {
	due   chan struct{}
	alarm *socket.Alarm

	mu      sync.Mutex
	lanes   []*inLane // The oldest is first.
	sweptAt time.Time
}

type inLane struct {
	link    *link
	conn    *conn
	heardAt time.Time
	hushed  bool
}

func (in *incoming) ring() {
	select {
	case in.due <- struct{}{}:
	default:
	}
}

func (in *incoming) add(l *link, c *conn) {
	c.socket.Ring(in.ring)
	in.mu.Lock()
	defer in.mu.Unlock()
	in.lanes = append(in.lanes, &inLane{link: l, conn: c})
	in.ring()
}

// wakeFor ends the hush of a node's lanes. That rings if anything lies there, or else when it comes.
func (in *incoming) wakeFor(peer unit.NodeID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for _, lane := range in.lanes {
		if lane.link.peer == peer {
			lane.hush(false)
		}
	}
}

func (lane *inLane) hush(hushed bool) {
	bytes := 1
	if hushed {
		bytes = sweepBytes
	}
	if hushed != lane.hushed && lane.conn.socket.RingAt(bytes) == nil {
		lane.hushed = hushed
	}
}

// Sweep is for a node that is about to sync. It hands on the shipments that have come, up to a few dozen KiB,
// unless that has only just been done. It never waits for the network.
func (t *Transport) Sweep(to Receiver) {
	if !t.incoming.justSwept() {
		t.incoming.sweep(to, sweepBytes, false)
	}
}

func (in *incoming) justSwept() bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return time.Since(in.sweptAt) < sweepGap
}

// SweepAll hands on all that have come.
func (t *Transport) SweepAll(to Receiver) { t.incoming.sweep(to, math.MaxInt, false) }

func (in *incoming) sweep(to Receiver, bytes int, toEnd bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if len(in.lanes) == 0 {
		return
	}
	now, hushed := time.Now(), false
	in.sweptAt = now
	in.lanes = slices.DeleteFunc(in.lanes, func(lane *inLane) bool {
		heard, open := lane.read(to, bytes, toEnd)
		if !open {
			return true
		}
		busy := now.Sub(lane.heardAt) < hushGap
		if heard {
			lane.heardAt = now
		}
		lane.hush(busy && (heard || lane.hushed) && !lane.conn.in.midBody())
		if hushed = hushed || lane.hushed; lane.conn.socket.Spent() {
			in.ring()
		}
		return false
	})
	if hushed {
		in.alarm.Set(sweepEvery)
	}
}

// drain hands on all that one node's lanes have. Another's may have megabytes of a refill, for which no step can wait.
func (in *incoming) drain(to Receiver, peer unit.NodeID) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.lanes = slices.DeleteFunc(in.lanes, func(lane *inLane) bool {
		if lane.link.peer != peer {
			return false
		}
		_, open := lane.read(to, math.MaxInt, false)
		return !open
	})
}

// read hands on about so many bytes at most. It ends a lane that has no more to give.
func (lane *inLane) read(to Receiver, bytes int, toEnd bool) (heard, open bool) {
	lane.conn.socket.Allow(bytes, toEnd)
	heard, err := lane.link.readFrom(lane.conn, to)
	if open = errors.Is(err, socket.ErrDrained); !open {
		go lane.link.end(lane.conn, err)
	}
	return heard, open
}

// sweepWhenDue sweeps when a lane or the alarm rings.
func (t *Transport) sweepWhenDue() {
	sweep := func(to Receiver) { t.incoming.sweep(to, sweepBytes, true) }
	for {
		select {
		case <-t.incoming.due:
		case <-t.ctx.Done():
			return
		}
		if t.haveSwept(sweep); len(t.incoming.due) > 0 { // It is a refill, which must not keep clients unheard.
			t.writes.Wait()
		}
	}
}

func (t *Transport) haveSwept(sweep func(Receiver)) {
	if s, ok := t.handler.(Sweeper); ok {
		s.Sweep(sweep)
	} else {
		sweep(t.handler.Receive)
	}
}

// asksOfCopy reports whether the answer to a message depends on where its sender's copy ends.
// So does that to a shipment, if the one before it took the lane.
func asksOfCopy(m wire.Message) bool {
	switch m.(type) {
	case *wire.Seal, *wire.Fetch, *wire.Discard, *wire.Ship:
		return true
	}
	return false
}

func (in *incoming) has(peer unit.NodeID) bool {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.ContainsFunc(in.lanes, func(lane *inLane) bool { return lane.link.peer == peer })
}

// deliverAfterLanes is deliver, with a node's shipments ahead of what it asks about them.
func (t *Transport) deliverAfterLanes(from unit.NodeID, batch []wire.Message) {
	if slices.ContainsFunc(batch, asksOfCopy) && t.incoming.has(from) {
		t.haveSwept(func(to Receiver) { t.incoming.drain(to, from) })
	}
	t.deliver(from, batch)
}

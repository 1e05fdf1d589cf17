package relay

import (
	"time"

	"headroom/internal/core/unit"
)

// Relaying makes a refill slower by two hops and the wait for a batch, which costs false rejects. So a steward
// that is not wide relays only while it is busy. Which stewards those are cannot be told from the plan: it
// depends on the leader's machine, and on which thin links are nearly full.
const (
	// A steward is busy once, in each of busyPeriods seconds, edges have sent it this many messages and its
	// leader has been short of processor time. It stays so while they send half as many.
	busyRate    = 1000
	busyPeriods = 2
	busyFor     = 15 * time.Second // It is busy for this long after that.

	// Edges move to the followers a few at a time over this period, because each move costs a handshake.
	moveTime  = 2 * time.Second
	moveSteps = 64
)

// load decides when one steward is busy.
type load struct {
	messages     int
	countedSince unit.Mono
	periods      int       // The rate has been high for this many seconds running.
	from, until  unit.Mono // The steward is busy between these times.
}

// count notes a message to the leader.
func (l *load) count(now unit.Mono, strained bool) {
	l.messages++
	elapsed := now.Sub(l.countedSince)
	if elapsed < time.Second {
		return
	}
	rate := float64(l.messages) / elapsed.Seconds()
	if l.messages, l.countedSince, l.periods = 0, now, l.periods+1; rate < busyRate || !strained {
		l.periods = 0
	}
	switch {
	case now < l.until && rate >= busyRate/2:
		l.until = now.Add(busyFor)
	case l.periods >= busyPeriods:
		l.from, l.until = now, now.Add(busyFor)
	}
}

// follow notes that the leader is busy. If this node is elected, it then goes on as the leader did.
func (l *load) follow(now unit.Mono) { l.from, l.until = now.Add(-moveTime), now.Add(busyFor) }

// covers reports whether an edge's messages are to be relayed now.
func (l *load) covers(now unit.Mono, edge unit.NodeID) bool {
	return now < l.until && now.Sub(l.from) >= moveTime/moveSteps*time.Duration(edge%moveSteps)
}

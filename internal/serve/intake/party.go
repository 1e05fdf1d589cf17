package intake

import (
	"log/slog"
	"sync/atomic"
)

// Party is the callers who count as one wherever the edge's time, memory or places are shared, such as a tenant with
// all of its tokens and connections. Its work queues in lines of its own, and only the head of each meets the others.
type Party struct {
	Memory Memory
	// Busy reports that the party has little room left for more work. It may be set before the first use.
	Busy func() bool

	slices Line // This is for connections that have had their slice, and guards naps.
	naps   naps

	calls       Line
	callsPassed int // So many have gone on since the last turn.

	// A connection that always has more to say has a stint apart, so that it does not hold up its own party's others.
	light, heavy stint

	shortCalls atomic.Int64 // So many have precedence.
}

// NewParty makes a party that has a share of the pool for unfinished requests and unread responses.
func NewParty(memory *Pool, log *slog.Logger) *Party {
	p := &Party{Busy: func() bool { return false }, slices: NewLine(), calls: NewLine()}
	p.Memory.Share, p.Memory.Refusals.Log = memory.NewShare(), log
	p.light.line, p.heavy.line = NewLine(), NewLine()
	return p
}

// Callers who have shown no token may keep these fractions of the memory and of the places from the others.
const (
	strangersMemory = 2
	strangersPlaces = 8
)

// ForStrangers makes it the party of those who have shown no token. It must come before the first use.
func (p *Party) ForStrangers() { p.Memory.most = p.Memory.pool.Limit / strangersMemory }

// hasRivals reports whether there are tenants. Otherwise all callers are the operator's own.
func (p *Party) hasRivals() bool { return p.Memory.pool.Tenants() > 0 }

// Line is a lock that is granted in order.
type Line chan struct{}

// NewLine returns a line that nobody is in.
func NewLine() Line { return make(Line, 1) }

// Enter returns once the caller is at the head.
func (l Line) Enter() { l <- struct{}{} }

// enterUnless is Enter, but gives up and reports false if a channel is closed first.
func (l Line) enterUnless(ended <-chan struct{}) (entered bool) {
	select {
	case l <- struct{}{}:
		return true
	case <-ended:
		return false
	}
}

// Leave lets the next go on.
func (l Line) Leave() { <-l }

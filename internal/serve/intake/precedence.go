package intake

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

// A call needs the core three or four times between its bytes and its answer, and beside a flood it would wait out a round of
// stints each time. So work that is behind anyway stands aside until another party's short calls are answered. See journal/floods.md.
const (
	longestAside = 2 * time.Millisecond // It waits no longer at a time, since a slow disk looks the same,
	workPerAside = 3                    // and for no more than a quarter of the time, which is what a tenant that must catch up loses.

	// A party is behind once so many of its stints in a row have been too short, until it has asked for none for a while.
	stintsBehind = 8
	caughtUp     = 5 * time.Millisecond
)

// precedence knows the short calls that are under way, of parties that are not behind.
type precedence struct {
	calls atomic.Int64

	mu    sync.Mutex
	ended chan struct{} // It is made for whoever waits, and closed when some party's last one is answered.
}

// BeginShortCall has other parties' backlogs stand aside until EndShortCall, and reports whether they will.
func (c *Conn) BeginShortCall(of *Party) (precedes bool) {
	if of.isBehind() {
		return false
	}
	of.shortCalls.Add(1)
	c.listener.rounds.short.calls.Add(1)
	return true
}

// EndShortCall may be called from any goroutine.
func (c *Conn) EndShortCall(of *Party) {
	short := &c.listener.rounds.short
	if short.calls.Add(-1); of.shortCalls.Add(-1) > 0 {
		return
	}
	short.mu.Lock()
	defer short.mu.Unlock()
	if short.ended != nil {
		close(short.ended)
		short.ended = nil
	}
}

func (p *Party) isBehind() bool { return p.light.isBehind() || p.heavy.isBehind() }

func (s *stint) isBehind() bool {
	return s.tooShort.Load() >= stintsBehind && int64(sinceStart()-caughtUp) < s.ends.Load()
}

// before returns what a party's backlog must wait for, or nil.
func (short *precedence) before(p *Party) <-chan struct{} {
	short.mu.Lock()
	defer short.mu.Unlock()
	if short.calls.Load() <= p.shortCalls.Load() {
		return nil
	}
	if short.ended == nil {
		short.ended = make(chan struct{})
	}
	return short.ended
}

// standAside comes before a stint of a party's backlog.
func (s *stint) standAside(r *rounds, p *Party) {
	runtime.Gosched() // The same look at the network may have found such a call.
	ended := r.short.before(p)
	if ended == nil {
		return
	}
	s.asides.spend(workPerAside, func() {
		r.begun.Add(1) // The network is heard meanwhile, so the answer need not wait for a look.
		select {
		case <-ended:
		case <-time.After(longestAside):
		}
	})
	runtime.Gosched() // The answer leaves first.
}

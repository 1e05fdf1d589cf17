package intake

import (
	"sync/atomic"
	"time"

	"headroom/internal/host/socket"
)

// A sync runs on a thread of its own. On a core that other programs want too, Linux may leave that thread waiting for as long as
// this one has work, and a look at the network then finds no answer. Only a sleep is sure to let it run.
//
// A slow disk looks the same, and must not keep calls unread in their sockets. So the naps have a budget.
const (
	nap         = time.Millisecond
	longestNaps = 50 * time.Millisecond // The budget never exceeds this.
	workPerNap  = 3                     // It grows by one part for so many that are not spent napping.
)

// naps holds work back for at most a part of the time. The zero value has its whole budget.
type naps struct {
	spent time.Duration // So much of the budget is missing.
	last  time.Time     // That was so at this time.
}

// takeWhile holds connections back while the edge is busy, for at most a quarter of the time.
func (n *naps) takeWhile(busy func() bool) {
	for taken := true; taken && busy(); {
		taken = n.spend(workPerNap, func() { time.Sleep(nap) })
	}
}

// spend waits unless the budget is spent. That grows by one part for so many that are not spent waiting.
func (n *naps) spend(workPerWait time.Duration, wait func()) (waited bool) {
	began := time.Now()
	n.spent, n.last = max(0, n.spent-began.Sub(n.last)/workPerWait), began
	if n.spent >= longestNaps {
		return false
	}
	wait()
	n.last = time.Now()
	n.spent += n.last.Sub(began)
	return true
}

// awaitTurn returns once every other connection has been heard, and the answers that were due have had their chance to leave.
func (l *Listener) awaitTurn(p *Party, evicted <-chan struct{}) {
	if entered := p.slices.enterUnless(evicted); !entered {
		return
	}
	defer p.slices.Leave()
	l.turns.Wait()
	p.naps.takeWhile(p.Busy)
}

// awaitCallsTurn lets a few of a party's calls go on after each look at the network.
func (l *Listener) awaitCallsTurn(p *Party, evicted <-chan struct{}) {
	if entered := p.calls.enterUnless(evicted); !entered {
		return
	}
	defer p.calls.Leave()
	p.callsPassed++
	if p.callsPassed == callsInTurn {
		p.callsPassed = 0
		l.calls.Wait()
	}
}

// handshakeTime is well over what one takes of the core, or else handshakes would make room for more of themselves.
const handshakeTime = time.Millisecond

// awaitHandshakesTurn lets one go on after each look at the network, since an answer needs several looks.
// It lets more go on if the others' work makes the looks rare. See journal/crowds-at-the-door.md.
// One whose client is gone when it reaches the head of the line uses no turn, and must not go on.
func (l *Listener) awaitHandshakesTurn(evicted <-chan struct{}, gone func() bool) (goOn bool) {
	if entered := l.shaking.enterUnless(evicted); !entered {
		return false
	}
	defer l.shaking.Leave()
	if gone() {
		return false
	}
	if l.handshakesLeft == 0 {
		began := time.Now()
		l.handshakes.Wait()
		l.handshakesLeft = min(max(1, int(time.Since(began)/handshakeTime)), acceptsInTurn)
	}
	l.handshakesLeft--
	return true
}

// awaitAcceptsTurn also lets the waiting handshakes go first, so that connections for which there is no time yet take no places.
func (l *Listener) awaitAcceptsTurn() {
	l.accepts.Wait()
	l.shaking.Enter()
	l.shaking.Leave()
}

// stintTime is how long a party may begin new work before the others are heard.
const stintTime = 200 * time.Microsecond

// stint shares the core among parties. Slices alone would give each connection a turn, and so a party as many as it
// has connections. It counts time, since bytes say little of what a call costs.
type stint struct {
	line   Line
	ends   atomic.Int64 // This is a reading of sinceStart.
	round  uint64       // It was last had in this one. The line guards it,
	asides naps         // and this.

	waiting  atomic.Int32 // So many are in the line.
	tooShort atomic.Int32 // So many stints in a row have left work over.
}

// rounds gives each stint once between two looks at the network. So beside a flood, whose looks
// never cease, a quiet party does not wait at all.
type rounds struct {
	looks *socket.Slicer
	begun atomic.Uint64
	short precedence
}

func (s *stint) lasts() bool { return int64(sinceStart()) < s.ends.Load() }

// await returns at once during the stint, and otherwise once the next one begins.
func (s *stint) await(r *rounds, p *Party, evicted <-chan struct{}) {
	if s.lasts() {
		return
	}
	s.waiting.Add(1)
	defer s.waiting.Add(-1)
	if entered := s.line.enterUnless(evicted); !entered {
		return
	}
	defer s.line.Leave()
	if s.lasts() {
		return
	}
	long := s == &p.heavy
	if s.waiting.Load() > 1 || long && int64(sinceStart()-caughtUp) < s.ends.Load() {
		s.tooShort.Store(min(s.tooShort.Load()+1, stintsBehind))
	} else {
		s.tooShort.Store(0)
	}
	if s.round == r.begun.Load() {
		r.looks.Wait()
		r.begun.Add(1)
	}
	if long || p.isBehind() {
		s.standAside(r, p)
	}
	s.round = r.begun.Load()
	s.ends.Store(int64(sinceStart() + stintTime))
}

package intake

import (
	"sync/atomic"
	"time"

	"headroom/internal/host/socket"
)

// This file shares the core among parties. journal/fair-api.md and journal/beside-a-flood.md have what each rule gains.

const (
	// stintTime is how long a party may begin new work before the others are heard.
	stintTime = 200 * time.Microsecond
	// crowd is how many short pieces of work make a backlog.
	crowd = 8
)

// stint is a party's turn at the core. Slices alone would give each connection a turn, and so a party as many as it
// has connections. It counts time, since bytes say little of what a call costs.
type stint struct {
	line    Line
	waiting atomic.Int32 // So many are in the line.
	crowd   int32        // From this many on, the stint counts towards the backlog.
	backlog *backlog
	ends    atomic.Int64 // This is a reading of sinceStart.
	round   uint64       // It was last had in this one. The line guards it.
}

// rounds gives each stint once between two looks at the network. So beside a flood, whose looks
// never cease, a quiet party does not wait at all.
type rounds struct {
	looks *socket.Slicer
	begun atomic.Uint64

	urgent    socket.Foreground
	decisions atomic.Int32 // So many are urgent.
}

func (s *stint) lasts() bool { return int64(sinceStart()) < s.ends.Load() }

// await returns at once during the stint, and otherwise once the next one begins.
func (s *stint) await(r *rounds, evicted <-chan struct{}) {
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
	if s.backlog.floods(sinceStart()) {
		r.urgent.MakeWay(1) // It keeps half of the time, however many calls the others have.
	}
	if s.round == r.begun.Load() {
		r.looks.Wait()
		r.begun.Add(1)
	}
	now := sinceStart()
	if s.waiting.Load() >= s.crowd {
		s.backlog.add(now)
	}
	s.round = r.begun.Load()
	s.ends.Store(int64(now + stintTime))
}

// A party floods once it has had some 25 stints with a backlog in a row, and for as long as those take a tenth of the time.
const (
	backlogWeight = 10 * stintTime
	floodBacklog  = 25 * backlogWeight
	mostBacklog   = 4 * floodBacklog
)

// backlog is a leaky bucket of the stints for which more work was waiting than they could take.
type backlog struct {
	emptyAt atomic.Int64 // This is a reading of sinceStart. An addition that is lost in a race does no harm.
}

func (b *backlog) level(now time.Duration) time.Duration {
	return max(0, time.Duration(b.emptyAt.Load())-now)
}

func (b *backlog) add(now time.Duration) {
	b.emptyAt.Store(int64(now + min(b.level(now)+backlogWeight, mostBacklog)))
}

func (b *backlog) floods(now time.Duration) bool { return b.level(now) > floodBacklog }

// BeginUrgent has floods stand aside for a party's decision, and reports whether they will. If so, EndUrgent must follow. A decision
// sleeps several times on its way to the disk and back, and would wait for a flood's stint and sync after each.
func (c *Conn) BeginUrgent(p *Party) bool {
	if !p.hasRivals() || p.backlog.floods(sinceStart()) {
		return false
	}
	r := &c.listener.rounds
	r.decisions.Add(1)
	r.urgent.Begin()
	return true
}

// EndUrgent may be called from any goroutine.
func (c *Conn) EndUrgent() {
	if r := &c.listener.rounds; r.decisions.Add(-1) == 0 {
		r.urgent.End()
	}
}

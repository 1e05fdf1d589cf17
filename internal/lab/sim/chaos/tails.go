package chaos

import (
	"fmt"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

// This file aims at the border between a log and its lost tail. Ordinary clients are too slow to admit on both sides of it within
// a millisecond, and ordinary terms are too short for a lost reservation to outlive a tombstone.

// session is a Reserve, and the revisions that its caller has been shown.
type session struct {
	reserve request
	seen    []call.Revision
}

// rush is some sessions of one edge.
type rush struct {
	*trial
	edge     unit.NodeID
	sessions []*session
}

// loseDiskInRush takes an edge's disk while it admits several sessions in each millisecond, and later has them all come back.
func (t *trial) loseDiskInRush() bool {
	m := t.target()
	if !m.Running() || !t.Check.View(m).Ready || t.Plan().Nodes[m.ID].StewardMachine || !t.mayLoseDisks(m) || t.uses(littleMemory) {
		return false
	}
	r := &rush{trial: t, edge: m.ID}
	t.later(r.begin(), func() {
		if t.mayLoseDisks(m) {
			r.loseDisk(m)
			t.counts[rushedDisks]++
			t.later(t.between(500*time.Millisecond, 3*time.Second), r.comeBack)
		}
	})
	return true
}

// LosesTails reports whether a seed plays the story below.
func LosesTails(seed uint64) bool { return drawFocus(randOf(seed)) == tails }

// loseTails breaks one edge of a quiet cluster a few times. The sessions come back at once, and after their ids' dead minute.
func (t *trial) loseTails() {
	t.Sync.Max, t.Gather.Max = time.Millisecond, 0 // Frames then share milliseconds.
	t.awaitOrder()
	r, m := &rush{trial: t, edge: t.hot}, t.Machines[t.hot]
	for range 1 + t.rand.IntN(3) {
		if length := r.begin(); t.chance(0.9) {
			r.outrunBackups(length)
		} else { // An edge that reaches its backups loses hardly a frame.
			t.Run(length)
		}
		r.loseDisk(m)
		t.await(patience, "a break", func() string {
			if e := t.Check.View(m); !e.Ready {
				return fmt.Sprintf("%v waits for %s", m, e.Waiting)
			}
			return ""
		})
		if t.chance(0.7) {
			r.comeBack()
		}
		if t.chance(0.7) {
			t.Run(t.moment())
			t.endDoubt(m)
		}
	}
	t.Run(call.DeadTime + 5*time.Second)
	t.counts[tailsOutlived]++
	r.comeBack()
	t.Run(time.Second)
	t.endDoubt(m)
}

// begin starts a spell of calls, and returns how long that lasts. Backups are fed in the course of it.
func (r *rush) begin() time.Duration {
	length, over := r.between(120*time.Millisecond, 200*time.Millisecond), new(false)
	r.After(length, func() { *over = true })
	r.every(600*time.Microsecond, over, func() {
		if len(r.sessions) > 0 && r.chance(0.4) {
			latest := r.sessions[max(0, len(r.sessions)-5):]
			r.visit(pick(r.rand, pick(r.rand, latest, r.sessions)...))
			return
		}
		s := &session{reserve: request{Op: call.Reserve, ID: r.name("id"), Rate: 1, TTL: r.Plan().MaxTTL}}
		r.drawRoute(r.edge, &s.reserve)
		r.sessions = append(r.sessions, s)
		if r.call(s, s.reserve); r.chance(0.3) {
			r.call(s, request{Op: call.Release})
		}
	})
	return length
}

// outrunBackups lets a spell pass. Each backup misses its end, from a moment of its own, so that their copies differ. Quota still comes.
func (r *rush) outrunBackups(length time.Duration) {
	cutAt, blocked := map[unit.NodeID]time.Duration{}, r.Net.Blocked
	for _, backup := range r.Plan().Nodes[r.edge].Backups {
		cutAt[backup] = r.Now() + length - time.Duration(r.rand.Int64N(int64(100*time.Millisecond)))
	}
	r.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		at, cut := cutAt[to]
		return cut && from == r.edge && r.Now() >= at && m.Class() == wire.ClassBackup || blocked(from, to, m)
	}
	r.Run(length)
	r.Net.Blocked = blocked
}

// loseDisk leaves the edge down for long enough that the checker is sure of what its tail was.
func (r *rush) loseDisk(m *world.Machine) {
	r.takeDown(m, r.millis(10, 600, 600))
	r.wipeDisk(m)
}

func (r *rush) comeBack() {
	for _, s := range r.sessions {
		if r.visit(s); r.chance(0.5) {
			r.reserveAgain(s)
		}
	}
}

// visit makes one call about a session, which may be another caller's or a late one.
func (r *rush) visit(s *session) {
	if len(s.seen) == 0 {
		return
	}
	switch named := s.seen[len(s.seen)-1]; r.rand.IntN(8) {
	case 0:
		r.call(s, request{Op: call.Release, Revision: pick(r.rand, 0, named)})
	case 1, 2:
		r.call(s, request{Op: call.Modify, Revision: named, Rate: pick[unit.Kbps](r.rand, 1, 2)})
	case 3:
		r.call(s, request{Op: call.Extend, Revision: named, TTL: s.reserve.TTL})
	default:
		r.reserveAgain(s)
	}
}

func (r *rush) reserveAgain(s *session) {
	if again := s.reserve; len(s.seen) > 0 {
		again.Revision = pick(r.rand, s.seen[len(s.seen)-1], pick(r.rand, s.seen...))
		r.call(s, again)
	}
}

func (r *rush) call(s *session, asked request) {
	asked.ID = s.reserve.ID
	r.Ask(r.edge, asked, func(a *call.Answer) {
		if a.Outcome == call.OK && asked.Op != call.Release {
			s.seen = append(s.seen, a.Reservation.Revision)
		}
	})
}

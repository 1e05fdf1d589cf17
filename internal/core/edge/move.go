package edge

import (
	"cmp"
	"math"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// The edge moves the reservations on a link that is down to the other side of their path. A move
// takes quota and is logged exactly as a Modify is, so the promises hold for it in the same way.
// None of the mover's own state is logged: a start works it out again from the book and the links' states.
//
// While reservations wait for a link's quota they have a claim on it, and new requests of the same
// or a later class get only the slack beyond that claim.

const (
	// Each class asks for quota one refill later than the class before it, so that the stewards serve
	// the important classes of all edges first. Very slow refills are not waited for in full.
	longestStagger = 100 * time.Millisecond
	// What has not moved this long after its class began is recorded as stranded.
	movePatience = time.Second
	// A move that has got nowhere for this long asks for more only of the links that it is short of.
	moveLull = 300 * time.Millisecond

	// Moves at full speed flood the log, the backups and the readers of events, and admits wait behind
	// those. So the mover spreads its work over about moveSlices slices, one each moveRest.
	moveSlices   = 700
	leastSlice   = 16
	largestSlice = 1024
	scanSlice    = 4096 // It looks at this many entries of the book in one slice.
	moveRest     = time.Millisecond
	moveReview   = 2 * time.Millisecond // An idle mover looks for room at most this often.

	// Once reservations are stranded, each pass over them is followed by this much rest for each.
	restPerStranded = 2 * time.Microsecond
	// A pass is made this often even without new room, since a horizon or a group may have changed.
	passPeriod = time.Second

	noRate unit.Kbps = math.MaxInt64
)

// mover is the work that links being down, or up again, has made.
type mover struct {
	moves    []*move // They are sorted by rank.
	scanning bool    // The moves' keys are still being collected.
	cursor   uint64
	slice    int // One slice looks at this many reservations.
	claimed  []*share
	workAt   unit.Mono
}

// move is the reservations on one route that is down, or that was.
type move struct {
	from, to *route   // There may be no route to move to.
	gains    []*share // These are the shares of to that from lacks.
	startAt  unit.Mono
	movedAt  unit.Mono // It last moved a reservation then.
	overdue  bool      // Passes record what they cannot move as stranded.

	// A pass goes through keys from next on, and keeps those that must wait in keys[:kept].
	keys       []book.Key
	next, kept int
	passing    bool
	passedAt   unit.Mono
	least      unit.Kbps // It is the smallest amount of quota that the last pass lacked, or noRate.
	lacking    unit.Kbps // It is the same for the present pass.
}

// claims is what the moves lack of one share.
type claims struct {
	byRank        [plan.MaxClasses]unit.Kbps
	wanted, least unit.Kbps // The steward is asked for these.
}

// before is the sum of the claims of the classes before a rank.
func (c *claims) before(rank int) (sum unit.Kbps) {
	if c != nil {
		for _, claim := range c.byRank[:rank] {
			sum += claim
		}
	}
	return sum
}

// moveReservations does a slice of the mover's work, and returns when to call it again.
func (e *Edge) moveReservations(now unit.Mono) unit.Mono {
	w := &e.mover
	if len(w.moves) == 0 {
		return unit.Never
	}
	if now < w.workAt {
		return w.workAt
	}
	wake, budget := unit.Never, w.slice
	if w.scanning || e.backlogged() {
		e.collect()
		budget = 0
	}
	for _, m := range w.moves {
		due := m.due(now)
		if due <= now && budget > 0 {
			budget -= e.pass(now, m, budget)
			due = m.due(now)
		}
		wake = min(wake, due)
	}
	w.moves = slices.DeleteFunc(w.moves, func(m *move) bool {
		done := m.from.live == 0 || m.passedAt != 0 && !m.passing && (m.to == nil || len(m.keys) == 0)
		if done {
			m.from.move = nil
		}
		return done
	})
	e.stakeClaims(now)
	if w.workAt = now.Add(moveReview); wake <= now || w.scanning {
		w.workAt = now.Add(moveRest)
		return w.workAt
	}
	return max(wake, w.workAt)
}

// planMoves lists the moves afresh, after a change to the plan, a link's state or the whole book.
func (e *Edge) planMoves() {
	w, now := &e.mover, e.clock.Mono()
	w.moves = nil
	total := 0
	for r := range e.routes.all {
		earlier := r.move
		if r.move = nil; r.live == 0 || !r.down && r.stranded == 0 {
			continue
		}
		m := &move{from: r, startAt: now, least: 1, keys: make([]book.Key, 0, r.live)}
		if m.to = e.detour(r); m.to != nil {
			m.gains = slices.DeleteFunc(slices.Clone(m.to.shares), r.crosses)
			if m.startAt = now.Add(time.Duration(r.rank) * m.stagger()); earlier != nil && earlier.to == m.to {
				m.startAt = earlier.startAt
			}
		}
		r.move, w.moves, total = m, append(w.moves, m), total+r.live
	}
	slices.SortStableFunc(w.moves, func(a, b *move) int { return cmp.Compare(a.from.rank, b.from.rank) })
	w.slice = min(max(total/moveSlices, leastSlice), largestSlice)
	w.scanning, w.cursor, w.workAt = len(w.moves) > 0, 0, 0
	e.stakeClaims(now)
}

func (m *move) stagger() (d time.Duration) {
	for _, s := range m.gains {
		d = max(d, s.gauge.RetryAfter())
	}
	return min(d, longestStagger)
}

// detour returns the route that a route's reservations must move to, or nil.
func (e *Edge) detour(r *route) *route {
	if p := e.paths[r.path]; p != nil && r.down {
		if to := e.pathRoute(p, r.class); !to.down {
			return to
		}
	}
	return nil
}

// collect reads the next stretch of the book for the moves' keys.
func (e *Edge) collect() {
	w := &e.mover
	if !w.scanning {
		return
	}
	w.cursor = e.book.Scan(w.cursor, scanSlice, func(k book.Key, _ []byte, entry book.Entry) {
		if m := e.routes.byNumber[entry.Route].move; m != nil {
			m.keys = append(m.keys, k)
		}
	})
	w.scanning = w.cursor != 0
}

// room is the least quota that any of the shares that the move needs could give it now.
func (m *move) room() unit.Kbps {
	room := noRate - 1
	for _, s := range m.gains {
		room = min(room, s.roomToMove(m.from.rank))
	}
	return room
}

func (s *share) roomToMove(rank int) unit.Kbps {
	if s.draining {
		return 0
	}
	return s.slack() + s.standbyFor(rank) - s.claims.before(rank)
}

// due is when the move's next pass should begin, if no quota arrives before.
func (m *move) due(now unit.Mono) unit.Mono {
	rested := m.passedAt.Add(time.Duration(len(m.keys)) * restPerStranded)
	switch {
	case m.passing:
		return now
	case m.passedAt == 0, !m.overdue && m.room() >= m.least:
		return m.startAt
	case !m.overdue:
		return m.startAt.Add(movePatience)
	case m.room() >= m.least:
		return rested
	}
	return rested.Add(passPeriod)
}

// pass goes on through a move's reservations, and returns how much of the slice it took.
func (e *Edge) pass(now unit.Mono, m *move, most int) int {
	if !m.passing {
		m.passing, m.next, m.kept, m.lacking = true, 0, 0, noRate
		m.overdue = m.to == nil || now >= m.startAt.Add(movePatience)
	}
	keys := m.keys[m.next:min(m.next+most, len(m.keys))]
	for _, k := range keys {
		if !e.settleOne(m, k) {
			m.keys[m.kept] = k
			m.kept++
		}
	}
	if m.next += len(keys); m.next == len(m.keys) {
		m.keys, m.passing, m.passedAt, m.least = m.keys[:m.kept], false, max(now, 1), m.lacking
	}
	return max(len(keys), 1)
}

// settleOne moves a reservation or records what has become of it, and reports whether it needs nothing more.
func (e *Edge) settleOne(m *move, k book.Key) bool {
	old, state := e.book.Find(k)
	if state != book.Live || e.routes.byNumber[old.Route] != m.from || old.Expires <= e.clock.Now() {
		return true
	}
	c := e.choiceFrom(k, old)
	if m.to != nil && !old.Restored {
		was := c.holding
		c.route, c.entry.Stranded = m.to, false
		lacks, possible := e.lacksToMove(c, &was, old)
		if possible && lacks == 0 {
			e.put(k, c, &was, old, call.Moved)
			m.movedAt = e.clock.Mono()
			return true
		}
		if possible {
			m.lacking = min(m.lacking, lacks)
		}
	}
	if stranded := m.from.down; stranded != old.Stranded && (m.overdue || !stranded) {
		e.setStranded(k, old, stranded)
	}
	return !m.from.down
}

// lacksToMove returns the most that a move needs of any share that has too little, and whether quota
// is all that it needs. It does not ask the policy, whose rationing is for new requests.
func (e *Edge) lacksToMove(c *choice, was *holding, old book.Entry) (lacks unit.Kbps, possible bool) {
	if e.barred(c, was, old) != nil {
		return 0, false
	}
	for _, s := range c.route.shares {
		s.keepStandby()
		if more := c.more(s, was); more > max(0, s.roomToMove(c.route.rank)) {
			lacks = max(lacks, more)
		}
	}
	return lacks, true
}

// stakeClaims works out what the moves claim and want of each share.
func (e *Edge) stakeClaims(now unit.Mono) {
	w := &e.mover
	for _, s := range w.claimed {
		s.claims = nil
		e.touch(s)
	}
	w.claimed = w.claimed[:0]
	for _, m := range w.moves {
		load, room := m.from.plain+m.from.grouped, m.room()
		if load == 0 || m.overdue && m.least == noRate {
			continue
		}
		stuck := m.overdue && slices.ContainsFunc(m.gains, func(s *share) bool { return m.heldUpBy(now, s) })
		for _, s := range m.gains {
			claim, want := load, load
			switch {
			case now < m.startAt:
				want = 0
			case !stuck:
			case m.limitedWithin(now, s):
				continue
			case !m.heldUpBy(now, s): // More of this link would only lie idle.
				claim = min(load, max(room, m.least))
				want = claim
			case s.hopeless(now, m.least) && !s.full(): // Smaller requests must not be refused on a link with room.
				claim = 0
			}
			e.stake(s, m, claim, want)
		}
	}
}

// heldUpBy reports whether a share is unlikely to give the move all that it needs soon.
func (m *move) heldUpBy(now unit.Mono, s *share) bool {
	return s.full() || s.roomToMove(m.from.rank) < m.least && (now.Sub(m.movedAt) > moveLull || s.hopeless(now, m.least))
}

// limitedWithin reports whether a narrower limit on a share's link has no room for the move. What is
// left of the share is then a band of the more important classes, and the move must not hold any of it.
func (m *move) limitedWithin(now unit.Mono, s *share) bool {
	return slices.ContainsFunc(m.gains, func(limit *share) bool {
		return limit.of == s.of && limit.capacity < s.capacity && limit.roomToMove(m.from.rank) < m.least && m.heldUpBy(now, limit)
	})
}

func (e *Edge) stake(s *share, m *move, claim, want unit.Kbps) {
	if s.claims == nil {
		s.claims, e.mover.claimed = &claims{least: noRate}, append(e.mover.claimed, s)
		e.touch(s)
	}
	s.claims.byRank[m.from.rank] += claim
	s.claims.wanted, s.claims.least = s.claims.wanted+want, min(s.claims.least, m.least)
}

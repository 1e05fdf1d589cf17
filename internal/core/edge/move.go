package edge

import (
	"encoding/binary"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// The mover decides when each reservation that is not where it belongs gets its turn, and what is claimed
// for it meanwhile. settle.go does the moving. None of the mover's state is logged: a start works it out
// again from the book, the plan and the links' states. See journal/following-paths.md.

const (
	// Each class asks for quota one refill later than the class before it, so that the stewards serve
	// the important classes of all edges first. Very slow refills are not waited for in full.
	longestStagger = 100 * time.Millisecond
	// What has not moved this long after its class began is recorded as stranded.
	movePatience = time.Second

	// A round looks for room for every move. Rounds are this far apart, or further if there are many moves.
	roundRest   = 2 * time.Millisecond
	restPerMove = 10 * time.Microsecond
	// Once reservations are stranded, each pass over them is followed by this much rest for each.
	restPerStranded = 2 * time.Microsecond
	// A pass is made this often even without new room, since a horizon or a group may have changed.
	passPeriod = time.Second

	// One piece of work finds or settles this many reservations.
	findPiece   = 128
	settlePiece = 4
)

// books is what the mover needs of the edge.
type books interface {
	// scanMoves visits some reservations whose routes have a move, as book.Scan does.
	scanMoves(cursor uint64, most int, visit func(book.Key, *move)) (next uint64)
	// settle tries to move reservations, and puts those that must wait back into the move's queue.
	settle(m *move, keys []book.Key)
	notFlowing(s *share) unit.Kbps
	// backlogged reports whether work that can wait should, for the disk.
	backlogged() bool
	// unmarkRetracted is called once moves have ended, while every route is bound.
	unmarkRetracted()
}

// mover is the work that changes to paths, links' states and names have made.
type mover struct {
	books books
	quota *quota
	pacer *work.Pacer

	moves []*move
	byKey map[string]*move
	key   []byte

	// An index from routes to entries would tax every Reserve for a rare event, so a scan finds them.
	unfound bool // Some move lacks its keys.
	scans   uint64
	cursor  uint64 // Zero unless a scan is under way.

	finished bool // A move has been dropped since the listed routes were last looked at.

	round   uint64
	next    int // The round has looked at this many moves.
	roundAt unit.Mono
	dueAt   unit.Mono                // No move needs a pass before this, unless quota arrives.
	passing [plan.MaxClasses][]*move // These are in a pass, by rank.
}

// move is the reservations of one class that need the same shares, however many routes they lie on.
type move struct {
	key     string
	rank    int
	movable bool     // Otherwise its reservations only have something to record.
	gains   []*share // These are the shares that they lack.
	stakes  []stake  // There is one for each gain.
	live    int
	load    usage.Load
	dropped bool // Its work is done.

	startAt unit.Mono
	movedAt unit.Mono // It last moved a reservation then.
	progress
}

// progress is how far a move has got since its keys were found.
type progress struct {
	foundIn  uint64 // The mover's scan that found them.
	waiting  keyQueue
	left     int  // The present pass has yet to look at this many.
	overdue  bool // Passes record what they cannot move as stranded.
	passed   bool
	passedAt unit.Mono
	least    unit.Kbps // The smallest amount of quota that the last pass lacked, or noRate.
	lacking  unit.Kbps // The same for the present pass.
}

func (m *move) add(live int, load usage.Load) { m.live, m.load = m.live+live, m.load.Plus(load) }

// enrol makes a route part of a move, or of none.
func (r *route) enrol(m *move) {
	if r.move != nil {
		r.move.add(-r.live, usage.Load{}.Minus(r.span.Load()))
	}
	if m != nil {
		m.add(r.live, r.span.Load())
	}
	r.move = m
}

// assign gives a route that has just been bound to the move that it needs.
func (w *mover) assign(r *route, now unit.Mono) {
	movable := r.home != nil && !r.home.down
	r.retracting = r.listed && !r.astray
	unrecorded := r.renamed || r.retracting || r.astray && r.stranded < r.live || !r.astray && r.stranded > 0
	if r.live == 0 || !movable && !unrecorded {
		r.enrol(nil)
		return
	}
	m := w.moveFor(r, movable)
	if m != r.move {
		m.startAt = max(m.startAt, now.Add(time.Duration(m.rank)*m.stagger()))
	}
	w.unfound = w.unfound || m != r.move || !movable
	w.roundAt = 0
	r.enrol(m)
}

func (w *mover) moveFor(r *route, movable bool) *move {
	gains := make([]*share, 0, 16)
	w.key = w.key[:0]
	if movable {
		gains = slices.DeleteFunc(append(gains, r.home.shares...), r.crosses)
		w.key = append(w.key, byte(r.rank))
	}
	for _, s := range gains {
		w.key = binary.AppendUvarint(w.key, uint64(s.link))
	}
	if m := w.byKey[string(w.key)]; m != nil {
		return m
	}
	m := &move{key: string(w.key), rank: r.rank, movable: movable, gains: slices.Clone(gains), stakes: make([]stake, len(gains))}
	m.least = 1
	w.byKey[m.key], w.moves = m, append(w.moves, m)
	return m
}

func (m *move) stagger() (d time.Duration) {
	for _, s := range m.gains {
		d = max(d, s.refillTime())
	}
	return min(d, longestStagger)
}

// pause gives up a scan that is under way, since routes are about to change their moves.
func (w *mover) pause() { w.cursor = 0 }

// flush does a slice of the mover's work, and returns when to call it again. Until all routes are bound
// it only claims.
func (w *mover) flush(now unit.Mono, bound bool) unit.Mono {
	if len(w.moves) == 0 {
		return unit.Never
	}
	if bound && w.unfound && w.pacer.Run(w.find) {
		w.unfound, w.roundAt = false, 0
	}
	found := bound && !w.unfound
	wake := w.goRound(now, found)
	if found {
		wake = min(wake, w.pass(now))
	}
	if w.finished && bound && w.next == 0 {
		w.finished = false
		w.books.unmarkRetracted()
	}
	return wake
}

// find is the job of collecting the moves' keys.
func (w *mover) find() (done bool) {
	if w.cursor == 0 {
		w.scans, w.passing = w.scans+1, [plan.MaxClasses][]*move{}
	}
	w.cursor = w.books.scanMoves(w.cursor, findPiece, func(k book.Key, m *move) {
		if m.foundIn != w.scans {
			m.progress = progress{foundIn: w.scans, least: 1}
		}
		m.waiting.push(k)
	})
	return w.cursor == 0
}

// goRound renews each move's claims, drops those that are done, and begins the passes that are due.
func (w *mover) goRound(now unit.Mono, found bool) unit.Mono {
	whole := w.next == 0
	if whole {
		if now < w.roundAt {
			return w.roundAt
		}
		w.round, w.dueAt = w.round+1, unit.Never
	}
	for turn := w.pacer.Turn(); w.next < len(w.moves); {
		if !turn.Lasts() {
			return unit.Never
		}
		m := w.moves[w.next]
		w.tend(now, m)
		if m.live == 0 || found && !m.movable && m.waiting.len == 0 {
			w.dropNext()
			w.finished = true
			continue
		}
		if found {
			w.consider(now, m)
		}
		w.next++
	}
	w.next, w.roundAt = 0, now.Add(max(roundRest, time.Duration(len(w.moves))*restPerMove))
	if !whole { // Quota may have come for a move that the round had passed.
		return w.roundAt
	}
	return max(w.dueAt, w.roundAt)
}

func (w *mover) tend(now unit.Mono, m *move) {
	w.pacer.Spend(work.Lookup * work.Cost(1+len(m.gains)))
	w.restake(now, m)
}

func (w *mover) dropNext() {
	last := len(w.moves) - 1
	w.moves[w.next].dropped = true
	delete(w.byKey, w.moves[w.next].key)
	w.moves[w.next], w.moves[last] = w.moves[last], nil
	w.moves = w.moves[:last]
}

// consider begins a move's pass if that is due.
func (w *mover) consider(now unit.Mono, m *move) {
	if m.left > 0 || m.waiting.len == 0 {
		return
	}
	if due := m.due(); due > now {
		w.dueAt = min(w.dueAt, due)
		return
	}
	m.left, m.lacking, m.overdue = m.waiting.len, noRate, !m.movable || now >= m.startAt.Add(movePatience)
	w.passing[m.rank] = append(w.passing[m.rank], m)
}

// due is when the move's next pass should begin, if no quota arrives before.
func (m *move) due() unit.Mono {
	rested := m.passedAt.Add(time.Duration(m.waiting.len) * restPerStranded)
	switch {
	case !m.passed, !m.overdue && m.room() >= m.least:
		return m.startAt
	case !m.overdue:
		return m.startAt.Add(movePatience)
	case m.room() >= m.least:
		return rested
	}
	return rested.Add(passPeriod)
}

// pass goes on with the passes, the most important class first, and returns when a round should follow.
func (w *mover) pass(now unit.Mono) unit.Mono {
	wake, turn := unit.Never, w.pacer.Turn()
	for rank := range w.passing {
		for len(w.passing[rank]) > 0 && !w.books.backlogged() && turn.Lasts() {
			m := w.passing[rank][0]
			keys := m.waiting.pop(min(m.left, settlePiece))
			w.books.settle(m, keys)
			m.left -= len(keys)
			if m.left == 0 {
				m.passed, m.passedAt, m.least = true, now, m.lacking
				w.passing[rank], wake = w.passing[rank][1:], max(w.roundAt, now)
			}
			w.tend(now, m)
		}
	}
	return wake
}

// keyQueue is a queue in short pieces, so that a million keys need no large allocation.
type keyQueue struct {
	pieces [][]book.Key
	len    int
}

func (q *keyQueue) push(k book.Key) {
	const longest = 1024
	if n := len(q.pieces); n == 0 || len(q.pieces[n-1]) >= longest {
		q.pieces = append(q.pieces, make([]book.Key, 0, min(q.len+1, longest)))
	}
	last := &q.pieces[len(q.pieces)-1]
	*last = append(*last, k)
	q.len++
}

// pop takes at least one key of a queue that is not empty.
func (q *keyQueue) pop(most int) []book.Key {
	keys := q.pieces[0][:min(most, len(q.pieces[0]))]
	q.pieces[0], q.len = q.pieces[0][len(keys):], q.len-len(keys)
	if len(q.pieces[0]) == 0 {
		q.pieces[0], q.pieces = nil, q.pieces[1:]
	}
	return keys
}

package routes

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// The mover decides when each reservation that is not where it belongs gets its turn, and what is claimed
// for it meanwhile. Its Books do the moving. None of the mover's state is logged: a start works it out
// again from the book, the plan and the links' states. See journal/following-paths.md.

const (
	// A lesser class asks for quota only when the stewards say that all edges have moved the classes before it, or after this long.
	longestTurnWait = 3 * time.Second
	// Until an upgrade from 0.8.0 is finished they say nothing, and each class asks one refill after the one before it, or this long after.
	longestStagger = 100 * time.Millisecond
	// What has not moved this long after its class began is recorded as stranded.
	movePatience = time.Second
	// Nothing is recorded as stranded this soon after a link-down that the cluster is about to route around.
	reroutePatience = 2 * time.Second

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
	// ScanMoves visits some reservations whose routes have a move, as book.Scan does.
	ScanMoves(cursor uint64, most int, visit func(k book.Key, began unit.Time, m *Move)) (next uint64)
	// Settle tries to move reservations, and puts those that must wait back into the move's queue.
	Settle(m *Move, keys []book.Key)
	NotFlowing(s *quota.Share) unit.Kbps
	// Backlogged reports whether work that can wait should, for the disk.
	Backlogged() bool
	// UnmarkRetracted is called once moves have ended, while every route is bound.
	UnmarkRetracted()
}

// mover is the work that changes to paths, links' states and names have made.
type mover struct {
	books books
	quota *quota.Accounts
	pacer *work.Pacer

	moves []*Move
	byKey map[string]*Move
	key   []byte

	pledges pledges

	// An index from routes to entries would tax every Reserve for a rare event, so a scan finds them.
	unfound bool // Some move lacks its keys.
	scans   uint64
	cursor  uint64 // Zero unless a scan is under way.

	finished bool // A move has been dropped since the listed routes were last looked at.

	// A count of what has yet to move takes a whole round, from when all routes are bound.
	counting, counted bool

	round   uint64
	next    int // The round has looked at this many moves.
	roundAt unit.Mono
	dueAt   unit.Mono                // No move needs a pass before this, unless quota arrives.
	passing [plan.MaxClasses][]*Move // These are in a pass, by rank.

	// The round has found these for Accounts.TellMoves.
	holds      int
	awaitsTurn bool
}

// Move is the reservations of one class that need the same shares, however many routes they lie on.
type Move struct {
	key     string
	Rank    int
	Movable bool           // Otherwise its reservations only have something to record.
	gains   []*quota.Share // These are the shares that they lack.
	stakes  []quota.Stake  // There is one for each gain.
	live    int
	load    usage.Load
	counted usage.Load     // The shares have been told of this load.
	reach   unit.Kbps      // So much of it will fit once lesser classes have given way.
	owed    usage.Load     // They are to do so for this part.
	owedTo  *quota.Streams // Its groups are among these.
	dropped bool           // Its work is done.

	pledges pledges               // These are the mover's,
	pledged map[Holding]unit.Kbps // and this is its own part of them.

	queued  bool // Its turn may come before startAt.
	startAt unit.Mono
	movedAt unit.Mono // It last moved a reservation then.
	progress
}

// progress is how far a move has got since its keys were found.
type progress struct {
	foundIn  uint64 // The mover's scan that found them.
	waiting  keyQueue
	left     int          // The present pass has yet to look at this many.
	begun    bool         // It has had its first turn.
	Overdue  bool         // Passes record what they cannot move as stranded.
	Behind   *call.Answer // A reservation has been refused so in the present pass, for an allowance that is on its way. The rest do not overtake it.
	passed   bool
	passedAt unit.Mono
	least    unit.Kbps // The smallest amount of quota that the last pass lacked, or noRate.
	lacking  unit.Kbps // The same for the present pass.
	roomLeft unit.Kbps // There was this much after its last turn.

	heirs, nextHeirs heirs   // The last pass chose the first, and the present one is choosing the second.
	stayed, staying  stayers // The last pass could not move the first, and the present one the second.
	parking
}

func (m *Move) add(live int, load usage.Load) { m.live, m.load = m.live+live, m.load.Plus(load) }

// Enrol makes a route part of a move, or of none.
func (r *Route) Enrol(m *Move) {
	if r.Move != nil {
		r.Move.add(-r.live, usage.Load{}.Minus(r.Span.Load()))
	}
	if m != nil {
		m.add(r.live, r.Span.Load())
	}
	r.Move = m
}

// assign gives a route that has just been bound to the move that it needs.
func (w *mover) assign(r *Route, now unit.Mono, awaitsReroute, takesTurns bool) {
	movable := r.Home != nil && !r.Home.Down
	r.Retracting = r.listed && !r.Astray
	unrecorded := r.Renamed || r.Retracting || r.Astray && r.stranded < r.live || !r.Astray && r.stranded > 0
	if r.live == 0 || !movable && !unrecorded {
		r.Enrol(nil)
		return
	}
	m := w.moveFor(r, movable)
	switch {
	case m == r.Move:
	case awaitsReroute:
		m.startAt, m.queued = max(m.startAt, now.Add(reroutePatience)), false
	case takesTurns && m.Rank > 0 && len(m.gains) > 0:
		m.startAt, m.queued = now.Add(longestTurnWait), true
		w.quota.AskForTurns(now)
	default:
		m.startAt = max(m.startAt, now.Add(time.Duration(m.Rank)*min(m.refillTime(), longestStagger)))
	}
	w.unfound = w.unfound || m != r.Move || !movable
	w.roundAt = 0
	r.Enrol(m)
}

func (w *mover) moveFor(r *Route, movable bool) *Move {
	gains := make([]*quota.Share, 0, 16)
	w.key = w.key[:0]
	if movable {
		gains = slices.DeleteFunc(append(gains, r.Home.Shares...), r.Crosses)
		w.key = append(w.key, byte(r.Rank))
	}
	for _, s := range gains {
		w.key = binary.AppendUvarint(w.key, uint64(s.Link))
	}
	if m := w.byKey[string(w.key)]; m != nil {
		return m
	}
	m := &Move{key: string(w.key), Rank: r.Rank, Movable: movable, gains: slices.Clone(gains), stakes: make([]quota.Stake, len(gains))}
	m.least, m.pledges, m.pledged = 1, w.pledges, map[Holding]unit.Kbps{}
	w.byKey[m.key], w.moves = m, append(w.moves, m)
	return m
}

func (m *Move) refillTime() (d time.Duration) {
	for _, s := range m.gains {
		d = max(d, s.RefillTime())
	}
	return d
}

// takeTurn starts a move whose turn has come, and notes what the stewards are to hear of it.
func (w *mover) takeTurn(now unit.Mono, m *Move) {
	if m.queued = m.queued && now < m.startAt; m.queued {
		turnAt := now
		for _, s := range m.gains {
			turnAt = max(turnAt, w.quota.TurnAt(s, m.Rank))
		}
		if m.queued = turnAt > now; m.queued {
			w.dueAt, w.awaitsTurn = min(w.dueAt, turnAt), true
		} else {
			m.startAt = now
		}
	}
	// Once a steward has said that the room is lacking, its relief keeps the lesser classes off the link.
	if expectsQuota := m.live > 0 && len(m.gains) > 0 && !m.Overdue && !m.hasWaited() && m.least != quota.NoRate; expectsQuota {
		w.holds = min(cmp.Or(w.holds, m.Rank+1), m.Rank+1)
	}
}

// pause gives up a scan and a count that are under way, since routes are about to change their moves.
func (w *mover) pause() {
	w.cursor, w.counting, w.counted = 0, false, false
	w.quota.BeginCount()
}

// flush does a slice of the mover's work, and returns when to call it again. Until all routes are bound
// it only claims.
func (w *mover) flush(now unit.Mono, bound bool) unit.Mono {
	switch {
	case !bound: // Any class may turn out to have a move.
		w.quota.TellMoves(1, w.awaitsTurn)
	case len(w.moves) == 0:
		w.quota.TellMoves(0, false)
	}
	if len(w.moves) == 0 {
		w.awaitsTurn, w.counted = false, bound
		return unit.Never
	}
	if bound && w.unfound && w.pacer.Run(w.find) {
		w.unfound, w.roundAt = false, 0
	}
	found := bound && !w.unfound
	wake := w.goRound(now, bound, found)
	if found {
		wake = min(wake, w.pass(now))
	}
	if bound && w.next == 0 {
		w.quota.TellMoves(w.holds, w.awaitsTurn)
	}
	if w.finished && bound && w.next == 0 {
		w.finished = false
		w.books.UnmarkRetracted()
	}
	return wake
}

// find is the job of collecting the moves' keys.
func (w *mover) find() (done bool) {
	if w.cursor == 0 {
		w.scans, w.passing = w.scans+1, [plan.MaxClasses][]*Move{}
	}
	w.cursor = w.books.ScanMoves(w.cursor, findPiece, func(k book.Key, began unit.Time, m *Move) {
		if m.foundIn != w.scans {
			m.progress = progress{foundIn: w.scans, least: 1}
		}
		m.waiting.add(k, began)
	})
	return w.cursor == 0
}

// goRound renews each move's claims, drops those that are done, and begins the passes that are due.
func (w *mover) goRound(now unit.Mono, bound, found bool) unit.Mono {
	whole := w.next == 0
	if whole {
		if now < w.roundAt && (w.counted || !bound) {
			return w.roundAt
		}
		w.round, w.dueAt, w.holds, w.awaitsTurn, w.counting = w.round+1, unit.Never, 0, false, bound
	}
	for turn := w.pacer.Turn(); w.next < len(w.moves); {
		if !turn.Lasts() {
			return unit.Never
		}
		m := w.moves[w.next]
		w.takeTurn(now, m)
		w.tend(now, m)
		if m.live == 0 || found && !m.Movable && m.waiting.len == 0 {
			w.dropNext()
			w.finished = true
			continue
		}
		if found {
			w.consider(now, m)
		}
		w.next++
	}
	w.counted = w.counting
	w.next, w.roundAt = 0, now.Add(max(roundRest, time.Duration(len(w.moves))*restPerMove))
	if !whole { // Quota may have come for a move that the round had passed.
		return w.roundAt
	}
	return max(w.dueAt, w.roundAt)
}

func (w *mover) tend(now unit.Mono, m *Move) {
	w.pacer.Spend(work.Lookup * work.Cost(1+len(m.gains)))
	w.dueAt = min(w.dueAt, m.park(now))
	w.restake(now, m)
	for _, s := range m.gains {
		w.quota.Displace(s, m.Rank, m.counted, m.load, w.books.NotFlowing(s))
	}
	m.counted = m.load
}

func (w *mover) dropNext() {
	last := len(w.moves) - 1
	w.moves[w.next].dropped = true
	w.moves[w.next].unpledge()
	delete(w.byKey, w.moves[w.next].key)
	w.moves[w.next], w.moves[last] = w.moves[last], nil
	w.moves = w.moves[:last]
}

// consider begins a move's pass if that is due.
func (w *mover) consider(now unit.Mono, m *Move) {
	if m.left > 0 || m.waiting.len == 0 {
		return
	}
	if due := m.due(); due > now {
		w.dueAt = min(w.dueAt, due)
		return
	}
	m.Overdue = !m.Movable || now >= m.startAt.Add(movePatience)
	m.beginPass()
	w.passing[m.Rank] = append(w.passing[m.Rank], m)
}

func (m *Move) beginPass() {
	m.waiting.rewind()
	m.left, m.lacking, m.begun, m.Behind, m.staying, m.taking = m.waiting.len, quota.NoRate, false, nil, stayers{}, m.taking[:0]
}

// overtakes reports whether the rest of a pass would take quota that has only just come, and that an older reservation lacked.
// Once a move is overdue its passes go on to their ends, since only that shows who is stranded.
func (m *Move) overtakes(now unit.Mono) bool {
	if m.lacking == quota.NoRate || now >= m.startAt.Add(movePatience) {
		return false
	}
	room := m.room()
	return room > m.roomLeft && room >= m.lacking
}

// due is when the move's next pass should begin, if no quota arrives before.
func (m *Move) due() unit.Mono {
	rested := m.passedAt.Add(time.Duration(m.waiting.len) * restPerStranded)
	switch {
	case !m.passed, !m.Overdue && m.room() >= m.least:
		return m.startAt
	case m.share() != m.heirs.of:
		return rested
	case !m.Overdue:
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
		for len(w.passing[rank]) > 0 && !w.books.Backlogged() && turn.Lasts() {
			m := w.passing[rank][0]
			if m.overtakes(now) {
				m.beginPass()
			}
			if !m.begun {
				m.begun = true
				m.beginHeirs()
			}
			keys := m.waiting.pop(w.pacer, min(m.left, settlePiece))
			w.books.Settle(m, keys)
			m.left, m.roomLeft = m.left-len(keys), m.room()
			if m.left == 0 {
				m.passed, m.passedAt, m.least, m.heirs = true, now, m.lacking, m.nextHeirs
				m.stayed, m.staying, m.takes, m.taking = m.staying, stayers{}, m.taking, m.takes[:0]
				w.passing[rank], wake = w.passing[rank][1:], max(w.roundAt, now)
			}
			w.tend(now, m)
		}
	}
	return wake
}

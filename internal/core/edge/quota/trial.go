package quota

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// Trial is use that the parts of an atomic batch take for a moment, so that each is weighed after those before it.
// Nothing else may look at the shares until Undo. The zero Trial has taken nothing.
type Trial struct {
	loads   []*trialLoad
	byShare map[*Share]*trialLoad
	idle    []*trialLoad // Their lists are empty, and are used again.
}

// Reset follows Undo, and has the trial forget what it took.
func (t *Trial) Reset() {
	const mostIdle = call.MaxLinks
	for _, l := range t.loads[:min(len(t.loads), mostIdle-len(t.idle))] {
		*l = trialLoad{weighed: l.weighed[:0], totals: l.totals[:0]}
		t.idle = append(t.idle, l)
	}
	t.loads, t.byShare = nil, nil
}

// trialLoad is what a batch would take of one share.
type trialLoad struct {
	share   *Share
	before  unit.Kbps    // This was the share's use.
	cushion unit.Kbps    // This was its cushion.
	classes []trialClass // By rank; nil on a link without limits.
	weighed []weighed    // The policy has been asked these.
	totals  []trialTotal
	total   unit.Kbps
	owed    unit.Kbps // It has freed this much of a share that owes its slack, which goes to the steward and not to its later parts.
	peak    unit.Kbps

	wasOverdrawn, wasShort bool
}

// trialTotal is what the parts up to one take together.
type trialTotal struct {
	part    int
	total   unit.Kbps
	cushion unit.Kbps // So much of it comes from there, or if negative goes there.
	ahead   int       // As in AddNeed.
}

// trialClass is one class's part in a trialLoad.
type trialClass struct {
	cushion, wantedAbove unit.Kbps // It could use so much of the share's cushion, and had to leave so much to others.
	total                unit.Kbps
}

type weighed struct {
	more, spare unit.Kbps
	verdict     policy.Fit
}

func (t *Trial) load(s *Share) *trialLoad {
	if l := t.byShare[s]; l != nil {
		return l
	}
	if t.byShare == nil {
		t.byShare = map[*Share]*trialLoad{}
	}
	s.KeepCushion()
	if len(t.idle) == 0 {
		t.idle = append(t.idle, new(trialLoad))
	}
	l := t.idle[len(t.idle)-1]
	t.idle = t.idle[:len(t.idle)-1]
	l.share, l.before, l.cushion, l.wasOverdrawn, l.wasShort = s, s.used, s.cushion, s.Overdrawn(), s.short()
	for rank := 0; rank < plan.MaxClasses && s.Of.nest != nil; rank++ {
		l.classes = append(l.classes, trialClass{cushion: s.cushionFor(rank), wantedAbove: s.wantedAbove(rank)})
	}
	t.loads, t.byShare[s] = append(t.loads, l), l
	return l
}

// with is the total if a part took so much more.
func (l *trialLoad) with(more unit.Kbps, part, rank, ahead int) trialTotal {
	upTo := trialTotal{part: part, total: l.total + l.owed + more, ahead: ahead}
	for i, c := range slices.Backward(l.classes) { // A class may use whatever a later one may.
		if i == rank {
			c.total += more
		}
		upTo.cushion = min(upTo.cushion+max(c.total, 0), c.cushion)
	}
	if rank < len(l.classes) { // What more important classes have freed goes to their cushion first.
		upTo.cushion -= max(l.share.wantedAbove(rank)-l.classes[rank].wantedAbove, 0)
	}
	return upTo
}

// need is a total as one request. The share must stand as it did before the trial.
func (l *trialLoad) need(upTo trialTotal) Need {
	s := l.share
	return Need{Share: s, More: upTo.total - min(upTo.cushion, s.cushion), Spare: max(s.Slack()-s.keptForMoves(upTo.ahead), 0)}
}

// swap has the share stand as it did before the trial, or else again as in it.
func (l *trialLoad) swap() {
	s := l.share
	s.used, l.before, s.cushion, l.cushion = l.before, s.used, l.cushion, s.cushion
}

// Weigh decides one of a part's options by what the batch would then take, with the parts before it.
func (t *Trial) Weigh(q *Accounts, k book.Key, w *Weighing, rank, ahead int) {
	w.Needs = slices.DeleteFunc(w.Needs, func(n Need) bool { return n.More <= 0 })
	for _, n := range w.Needs {
		t.load(n.Share) // It reads the link's other shares, so it comes before any swap.
	}
	for i, n := range w.Needs {
		l := t.load(n.Share)
		l.swap()
		w.Needs[i] = l.need(l.with(n.More, 0, rank, ahead))
	}
	q.Weigh(k, w)
	for _, n := range w.Needs {
		l := t.load(n.Share)
		l.swap()
		l.weighed = append(l.weighed, weighed{n.More, n.Spare, n.Verdict})
	}
}

// Use changes what the batch takes of a share, for a part whose rank and ahead are as in AddNeed. What the quota
// lacks is left out of the share's use, which would otherwise read as overdrawn.
func (t *Trial) Use(s *Share, more unit.Kbps, part, rank, ahead int) {
	l := t.load(s)
	switch {
	case more > 0:
		upTo := l.with(more, part, rank, ahead)
		l.peak, l.totals = max(l.peak, upTo.total), append(l.totals, upTo)
	case s.owesSlack():
		l.owed -= more
	}
	if l.total += more; rank < len(l.classes) {
		l.classes[rank].total += more
	}
	s.used = min(l.before+l.total, max(l.before, s.quota()+s.excused))
}

// ChargedBefore is the use that a share held quota for when the trial began.
func (t *Trial) ChargedBefore(s *Share) unit.Kbps {
	if l := t.byShare[s]; l != nil {
		return l.before - s.excused
	}
	return s.charged()
}

// Eased reports whether the batch has changed a share that was overdrawn.
func (t *Trial) Eased(s *Share) bool {
	l := t.byShare[s]
	return l != nil && l.wasOverdrawn
}

// FoundShort reports whether the batch has changed a share that lacked quota for use which is not excused.
func (t *Trial) FoundShort(s *Share) bool {
	l := t.byShare[s]
	return l != nil && l.wasShort
}

// Undo leaves the shares as they were.
func (t *Trial) Undo() {
	for _, l := range t.loads {
		l.share.used = l.before
	}
	for _, l := range t.loads {
		l.share.KeepCushion()
	}
}

// ListNeeds says what the whole batch takes of each share, as if it were one request. It follows Undo.
func (t *Trial) ListNeeds(w *Weighing) {
	w.Needs = w.Needs[:0]
	for _, l := range t.loads {
		w.Needs = append(w.Needs, l.greatestNeed())
	}
}

// greatestNeed is the total that leaves the least to spare. If an option was picked by it, that verdict stands,
// since a full link that is asked twice may answer in two ways.
func (l *trialLoad) greatestNeed() Need {
	most := Need{Share: l.share}
	for _, upTo := range l.totals {
		if n := l.need(upTo); n.More > 0 && (most.More == 0 || n.More-n.Spare > most.More-most.Spare) {
			most = n
		}
	}
	for _, was := range l.weighed {
		if was.more == most.More && was.spare == most.Spare && (!most.decided || was.verdict < most.Verdict) {
			most.Verdict, most.decided = was.verdict, true
		}
	}
	return most
}

// Blame returns the first part with which the batch needs too much of the share that its rejection names, and all that it needs there.
func (t *Trial) Blame(now unit.Mono, a *call.Answer) (part int, needed unit.Kbps) {
	l := t.blamed(a)
	for _, upTo := range l.totals {
		s := l.share
		part = upTo.part
		if more := l.need(upTo).More; more > s.Slack() && (a.Reason != call.LinkFull || s.used+upTo.total > s.Capacity || s.Hopeless(now, more)) {
			break
		}
	}
	return part, l.peak
}

func (t *Trial) blamed(a *call.Answer) *trialLoad {
	return t.loads[slices.IndexFunc(t.loads, func(l *trialLoad) bool { return l.share.Name == a.Link && l.share.class == a.Class })]
}

// Takers lists the parts that take some of the share that the batch's rejection names.
func (t *Trial) Takers(a *call.Answer) (parts []int) {
	for _, upTo := range t.blamed(a).totals {
		parts = append(parts, upTo.part)
	}
	return parts
}

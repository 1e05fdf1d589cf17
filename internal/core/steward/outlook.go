package steward

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file tells each edge what the others have yet to bring onto the steward's links. The edges decide what follows from that.
// It is all soft state, which a new leader learns again from them. See journal/outlooks.md.

const (
	// The turn is worked out this far apart, or further among many edges.
	turnGap, turnGapPerEdge = 2 * time.Millisecond, 10 * time.Microsecond
	// What lies ahead is looked at this often even without news, since an edge's account may have ended.
	idleOutlookGap = time.Second
)

// outlooks is the sum of the edges' outlooks.
type outlooks struct {
	roll *rollCall
	held int // As wire.Outlook's Holds.

	moving map[unit.LinkID]unit.Kbps

	ahead           map[foreseen]*[plan.MaxClasses]unit.Kbps
	telling         work.Job // It is set while the edges' views of that are compared with it.
	lookedAt, dueAt unit.Mono
}

type foreseen struct {
	link unit.LinkID
	at   unit.Time
}

// rollCall lasts while any edge waits for its turn. One that has yet to hear of a cut may have a more important class to move.
type rollCall struct {
	since unit.Mono
	plan  plan.Rank // This is the newest of those edges' plans.

	lookedAt, dueAt unit.Mono
}

// outlook is a session's part in that.
type outlook struct {
	own, told wire.Outlook
	owed      bool // The next statement has the others' outlook.
	called    bool // It has yet to answer the roll call.
}

// hearOutlook takes that part of an edge's latest report.
func (l *leader) hearOutlook(now unit.Mono, s *session, m *wire.Report) {
	o := &s.outlook
	o.called = o.called && (s.urgent || s.end.Wake() != unit.Never)
	if r := l.outlooks.roll; r != nil {
		r.dueAt = min(r.dueAt, r.lookedAt.Add(max(turnGap, time.Duration(len(l.roster))*turnGapPerEdge)))
	}
	if m.Outlook == nil && !m.Header.Full {
		return
	}
	is := cmp.Or(m.Outlook, &wire.Outlook{})
	asks := is.Ask != 0 && is.Ask != o.own.Ask
	if o.own.Holds, o.own.Ask = max(is.Holds, 0), is.Ask; asks {
		l.callRoll(now, s.condition.Plan)
	}
	l.setMoving(s, is.Moving)
	if !is.Counting {
		l.setAhead(s, is.Ahead)
	}
}

func (l *leader) setMoving(s *session, given []wire.Amount) {
	all, own := &l.outlooks, &s.outlook.own
	l.site.Pacer.Spend(work.Cost(len(given)+len(own.Moving)) * work.Lookup)
	for _, m := range own.Moving {
		if all.moving[m.Link] -= m.Kbps; all.moving[m.Link] == 0 {
			delete(all.moving, m.Link)
		}
	}
	own.Moving = slices.DeleteFunc(slices.Clone(given), func(m wire.Amount) bool { return m.Kbps <= 0 || m.Kbps > mostForeseen || l.ahead.Link(m.Link) == nil })
	for _, m := range own.Moving {
		all.moving[m.Link] += m.Kbps
	}
}

// roomForAll reports whether all that waits to move fits beside the detours, which stand in for the edges that lack the plan.
func (l *leader) roomForAll() bool {
	if !l.plan.HasInventory() { // A link's state may have moved the paths, which makes no detour at first.
		return false
	}
	l.site.Pacer.Spend(work.Cost(len(l.outlooks.moving)) * 2 * work.Lookup)
	for id, need := range l.outlooks.moving {
		if t := l.allocations[id]; t == nil || t.allocator.Free(l.booksOf(t.link, 0)) < need {
			return false
		}
	}
	return true
}

func (l *leader) callRoll(now unit.Mono, under plan.Rank) {
	if r := l.outlooks.roll; r != nil && !under.After(r.plan) {
		return
	}
	l.outlooks.roll, l.outlooks.held = &rollCall{since: now, plan: under}, 1
	l.site.Pacer.Spend(work.Cost(len(l.roster)) * work.Glance)
	for _, s := range l.roster {
		s.outlook.called = true
		l.tellOutlook(s, true)
	}
}

func (l *leader) tellOutlook(s *session, urgent bool) {
	if s.outlook.owed = true; s.inTouch {
		s.news, s.urgent = true, s.urgent || urgent
		l.list(s)
	}
}

// holds returns from which rank on the classes must wait for an edge, or zero, and when its silence would end that.
func (r *rollCall) holds(now unit.Mono, s *session, roomForAll bool) (rank int, until unit.Mono) {
	until = max(r.since, s.heardAt).Add(wire.TurnSilence)
	if !s.inTouch { // Only one that the cut has just brought to this steward is worth waiting for.
		until = min(until, s.openedAt.Add(2*wire.TurnSilence))
	}
	switch {
	case now >= until, roomForAll && r.plan.After(s.condition.Plan):
		return 0, unit.Never
	case s.outlook.called, r.plan.After(s.condition.Plan):
		return 1, until
	}
	return s.outlook.own.Holds, until
}

// giveTurns returns when to call it again.
func (l *leader) giveTurns(now unit.Mono) unit.Mono {
	r := l.outlooks.roll
	if r == nil {
		return unit.Never
	}
	if now < r.dueAt {
		return r.dueAt
	}
	l.site.Pacer.Spend(work.Cost(len(l.roster)) * 2 * work.Glance)
	r.lookedAt, r.dueAt = now, unit.Never
	held := 0
	if until := r.since.Add(wire.TurnSilence); now < until && (r.plan.After(l.plan.Rank()) || l.adopting != nil) { // That plan may bring more edges.
		held, r.dueAt = 1, min(until, now.Add(turnGap))
	}
	roomForAll := l.roomForAll()
	for _, s := range l.roster {
		if rank, until := r.holds(now, s, roomForAll); rank > 0 {
			held, r.dueAt = min(cmp.Or(held, rank), rank), min(r.dueAt, until)
		}
	}
	asked := false
	for _, s := range l.roster {
		if o := &s.outlook; s.inTouch && o.own.Ask != 0 {
			if asked = true; o.told.Ask != o.own.Ask || o.told.Holds != held {
				l.tellOutlook(s, true)
			}
		}
	}
	if l.outlooks.held = held; !asked || held == 0 {
		l.outlooks.roll, l.outlooks.held = nil, 0
		return unit.Never
	}
	return r.dueAt
}

// setAhead replaces an edge's part of what lies ahead. It takes no word about a link that the edge could not use.
func (l *leader) setAhead(s *session, given []wire.Foreseen) {
	all, own := &l.outlooks, &s.outlook.own
	if len(given) == 0 && len(own.Ahead) == 0 {
		return
	}
	l.site.Pacer.Spend(work.Cost(len(given)+len(own.Ahead)) * 2 * work.Lookup)
	all.count(own.Ahead, -1)
	own.Ahead = slices.DeleteFunc(slices.Clone(given), func(f wire.Foreseen) bool {
		link := l.ahead.Link(f.Link)
		return link == nil || !l.plan.MayHold(s.node, link.Of) || slices.ContainsFunc(f.UpTo, func(k unit.Kbps) bool { return k < 0 || k > mostForeseen })
	})
	all.count(own.Ahead, 1)
	all.dueAt = min(all.dueAt, all.lookedAt.Add(wire.OutlookGap(len(l.roster))))
}

// mostForeseen keeps the sums from overflowing.
const mostForeseen unit.Kbps = 1 << 44

func (all *outlooks) count(list []wire.Foreseen, sign unit.Kbps) {
	if all.ahead == nil {
		all.ahead = map[foreseen]*[plan.MaxClasses]unit.Kbps{}
	}
	for _, f := range list {
		key := foreseen{f.Link, f.At}
		sums := cmp.Or(all.ahead[key], new([plan.MaxClasses]unit.Kbps))
		for rank := range sums {
			sums[rank] += sign * f.UpTo.At(rank)
		}
		if all.ahead[key] = sums; *sums == [plan.MaxClasses]unit.Kbps{} {
			delete(all.ahead, key)
		}
	}
}

// othersAhead answers an edge's list, place for place.
func (l *leader) othersAhead(s *session) []wire.Foreseen {
	others := slices.Clone(s.outlook.own.Ahead)
	l.site.Pacer.Spend(work.Cost(len(others)) * 2 * work.Lookup)
	for i, own := range others {
		others[i].UpTo = make(wire.ClassSums, max(len(l.plan.Classes), 1))
		if sums := l.outlooks.ahead[foreseen{own.Link, own.At}]; sums != nil {
			for rank := range others[i].UpTo {
				others[i].UpTo[rank] = sums[rank] - own.UpTo.At(rank)
			}
		}
	}
	return others
}

// tellAhead returns when to call it again.
func (l *leader) tellAhead(now unit.Mono) unit.Mono {
	all := &l.outlooks
	if all.telling == nil && now >= all.dueAt && all.ahead != nil {
		all.telling, all.lookedAt, all.dueAt = work.Each(l.roster, l.reviewAhead), now, unit.Never
		if len(all.ahead) > 0 {
			all.dueAt = now.Add(idleOutlookGap)
		}
	}
	if all.telling != nil && l.site.Pacer.Run(all.telling) {
		all.telling = nil
	}
	if all.telling != nil || all.ahead == nil {
		return unit.Never
	}
	return all.dueAt
}

// reviewAhead goes on counting a silent edge for as long as its reservations may last.
func (l *leader) reviewAhead(s *session) {
	l.site.Pacer.Spend(work.Glance)
	o := &s.outlook
	if !s.inTouch {
		if a := l.ahead.Account(s.node); a == nil || !a.Open && a.Empty() {
			l.setAhead(s, nil)
		}
		return
	}
	for i, others := range l.othersAhead(s) {
		capacity := l.plan.CapacityAt(others.Link, others.At)
		known := i < len(o.told.Ahead) && o.told.Ahead[i].Link == others.Link && o.told.Ahead[i].At == others.At
		if !known || others.UpTo.Outdates(o.told.Ahead[i].UpTo, o.own.Ahead[i].UpTo, capacity, 2) {
			l.tellOutlook(s, true)
			return
		}
	}
}

// takeOutlook is for a statement that is about to be sent.
func (l *leader) takeOutlook(s *session, full bool) *wire.Outlook {
	o := &s.outlook
	if !full && !o.owed && o.told.Holds == l.outlooks.held || !l.plan.Allows(plan.GrowthFeatures) {
		return nil
	}
	told := wire.Outlook{Holds: l.outlooks.held, Ask: o.own.Ask, Ahead: l.othersAhead(s)}
	if o.told, o.owed = told, false; full && told.IsZero() {
		return nil
	}
	return &told
}

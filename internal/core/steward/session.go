package steward

import (
	"cmp"
	"slices"

	"headroom/internal/core/exchange"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// session is the leader's conversation with one edge.
type session struct {
	node    unit.NodeID
	caller  ledger.Caller // This is the edge's run, once that has spoken to this leader.
	end     exchange.End
	holders []*holder
	lines   exchange.Lines[*holder]

	spendable   map[unit.LinkID]unit.Kbps // As plan.Spendable gave it
	spendableIn plan.Rank                 // for this plan.

	inTouch       bool
	heardAt       unit.Mono
	announceAt    unit.Mono
	announcements int
	openedAt      unit.Mono
	keeping       ledger.Caller // This run waits for what it keeps of a refounding's fence to fit.
	newcomer      bool          // It has opened its account, and has yet to make a full report.
	ordering      bool          // Its last report had an order to end fences.
	condition     view.Condition
	outlook       outlook
	count         wire.Displaced           // Its last.
	countAskedAt  unit.Mono                // It came into touch then, or the plan's copy began to stand in for that.
	arrivals      map[unit.LinkID]arrivals // The room that is kept for the reservations in that.
	shorted       bool                     // A grant has been left out, since its count was awaited.
	states        []wire.LinkState         // Its last full report had these.

	listed  bool // The session is in leader.due.
	news    bool // Some link has news for the edge.
	urgent  bool // Some of that wants an answer.
	paging  bool // The session is in leader.paging.
	routine bool // All that is owed is the answer to a renewal.
}

func (l *leader) session(node unit.NodeID) *session {
	s := l.sessions[node]
	if s == nil {
		s = &session{node: node, openedAt: l.site.Clock.Mono()}
		l.sessions[node], l.roster = s, append(l.roster, s)
	}
	return s
}

func (l *leader) list(s *session) {
	if !s.listed {
		s.listed = true
		l.due.Push(s)
	}
}

func (l *leader) receive(machine unit.NodeID, m wire.Message) {
	l.adopt()
	if l.plan == nil || int(machine) >= len(l.plan.Nodes) || len(l.ops) >= maxBacklog || l.ahead.Void {
		return
	}
	from := l.plan.EdgeOf(machine)
	if agrees := l.crossExamine(from, m); !agrees {
		return
	}
	switch m := m.(type) {
	case *wire.Hello:
		l.sendStanding(l.session(from))
	case *wire.TakeNumber:
		l.noteStart(l.session(from))
		l.takeNumber(l.session(from), machine, m)
	case *wire.Pair:
		l.pair(l.session(from), machine, m)
	case *wire.ListBackups:
		l.listBackups(l.session(from), m)
	case *wire.CheckIn:
		l.checkIn(l.session(from), machine, m)
	case *wire.Report:
		l.hear(l.session(from), m)
	case *wire.FounderBid:
		l.choose(m.Founder)
	}
}

func (l *leader) sendStanding(s *session) { l.send(s, l.standing(s)) }

func (l *leader) standing(s *session) *wire.Standing {
	m := &wire.Standing{Group: l.name, Term: l.term, Voters: slices.Clone(l.group.Voters()), Newest: l.ahead.Newest(s.node), DistrustedIn: l.site.Plan.Distrusts(s.node)}
	if a := l.ahead.Account(s.node); a != nil {
		m.Epoch, m.Mark, m.Open, m.Horizon = a.Epoch, a.Mark, a.Open, cmp.Or(a.ShrankAt, a.Deadline.Horizon)
		if s.caller.Run == a.Mark.Run {
			m.Heard = s.caller.Pos
		}
	}
	m.Closed, m.Forfeited = l.ahead.OfferOf(s.node) != nil, slices.Contains(l.ahead.Forfeited, s.node)
	m.ForfeitedAt = l.ahead.FirstForfeit(s.node).At
	m.Bequests, m.ForfeitedUpTo = l.ahead.BequestsFor(s.node)
	return m
}

func (l *leader) checkIn(s *session, machine unit.NodeID, m *wire.CheckIn) {
	if !l.site.Clock.Trusted() || l.withholds(s.node) && l.site.otherEdge(s.node) { // One that is draining has quota to return.
		return
	}
	a := l.ahead.Account(s.node)
	if repeat := a != nil && l.ahead.Current(ledger.Caller{Node: s.node, Epoch: a.Epoch, Run: m.Mark.Run}) != nil; !repeat {
		if l.gaveNumberAway(s.node, m.Mark) {
			l.sendStanding(s)
			return
		}
		l.recordNumber(s, machine, m.Mark)
		l.tick()
		if !l.free(ledger.Op{CheckIn: &ledger.CheckIn{Node: s.node, Request: *m, Term: l.horizonCovering(s.node, m.Until), Outlasts: l.outlastsFence(s.node, m.Until)}}) {
			l.sendStanding(s)
			return
		}
		s.newcomer, a = a == nil, l.ahead.Account(s.node)
		l.resetHolders(s, false)
	}
	l.greet(s, ledger.Caller{Node: s.node, Epoch: a.Epoch, Run: a.Mark.Run})
}

// greet begins a full exchange with the account's current run.
func (l *leader) greet(s *session, c ledger.Caller) {
	s.caller, s.inTouch, s.announcements, s.heardAt = c, true, 0, l.site.Clock.Mono()
	s.countAskedAt = s.heardAt
	s.end.Restart()
	l.list(s)
}

func (l *leader) hear(s *session, m *wire.Report) {
	c := ledger.Caller{Node: s.node, Epoch: m.Epoch, Run: m.Run, Pos: m.Pos}
	a := l.ahead.Current(c)
	if a == nil || l.closed(s, c, m) {
		l.sendStanding(s)
		return
	}
	if !s.inTouch {
		l.greet(s, c)
	}
	now := l.site.Clock.Mono()
	c.Pos = max(c.Pos, s.caller.Pos)
	s.caller, s.heardAt = c, now
	s.routine = m.Routine && !s.listed
	fresh, _ := s.end.Receive(now, m.Header)
	l.site.Pacer.Spend(work.Cost(1+len(m.Lines)) * 2 * work.Change)
	if fresh && m.Header.Full { // It may be from a new process.
		s.states = m.States
		for _, h := range s.holders {
			l.missCensus(h)
		}
	}
	for i := range m.Lines {
		if link := l.ahead.Link(m.Lines[i].Link); link != nil && (l.plan.MayHold(s.node, link.Of) || a.Total(link.ID).Granted > 0) {
			l.hearLine(now, s, a, &m.Lines[i], fresh)
		}
	}
	for _, state := range m.States {
		l.hearState(s, state)
	}
	s.newcomer = s.newcomer && !m.Header.Full
	if m.Condition != nil {
		s.condition = *m.Condition
	}
	if fresh {
		l.hearOutlook(now, s, m)
		l.hearCount(s, m)
	}
	s.ordering = m.EndFences != nil
	if s.ordering {
		l.endFencesOf(s, m.EndFences)
	}
	term, renews := l.horizon(s.node), m.Header.Urgent || m.Header.Full // A full report follows each new plan, whose term may be longer.
	if renews && l.site.Clock.Trusted() && l.needsRenewal(a, term) && (!l.withholds(s.node) || a.Empty()) {
		l.tick()
		l.do(ledger.Op{Renew: &ledger.Renew{Caller: c, Term: term}})
		s.news = s.news || !m.Header.Urgent
		s.urgent = s.urgent || !m.Header.Urgent // The edge awaits no answer, so it would not miss this one.
	}
	l.list(s)
}

// answer sends the statements that are due, and returns when one may have to be repeated.
func (l *leader) answer(now unit.Mono) unit.Mono {
	if now >= l.retryAt {
		l.retryAt = unit.Never
		for _, s := range l.roster {
			if s.inTouch && s.end.Wake() != unit.Never {
				l.list(s)
			}
		}
	}
	for turn := l.site.Pacer.LongTurn(promptLines * exchange.LineCost); l.due.Len() > 0 && turn.Lasts(); {
		l.site.Pacer.Spend(work.Lookup)
		l.attend(now, l.due.Pop())
	}
	for turn := l.site.Pacer.RareTurn(); l.paging.Len() > 0 && turn.Lasts(); {
		s := l.paging.Pop()
		s.paging = false
		if s.owesPage() {
			l.sendStatement(now, s, true)
		}
		l.await(s)
	}
	if l.dealing.due.Len() > 0 && !l.dealing.behind {
		return now
	}
	return l.retryAt
}

// So many lines are sent even in a step without a slice, since a refill may wait for each.
const promptLines = 128

func (l *leader) attend(now unit.Mono, s *session) {
	s.listed = false
	switch {
	case !s.inTouch:
		return
	case s.end.Silent(now):
		l.loseTouch(s)
		return
	case s.news || s.end.Due(now):
		l.sendStatement(now, s, false)
	}
	l.await(s)
}

func (s *session) owesPage() bool { return s.inTouch && s.lines.Owed() && s.end.MayPage() }

// await sees to it that a session gets its next page, and repeats what is not answered.
func (l *leader) await(s *session) {
	l.retryAt = min(l.retryAt, s.end.Wake())
	if s.owesPage() && !s.paging {
		s.paging = true
		l.paging.Push(s)
	}
}

// sendStatement sends a session's news. A further page also goes on with a restatement.
func (l *leader) sendStatement(now unit.Mono, s *session, further bool) {
	a := l.ahead.Account(s.node)
	m := &wire.Statement{
		Group: l.name, Term: l.term, Epoch: a.Epoch, Run: a.Mark.Run, Horizon: a.Deadline.Horizon,
		Routine: s.routine && !s.news, NewestLimit: l.ahead.NewestLimit(), Witness: wire.Witness{Promise: l.ahead.Promised(s.node)}, Lone: l.lone(),
	}
	if l.plan.Allows(plan.GrowthFeatures) {
		m.Lasts, m.Leased = max(1, a.Deadline.Stopwatch-l.stopwatch()), max(0, a.Lease.Stopwatch-l.stopwatch())
	}
	if m.Soon = a.Soon.Horizon; m.Soon != 0 {
		m.SoonLasts = a.Soon.Stopwatch - l.stopwatch()
	}
	if further {
		m.Header = s.end.NextPage(now)
	} else {
		m.Header = s.end.Next(now, s.urgent)
	}
	m.Fences, m.Outlook = l.describeFences(a, m.Header.Full || s.ordering), l.takeOutlook(s, m.Header.Full)
	if m.Header.Full {
		m.States = l.ahead.States
		s.lines.Restate(len(s.holders))
	}
	if m.Header.Full || further {
		s.lines.TakeRestated(s.holders, func(h *holder) { m.Lines = append(m.Lines, l.lineOf(h, a)) })
	}
	s.lines.TakeNews(func(h *holder) {
		if h.pending && !h.allocation.gone {
			m.Lines = append(m.Lines, l.lineOf(h, a))
		}
	})
	l.site.Pacer.Spend(work.Cost(1+len(m.Lines)) * exchange.LineCost)
	s.news, s.urgent, s.routine = false, false, false
	l.send(s, m)
}

package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file joins the leader to the policy. Safety rests on none of it: every transfer goes
// through the ledger's checks, and send holds it back until it is committed.

// allocation is the leader's soft state for one link.
type allocation struct {
	link      *ledger.Link
	allocator policy.Allocator
	sharers   int
	holders   map[unit.NodeID]*holder
	draining  bool
	frozen    bool
	listed    bool // it is in dealing.due
	dealAt    unit.Mono
}

// holder is one edge that shares one link.
type holder struct {
	allocation *allocation
	session    *session
	used       unit.Kbps // as last reported
	advice     policy.Advice
	pending    bool // it is in the session's next statement
	urgent     bool
}

// dealing is the schedule of deals.
type dealing struct {
	due    []*allocation
	at     unit.Mono // the earliest that any allocation named
	orders []policy.Order
}

// setAllocations follows the ledger's links and the plan's sharers.
func (l *leader) setAllocations() {
	old := l.allocations
	l.allocations = make(map[unit.LinkID]*allocation, len(l.ahead.Links))
	for _, link := range l.ahead.Links {
		t := old[link.ID]
		if t == nil || t.link != link {
			t = &allocation{link: link, holders: map[unit.NodeID]*holder{}}
			l.addHolders(t)
		}
		l.allocations[link.ID], t.sharers = t, len(l.plan.Sharers(link.ID))
	}
	gone := func(t *allocation) bool { return l.allocations[t.link.ID] != t }
	l.dealing.due = slices.DeleteFunc(l.dealing.due, gone)
	for _, s := range l.roster {
		s.holders = slices.DeleteFunc(s.holders, func(holder *holder) bool { return gone(holder.allocation) })
		if s.inTouch {
			s.end.Restart() // it may have reported on a link before this leader knew of it
			l.list(s)
		}
	}
	l.redealAll()
}

// addHolders tells a new allocation's allocator who holds quota of its link.
func (l *leader) addHolders(t *allocation) {
	for _, a := range l.ahead.Accounts {
		if total := a.Total(t.link.ID); total.Granted > 0 {
			t.holder(l.session(a.Node)).used = total.Quota()
			t.allocator.Assume(a.Node, total.Quota())
		}
	}
}

func (t *allocation) holder(s *session) *holder {
	if t.holders[s.node] == nil {
		t.holders[s.node] = &holder{allocation: t, session: s}
		s.holders = append(s.holders, t.holders[s.node])
	}
	return t.holders[s.node]
}

// resetHolders tells the allocators that all they know of an edge is what the ledger says.
func (l *leader) resetHolders(s *session) {
	for _, holder := range s.holders {
		holder.allocation.allocator.Remove(s.node)
		holder.used, holder.advice = 0, policy.Advice{}
		l.redeal(holder.allocation)
	}
	if a := l.ahead.Account(s.node); a != nil {
		for _, total := range a.Totals {
			t := l.allocations[total.Link]
			t.holder(s).used = total.Quota()
			t.allocator.Assume(s.node, total.Quota())
		}
	}
}

func (l *leader) redeal(t *allocation) {
	if !t.listed {
		t.listed, l.dealing.due = true, append(l.dealing.due, t)
	}
}

func (l *leader) redealAll() {
	for _, link := range l.ahead.Links {
		l.redeal(l.allocations[link.ID])
	}
}

func (l *leader) hearLine(now unit.Mono, s *session, a *ledger.Account, line *wire.ReportLine, fresh bool) {
	t := l.allocations[line.Link]
	if t == nil {
		return
	}
	if line.Returned > a.Total(line.Link).Returned {
		l.do(ledger.Op{Return: &ledger.Transfer{Caller: s.caller, Link: line.Link, Total: line.Returned}})
	} else if !fresh {
		return
	}
	holder, quota := t.holder(s), a.Total(line.Link).Quota()
	taken := min(max(line.Used, 0), quota)
	holder.used = taken - min(max(line.Standby, 0), taken)
	switch {
	case t.link.Unknown > 0: // Nothing can be granted, so the allocator has nothing to recall slack for.
		t.allocator.Assume(s.node, quota)
		if line.Urgent || holder.advice != policy.StandStill {
			holder.advice = policy.StandStill
			l.mention(holder, false)
		}
	case line.Leaving:
		t.allocator.Assume(s.node, quota)
	default:
		t.allocator.Hear(now, s.node, line.Signal, taken, quota, line.Urgent)
	}
	l.redeal(t)
}

// deal runs the allocators that have news, or whose time has come.
func (l *leader) deal(now unit.Mono) unit.Mono {
	d := &l.dealing
	if now >= d.at && l.plan != nil {
		d.at = unit.Never
		for _, link := range l.ahead.Links {
			if t := l.allocations[link.ID]; now >= t.dealAt {
				l.redeal(t)
			} else {
				d.at = min(d.at, t.dealAt)
			}
		}
	}
	for _, t := range d.due {
		t.listed = false
		l.dealLink(now, t)
		d.at = min(d.at, t.dealAt)
	}
	if d.due = d.due[:0]; l.plan == nil {
		return unit.Never
	}
	return d.at
}

func (l *leader) dealLink(now unit.Mono, t *allocation) {
	link := t.link
	if t.draining != link.Draining() || t.frozen != (link.Unknown > 0) {
		t.draining, t.frozen = link.Draining(), link.Unknown > 0
		for _, s := range l.roster {
			if holder := t.holders[s.node]; holder != nil {
				l.mention(holder, true)
			}
		}
	}
	fenced := link.Frozen()
	books := policy.Books{Capacity: link.Capacity, Fenced: fenced, Pool: link.Capacity - link.Quota - fenced}
	l.dealing.orders, t.dealAt = t.allocator.Allocate(now, books, t.sharers, l.dealing.orders[:0])
	for _, o := range l.dealing.orders {
		holder := t.holders[o.Node]
		if s := holder.session; o.Grant > 0 {
			total := l.ahead.Account(s.node).Total(link.ID).Granted + min(o.Grant, link.Pool())
			l.grant(s, link.ID, total)
		}
		holder.advice = o.Advice
		l.mention(holder, o.Send == policy.Urgent)
	}
}

// mention puts the holder in its session's next statement.
func (l *leader) mention(holder *holder, urgent bool) {
	holder.pending, holder.urgent, holder.session.news = true, holder.urgent || urgent, true
	l.list(holder.session)
}

// line is the holder's part of a statement.
func (s *holder) line(a *ledger.Account) wire.StatementLine {
	total := a.Total(s.allocation.link.ID)
	l := wire.StatementLine{
		Link: total.Link, Granted: total.Granted, Returned: total.Returned,
		Draining: s.allocation.draining, Urgent: s.urgent, Advice: s.advice,
	}
	s.pending, s.urgent = false, false
	return l
}

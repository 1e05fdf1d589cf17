package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file joins the leader to the policy. Safety rests on none of it: every transfer goes
// through the ledger's checks, and send holds it back until it is committed.

// allocation is the leader's soft state for one link.
type allocation struct {
	link         *ledger.Link
	allocator    policy.Allocator
	sharers      int
	spansRegions bool   // its sharers are not all in one
	reuses       uint32 // the plan.Link's, as of when the allocator last began afresh
	holders      map[unit.NodeID]*holder
	draining     bool
	overfull     bool // its use does not fit beside the detours
	bar          wire.ClassBar
	toldEarly    bool // a line has shown a change of draining ahead of the deal, which may find it undone
	shorted      bool // surelyFree has cut a grant down
	frozen       bool
	listed       bool // it is in dealing.due
	gone         bool // the ledger no longer has the link
	awaited      bool // a census has said that stranded reservations wait for it
	turns        turns
	relief       relief // a limit's is kept with its link
	alarm        work.Alarm
}

// holder is one edge that shares one link.
type holder struct {
	allocation *allocation
	session    *session
	used       unit.Kbps // as last reported
	wants      unit.Kbps // the policy is fetching this for its moves
	advice     policy.Advice
	census     *policy.Census
	lost       *policy.Census // its last, while the link waits for it to give the like again
	ranking    plan.Ranking   // the census's
	relief     *policy.Relief
	basis      wire.ReliefBasis
	returner   policy.Returner
	byClass    []unit.Kbps // as last reported
	lineAt     unit.Mono   // zero unless it has had a line since it last checked in or fell silent
	heard      bool        // this leader has had a line of it
	pending    bool        // it is in the session's next statement
	urgent     bool
	recalled   bool // it has not answered an urgent line, so every restatement repeats that
}

// dealing is the schedule of deals.
type dealing struct {
	known  []*allocation // in a fixed order
	due    work.Queue[*allocation]
	timed  work.Agenda[*allocation]
	all    work.Job // deals every link, behind those that have news; nil unless that is wanted
	behind bool     // the last turn ended with deals left
	orders []policy.Order
}

const (
	dealCost = 6 * work.Change
	// So many links are dealt even in a step without a slice, since a refill may wait for each.
	promptDeals = 64
)

// setAllocations follows the ledger's links and the plan's sharers.
func (l *leader) setAllocations() {
	d, next := &l.dealing, 0
	forgetGone := func() bool {
		l.site.Pacer.Spend(2 * work.Lookup)
		switch last := len(d.known) - 1; {
		case next > last:
			return true
		case l.current(d.known[next]):
			next++
		default:
			d.known[next], d.known = d.known[last], d.known[:last]
		}
		return false
	}
	redealAll := work.Each(slices.Clone(l.ahead.Links), func(link *ledger.Link) {
		t := l.allocation(link.ID)
		l.countSharers(t)
		l.redeal(t)
	})
	d.all = work.InOrder(forgetGone, redealAll, work.Each(l.roster, l.restate))
}

// current reports whether the ledger still has an allocation's link, and forgets the allocation if not.
func (l *leader) current(t *allocation) bool {
	if !t.gone && l.ahead.Link(t.link.ID) != t.link {
		t.gone = true
		delete(l.allocations, t.link.ID)
	}
	return !t.gone
}

// restate begins a full exchange, since the edge may have reported on a link before this leader knew of it.
func (l *leader) restate(s *session) {
	l.site.Pacer.Spend(work.Cost(1+len(s.holders)) * work.Glance)
	s.holders = slices.DeleteFunc(s.holders, func(holder *holder) bool { return holder.allocation.gone })
	if s.inTouch {
		s.end.Restart()
		l.list(s)
	}
}

// allocation returns nil for a link that the ledger lacks.
func (l *leader) allocation(id unit.LinkID) *allocation {
	if t := l.allocations[id]; t != nil && l.current(t) {
		return t
	}
	link := l.ahead.Link(id)
	if link == nil {
		return nil
	}
	l.site.Pacer.Spend(4*work.Change + work.Cost(len(l.ahead.Accounts))*work.Glance)
	t := &allocation{link: link, holders: map[unit.NodeID]*holder{}}
	l.countSharers(t)
	l.allocations[id], l.dealing.known = t, append(l.dealing.known, t)
	l.addHolders(t)
	return t
}

// addHolders tells a new allocation's allocator who holds quota of its link.
func (l *leader) addHolders(t *allocation) {
	for _, a := range l.ahead.Accounts {
		if total := a.Total(t.link.ID); total.Granted > 0 {
			l.site.Pacer.Spend(2 * work.Change)
			holder := t.holder(l.session(a.Node))
			holder.used = total.Quota()
			t.allocator.Await(l.site.Clock.Mono(), a.Node, total.Quota())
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

// resetHolders tells the allocators that all they know of an edge is what the ledger says. It is silent, or else about to report.
func (l *leader) resetHolders(s *session, silent bool) {
	l.site.Pacer.Spend(work.Cost(len(s.holders)) * work.Lookup)
	for _, holder := range s.holders {
		holder.allocation.allocator.Remove(s.node)
		l.missCensus(holder)
		holder.used, holder.advice, holder.census = 0, policy.Advice{}, nil
		holder.returner, holder.lineAt = policy.Returner{}, 0
		l.setWants(holder, 0)
		l.redeal(holder.allocation)
	}
	if a := l.ahead.Account(s.node); a != nil {
		for _, total := range a.Totals {
			t := l.allocation(total.Link)
			t.holder(s).used = total.Quota()
			if silent {
				t.allocator.Assume(s.node, total.Quota())
			} else {
				t.allocator.Await(l.site.Clock.Mono(), s.node, total.Quota())
			}
		}
	}
}

func (l *leader) redeal(t *allocation) {
	if !t.listed {
		t.listed = true
		l.dealing.due.Push(t)
	}
}

func (l *leader) hearLine(now unit.Mono, s *session, a *ledger.Account, line *wire.ReportLine, fresh bool) {
	t := l.allocation(line.Link)
	if t == nil {
		return
	}
	l.hearAllowance(s, t, a, line)
	if line.Returned > a.Total(line.Link).Returned {
		l.do(ledger.Op{Return: &ledger.Transfer{Caller: s.caller, Link: line.Link, Total: line.Returned}})
	} else if !fresh {
		return
	}
	holder, quota := t.holder(s), a.Total(line.Link).Quota()
	taken := min(max(line.Used, 0), quota)
	holder.recalled = holder.recalled && !fresh
	holder.used = taken - min(max(line.Standby, 0), taken)
	if fresh {
		l.hearCensus(holder, line, quota)
		l.hearRestored(now, holder, line)
	}
	var wants unit.Kbps
	switch {
	case t.link.Unknown > 0: // Nothing can be granted, so the allocator has nothing to recall slack for.
		t.frozen = true // The deal may come only after the thaw, and must still end this advice.
		t.allocator.Assume(s.node, quota)
		if line.Urgent || holder.advice != policy.StandStill {
			holder.advice = policy.StandStill
			l.mention(holder, false)
		}
	case line.Leaving, !l.meansSameLink(line):
		t.allocator.Assume(s.node, quota)
	default:
		t.allocator.Bound(s.node, l.bounds(t, s, line, quota))
		t.allocator.Hear(now, s.node, line.Signal, taken, quota, line.Urgent)
		wants = line.Signal.Want
	}
	l.setWants(holder, wants)
	l.redeal(t)
}

// deal runs the allocators that have news, or whose time has come.
func (l *leader) deal(now unit.Mono) unit.Mono {
	d := &l.dealing
	d.behind = false
	for turn := l.site.Pacer.LongTurn(promptDeals * dealCost); ; {
		switch {
		case d.due.Len() == 0 && d.timed.Next() > now && d.all == nil:
			return d.timed.Next()
		case !turn.Lasts():
			d.behind = true
			return unit.Never
		case d.due.Len() > 0:
			t := d.due.Pop()
			t.listed = false
			if l.current(t) {
				l.dealLink(now, t)
			}
		case d.all != nil:
			if d.all() {
				d.all = nil
			}
		default:
			l.site.Pacer.Spend(work.Lookup)
			if t, due := d.timed.Take(now); due {
				l.redeal(t)
			}
		}
	}
}

// booksOf returns a link's books with so much more withheld.
func (l *leader) booksOf(link *ledger.Link, withheld unit.Kbps) policy.Books {
	fenced := l.frozen(link) + withheld
	books := policy.Books{Capacity: link.Capacity, Fenced: fenced, Pool: link.Capacity - link.Quota - fenced}
	books.Owed = max(fenced-link.Frozen()-link.Pool(), 0)
	return books
}

func (l *leader) dealLink(now unit.Mono, t *allocation) {
	link, books := t.link, l.booksOf(t.link, 0)
	overfull := books.Fenced > link.Frozen() && t.allocator.Overfull(books)
	kept := l.roomForArrivals(t, books)
	books = l.booksOf(link, kept.withheld)
	if t.toldEarly || t.bar != kept.bar || t.draining != link.Draining() || t.overfull != overfull || t.frozen != (link.Unknown > 0) {
		t.draining, t.overfull, t.bar, t.frozen, t.toldEarly = link.Draining(), overfull, kept.bar, link.Unknown > 0, false
		l.site.Pacer.Spend(work.Cost(len(l.roster)) * work.Glance)
		for _, s := range l.roster {
			if holder := t.holders[s.node]; holder != nil {
				l.mention(holder, true)
			}
		}
	}
	l.resumeGrants(t)
	turnsAt := l.keepTurns(now, t, books)
	books.Fenced, books.Pool = books.Fenced+t.turns.withheld, books.Pool-t.turns.withheld
	orders, next := t.allocator.Allocate(now, books, t.sharers, l.dealing.orders[:0])
	l.site.Pacer.Spend(dealCost + work.Cost(len(orders))*work.Change)
	l.dealing.orders = orders
	l.dealing.timed.Set(&t.alarm, t, max(min(next, turnsAt, l.relieve(now, t)), now+1))
	for _, o := range l.dealing.orders {
		holder := t.holders[o.Node]
		if s := holder.session; o.Grant > 0 && l.awaitsCount(s, link.Of) {
			s.shorted = true
		} else if o.Grant > 0 {
			total := l.ahead.Account(s.node).Total(link.ID).Granted + l.surelyFree(s, t, o.Grant, l.grantable(s, link, kept))
			l.grant(s, link.ID, total)
			l.setWants(holder, holder.wants)
		}
		holder.advice = o.Advice
		l.mention(holder, o.Send == policy.Urgent)
	}
}

// mention puts the holder in its session's next statement.
func (l *leader) mention(holder *holder, urgent bool) {
	s := holder.session
	if !holder.pending {
		s.lines.Add(holder)
	}
	holder.pending, holder.urgent, s.news, s.urgent = true, holder.urgent || urgent, true, s.urgent || urgent
	l.list(s)
}

// line is the holder's part of a statement.
func (s *holder) line(a *ledger.Account) wire.StatementLine {
	link := s.allocation.link
	s.allocation.toldEarly = s.allocation.toldEarly || link.Draining() != s.allocation.draining
	total := a.Total(link.ID)
	l := wire.StatementLine{
		Link: total.Link, Granted: total.Granted, Returned: total.Returned, Long: total.Long, Overfull: s.allocation.overfull, Bar: s.allocation.bar,
		Draining: link.Draining(), Urgent: s.urgent || s.recalled, Advice: s.advice, Relief: s.relief, UpTo: s.returner.Turns,
	}
	s.pending, s.urgent, s.recalled = false, false, l.Urgent
	return l
}

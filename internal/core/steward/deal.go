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

// table is the leader's soft state for one link.
type table struct {
	link     *ledger.Link
	dealer   policy.Allocator
	sharers  int
	seats    map[unit.NodeID]*seat
	draining bool
	listed   bool // it is in dealing.due
	dealAt   unit.Mono
}

// seat is one edge at one table.
type seat struct {
	table   *table
	session *session
	used    unit.Kbps // as last reported
	advice  policy.Advice
	pending bool // it is in the session's next statement
	urgent  bool
}

// dealing is the schedule of deals.
type dealing struct {
	due    []*table
	at     unit.Mono // the earliest that any table named
	orders []policy.Order
}

// setTables follows the ledger's links and the plan's sharers.
func (l *leader) setTables() {
	old := l.tables
	l.tables = make(map[unit.LinkID]*table, len(l.ahead.Links))
	for _, link := range l.ahead.Links {
		t := old[link.ID]
		if t == nil || t.link != link {
			t = &table{link: link, seats: map[unit.NodeID]*seat{}}
			l.seatHolders(t)
		}
		l.tables[link.ID], t.sharers = t, len(l.plan.Sharers(link.ID))
	}
	gone := func(t *table) bool { return l.tables[t.link.ID] != t }
	l.dealing.due = slices.DeleteFunc(l.dealing.due, gone)
	for _, s := range l.roster {
		s.seats = slices.DeleteFunc(s.seats, func(seat *seat) bool { return gone(seat.table) })
		if s.inTouch {
			s.end.Restart() // it may have reported on a link before this leader knew of it
			l.list(s)
		}
	}
	l.redealAll()
}

// seatHolders tells a new table's dealer who holds quota of its link.
func (l *leader) seatHolders(t *table) {
	for _, a := range l.ahead.Accounts {
		if total := a.Total(t.link.ID); total.Granted > 0 {
			t.seat(l.session(a.Node)).used = total.Quota()
			t.dealer.Assume(a.Node, total.Quota())
		}
	}
}

func (t *table) seat(s *session) *seat {
	if t.seats[s.node] == nil {
		t.seats[s.node] = &seat{table: t, session: s}
		s.seats = append(s.seats, t.seats[s.node])
	}
	return t.seats[s.node]
}

// reseat tells the dealers that all they know of an edge is what the ledger says.
func (l *leader) reseat(s *session) {
	for _, seat := range s.seats {
		seat.table.dealer.Remove(s.node)
		seat.used, seat.advice = 0, policy.Advice{}
		l.redeal(seat.table)
	}
	if a := l.ahead.Account(s.node); a != nil {
		for _, total := range a.Totals {
			t := l.tables[total.Link]
			t.seat(s).used = total.Quota()
			t.dealer.Assume(s.node, total.Quota())
		}
	}
	if l.ahead.Unowned.Horizon != 0 {
		l.redealAll() // its report may have lifted a refounded steward's fence
	}
}

func (l *leader) redeal(t *table) {
	if !t.listed {
		t.listed, l.dealing.due = true, append(l.dealing.due, t)
	}
}

func (l *leader) redealAll() {
	for _, link := range l.ahead.Links {
		l.redeal(l.tables[link.ID])
	}
}

func (l *leader) hearLine(now unit.Mono, s *session, a *ledger.Account, line *wire.ReportLine, fresh bool) {
	t := l.tables[line.Link]
	if t == nil {
		return
	}
	if line.Returned > a.Total(line.Link).Returned {
		l.do(ledger.Op{Return: &ledger.Transfer{Caller: s.caller, Link: line.Link, Total: line.Returned}})
	} else if !fresh {
		return
	}
	seat, quota := t.seat(s), a.Total(line.Link).Quota()
	taken := min(max(line.Used, 0), quota)
	seat.used = taken - min(max(line.Standby, 0), taken)
	if line.Leaving {
		t.dealer.Assume(s.node, quota)
	} else {
		t.dealer.Hear(now, s.node, line.Signal, taken, quota, line.Urgent)
	}
	l.redeal(t)
}

// deal runs the dealers that have news, or whose time has come.
func (l *leader) deal(now unit.Mono) unit.Mono {
	d := &l.dealing
	if now >= d.at && l.plan != nil {
		d.at = unit.Never
		for _, link := range l.ahead.Links {
			if t := l.tables[link.ID]; now >= t.dealAt {
				l.redeal(t)
			} else {
				d.at = min(d.at, t.dealAt)
			}
		}
	}
	for _, t := range d.due {
		t.listed = false
		l.dealTable(now, t)
		d.at = min(d.at, t.dealAt)
	}
	if d.due = d.due[:0]; l.plan == nil {
		return unit.Never
	}
	return d.at
}

func (l *leader) dealTable(now unit.Mono, t *table) {
	link := t.link
	if t.draining != link.Draining() {
		t.draining = !t.draining
		for _, s := range l.roster {
			if seat := t.seats[s.node]; seat != nil {
				l.mention(seat, true)
			}
		}
	}
	fenced := link.Fenced + link.Unowned
	books := policy.Books{Capacity: link.Capacity, Fenced: fenced, Pool: link.Capacity - link.Quota - fenced}
	l.dealing.orders, t.dealAt = t.dealer.Allocate(now, books, t.sharers, l.dealing.orders[:0])
	for _, o := range l.dealing.orders {
		seat := t.seats[o.Node]
		if s := seat.session; o.Grant > 0 {
			total := l.ahead.Account(s.node).Total(link.ID).Granted + min(o.Grant, link.Pool())
			l.grant(s, link.ID, total, o.Wait)
		}
		seat.advice = o.Advice
		l.mention(seat, o.Send == policy.Urgent)
	}
}

// mention puts the seat in its session's next statement.
func (l *leader) mention(seat *seat, urgent bool) {
	seat.pending, seat.urgent, seat.session.news = true, seat.urgent || urgent, true
	l.list(seat.session)
}

// line is the seat's part of a statement.
func (s *seat) line(a *ledger.Account) wire.StatementLine {
	total := a.Total(s.table.link.ID)
	l := wire.StatementLine{
		Link: total.Link, Granted: total.Granted, Returned: total.Returned,
		Draining: s.table.draining, Urgent: s.urgent, Advice: s.advice,
	}
	s.pending, s.urgent = false, false
	return l
}

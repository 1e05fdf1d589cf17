package steward

import (
	"slices"
	"time"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file lets an edge hear of a grant before it is committed. A refill then takes one round trip, and many
// grants share an entry. ledger/float.go has the rules that make it safe.

// A transfer waits for others to share its entry. See journal/float.md.
const (
	restfulWait = 60 * time.Millisecond // Nothing waits for its commit.
	returnWait  = 20 * time.Millisecond // Most of its link's pool cannot float until then.
)

// float is a leader's account of the operations that are not yet committed.
type float struct {
	transfers []transfer // Oldest first.
	barrier   uint64     // Nothing floats until so many operations are committed.
}

type transfer struct {
	number            uint64 // It is that of the operation.
	on                *allocation
	granted, returned unit.Kbps
}

// uncommitted sums up the transfers on one link.
type uncommitted struct {
	granted, returned unit.Kbps
}

// floats reports whether this steward floats any grants. A lone member's commit costs no message.
func (l *leader) floats() bool {
	return l.ahead.Features >= plan.FrontDoorFeatures && len(l.ahead.Voters) > 1
}

// letsFloat reports whether the committed books still bound a floated grant while an operation is uncommitted.
func letsFloat(op *ledger.Op) bool {
	return op.Grant != nil || op.Return != nil || op.Renew != nil || op.Tick != nil
}

// grant gives an edge more of a link. The edge hears of it at once if it can float, and otherwise once it is committed.
func (l *leader) grant(s *session, t *allocation, more unit.Kbps) {
	if l.withholds(s.node) {
		return
	}
	link, drawn := t.link, t.uncommitted.granted+more
	op := &ledger.Transfer{Caller: s.caller, Link: link.ID, Total: l.ahead.Account(s.node).Total(link.ID).Granted + more}
	op.Floats = l.floats() && l.float.barrier <= l.done && l.books.MayFloat(op, drawn)
	var wait time.Duration
	switch {
	case !op.Floats:
	case l.ahead.ChangedAt(s.node) > l.proposed(): // The statement waits for something else.
	case drawn > link.Float()/2: // The other half must last until the commit.
	default:
		wait = restfulWait
	}
	if l.doWithin(ledger.Op{Grant: op}, wait) {
		l.noteTransfer(transfer{on: t, granted: more})
	}
}

// takeBack raises an edge's returned total on a link.
func (l *leader) takeBack(s *session, t *allocation, total unit.Kbps) {
	less, wait := total-l.ahead.Account(s.node).Total(t.link.ID).Returned, restfulWait
	if t.uncommitted.returned+less > (t.link.Pool()+less)/2 {
		wait = returnWait
	}
	op := &ledger.Transfer{Caller: s.caller, Link: t.link.ID, Total: total}
	if l.doWithin(ledger.Op{Return: op}, wait) && l.floats() {
		l.noteTransfer(transfer{on: t, returned: less})
	}
}

func (l *leader) noteTransfer(x transfer) {
	x.number = l.ahead.Applied
	x.on.uncommitted.granted += x.granted
	x.on.uncommitted.returned += x.returned
	l.float.transfers = append(l.float.transfers, x)
}

// land forgets the transfers that are committed, and deals what they have returned.
func (l *leader) land() {
	f, n := &l.float, 0
	for ; n < len(f.transfers) && f.transfers[n].number <= l.done; n++ {
		x := f.transfers[n]
		x.on.uncommitted.granted -= x.granted
		x.on.uncommitted.returned -= x.returned
		if x.returned > 0 {
			l.redeal(x.on)
		}
	}
	f.transfers = slices.Delete(f.transfers, 0, n)
}

// hearTotals recovers the grants that an election has lost, and lets new ones float. It must come before the report's returns.
func (l *leader) hearTotals(s *session, a *ledger.Account, m *wire.Report) {
	if m.Term != l.term { // The edge may yet take a grant from an earlier leader.
		return
	}
	switch {
	case a.Mooring != ledger.Unreported:
	case m.Header.Full:
		l.site.Pacer.Spend(work.Cost(len(m.Granted)+len(a.Totals)) * work.Glance)
		booked := func(g wire.Amount) bool { return g.Kbps <= a.Total(g.Link).Granted }
		l.free(ledger.Op{Tally: &ledger.Tally{Caller: s.caller, Granted: slices.DeleteFunc(slices.Clone(m.Granted), booked)}})
	case m.Condition != nil: // Its last full report had no totals, so it is asked for another once in each renewal period.
		s.end.Restart()
	}
	if a.Mooring == ledger.Moored && l.floats() {
		l.do(ledger.Op{Launch: &ledger.Launching{Node: s.node, Afloat: true}})
	}
}

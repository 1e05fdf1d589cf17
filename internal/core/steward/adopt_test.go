package steward

import (
	"testing"
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The plan doubles every link, and limits a class on each.
func TestALargePlanIsAdoptedInPiecesThatBindEachLimitBeforeTheRaise(t *testing.T) {
	const links = 1000
	o := openOffice(t, widePlan(links, 0, 2, 0))
	o.pass(time.Second)
	next := widePlan(links, 2, 2, 0)
	next.Version++
	for i := range next.Links {
		next.Links[i].Capacity *= 2
	}
	next.DeriveLimits(&plan.Plan{})
	o.site.Plan, o.entries = next, 0
	books := o.steward.committed
	for range 1000 {
		o.pass(time.Millisecond)
		if raised := books.Links[0].Capacity == next.Links[0].Capacity; raised && len(books.Limits()) < links {
			t.Fatalf("a link is raised while only %d limits bind", len(books.Limits()))
		}
	}
	if books.Plan != next.Rank() || books.Links[links-1].Capacity != next.Links[0].Capacity || len(books.Limits()) != links || o.entries < 5 {
		t.Fatalf("after %d entries the ledger has plan %v and %d limits", o.entries, books.Plan, len(books.Limits()))
	}

	bare := widePlan(links, 0, 2, 0)
	bare.Version, bare.LimitsMade = next.Version+1, next.LimitsMade
	o.site.Plan = bare
	o.pass(time.Second)
	if books.Plan != bare.Rank() || len(books.Links) != links || books.Links[links-1].Capacity != bare.Links[0].Capacity {
		t.Fatalf("the ledger has plan %v, and %d links and limits", books.Plan, len(books.Links))
	}
}

// The last edge declares before the link has been dealt even once.
func TestAnEdgeThatWasToldToStandStillIsAskedAgainAfterTheThaw(t *testing.T) {
	o := openOffice(t, widePlan(1, 0, 2, 1))
	var end exchange.End
	first := o.join(0, &end)
	l := o.steward.leader
	l.allocation(0).frozen = false // as it is until its first deal
	o.steward.Receive(0, &wire.Report{Epoch: first.Epoch, Run: first.Run, Pos: 1, Header: end.Next(o.now.Mono, true), Lines: []wire.ReportLine{{Urgent: true}}})
	if advice := l.allocation(0).holders[unit.NodeID(0)].advice; advice != policy.StandStill {
		t.Fatalf("under an unknown fence the advice is %+v", advice)
	}
	o.checkIn(1)
	o.pass(time.Millisecond)
	if m := o.statement(0); m == nil || len(m.Lines) != 1 || !m.Lines[0].Urgent {
		t.Fatalf("after the thaw the edge is sent %+v", m)
	}
}

package steward

import (
	"testing"
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// refoundedOffice awaits edges 0 and 1. An earlier plan allowed ttls of an hour.
func refoundedOffice(t *testing.T) *office {
	t.Helper()
	return openOffice(t, &plan.Plan{
		Version: 2, MaxTTL: time.Minute, Lease: 80 * time.Second, Reach: time.Hour, Nodes: make([]plan.Node, 2),
		Links: []plan.Link{{Name: "link", Capacity: unit.Tbps, Sharers: []unit.NodeID{0, 1}}}, Stewards: []plan.Steward{{Generation: 1}},
	})
}

func TestAHorizonOutlastsReservationsFromUnderALongerMaxTTL(t *testing.T) {
	o := refoundedOffice(t)
	until := o.now.Wall.Add(30 * time.Minute)
	o.steward.Receive(0, &wire.CheckIn{Mark: unit.Mark{Incarnation: 2, Run: 1}, InDoubt: true, Until: until})
	if s := last[*wire.Statement](o, 0); s.Horizon < until {
		t.Errorf("the horizon is %v short", until.Sub(s.Horizon))
	}
}

func TestWhatIsLeftOfARefoundingsFenceGoesOnlyToTheRunThatListedIt(t *testing.T) {
	for _, breaks := range []bool{false, true} {
		o, mark := refoundedOffice(t), unit.Mark{Incarnation: 2, Number: 1, Run: 1}
		o.steward.Receive(0, &wire.CheckIn{Mark: mark, InDoubt: true})
		order := &wire.FenceEnd{Keep: wire.Keep{Amounts: []wire.Amount{{Kbps: unit.Gbps}}}, Fences: []unit.IncarnationID{wire.BeforeRefounding}}
		o.steward.Receive(0, &wire.Report{Epoch: 1, Run: 1, EndFences: order, Header: new(exchange.End).Next(o.now.Mono, false)})
		if breaks {
			o.steward.Receive(0, &wire.CheckIn{SeenEpoch: 1, SeenMark: mark, Mark: unit.Mark{Incarnation: 4, Number: 2, Run: 2}, InDoubt: true})
		}
		o.checkIn(1)
		if o.pass(2 * patrolPeriod); (o.steward.committed.RefoundingFence(0) != nil) != breaks {
			t.Errorf("with a further break = %v, the link reads %+v", breaks, o.steward.committed.Link(0))
		}
	}
}

func TestADebtOnALinkThatItsEdgeDoesNotKnowNeverBecomesQuota(t *testing.T) {
	for _, lists := range []bool{false, true} {
		o := refoundedOffice(t)
		o.site.Plan.Features, o.site.Features, o.site.Plan.Links[0].Sharers = plan.BaseFeatures, plan.BaseFeatures, []unit.NodeID{1}
		owed := ledger.Charge{Deadline: ledger.Deadline{Horizon: o.now.Wall.Add(time.Minute)}, Totals: []ledger.Total{{Granted: unit.Gbps}}}
		o.putBack(ledger.Inheritance{Debts: ledger.Debts{Fences: []*ledger.Fence{{Charge: owed, Name: 2}}}}.Snapshot())
		o.steward.Receive(0, &wire.CheckIn{Mark: unit.Mark{Incarnation: 4, Number: 1, Run: 1}, InDoubt: true})
		order := &wire.FenceEnd{Fences: []unit.IncarnationID{2}}
		if lists { // It has a share from an earlier plan, which its next process will not have.
			order.Amounts = []wire.Amount{{}}
		}
		o.steward.Receive(0, &wire.Report{Epoch: 1, Run: 1, EndFences: order, Header: new(exchange.End).Next(o.now.Mono, false)})
		o.pass(10 * time.Millisecond)
		link := o.steward.committed.Link(0)
		if told := o.statement(0).Fences; link.Quota != 0 || link.Fenced != unit.Gbps || len(told) > 0 {
			t.Errorf("with the link listed = %v, it reads %+v, and the edge is told of %v", lists, link, told)
		}
		if o.pass(time.Minute + 5*time.Second); link.Fenced != 0 {
			t.Errorf("after the debt's deadline the link reads %+v", link)
		}
	}
}

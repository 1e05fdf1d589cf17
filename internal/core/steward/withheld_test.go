package steward

import (
	"testing"
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// darkSinceAnElection returns an office whose one edge is charged nothing, but may have had a grant that an election has lost.
func darkSinceAnElection(t *testing.T, edge unit.NodeID) *office {
	o := newCouncil(t, plan.FrontDoorFeatures)
	o.join(edge, new(exchange.End))
	l := o.steward.leader
	all := &ledger.Transfer{Caller: l.session(edge).caller, Total: l.ahead.Account(edge).Total(0).Granted + 1}
	for _, op := range []ledger.Op{{Grant: all}, {Return: all}, {Launch: &ledger.Launching{Node: edge, Afloat: true}}, {Succeed: new(unit.Term(3))}} {
		if !l.do(op) {
			t.Fatalf("%+v is refused", op)
		}
	}
	o.pass(time.Millisecond)
	return o
}

func TestWhatIsWithheldIsNoRoomForTheStranded(t *testing.T) {
	l := darkSinceAnElection(t, 5).steward.leader
	link := l.ahead.Link(0)
	if frozen := l.crowding(link, nil).Frozen; frozen != link.EdgeFloat() {
		t.Errorf("%d kbps count as frozen of %+v", frozen, link)
	}
}

func TestAnEdgeWhoseGrantMayBeLostCountsAsHoldingQuota(t *testing.T) {
	if v := darkSinceAnElection(t, 5).steward.View(false); v.Edges[0].Quota != 0 || !v.HoldsFor(5) {
		t.Errorf("nothing is said to be held for %+v", v.Edges[0])
	}
}

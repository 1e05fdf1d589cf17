package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func TestAFencedEdgeGivesTheTrueReasonAndLeavesEarlierAttemptsOpen(t *testing.T) {
	for name, sessions := range map[string]int{"with room": 1, "without room": 60} {
		t.Run(name, func(t *testing.T) {
			topology := network{}.parse(t)
			topology.OwnerLimit = 100 * mbps
			c := foundCluster(t, topology, 0, 1)
			c.openSessions("bare", sessions)
			c.setDown(spare, true)
			c.Run(time.Second)
			reasons := func(fenced bool) {
				t.Helper()
				for want, r := range map[call.Reason]call.Request{
					call.LinkFull:  c.reserve("bare", 2000*mbps),
					call.OverLimit: c.reserve("bare", 200*mbps, ownedBy("home")),
					call.LinkDown:  {Op: call.Reserve, ID: "down", Links: []string{"main", "spare"}, Rate: mbps, TTL: hour, Made: c.Time()},
				} {
					if a := c.ask(0, r); a.Reason != want || a.EarlierMayBeLive() != fenced || want != call.LinkDown && a.RetryAfter != 0 {
						t.Errorf("while fenced is %t, a request that calls for reason %d is answered %+v", fenced, want, a)
					}
				}
			}
			reasons(false)
			c.doubt()
			reasons(true)
			c.endFences()
			reasons(false)
		})
	}
}

func TestARenewalIsToldWhetherItsQuotaIsOnItsWay(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 60)
	c.doubt()
	others, _ := c.fill(1, "bare", sessionRate) // This recalls the loan,
	c.release(1, others...)                     // which is still on its way back.
	var renewals []call.Request
	for _, r := range held[:15] {
		renewals = append(renewals, extending(r))
	}
	if a := c.askAll(0, renewals...)[len(renewals)-1]; a.Reason != call.QuotaOnItsWay {
		t.Errorf("one that fits is answered %+v", a)
	}
	for _, r := range held {
		c.insist(extending(r))
	}
	if a := c.ask(0, extending(held[len(held)-1])); a.Reason != call.CatchingUp {
		t.Errorf("one that does not is answered %+v", a)
	}
}

func TestReadsAfterABreakTakeNoRoomForWhatNobodyRenews(t *testing.T) {
	c := newCluster(t, network{})
	held := c.openSessions("bare", 30)
	c.doubt()
	if confirmed := c.confirmedIDs(); len(confirmed) > 0 || !c.get(0, held[0].ID).Unconfirmed {
		t.Errorf("reads confirm %v", confirmed)
	}
	c.atOnce(0, extending(held[0]))
	if confirmed := c.confirmedIDs(); !slices.Equal(confirmed, []string{held[0].ID}) {
		t.Errorf("after one renewal, reads confirm %v", confirmed)
	}
	others, _ := c.fill(1, "bare", sessionRate)
	if idle := 1000*mbps - c.share(0, mainLink).Fenced - sessionRate*unit.Kbps(1+len(others)); idle > 50*mbps {
		t.Errorf("%d kbps are kept from another edge", idle)
	}
}

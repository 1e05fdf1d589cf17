package upgrade

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// The folders of f8b4096 were stopped cleanly in the middle of a recovery. Each edge had 1 Gbps of class tv, which
// is limited to 6 of the link's 10, and 0.5 of class call. Then e0 and e2 lost their disks, and the steward was
// refounded. e1 declared what it held, and lost its disk too. Last came an order to keep what e0 had restored,
// which waits for the word on e2. The replicas' logs hold both snapshots and entries.
func TestARecoveryGoesOnAfterTheUpgrade(t *testing.T) {
	c := unpack(t, "f8b4096")
	c.restart((*world.Machine).PowerOff)
	c.restart((*world.Machine).Kill)
	for _, m := range c.Machines {
		c.expectListed(m.ID, true)
		books, _ := c.node(m.ID).Steward(0, false)
		edge := c.node(m.ID).Edge()
		if len(books.Voters) != 3 || books.Generation != 1 || books.Links[0].Unknown != 1 || books.Limits[0].Unknown != 1 ||
			len(edge.Fences) != 1 || edge.EndingFences != (m.ID == 0) {
			t.Fatalf("e%d is %+v, with the replica %+v", m.ID, edge, books)
		}
	}
	c.expect(1, reserve("frozen", "p", 2*unit.Gbps), call.Rejected)

	for _, m := range c.Machines[1:] {
		n := c.node(m.ID)
		m.Do(func() { check(t, n.EndDoubt(recovery.FenceEnd{Start: n.Edge().Saved.Incarnation, KeepRestored: true})) })
	}
	c.Run(5 * time.Second)
	for _, m := range c.Machines {
		c.expectListed(m.ID, false)
	}
	ofClass := func(class string, rate unit.Kbps) call.Request {
		r := reserve(class, "p", rate)
		r.Class = class
		return r
	}
	c.expect(2, ofClass("tv", 3100*unit.Mbps), call.Rejected)
	c.expect(2, ofClass("tv", 2500*unit.Mbps), call.OK)
	c.expect(1, ofClass("call", 3100*unit.Mbps), call.Rejected)
	c.expect(1, ofClass("call", 2500*unit.Mbps), call.OK)
}

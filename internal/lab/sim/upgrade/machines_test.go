package upgrade

import (
	"slices"
	"testing"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// The folders of cadb773-recovery are those of three edges and three steward machines, e3 to e5, with a
// default wait and an operate token. Each edge had 1 Gbps, which moved to the link spare when core was
// declared down. Then e1 was stopped and an operator freed its quota, and e0 lost its disk and restored
// its log in doubt. All were stopped cleanly.
func TestOperatorsOrdersStandAfterTheUpgrade(t *testing.T) {
	c := unpack(t, "cadb773-recovery")
	for _, end := range []func(*world.Machine){(*world.Machine).PowerOff, (*world.Machine).Kill} {
		c.restart(end)
		c.expectListed(0, true)
		c.expectListed(2, false)
		if fences := c.node(0).Edge().Fences; len(fences) != 1 {
			t.Errorf("e0 has the fences %+v", fences)
		}
		if a := c.ask(1, call.Request{Op: call.List, Limit: call.MaxPageSize}); a.Outcome != call.OK || len(a.Page.Reservations) > 0 {
			t.Errorf("e1 was freed, but lists %+v", a)
		}
	}
	if p := c.node(3).Plan(); p.Wait == 0 || !slices.ContainsFunc(p.Tokens, func(t plan.Token) bool { return t.Role == plan.RoleOperate }) {
		t.Errorf("the plan has the wait %v and the tokens %+v", p.Wait, p.Tokens)
	}
	if a := c.ask(2, reserve("protected", "p", unit.Gbps)); a.Outcome != call.OK || !slices.Equal(a.Reservation.Links, []string{"spare"}) {
		t.Errorf("with core down, e2 answers %+v", a)
	}
	c.expect(2, reserve("over", "p", 7*unit.Gbps), call.Rejected)
}

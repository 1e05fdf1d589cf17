package upgrade

import (
	"slices"
	"strings"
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

// The folders of 36f29d99-machines are those of five edges and three steward machines, with no trusted disk and two
// named tokens. A change of regions gave the edges other backups. Then e0 lost its disk and e2 lost power, and each read
// all its backups. All were stopped cleanly.
func TestFencesAndFormerBackupsStandAfterTheUpgrade(t *testing.T) {
	c := unpack(t, "36f29d99-machines")
	c.restart((*world.Machine).PowerOff)
	for id, fenced := range []bool{true, false, true, false, false} {
		c.expectListed(unit.NodeID(id), fenced)
		c.expectEvents(unit.NodeID(id))
		if fences := c.node(unit.NodeID(id)).Edge().Fences; (len(fences) == 1) != fenced {
			t.Errorf("e%d has the fences %+v", id, fences)
		}
	}
	p := c.node(5).Plan()
	if !slices.ContainsFunc(p.Nodes, func(n plan.Node) bool { return len(n.FormerBackups) > 0 }) {
		t.Error("the plan has no former backups")
	}
	if !slices.ContainsFunc(p.Tokens, func(t plan.Token) bool { return t.Name == "for-operate" && t.Role == plan.RoleOperate }) {
		t.Errorf("the plan has the tokens %+v", p.Tokens)
	}
}

// In these folders, of three edges and three steward machines, e0 lost its disk, restored its log in doubt and released
// "early-r0". In 36f29d99-unread its backup e2 had been stopped before that. All were stopped cleanly.
func TestAnEdgeInDoubtKeepsWhatItHasRestored(t *testing.T) {
	for _, folders := range []string{"36f29d99-doubt", "36f29d99-unread"} {
		t.Run(folders, func(t *testing.T) {
			c := unpack(t, folders)
			if strings.Contains(c.said.String(), "backups=[e2]") != (folders == "36f29d99-unread") {
				t.Errorf("the conversion said %q", &c.said)
			}
			c.restart((*world.Machine).PowerOff)
			c.expectListed(0, true)
			c.expectEvents(0)
			c.expectListed(1, false)
			if fences := c.node(0).Edge().Fences; len(fences) != 1 {
				t.Errorf("e0 has the fences %+v", fences)
			}
		})
	}
}

// In 36f29d99-restoring, e0 lost power on a disk that is not trusted, and e1 lost its disk. The others were stopped
// cleanly. Each of the two was then started alone, and stopped before it had heard from any backup.
func TestAStartThatWasStillRestoringBreaksAfterTheUpgrade(t *testing.T) {
	c := unpack(t, "36f29d99-restoring")
	c.restart((*world.Machine).PowerOff)
	for id, broke := range []bool{true, true, false} {
		c.expectListed(unit.NodeID(id), broke)
		c.expectEvents(unit.NodeID(id))
		if fences := c.node(unit.NodeID(id)).Edge().Fences; (len(fences) == 1) != broke {
			t.Errorf("e%d has the fences %+v", id, fences)
		}
	}
}

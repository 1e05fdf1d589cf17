package upgrade

import (
	"strings"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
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
		m.Do(func() { check(t, n.EndFences(n.Edge().Saved.Incarnation, nil, disk.NeverAgain)) })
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

// In each of these folders e0 lost its disk while its backup e2 was stopped, restored the copy on e1, and then confirmed the
// release of "released". Only the copy on e2 has "kept", and it also has "released" live. All were stopped cleanly:
//
//   - cadb773-new-doubt, seconds later;
//   - cadb773-old-doubt, after the ten minutes for which that release took copies;
//   - cadb773-reused-id, where the restored copy has "released" and "reused" ended, and both had been admitted again;
//   - cadb773-reused-id-two-losses, where e0 then lost power too.
func TestAnEdgeThatIsUpgradedWithAnUnreadCopyGoesOnWithWhatItHas(t *testing.T) {
	const late = 2
	wipe := func(m *world.Machine) { m.PowerOff(); m.Disk.Wipe() }
	kill := (*world.Machine).Kill
	for _, folders := range []string{"cadb773-new-doubt", "cadb773-old-doubt", "cadb773-reused-id", "cadb773-reused-id-two-losses"} {
		for name, faults := range map[string][]func(*world.Machine){
			"a crash after it":      {kill, kill},
			"a power loss after it": {kill, (*world.Machine).PowerOff},
			"a lost disk after it":  {kill, wipe},
			"a lost disk during it": {wipe, kill},
		} {
			t.Run(folders+"/"+name, func(t *testing.T) {
				c := unpack(t, folders)
				if !strings.Contains(c.said.String(), "goes on with what it has") {
					t.Errorf("the conversion said only %q", &c.said)
				}
				for _, fault := range faults {
					fault(c.Machines[0])
					for _, m := range c.Machines {
						if m.ID != late && !m.Up() {
							check(t, m.Start())
						}
					}
					c.Run(15 * time.Second)
				}
				check(t, c.Machines[late].Start())
				c.Run(20 * time.Second)
				for _, id := range []string{"released", "kept"} {
					c.expect(0, call.Request{Op: call.Get, ID: id}, call.MaybeLost)
				}
			})
		}
	}
}

// In these folders e0 lost its disk, and an operator ended its fence, which dropped what it had restored. In those of f8b4096
// the same then befell e1, which was told to keep what it had restored. Both admitted more, and all were stopped cleanly.
func TestFencesThatWereEndedStaySo(t *testing.T) {
	for _, release := range []string{"14e712e", "f8b4096"} {
		c := unpack(t, release+"-fences-ended")
		c.restart((*world.Machine).PowerOff)
		for _, m := range c.Machines {
			c.expectListed(m.ID, false)
			c.expectEvents(m.ID)
			if fences := c.node(m.ID).Edge().Fences; len(fences) > 0 {
				t.Errorf("e%d of %s has the fences %+v", m.ID, release, fences)
			}
		}
	}
}

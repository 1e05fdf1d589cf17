package upgrade

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/lab/sim/world"
)

func TestAReleaseInAnOldDoubtStandsThroughANewDoubt(t *testing.T) {
	const late = 2
	wipe := func(m *world.Machine) { m.PowerOff(); m.Disk.Wipe() }
	for name, story := range map[string]struct{ before, after func(*world.Machine) }{
		"a power loss after the upgrade": {(*world.Machine).Kill, (*world.Machine).PowerOff},
		"a lost disk after the upgrade":  {(*world.Machine).Kill, wipe},
		"a lost disk during the upgrade": {wipe, (*world.Machine).Kill},
	} {
		t.Run(name, func(t *testing.T) {
			c := unpack(t, "cadb773-old-doubt")
			for _, m := range c.Machines { // A closed copy would be inherited, and begin no doubt.
				if m.ID != late {
					m.Disk.ZeroTail(disk.LogID{Kind: disk.Backup}, 1)
				}
			}
			for _, fault := range []func(*world.Machine){story.before, story.after} {
				fault(c.Machines[0])
				for _, m := range c.Machines {
					if m.ID != late && !m.Up() {
						check(t, m.Start())
					}
				}
				c.Run(10 * time.Second)
			}
			check(t, c.Machines[late].Start())
			c.Run(20 * time.Second)
			c.expect(0, call.Request{Op: call.Get, ID: "released"}, call.MaybeLost)
		})
	}
}

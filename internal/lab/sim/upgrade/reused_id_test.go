package upgrade

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/lab/sim/world"
)

// In cadb773-reused-id, e0 lost its disk and restored a copy in which "reused" and "released" had ended. Both had been
// admitted again since, as had "kept", which only the stopped e2 knows. e0 then confirmed a release of "released".
func TestARestoredTombstoneBuriesNoLaterAdmitAfterTheUpgrade(t *testing.T) {
	const late = 2
	wipe := func(m *world.Machine) { m.PowerOff(); m.Disk.Wipe() }
	kill := (*world.Machine).Kill
	for name, story := range map[string]struct {
		unclosed      bool
		before, after func(*world.Machine)
	}{
		"a crash after it":           {false, kill, kill},
		"a power loss after it":      {false, kill, (*world.Machine).PowerOff},
		"a lost disk after it":       {false, kill, wipe},
		"a closed copy is inherited": {false, wipe, kill},
		"an open copy is merged":     {true, wipe, kill},
	} {
		t.Run(name, func(t *testing.T) {
			c := unpack(t, "cadb773-reused-id")
			for _, m := range c.Machines {
				if story.unclosed && m.ID != late {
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
			c.expect(0, call.Request{Op: call.Get, ID: "kept"}, call.OK)
			c.expect(0, call.Request{Op: call.Get, ID: "reused"}, call.OK)
			if a := c.ask(0, call.Request{Op: call.Get, ID: "released"}); a.Outcome == call.OK {
				t.Error("the released id is live again")
			}
		})
	}
}

// In cadb773-reused-id-two-losses, e0 restored a copy in which "reused" had ended and "released" was live. It released
// the latter, and then lost power. Only the stopped e2 knows that "reused" was admitted again, and "kept" too.
func TestKnownIssueAnUpgradeAfterTwoLossesBuriesAReusedID(t *testing.T) {
	const late = 2
	c := unpack(t, "cadb773-reused-id-two-losses")
	for _, m := range c.Machines {
		if m.ID != late {
			check(t, m.Start())
		}
	}
	c.Run(10 * time.Second)
	check(t, c.Machines[late].Start())
	c.Run(20 * time.Second)
	c.expect(0, call.Request{Op: call.Get, ID: "kept"}, call.OK)
	if c.ask(0, call.Request{Op: call.Get, ID: "released"}).Outcome == call.OK {
		t.Error("the released id is live again")
	}
	if c.ask(0, call.Request{Op: call.Get, ID: "reused"}).Outcome == call.OK {
		t.Error("the reused id is restored, so take this known issue out of the README")
	}
}

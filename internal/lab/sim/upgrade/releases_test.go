package upgrade

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// In these folders e0 admitted "released" and "kept", which only the copy on e2 has. It lost its disk while e2 was
// stopped, and confirmed the release of the first in doubt. The others were stopped cleanly, seconds later in
// cadb773-new-doubt, and in cadb773-old-doubt after the ten minutes for which that release took copies.
func TestAReleaseInDoubtStandsAfterTheUpgrade(t *testing.T) {
	const late = 2
	for folders, kept := range map[string]call.Outcome{"cadb773-new-doubt": call.OK, "cadb773-old-doubt": call.MaybeLost} {
		t.Run(folders, func(t *testing.T) {
			c := unpack(t, folders)
			for range 2 { // The second start reads what the first has migrated.
				for _, m := range c.Machines {
					if m.ID != late {
						m.Kill()
						check(t, m.Start())
					}
				}
				c.Run(5 * time.Second)
			}
			c.Run(12 * time.Minute)
			check(t, c.Machines[late].Start())
			c.Run(10 * time.Second)
			for range 2 {
				if a := c.ask(0, call.Request{Op: call.Get, ID: "released"}); a.Outcome == call.OK {
					t.Error("the released id is live again")
				}
				c.expect(0, call.Request{Op: call.Get, ID: "kept"}, kept)
				c.restart((*world.Machine).Kill)
			}
		})
	}
}

func TestACopyThatAnOldDoubtShutsOutDoesNotCountAsRestored(t *testing.T) {
	const late = 2
	c := unpack(t, "cadb773-old-doubt")
	for _, m := range c.Machines {
		if m.ID != late {
			m.Kill()
			check(t, m.Start())
		}
	}
	c.Run(10 * time.Second)
	before := c.node(0).Edge()
	check(t, c.Machines[late].Start())
	c.Run(20 * time.Second)
	c.expect(0, call.Request{Op: call.Get, ID: "kept"}, call.MaybeLost)
	if after := c.node(0).Edge(); len(after.Unread) > 0 || after.RestoredTo != before.RestoredTo {
		t.Errorf("the restored log reaches %v further, with %v unread", after.RestoredTo.Sub(before.RestoredTo), after.Unread)
	}
}

func TestALateCopyThatIsReadFirstCountsOnlyUntilAnOldDoubtShutsItOut(t *testing.T) {
	const late = 2
	reaches := func(readLast int) unit.Time {
		c := unpack(t, "cadb773-old-doubt")
		last := c.Machines[c.folders[0].Plan.Nodes[0].Backups[readLast]]
		c.Machines[0].Disk.Wipe()
		for _, m := range c.Machines {
			if m.ID != late { // A closed copy would be inherited.
				m.Disk.ZeroTail(disk.LogID{Kind: disk.Backup}, 1)
			}
			if m != last {
				check(t, m.Start())
			}
		}
		c.Run(20 * time.Second)
		check(t, last.Start())
		c.Run(20 * time.Second)
		c.expect(0, call.Request{Op: call.Get, ID: "kept"}, call.MaybeLost)
		fences := c.node(0).Edge().Fences
		return fences[slices.IndexFunc(fences, func(f view.Fence) bool { return f.Earlier })].RestoredTo
	}
	if one, other := reaches(0), reaches(1); one != other || one == 0 {
		t.Errorf("the restored log reaches %v in one order, and %v in the other", one, other)
	}
}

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

// resumed returns three edges that go on with their runs of 0.8.0 at feature version 5, as if their machines had not been rebooted.
// 36f29d99 founded them, and each admitted the id r. At e0 a Modify with two options then got its second. All were killed,
// and the archive has their boot marks. Never write it again.
func resumed(t *testing.T) *cluster {
	c := unpack(t, "6ead4b46-at-5-killed")
	for _, mark := range c.marks {
		delete(mark, disk.LogID{Kind: disk.Clock}) // It goes by another machine's stopwatch.
	}
	c.resumes = true
	c.restart((*world.Machine).PowerOff)
	c.resumes = false
	for _, m := range c.Machines {
		if c.expectListed(m.ID, false); !strings.Contains(c.node(m.ID).Edge().Start, "within one boot") {
			t.Fatalf("e%d has begun a new run: %s", m.ID, c.node(m.ID).Edge().Start)
		}
	}
	return c
}

// The log has only the short form of that Modify's mark.
func TestAModifyWithOptionsFromBeforeFeatureVersion7IsKnownWhenRepeated(t *testing.T) {
	const named = 2021934142805443542
	options := []call.Option{{Rate: 20 * unit.Gbps}, {Rate: 2 * unit.Mbps}}
	resumed(t).expect(0, call.Request{Op: call.Modify, ID: "r", Revision: named, Options: options}, call.OK)
}

// Such a run has not logged when it began, so nothing tells a put-back's tail from what the run has released.
func TestAPutBackOfARunFromBeforeFeatureVersion6RevivesNoReleasedReservation(t *testing.T) {
	c := resumed(t)
	admitAndRelease := func(id string) call.Revision {
		admitted := c.ask(0, reserve(id, "p", 1000))
		c.expect(0, call.Request{Op: call.Release, ID: id}, call.OK)
		return admitted.Reservation.Revision
	}
	again := reserve("released", "p", 1000)
	again.Revision = admitAndRelease(again.ID)
	brief := reserve("brief", "p", 1000)
	brief.TTL = 10 * time.Second
	c.expect(0, brief, call.OK) // Later ends follow, since the log's last ones are remembered.
	c.Run(call.DeadTime + 5*time.Second)
	admitAndRelease("last")
	c.Machines[0].Do(c.node(0).DeclarePutBack)
	c.Run(5 * time.Second)
	c.expect(0, again, call.MaybeLost)
}

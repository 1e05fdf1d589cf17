package edge_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/wire"
)

func TestVolumesOfARunThatHomeNeverCheckedInAreNotAnotherRuns(t *testing.T) {
	const count = 6000
	c := startCluster(t, network{}, littleMemory, 1)
	c.admitMany(count, func(r *call.Request, n int) { r.ID, r.Rate, r.TTL = fmt.Sprintf("%0100d", n), 1, time.Minute })
	cursor := c.ask(0, call.Request{Op: call.List}).Page.After
	c.stopCleanly()
	c.Run(2 * time.Minute)

	backup := c.Machines[c.node(1).Plan().Nodes[0].Backups[0]]
	before, _ := volumesOn(backup)
	release := hold[*wire.CheckIn](c)
	c.start(0)
	c.Run(10 * time.Second)
	if after, _ := volumesOn(backup); len(after) == len(before) {
		t.Fatal("the backup has no volume of the first run's expiries")
	}
	c.Machines[0].PowerOff()
	release()
	replaced := c.Time()
	c.After(3*time.Second, hold[*wire.TakeNumber](c)) // The volumes come back before the next run makes its own.
	c.wipe(0)
	c.Run(10 * time.Second)

	ends, gaps := c.readPastGaps(call.Request{After: cursor})
	if stale := slices.ContainsFunc(ends, func(v call.Event) bool { return v.At < replaced }); stale || len(ends) != count || len(gaps) > 0 {
		t.Errorf("the reader gets %d ends, some of the first run (%t), and is told %v", len(ends), stale, gaps)
	}
}

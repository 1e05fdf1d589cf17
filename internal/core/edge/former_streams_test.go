package edge_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
)

// readToBreak returns the number of the first event that a cursor does not give, and demands out_of_range there.
func (c *cluster) readToBreak(cursor call.EventCursor) uint64 {
	c.t.Helper()
	for {
		switch a := c.ask(0, call.Request{Op: call.ListEvents, After: cursor}); {
		case a.Outcome == call.OutOfRange:
			return cursor.Next
		case a.Outcome != call.OK || len(a.Page.Events) == 0:
			c.t.Fatalf("the reader at %+v is not told of the break: %+v", cursor, a)
		default:
			cursor = a.Page.After
		}
	}
}

func TestNoReaderSkipsEventsWhenRequestsComeBetweenTheSlicesOfAMerge(t *testing.T) {
	c := newCluster(t, network{edges: 12})
	c.admitMany(manyRestored, inFewGroups)
	arrive := c.lateBackup(0)
	c.Run(call.DeadTime + time.Second)
	own := c.must(0, c.reserve("alt", 8))
	c.must(0, c.reserve("alt", 8))
	saved := map[call.EventCursor]uint64{} // So many events were saved before each cursor's stream was broken.
	arrive()
	for events := uint64(2); ; events++ {
		cursor := c.ask(0, call.Request{Op: call.ListEvents, Limit: 1}).Page.After
		restored := c.node(0).Edge().Restored
		if restored == manyRestored { // No break follows this cursor.
			break
		}
		saved[cursor] = events
		c.within(10*time.Second, "the merge goes on", func() bool { return c.node(0).Edge().Restored > restored })
		c.must(0, call.Request{Op: call.Modify, ID: own.ID, Group: fmt.Sprint("g", restored)})
	}
	if len(saved) < 20 {
		t.Fatalf("readers have met only %d streams", len(saved))
	}
	c.reboot()
	for cursor, events := range saved {
		if end := c.readToBreak(cursor); end <= events {
			t.Errorf("%d events were saved, and %+v gives only those before number %d", events, cursor, end)
		}
	}
}

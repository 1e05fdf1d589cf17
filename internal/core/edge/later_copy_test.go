package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

func TestAStartKeepsTheCopiesThatALaterReleaseWrote(t *testing.T) {
	const laterNote = 200
	c := newCluster(t, network{})
	held := c.must(0, c.reserve("tv", mbps))
	c.Run(2 * time.Second)
	c.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
		if chunk, ok := m.(*wire.Chunk); ok && len(chunk.Frames) > 0 {
			chunk.Frames = slices.Clone(chunk.Frames)
			f := &chunk.Frames[0]
			f.Data = book.AppendNote(slices.Clone(f.Data), laterNote, nil)
		}
		return false
	}
	c.Machines[0].PowerOff()
	c.Machines[0].Disk.Wipe()
	c.start(0)
	c.Run(time.Minute)
	if v := c.node(0).Edge(); v.Obstacle != view.AwaitsBackups || len(v.Awaited) != 2 {
		t.Errorf("it waits for %q", v.Waiting)
	}
	c.Net.Blocked = nil
	c.reboot()
	c.get(0, held.ID)
}

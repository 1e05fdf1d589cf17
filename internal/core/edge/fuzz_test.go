package edge_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
)

// Whatever passes the checksums, an edge's log either opens or gives an error.
func FuzzEdgeLog(f *testing.F) {
	log := disk.LogID{Kind: disk.Edge}
	c := foundCluster(f, network{edges: 1}.parse(f), 0, 1)
	kept := c.must(0, c.reserve("tv", 8*mbps))
	c.must(0, rated(kept, 9*mbps))
	c.release(0, c.must(0, c.reserve("tv", mbps, inGroup("news"))))
	var whole []byte
	for _, frame := range c.Machines[0].Disk.Synced(log) {
		whole = append(whole, frame.Data...)
	}
	f.Add(whole)
	f.Fuzz(func(t *testing.T, data []byte) {
		c := foundCluster(t, network{edges: 1}.parse(t), 0, 1)
		m, logs := c.Machines[0], map[disk.LogID]disk.Contents{}
		m.PowerOff()
		for _, id := range m.Disk.Logs() {
			logs[id] = disk.Contents{Frames: m.Disk.Synced(id)}
		}
		logs[log] = disk.Contents{Frames: []disk.Frame{{Base: true, Trim: true, Data: data}}}
		m.Disk.Install(logs)
		if err := m.Start(); err != nil {
			return
		}
		if c.Run(3 * time.Second); m.Running() {
			c.askAll(0, call.Request{Op: call.List}, extending(kept))
		}
	})
}

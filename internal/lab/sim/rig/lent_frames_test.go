package rig_test

import (
	"bytes"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// An edge uses the memory of its frames again, but not while its standby or a backup may yet need them.
func TestWhoeverWasAwayGetsTheFramesAsTheyWereWritten(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.AwaitBackups(backupLimit)
		c.Run(time.Second)
		written := c.Node(c.own.ID).Edge().Written
		var log []byte
		logAt, last := map[unit.Position]int{}, written.In(written.Run)
		c.Auditor = spy{wrote: func(m *world.Machine, id disk.LogID, f disk.Frame) {
			if m == c.own && id == rig.EdgeLog {
				last, log = last+1, append(log, f.Data...)
				logAt[last] = len(log)
			}
		}}
		for _, away := range []unit.NodeID{c.standby.ID, c.Plan().Nodes[pairedEdge].Backups[0]} {
			back, late := c.Now()+1500*tick, 0
			c.Net.Blocked = func(from, to unit.NodeID, message wire.Message) bool {
				var parts []wire.Part
				switch m := message.(type) {
				case *wire.Ship:
					parts = m.Parts
				case *wire.Mirror:
					parts = m.Parts
				}
				if from != c.own.ID || len(parts) == 0 {
					return false
				}
				for _, p := range parts {
					if end, seen := logAt[p.Position()]; seen && !bytes.HasSuffix(log[:end], p.Frame.Data) {
						c.fatalf("node %d is sent other bytes than frame %d had", to, p.Position())
					}
					if p.Position()+100 < last {
						late++
					}
				}
				return to == away && c.Now() < back
			}
			for ; c.Now() < back+time.Second; c.Run(2 * tick) {
				c.AskOn(c.own, c.request("out", 1, time.Second), nil)
			}
			if late == 0 {
				c.fatalf("node %d was sent no old frame", away)
			}
			c.pairsAgain()
		}
	})
}

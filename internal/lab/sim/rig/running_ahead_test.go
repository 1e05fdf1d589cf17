package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// In these stories a leader's disk has many frames that its standby's lacks.

// The backups get the end of a compaction only once both halves have it, and go on needing one until then.
func TestALeaderThatRunsAheadRestatesItsLogOnceForABackup(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.AwaitBackups(backupLimit)
		bases, keeper := 0, c.Machines[c.Plan().Nodes[pairedEdge].Backups[0]]
		c.Auditor = spy{wrote: func(m *world.Machine, log disk.LogID, f disk.Frame) {
			if m == c.own && log == rig.EdgeLog && f.Base {
				bases++
				c.standby.Disk.SetHealth(world.Stalled)
			}
		}}
		c.loseDisk(keeper)
		c.StartOn(keeper)
		c.within(backupLimit, "a compaction begins", func() bool { return bases > 0 })
		for range 50 {
			c.AskOn(c.own, c.request("out", 1, time.Second), nil)
			c.Run(4 * tick)
		}
		c.Auditor = nil
		c.standby.Disk.SetHealth(world.Healthy)
		if c.AwaitBackups(backupLimit); bases != 1 {
			c.fatalf("the log was restated %d times", bases)
		}
	})
}

// The end of the first refill waits for the standby, which needs a second to get it. Home is not there to free the leader.
func TestACutOffLeaderRefillsAStandbyThatHasLostARefill(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.Run(time.Second)
		c.Isolate(c.site())
		c.Ask(pairedEdge, c.request("out", 1, time.Second), nil)
		c.own.KillKeeping(keepNothing) // Only the standby has that frame.
		c.Run(100 * tick)
		c.standby.Disk.SetHealth(world.Full)
		c.StartOn(c.own)
		c.Run(300 * tick)
		c.standby.KillKeeping(keepNothing)
		c.standby.HangUp()
		c.Run(3 * time.Second)
		c.standby.Disk.SetHealth(world.Healthy)
		c.StartOn(c.standby)
		c.keep()
		c.hasLostNothing(0)
	})
}

// Only the leader has the releases, so their reservations are live again after the takeover, and must still have their room.
func TestALeaderThatRunsAheadLetsNothingOutThatItsStandbyLacks(t *testing.T) {
	const other, pieces = pairedEdge + 1, 9
	for name, end := range map[string]func(*couple){
		"its disk is lost": func(c *couple) { c.loseDisk(c.own) },
		"it is paused":     func(c *couple) { c.own.Pause() },
		"it resumes":       func(c *couple) { c.own.Kill(); c.StartOn(c.own); c.Run(100 * tick); c.own.Pause() },
	} {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustNever, func(c *couple) {
				for range pieces {
					r := c.request("out", capacity/(pieces+1), quarterHour)
					c.obtain(5*time.Second, "a part of the link", pairedEdge, r)
					c.kept = append(c.kept, r.ID)
				}
				c.AwaitBackups(backupLimit)
				after, from := c.cursor(pairedEdge), position(c.Check.View(c.own).Written)
				c.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return from == c.own.ID && to == c.standby.ID }
				unanswered := func(a *call.Answer) {
					c.promise(a.Outcome == call.Unavailable || a.Outcome == call.NotLeader, check.Unmirrored, "a leader answers without its standby")
				}
				for _, id := range c.kept[1:] {
					c.AskOn(c.own, call.Request{Op: call.Release, ID: id}, unanswered)
					c.AskOn(c.own, call.Request{Op: call.ListEvents, After: after}, unanswered)
					c.Ask(other, c.request("out", capacity/2, quarterHour), nil)
					c.Run(20 * tick)
				}
				if ahead := position(c.Check.View(c.own).Written) - from; ahead < pieces {
					c.fatalf("the leader is only %d frames ahead", ahead)
				}
				end(c)
				c.Net.Blocked = nil
				c.within(silentTakeover, "the standby is ready", c.ready(c.standby.ID))
				c.own.Resume()
				c.StartOn(c.own)
				c.pairsAgain()
				c.hasLostNothing(0)
				c.expectEvents(pairedEdge, after, 0, 0)
				c.AwaitBackups(backupLimit)
			})
		})
	}
}

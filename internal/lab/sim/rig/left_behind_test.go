package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// sequences reads all of the edge's events, and returns the sequence of each id's admit.
func (c *couple) sequences() map[string]uint64 {
	admits, read := map[string]uint64{}, false
	c.within(10*time.Second, "the events are read", func() bool {
		c.AskOn(c.Serving(pairedEdge), call.Request{Op: call.ListEvents}, func(a *call.Answer) {
			if a.Outcome != call.OK {
				return
			}
			read = true
			for _, e := range a.Page.Events {
				if e.Kind == call.Admitted {
					admits[e.Reservation.ID] = e.Sequence
				}
			}
		})
		return read
	})
	return admits
}

func isShipment(_, _ unit.NodeID, m wire.Message) bool {
	_, is := m.(*wire.Ship)
	return is
}

// loseSuccessor has the edge's own node break, after the standby has taken over.
func (c *couple) loseSuccessor() {
	c.loseDisk(c.standby)
	c.own.Unplugged = false
	c.Run(3 * time.Second)
	c.giveUpOtherHalf(c.own)
}

func TestABreakFromALogThatWasLeftBehindReusesNoSequence(t *testing.T) {
	for name, restarts := range map[string]bool{"it runs on": false, "it is restarted": true} {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustAlways, func(c *couple) {
				c.sequences()
				c.keep()
				c.keep()
				c.Run(time.Second)
				c.own.Unplugged, c.Net.Blocked = true, isShipment
				unanswered := []call.Request{c.request("out", 1, quarterHour), c.request("out", 1, quarterHour)}
				for _, r := range unanswered {
					c.AskOn(c.own, r, func(*call.Answer) {})
					c.Run(450 * tick)
				}
				if restarts {
					c.own.Kill()
					c.StartOn(c.own)
				}
				c.serves(silentTakeover, "the standby serves")
				before := c.sequences()
				c.loseSuccessor()
				after := c.sequences()
				c.promise(after[c.kept[0]] == before[c.kept[0]], check.BadEvents, "a confirmed event has changed its sequence")
				for _, r := range unanswered {
					c.promise(after[r.ID] > before[c.kept[len(c.kept)-1]], check.BadEvents, "an unconfirmed event lacks a new sequence")
				}
			})
		})
	}
}

func TestKnownIssueTheLastEventsOfALogThatWasLeftBehindComeAgain(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.Run(time.Second)
		c.Net.Blocked = isShipment
		c.AskOn(c.own, c.request("out", 1, quarterHour), func(a *call.Answer) {
			c.kept = append(c.kept, a.Reservation.ID)
			c.own.Disk.SetHealth(world.Stalled)
		})
		c.Run(50 * tick)
		c.own.KillKeeping(keepNothing)
		c.serves(silentTakeover, "the standby serves")
		before := c.sequences()
		c.own.Unplugged = true
		c.own.Disk.SetHealth(world.Healthy)
		c.StartOn(c.own)
		if c.loseSuccessor(); c.sequences()[c.kept[1]] <= before[c.kept[1]] {
			c.fatalf("the last admit has no new sequence")
		}
	})
}

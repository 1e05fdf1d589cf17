package rig_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

func (c *outpost) stopAndExpect(open bool) {
	c.t.Helper()
	process := c.Node(c.id)
	if c.stop(c.id); process.LeavesLogOpen() != open || open && !errors.Is(process.Unbacked(), node.ErrUnbacked) {
		c.fatalf("it has left its log open: %v, and says: %v", process.LeavesLogOpen(), process.Unbacked())
	}
}

// The stop comes so soon after the cut that nothing has gone unanswered yet.
func TestAnEdgeThatIsStoppedWhileCutOffGoesOnAtItsNextStart(t *testing.T) {
	for name, start := range map[string]func(c *outpost){
		"in the same boot": func(c *outpost) { c.StartOn(c.m); c.Run(100 * tick) },
		"after a reboot":   func(c *outpost) { c.reboot(3 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			atOutpost(t, plan.TrustAlways, func(c *outpost) {
				c.cutOff()
				for range 2 {
					c.stopAndExpect(true)
					start(c)
					c.expectToDecide()
				}
				c.expectToRejoin()
			})
		})
	}
}

// The old machine may yet boot and spend its quota, so the copy must not have that too.
func TestTheFolderOfAnEdgeThatWasStoppedWhileCutOffMovesOnlyBehindAFence(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		c.cutOff()
		c.stopAndExpect(true)
		c.moveWhileUnplugged()
		c.within(10*time.Second, "the copy breaks", c.inStage(c.id, view.InDoubt))
		c.obtain(2*time.Second, "the film is confirmed", c.id, c.film)
		if c.reboot(0); c.askHere(c.small()).Outcome != call.OK || !c.ShowsFence(c.id) { // The checker holds the fence to that.
			c.fatalf("the original admits nothing, or no fence covers it")
		}
	})
}

func TestAnEdgeThatIsNotKnownToBeCutOffClosesItsLog(t *testing.T) {
	for name, before := range map[string]func(c *outpost, home, backups []unit.NodeID){
		"only its backups answer": func(c *outpost, home, backups []unit.NodeID) {
			c.sever([]unit.NodeID{c.id}, slices.DeleteFunc(home, func(id unit.NodeID) bool { return slices.Contains(backups, id) }))
		},
		"only its home answers": func(c *outpost, _, backups []unit.NodeID) { c.sever([]unit.NodeID{c.id}, backups) },
		"all others have been stopped": func(c *outpost, _, _ []unit.NodeID) {
			for _, id := range c.Others(c.id) {
				c.stop(id)
			}
		},
		"their connections end long after that": func(c *outpost, _, backups []unit.NodeID) {
			for _, id := range c.Others(c.id) {
				c.stop(id)
			}
			c.Run(node.StopLimit + time.Second)
			for _, id := range backups {
				c.m.Do(func() { c.Node(c.id).Receive(id, &wire.HungUp{}) })
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			atOutpost(t, plan.TrustAlways, func(c *outpost) {
				home, _ := c.Plan().Home(c.id)
				before(c, c.members(home), c.Plan().Nodes[c.id].Backups)
				c.Run(5 * time.Second)
				c.stopAndExpect(false)
			})
		})
	}
}

func TestABackupsStopCountsOnlyUntilItIsBack(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		backup := c.Plan().Nodes[c.id].Backups[0]
		c.stop(backup)
		c.Start(backup)
		c.Run(2 * backupLimit)
		c.cutOff()
		c.stopAndExpect(true)
	})
}

// moveWhileUnplugged starts a copy of the stopped edge's folder on a machine that the others reach.
func (c *outpost) moveWhileUnplugged() {
	c.m.Unplugged = true
	c.HealAll()
	c.World.Replace(c.m).Disk.Restore(c.m.Disk.Image())
	c.Start(c.id)
}

// No backup has these answers, so only the folder can bring them along.
func TestAFolderThatWasLeftOpenTakesAllItsAnswersWithIt(t *testing.T) {
	for name, before := range map[string]func(c *outpost){
		"in its first run":     func(*outpost) {},
		"after going on alone": func(c *outpost) { c.reboot(time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			atOutpost(t, plan.TrustAlways, func(c *outpost) {
				c.cutOff()
				before(c)
				admitted := c.small()
				c.expectOutcome(c.id, call.Request{Op: call.Release, ID: c.film.ID}, call.OK)
				c.expectOutcome(c.id, admitted, call.OK)
				c.stopAndExpect(true)
				c.moveWhileUnplugged()
				c.within(10*time.Second, "the copy breaks", c.inStage(c.id, view.InDoubt))
				if kept, ended := c.get(c.id, admitted.ID), c.get(c.id, c.film.ID); kept.Outcome != call.OK || ended.Outcome == call.OK {
					c.fatalf("the admit reads as %+v, and the released film as %+v", kept, ended)
				}
			})
		})
	}
}

// Only a backup has heard of the close, so nothing but the log itself keeps the original from its quota.
func TestATrustedFolderThatWasClosedUnheardMovesAndItsOriginalStaysIdle(t *testing.T) {
	atOutpost(t, plan.TrustAlways, func(c *outpost) {
		backup := c.Plan().Nodes[c.id].Backups[0]
		c.sever([]unit.NodeID{c.id}, slices.DeleteFunc(c.Others(c.id), func(id unit.NodeID) bool { return id == backup }))
		c.stopAndExpect(false)
		c.moveWhileUnplugged()
		c.within(5*time.Second, "the copy is ready", c.ready(c.id))
		c.expectOrdinary(c.id, []string{c.film.ID})
		c.expectNoFence()

		c.m.PowerOff()
		c.StartOn(c.m)
		c.Run(2 * aloneWithin)
		for _, r := range []call.Request{c.small(), {Op: call.Release, ID: c.film.ID}} {
			if c.admitsOn(c.m, r) {
				c.fatalf("the original has done %+v, which the copy knows nothing of", r)
			}
		}
	})
}

func TestAnEdgeThatLeadsItsOwnHomeTakesThatForNoSignOfLife(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		home, _ := s.Plan().Home(0)
		leader, _, _ := s.Leader(home)
		c := &outpost{stage: s, id: leader, m: s.Machines[leader]}
		if own, _ := s.Plan().Home(leader); own != home {
			s.fatalf("the leader has another home")
		}
		s.viewers(leader, 1)
		s.Run(time.Second)
		c.cutOff()
		c.stopAndExpect(true)
	})
}

// Its standby may take over meanwhile, so it could not go on alone.
func TestAHalfThatIsStoppedWhileCutOffLeavesNothingOpen(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		process := c.Node(c.own.ID)
		c.Isolate(c.site())
		if c.stop(c.own.ID); process.LeavesLogOpen() {
			c.fatalf("it has left its log open")
		}
		c.HealAll()
		c.serves(10*time.Second, "the standby admits")
		c.hasLostNothing(0)
	})
}

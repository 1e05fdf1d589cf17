package rig_test

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// In these stories a pair meets the rules that an edge has without one.

// takeOver has the leader crash, and the two pair again.
func (c *couple) takeOver() {
	c.t.Helper()
	old, next := c.roles()
	old.Kill()
	old.HangUp()
	c.within(promptTakeover, "the other half is ready", c.ready(next.ID))
	c.StartOn(old)
	c.pairsAgain()
}

// spy is a world.Auditor.
type spy struct {
	wrote func(*world.Machine, disk.LogID, disk.Frame)
	sent  func(*world.Machine, unit.NodeID, wire.Message)
}

func (s spy) Wrote(m *world.Machine, log disk.LogID, _, f disk.Frame) {
	if s.wrote != nil {
		s.wrote(m, log, f)
	}
}

func (s spy) Sent(m *world.Machine, to unit.NodeID, message wire.Message) {
	if s.sent != nil {
		s.sent(m, to, message)
	}
}

func (spy) Synced(*world.Machine, disk.LogID, []disk.Frame, []disk.Frame) {}

// Both disks are lost in the instant of the answer, so only what had left for the backups by then can bring it back.
func TestAPairsFrameLeavesForTheBackupsBeforeItsAnswer(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		for breaks := range uint64(2) {
			c.takeOver()
			c.AwaitBackups(backupLimit)
			c.keep()
			leader, follower := c.roles()
			r := c.request("out", 1, quarterHour)
			c.AskOn(leader, r, func(*call.Answer) {
				leader.Unplugged = true
				c.After(0, func() { c.loseDisk(leader); c.loseDisk(follower) })
			})
			c.Run(time.Second)
			leader.Unplugged, c.kept = false, append(c.kept, r.ID)
			c.StartOn(leader)
			c.StartOn(follower)
			c.pairsAgain()
			c.hasLostNothing(breaks + 1)
		}
	})
}

// The host reports such a frame only after both syncs.
func TestATrustedStandbyWritesEveryFrameTwice(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		frames, erasures := 0, 0
		c.Auditor = spy{wrote: func(m *world.Machine, log disk.LogID, f disk.Frame) {
			if _, follower := c.roles(); m == follower && log == rig.EdgeLog {
				c.promise(f.Twice, check.Unmirrored, "a trusted standby writes a frame once")
				if frames++; f.Base && f.Trim {
					erasures++
				}
			}
		}}
		c.demand("out", pairedEdge)
		c.Run(time.Second)
		c.loseDisk(c.standby)
		c.StartOn(c.standby)
		c.Run(time.Second)
		if c.pairsAgain(); frames == 0 || erasures == 0 {
			c.fatalf("the standby wrote %d frames, and erased its log %d times", frames, erasures)
		}
	})
}

func TestAHalfThatRebootsWithPartOfARefillTakesOverWithItsOwnLog(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		for range 3000 {
			c.Ask(pairedEdge, c.request("out", 1, quarterHour), nil)
			c.Run(tick / 4)
		}
		c.keep()
		heal := c.Isolate(c.site()) // So home goes on listing the standby.
		c.Ask(pairedEdge, c.request("out", 1, quarterHour), nil)
		c.own.KillKeeping(keepNothing) // Only the standby has that frame, so it is refilled.
		c.Run(100 * tick)
		had := c.Check.View(c.standby).Saved
		c.Auditor = spy{wrote: func(m *world.Machine, log disk.LogID, f disk.Frame) {
			if m == c.standby && log == rig.EdgeLog && f.Trim && !f.Base {
				c.Auditor = nil
				c.standby.Disk.SetHealth(world.Stalled)
			}
		}}
		c.StartOn(c.own)
		c.within(10*time.Second, "the refill is all but done", func() bool { return c.Auditor == nil })
		c.standby.Crash(keepNothing)
		c.standby.Disk.SetHealth(world.Healthy)
		c.own.PowerOff()
		heal()
		c.StartOn(c.standby)
		c.serves(5*time.Second, "the standby takes over")
		c.promise(c.Check.View(c.standby).From == had, check.Usurper, "it has gone on from part of the refill")
		c.StartOn(c.own)
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

func TestATakeoverLeavesTheEdgeSightedAndARepeatItsDate(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		undated := func() call.Request { return madeAt(rig.Undated, c.request("out", unit.Mbps, time.Hour)) }
		held, released := madeAt(c.Time(), undated()), madeAt(c.Time(), undated())
		c.obtain(time.Second, "an admit", pairedEdge, held)
		c.obtain(time.Second, "another", pairedEdge, released)
		c.expectOutcome(pairedEdge, call.Request{Op: call.Release, ID: released.ID}, call.OK)
		first := c.get(pairedEdge, held.ID).Reservation
		for range 2 {
			old, _ := c.roles()
			old.Crash(keepNothing)
			c.serves(silentTakeover, "the other half serves")
			c.obtain(promptTakeover, "an admit with no date", pairedEdge, undated())
			c.expectOutcome(pairedEdge, released, call.Ended)
			if again := c.ask(pairedEdge, held).Reservation; again.Revision != first.Revision || again.Expires != first.Expires {
				c.failf(check.RepeatDiffers, "%+v is repeated as %+v", first, again)
			}
			c.StartOn(old)
			c.pairsAgain()
			c.Run(call.DeadTime) // The next half then has no tombstone, and only the date to go by.
		}
	})
}

// The leader is parted from its home after so many of its lists have got there, and dies. Both disks are then lost.
func TestAStandbyTakesOverAtEachStepToAKey(t *testing.T) {
	t.Parallel()
	net := func() *topology.Topology {
		net := machinesForAnEvening()
		net.MaxTTL, net.Edges[pairedEdge].Standby = time.Hour, &topology.Edge{ID: "edge-0b"}
		return net
	}
	for lists := range uint32(5) {
		t.Run(fmt.Sprint(lists), func(t *testing.T) {
			scriptOn(t, net, 1, func(s *stage) {
				c := coupleOn(s)
				var first uint32
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
					return from == c.own.ID && slices.ContainsFunc(wire.Parts(m), func(part wire.Message) bool {
						told, ok := part.(*wire.ListBackups)
						if ok {
							first = cmp.Or(first, told.List.Change)
						}
						return ok && told.List.Change >= first+lists
					})
				}
				s.demandProof()
				s.Run(3 * time.Second)
				if c.keep(); first == 0 {
					s.fatalf("the leader has taken no step toward a key")
				}
				c.loseDisk(c.own)
				s.Net.Blocked = nil
				c.serves(silentTakeover, "the standby serves")
				s.Run(5 * time.Second)
				c.keep()
				s.Run(2 * time.Second)
				c.loseDisk(c.standby)
				c.StartOn(c.own)
				c.StartOn(c.standby)
				c.pairsAgain()
				c.hasLostNothing(1)
			}, func(s *stage) { s.Plan().MachinesOnly = false })
		})
	}
}

// Most of the link is restored under a fence, so only some of it can be renewed. The checker holds each answer to the quota.
func TestATakeoverAfterABreakKeepsWhatWasRenewedAndRenewsNoMoreThanFits(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		var ids []string
		for range 70 {
			r := c.request("home", capacity/100, quarterHour)
			c.obtain(time.Second, "an admit", pairedEdge, r)
			ids = append(ids, r.ID)
		}
		for _, m := range c.Halves(pairedEdge) {
			m.PowerOff()
			c.StartOn(m)
		}
		c.pairsAgain()
		renew := func(ids []string) (renewed []string) {
			return slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
				return !c.Await(200*tick, 10*tick, func() bool {
					return c.ask(pairedEdge, call.Request{Op: call.Extend, ID: id, TTL: time.Hour}).Outcome == call.OK
				})
			})
		}
		before := renew(ids[:10])
		c.takeOver()
		slices.Reverse(ids)
		after := renew(ids)
		if len(before) != 10 || len(after) <= len(before) || len(after) > 30 || slices.ContainsFunc(before, func(id string) bool { return !slices.Contains(after, id) }) {
			c.fatalf("%v were renewed before the takeover, and %v after it", before, after)
		}
	})
}

func TestOnlyATwinEndsADeposedLeader(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.Watch = func(m *world.Machine) {
			c.promise(m.Replaced() || rig.NodeOn(m).Superseded() == nil, check.NeedlessBreak, "a half is superseded, so its folder would never start again")
		}
		for range 2 {
			old, next := c.roles()
			old.Pause()
			c.serves(silentTakeover, "the other half serves")
			old.Resume()
			c.pairsAgain()
			c.loseDisk(next) // The old leader's is the only log.
			c.serves(silentTakeover, "the old leader serves")
			c.StartOn(next)
			c.pairsAgain()
			c.takeOver()
		}
		c.hasLostNothing(0)

		leader, follower := c.roles()
		follower.PowerOff()
		c.keep()
		twin := c.Replace(leader.ID)
		c.StartOn(twin)
		c.within(10*time.Second, "the machine that was replaced exits", func() bool { return !leader.Up() })
	})
}

func TestALateOrderToGiveUpAHalfIsRefusedOrLapses(t *testing.T) {
	t.Parallel()
	for _, heard := range []bool{false, true} {
		t.Run(fmt.Sprint("the later run is heard of: ", heard), func(t *testing.T) {
			couples(t, plan.TrustAlways, func(c *couple) {
				c.leaveStandbyBehind()
				shown := c.Check.View(c.standby).Pair.Newest
				c.standby.Unplugged = !heard
				c.own.Shuns = []unit.NodeID{c.standby.ID}
				c.StartOn(c.own)
				c.serves(5*time.Second, "the leader is back")
				c.own.Kill()
				c.Run(3 * time.Second)
				c.standby.Do(func() {
					refused := rig.NodeOn(c.standby).GiveUpHalf(shown) != nil
					c.promise(refused == heard, check.NeedlessBreak, fmt.Sprint("the order is refused: ", refused))
				})
				c.Run(tick)
				c.standby.Unplugged = false
				c.confirmsNothing(c.standby, 10*time.Second)
				c.own.Shuns = nil
				c.StartOn(c.own)
				c.pairsAgain()
				c.hasLostNothing(0)
			})
		})
	}
}

// leaveStandbyBehind has the leader go on without its standby and lose power, until that waits for an operator.
func (c *couple) leaveStandbyBehind() {
	c.standby.Pause()
	c.keep()
	c.own.PowerOff()
	c.standby.Resume()
	c.within(10*time.Second, "the standby waits for the other half", c.awaits(c.standby.ID, c.own.ID))
}

func batteryCouples(t *testing.T, story func(c *couple)) {
	scriptOn(t, func() *topology.Topology {
		net := pairedNetwork(plan.TrustAlways)()
		net.TrustRTC, net.Lease = plan.TrustAlways, 10*time.Minute
		return net
	}, 2, func(s *stage) { story(coupleOn(s)) })
}

func (c *couple) rebootUnplugged(m *world.Machine) {
	m.Crash(keepNothing)
	m.Unplugged = true
	c.StartOn(m)
}

func TestNeitherHalfOfAPairGoesOnAlone(t *testing.T) {
	batteryCouples(t, func(c *couple) {
		for _, m := range c.Halves(pairedEdge) {
			c.rebootUnplugged(m)
		}
		c.confirmsNothing(c.own, 4*time.Second)
		c.confirmsNothing(c.standby, time.Second)
	})
}

// The leader loses power as soon as its request to pair has left.
func TestALeaderLogsThatItIsPairedBeforeItTellsHome(t *testing.T) {
	batteryCouples(t, func(c *couple) {
		c.standby.Kill()
		c.keep()
		c.Run(time.Second)
		c.Auditor = spy{sent: func(m *world.Machine, _ unit.NodeID, message wire.Message) {
			for _, part := range wire.Parts(message) {
				if told, ok := part.(*wire.Pair); ok && told.Pairing.With != nil && m == c.own {
					c.Auditor = nil
					c.After(0, func() { c.rebootUnplugged(c.own) })
				}
			}
		}}
		c.StartOn(c.standby)
		c.within(10*time.Second, "the leader asks to pair", func() bool { return c.own.Unplugged })
		c.within(3*time.Second, "the standby is ready", c.ready(c.standby.ID))
		c.confirmsNothing(c.own, 4*time.Second)
	})
}

func TestALeaderThatHomeHasNotFreedDoesNotGoOnAlone(t *testing.T) {
	for name, unplug := range unpluggings {
		t.Run(name, func(t *testing.T) {
			batteryCouples(t, func(c *couple) {
				unplug(c)
				c.serves(silentTakeover, "the standby serves")
				c.Run(time.Second) // The old leader tries to go on without it.
				c.rebootUnplugged(c.own)
				c.confirmsNothing(c.own, 4*time.Second)
			})
		})
	}
}

func TestATakeoverThatHomeHasNotCheckedInDoesNotGoOnAlone(t *testing.T) {
	batteryCouples(t, func(c *couple) {
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			return from == c.standby.ID && slices.ContainsFunc(wire.Parts(m), is[*wire.CheckIn])
		}
		c.own.PowerOff()
		c.within(3*time.Second, "the standby has a run", func() bool { return c.Check.View(c.standby).Verdict != view.Undecided })
		c.confirmsNothing(c.standby, 4*time.Second)
		c.rebootUnplugged(c.standby)
		c.StartOn(c.own)
		c.within(10*time.Second, "the old leader is ready", c.ready(c.own.ID))
		c.confirmsNothing(c.standby, 4*time.Second)
	})
}

// The standby has the frames of a leader that home lists alone, with their quota.
func TestOnlyTheHalfThatLeadsUnpairedGoesOnAlone(t *testing.T) {
	batteryCouples(t, func(c *couple) {
		c.edit(func(net *topology.Topology) { net.Edges[pairedEdge].Standby = nil })
		c.within(time.Second, "the leader is freed", func() bool { return c.Check.View(c.own).Pair.Alone })
		c.keep()
		c.Run(15 * time.Second)
		c.rebootUnplugged(c.standby)
		c.confirmsNothing(c.standby, 4*time.Second)
		c.rebootUnplugged(c.own)
		c.within(3*time.Second, "the leader goes on alone", c.inStage(c.own.ID, view.Alone))
		c.hasLostNothing(0)
	})
}

// The order names no run, since neither the empty half nor its home knows of one.
func TestAnEmptyHalfGivesTheOtherUpAtARefoundedHome(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.Run(2 * time.Second) // The backups have the admit by then.
		c.own.PowerOff()
		c.loseDisk(c.standby)
		home, _ := c.Plan().Home(pairedEdge)
		c.refound(home, c.site()...)
		c.StartOn(c.standby)
		c.within(10*time.Second, "it waits for the other half", c.awaits(c.standby.ID, c.own.ID))
		c.giveUpOtherHalf(c.standby)
		c.promise(c.Check.Insisting(c.standby), check.NeedlessBreak, "the checker takes the order for outdated")
		c.within(10*time.Second, "it is ready", c.ready(c.standby.ID))
		c.hasLostNothing(1)
	})
}

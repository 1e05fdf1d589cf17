package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// couple is a stage on which the first edge has a standby, and is no member of any steward.
type couple struct {
	*stage
	own, standby *world.Machine
	kept         []string // These were admitted for longer than any story lasts.
}

const (
	pairedEdge unit.NodeID = 0

	silentTakeover = time.Second
	promptTakeover = 300 * time.Millisecond
)

func pairedNetwork(trust plan.Trust) func() *topology.Topology {
	return func() *topology.Topology {
		net := network()
		net.MaxTTL, net.TrustDisk = time.Hour, trust
		net.Edges[pairedEdge].Standby = &topology.Edge{ID: "edge-0b"}
		return net
	}
}

func couples(t *testing.T, trust plan.Trust, story func(c *couple), setUp ...func(s *stage)) {
	scriptOn(t, pairedNetwork(trust), 2, func(s *stage) { story(coupleOn(s)) }, setUp...)
}

func coupleOn(s *stage) *couple {
	c := &couple{stage: s, own: s.Machines[pairedEdge], standby: s.Halves(pairedEdge)[1]}
	c.keep()
	return c
}

// keep admits one more lasting reservation.
func (c *couple) keep() {
	c.t.Helper()
	c.serves(time.Second, "an admit")
}

// serves demands that a caller who keeps trying both machines is admitted within a limit.
func (c *couple) serves(limit time.Duration, what string) {
	c.t.Helper()
	r, admitted := c.request("out", unit.Mbps, quarterHour), false
	c.within(limit, what, func() bool {
		for _, id := range c.Plan().Halves(pairedEdge) {
			c.AskOn(c.Machines[id], r, func(a *call.Answer) { admitted = admitted || a.Outcome == call.OK })
		}
		return admitted
	})
	c.kept = append(c.kept, r.ID)
}

func (c *couple) roles() (leader, follower *world.Machine) {
	leader = c.Serving(pairedEdge)
	other, _ := c.Plan().Partner(leader.ID)
	return leader, c.Machines[other]
}

func (c *couple) pairsAgain() {
	c.t.Helper()
	c.within(20*time.Second, "the two pair", func() bool { return c.InOrder(c.own.ID) && c.InOrder(c.standby.ID) })
}

// hasLostNothing also demands that the edge has broken so often.
func (c *couple) hasLostNothing(breaks uint64) {
	c.t.Helper()
	for _, id := range c.kept {
		if a := c.get(pairedEdge, id); a.Outcome != call.OK {
			c.failf(check.Lost, "%s reads as %+v", id, a)
		}
	}
	if got := c.Check.Counts.Breaks; got != breaks {
		c.failf(check.NeedlessBreak, "the edge has broken %d times, not %d", got, breaks)
	}
}

// confirmsNothing keeps asking one machine for a while, to read and to admit.
func (c *couple) confirmsNothing(m *world.Machine, d time.Duration) {
	c.t.Helper()
	for end := c.Now() + d; c.Now() < end && c.Check.Violation() == nil; c.Run(50 * tick) {
		for _, r := range []call.Request{{Op: call.Get, ID: c.kept[0]}, c.request("out", 2*capacity, time.Second), c.request("out", 1, time.Second)} {
			c.AskOn(m, r, func(a *call.Answer) {
				c.promise(a.Outcome == call.Unavailable || a.Outcome == call.NotLeader, check.Usurper, "a machine answers that cannot know that it leads")
			})
		}
	}
}

func (c *couple) site() []unit.NodeID { return []unit.NodeID{c.own.ID, c.standby.ID} }

func (c *couple) cut(from, to *world.Machine) {
	c.Cut([]unit.NodeID{from.ID}, []unit.NodeID{to.ID})
}

func (c *couple) loseDisk(m *world.Machine) {
	m.PowerOff()
	m.Disk.Wipe()
	c.Check.ExcuseOn(m)
}

func (c *couple) giveUpOtherHalf(m *world.Machine) {
	shown := c.Check.View(m).Pair.Newest
	c.Check.GivesUp(m, shown)
	m.Do(func() {
		err := c.Node(m.ID).GiveUpHalf(shown)
		c.promise(err == nil, check.Stuck, fmt.Sprint("the order is refused: ", err))
	})
}

func keepNothing(disk.LogID, int) int { return 0 }

func TestAStandbyTakesOverInTurnAndLosesNothing(t *testing.T) {
	deaths := []struct {
		name   string
		within time.Duration
		befall func(*world.Machine)
	}{
		{"a power loss", silentTakeover, func(m *world.Machine) { m.Crash(keepNothing) }},
		{"a crash", promptTakeover, func(m *world.Machine) { m.Kill(); m.HangUp() }},
		{"a pause", silentTakeover, (*world.Machine).Pause},
		{"a clean stop", promptTakeover / 3, func(m *world.Machine) { m.Stop(nil) }},
		{"a stalled disk", silentTakeover, func(m *world.Machine) { m.Disk.SetHealth(world.Stalled) }},
	}
	couples(t, plan.TrustNever, func(c *couple) {
		c.demand("out", pairedEdge)
		for _, death := range slices.Repeat(deaths, 2) {
			c.Run(world.Span{Max: time.Second}.Draw(c.Rand))
			old, next := c.roles()
			death.befall(old)
			c.Run(tick)
			if c.serves(death.within, "service after "+death.name); c.Serving(pairedEdge) != next {
				c.fatalf("%v still leads after %s", old, death.name)
			}
			c.within(5*time.Second, "any stop has ended", func() bool { return !old.Stopping() })
			old.Disk.SetHealth(world.Healthy)
			old.Resume()
			c.StartOn(old)
			c.pairsAgain()
		}
		c.hasLostNothing(0)
		c.AwaitBackups(backupLimit)
	})
}

func TestAHandOverAnswersWhatWasInFlightWhicheverDiskIsSlow(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		for slow := range 2 {
			leader, follower := c.roles()
			disk := &[...]*world.Machine{leader, follower}[slow].Disk
			disk.SetHealth(world.Stalled)
			var got call.Outcome
			c.AskOn(leader, call.Request{Op: call.Get, ID: c.kept[0]}, func(a *call.Answer) { got = a.Outcome })
			leader.Stop(func() { c.StartOn(leader) })
			c.Run(200 * tick)
			disk.SetHealth(world.Healthy)
			if c.Run(backupLimit); got != call.OK {
				c.fatalf("a call that was in flight got %v", got)
			}
			c.pairsAgain()
		}
	})
}

func TestAFrameThatOnlyTheOldLeaderHadDoesNotKeepItFromTakingOverAgain(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		old, next := c.roles()
		c.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return from == old.ID && to == next.ID }
		c.AskOn(old, c.request("out", unit.Mbps, time.Second), func(*call.Answer) {})
		c.Run(50 * tick)
		old.Kill()
		c.Net.Blocked = nil
		c.serves(silentTakeover, "the first takeover")
		c.StartOn(old)
		c.pairsAgain()
		next.Pause()
		c.serves(silentTakeover, "the second takeover")
		c.hasLostNothing(0)
	})
}

func TestALeaderThatWasFrozenThroughATakeoverConfirmsNothing(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.own.Pause()
		c.own.Unplugged = true
		c.serves(silentTakeover, "the standby serves")
		c.own.Resume()
		c.confirmsNothing(c.own, 3*time.Second)
		c.own.Kill()
		c.StartOn(c.own)
		c.confirmsNothing(c.own, time.Second)
		c.own.Unplugged = false
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

func TestALeaderThatIsCutOffFromAllDoesNotEvenRead(t *testing.T) {
	for name, unplug := range unpluggings {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustAlways, func(c *couple) {
				c.Run(3 * time.Second)
				c.Isolate(c.site())
				c.Run(2 * time.Second) // It then has nothing more to log of its stewards.
				c.HealAll()
				unplug(c)
				c.within(silentTakeover, "the standby is ready", c.ready(c.standby.ID))
				c.confirmsNothing(c.own, time.Second)
			})
		})
	}
}

func TestAStandbyThatHasForgottenItsTakeoverVouchesForNoOldLeader(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.own.Unplugged = true
		c.serves(silentTakeover, "the standby serves")
		c.loseDisk(c.standby)
		c.own.Unplugged, c.own.Shuns = false, c.Others(c.site()...)
		c.StartOn(c.standby)
		c.confirmsNothing(c.own, 5*time.Second)
	})
}

func TestAnOldLeaderDoesNotDeclareToARefoundedHome(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.own.Unplugged = true
		c.serves(silentTakeover, "the standby serves")
		c.standby.Unplugged = true
		home, _ := c.Plan().Home(pairedEdge)
		c.refound(home, c.site()...)
		c.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { // No other witness tells it.
			return to == c.own.ID && start.Supersedes(m, wire.Run{Number: c.Check.View(c.own).Run})
		}
		c.own.Unplugged = false
		c.confirmsNothing(c.own, 10*time.Second)
		c.Net.Blocked, c.standby.Unplugged = nil, false
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

func TestALeaderGoesOnWithoutItsStandby(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		l := c.demand("out", pairedEdge)
		c.Run(2 * time.Second)
		began := c.Now()
		c.standby.Stop(nil)
		c.within(3*time.Second, "the standby stops", func() bool { return !c.standby.Up() })
		c.Run(time.Second)
		c.loseDisk(c.standby)
		c.StartOn(c.standby)
		if c.pairsAgain(); l.slowest > 20*tick {
			c.fatalf("an answer took %v while the standby left and was refilled", l.slowest)
		}
		c.standby.PowerOff()
		if c.Run(2 * time.Second); l.slowest > silentTakeover/2 || l.refusedSince(began) > 0 {
			c.fatalf("the standby's death cost %d refusals and a wait of %v", l.refusedSince(began), l.slowest)
		}
	})
}

func TestAStandbyThatWasLeftBehindWaitsForItsLeaderOrAnOperator(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.standby.Pause()
		c.keep()
		c.own.Unplugged = true
		c.keep()
		c.own.PowerOff()
		c.standby.Resume()
		c.confirmsNothing(c.standby, 10*time.Second)
		c.giveUpOtherHalf(c.standby)
		c.kept = c.kept[:2] // The last is the tail.
		c.serves(5*time.Second, "the standby serves")
		c.own.Unplugged = false
		c.StartOn(c.own)
		c.pairsAgain()
		c.hasLostNothing(1)
	})
}

func TestACutBetweenThePairLeavesOneLeader(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.demand("out", pairedEdge)
		for ways := 1; ways <= 3; ways++ {
			leader, follower := c.roles()
			if ways&1 != 0 {
				c.cut(leader, follower)
			}
			if ways&2 != 0 {
				c.cut(follower, leader)
			}
			for range 5 {
				c.Run(time.Second)
				c.serves(50*tick, "service")
			}
			c.HealAll()
			c.pairsAgain()
		}
		c.hasLostNothing(0)
	})
}

func TestASiteThatIsCutOffGoesOnThroughCrashesOfEither(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		l := c.demand("out", pairedEdge)
		c.Run(2 * time.Second)
		l.stopped = true
		heal := c.Isolate(c.site())
		for _, m := range []*world.Machine{c.own, c.standby, c.own} {
			c.Ask(pairedEdge, c.request("out", 1, time.Second), nil)
			m.KillKeeping(keepNothing) // Only the other has that frame.
			m.HangUp()
			c.Run(3 * time.Second)
			c.StartOn(m)
			c.keep()
		}
		heal()
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

func TestAFrameThatOnlyTheStandbyHadStaysLost(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.Run(time.Second)
		heal, r := c.Isolate(c.site()), c.request("out", 1, quarterHour)
		c.Ask(pairedEdge, r, nil)
		c.own.KillKeeping(keepNothing)
		c.Run(100 * tick)
		c.StartOn(c.own)
		c.keep()
		expectAbsent := func() {
			c.promise(c.get(pairedEdge, r.ID).Outcome == call.NotFound, check.Revived, "a lost admit reads as live")
		}
		expectAbsent()
		heal()
		c.pairsAgain()
		c.own.PowerOff()
		c.serves(silentTakeover, "the standby serves")
		expectAbsent()
	})
}

func TestALostDiskOnEitherMachineCostsNothing(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		for range 2 {
			leader, follower := c.roles()
			c.keep()
			follower.PowerOff()
			c.loseDisk(leader)
			c.StartOn(leader)
			c.confirmsNothing(leader, 5*time.Second)
			c.StartOn(follower)
			c.pairsAgain()
		}
		c.hasLostNothing(0)
	})
}

func TestAPairThatLosesPowerTakesTheLongerLog(t *testing.T) {
	t.Parallel()
	for breaks, trust := range []plan.Trust{plan.TrustAlways, plan.TrustNever} {
		t.Run(fmt.Sprint(breaks, " breaks"), func(t *testing.T) {
			couples(t, trust, func(c *couple) {
				heal := c.Isolate(c.site())
				c.keep()
				c.loseDisk(c.own)
				c.standby.PowerOff()
				heal()
				c.StartOn(c.own)
				c.StartOn(c.standby)
				c.pairsAgain()
				c.hasLostNothing(uint64(breaks))
			})
		})
	}
}

func TestAReplacedStandbyThatComesBackDoesNotTakeOver(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.Run(3 * time.Second)
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { // Only the pairing names a later position.
			_, reports := m.(*wire.Report)
			_, ships := m.(*wire.Ship)
			return from == c.own.ID && (reports || ships)
		}
		old := c.standby
		old.Unplugged, c.standby = true, c.Replace(old.ID)
		c.StartOn(c.standby)
		c.pairsAgain()
		c.keep()
		c.own.PowerOff()
		c.standby.PowerOff()
		old.Unplugged = false
		c.confirmsNothing(old, 5*time.Second)
	})
}

func TestAReplacedStandbyThatComesBackVouchesForNoOldLeader(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		old := c.standby
		c.own.Stop(func() { c.StartOn(c.own) })
		c.Run(time.Second)
		c.pairsAgain()
		old.Stop(func() { // A copy of a closed log needs no refill, so the leader's log still has that point.
			c.standby = c.Move(old.ID)
			c.StartOn(c.standby)
		})
		c.Run(time.Second)
		c.pairsAgain()
		c.own.Kill()
		c.serves(silentTakeover, "the new standby serves")
		c.standby.Shuns = []unit.NodeID{c.own.ID}
		c.StartOn(old)
		c.own.Shuns, old.Shuns = c.Others(c.site()...), c.Others(c.site()...)
		c.StartOn(c.own)
		c.confirmsNothing(c.own, 3*time.Second)
	})
}

func TestNoOtherEdgeSpeaksForEitherHalf(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		const stranger unit.NodeID = 1
		before := c.Check.View(c.own).Written
		home, _ := c.Plan().Home(pairedEdge)
		homeLeader, _, _ := c.Leader(home)
		for _, to := range []unit.NodeID{c.own.ID, c.standby.ID, homeLeader} {
			c.Machines[to].Do(func() {
				c.Node(to).Receive(stranger, &wire.Mirror{Number: before.Number + 1})
				c.Node(to).Receive(stranger, &wire.Mirrored{End: unit.Mark{Number: before.Number + 1}})
				c.Node(to).Receive(stranger, &wire.Pair{Group: wire.Group{Steward: home}, Run: before.Run, Pairing: wire.Pairing{Change: 100}})
				c.Node(to).Receive(stranger, new(wire.HungUp))
			})
		}
		if c.Run(3 * time.Second); c.Check.View(c.own).Run != before.Number {
			c.fatalf("another edge has ended the leader's run")
		}
		c.own.PowerOff()
		c.serves(silentTakeover, "the standby serves")
	})
}

func TestAStandbyIsAddedAndRemovedWhileItsEdgeServes(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		apply := func(standby *topology.Edge) {
			net := placement.Topology(c.Plan())
			net.Edges[pairedEdge].Standby = standby
			next, _, err := placement.Change(c.Plan(), net, c.Time())
			if err != nil {
				c.fatalf("%v", err)
			}
			c.propose(next)
			c.within(5*time.Second, "the plan is adopted", func() bool { return c.Node(pairedEdge).Plan().Version == next.Version })
		}
		c.demand("out", pairedEdge)
		c.own.Stop(func() { c.StartOn(c.own) })
		c.Run(time.Second)
		c.pairsAgain()
		apply(nil)
		c.within(time.Second, "the edge's own node has it back", func() bool { v := c.Check.View(c.own).Pair; return v.Leads && v.Alone })
		next, err := placement.Retire(c.Plan(), c.standby.ID)
		if err != nil {
			c.fatalf("%v", err)
		}
		c.propose(next)
		c.within(5*time.Second, "the standby is retired", func() bool { return c.Check.View(c.own).Pair == nil })
		c.standby.PowerOff()
		c.keep()

		apply(&topology.Edge{ID: "edge-0c"})
		c.standby = c.Grow()[0]
		c.StartOn(c.standby)
		c.pairsAgain()
		c.own.PowerOff()
		c.serves(silentTakeover, "the new standby serves")
		c.hasLostNothing(0)
	})
}

func TestAStandbyHasAllOfItsEdgesEvents(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.Cut(c.site(), c.Plan().Nodes[pairedEdge].Backups)
		const changes = 4000
		for i := range changes {
			c.Ask(pairedEdge, call.Request{Op: call.Modify, ID: c.kept[0], Rate: unit.Kbps(1 + i%2)}, nil)
			c.Run(tick)
		}
		c.keep()
		c.own.PowerOff()
		c.serves(silentTakeover, "the standby serves")
		next := uint64(1)
		for page := new(call.Page); !page.CaughtUp; {
			a := c.ask(pairedEdge, call.Request{Op: call.ListEvents, After: page.After, PastGaps: true})
			if page = a.Page; a.Outcome != call.OK || len(page.Gaps) > 0 || page.Events[0].Sequence != next {
				c.failf(check.BadEvents, "in place of event %d comes %+v", next, a)
			}
			next += uint64(len(page.Events))
		}
		if want := uint64(changes + len(c.kept)); next-1 != want {
			c.failf(check.BadEvents, "there are %d events, not %d", next-1, want)
		}
	}, func(s *stage) { s.Memory, s.Check.FewEvents = 512<<10, true })
}

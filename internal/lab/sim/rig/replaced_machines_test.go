package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// succeed gives an edge a new machine while its old one is off, and returns the two.
func (s *stage) succeed(id unit.NodeID) (old, next *world.Machine) {
	old = s.Machines[id]
	old.PowerOff()
	next = s.Replace(id)
	s.Start(id)
	s.within(10*time.Second, "the new machine serves", func() bool { return s.Check.View(next).Ready })
	return old, next
}

func TestAnEdgeThatWasReplacedWhileOffStaysOut(t *testing.T) {
	t.Parallel()
	for name, net := range map[string]func() *topology.Topology{"untrusted": village, "trusted": network, "steward machines": withOneMachine} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, net, 3, func(s *stage) {
				old, next := s.succeed(s.Others(s.leaderOf(core))[0])
				for _, since := range []time.Duration{0, time.Minute} {
					s.Run(since + world.Span{Max: time.Second}.Draw(s.Rand))
					s.StartOn(old)
					s.within(3*time.Second, "the old machine exits", func() bool { return !old.Up() })
					s.Run(3 * time.Second)
					s.promise(next.Up() && s.Check.View(next).Ready && s.Check.Counts.Breaks == 1, refused, "the replacement has been evicted")
					old.PowerOff() // The next boot has no note of this one, as on a disk that takes no writes.
				}
			})
		})
	}
}

// A chown or a relabelling looks like this.
func TestAnOldMachineWhoseFolderIsTouchedStaysOut(t *testing.T) {
	scriptOn(t, network, 2, func(s *stage) {
		old, next := s.succeed(s.Others(s.leaderOf(core))[0])
		s.Run(2 * time.Second)
		for range 2 {
			old.Disk.Overwrite(old.Disk.Image())
			s.StartOn(old)
			s.Run(3 * time.Second)
			s.promise(next.Up() && !old.Up(), refused, "the replacement has been evicted")
			old.PowerOff()
		}
	})
}

func TestAnOldMachineWithADamagedDiskStaysOut(t *testing.T) {
	t.Parallel()
	hosting := disk.LogID{Kind: disk.Hosting}
	for name, logs := range map[string][]disk.LogID{"its age is lost": {hosting}, "its log too": {hosting, rig.EdgeLog}} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, network, 2, func(s *stage) {
				old, next := s.succeed(s.Others(s.leaderOf(core))[0])
				s.Run(2 * time.Second)
				for _, id := range logs {
					old.Disk.Corrupt(id)
				}
				s.StartOn(old)
				s.Run(3 * time.Second)
				s.promise(next.Up() && !old.Up(), refused, "the replacement has been evicted")
			})
		})
	}
}

func TestAnOldMachineThatReachesNoBackupStaysOutToo(t *testing.T) {
	scriptOn(t, network, 2, func(s *stage) {
		old, next := s.succeed(s.Others(s.leaderOf(core))[0])
		s.Run(2 * time.Second)
		old.Shuns = s.Plan().Nodes[old.ID].Backups
		s.StartOn(old)
		s.Run(5 * time.Second)
		s.promise(next.Up() && !old.Up(), refused, "the replacement has been evicted")
	})
}

// This is expected to fail. The two disks are equally old, and the later start gets the higher number.
func TestKnownIssueAnOriginalThatBootsAgainEvictsItsExactClone(t *testing.T) {
	knownBreach(t, village, refused, func(s *stage, boots bool) {
		old := s.Machines[s.Others(s.leaderOf(core))[0]]
		old.PowerOff()
		clone := s.Replace(old.ID)
		clone.Disk.RollBack(old.Disk.Image())
		s.StartOn(clone)
		if s.Run(5 * time.Second); boots {
			s.StartOn(old)
		}
		s.Run(5 * time.Second)
		s.promise(clone.Up(), refused, "the clone has exited")
	})
}

// This is expected to fail. Nobody can tell a successor that is off for a while from one that is dead.
func TestKnownIssueAnOldMachineTakesTheEdgeFromASuccessorThatIsOff(t *testing.T) {
	knownBreach(t, network, refused, func(s *stage, boots bool) {
		old, next := s.succeed(s.Others(s.leaderOf(core))[0])
		s.Run(3 * time.Second)
		if next.PowerOff(); boots {
			s.StartOn(old)
		}
		s.Run(4 * time.Second)
		s.StartOn(next)
		s.Run(4 * time.Second)
		s.promise(s.Check.Counts.Breaks == 1, refused, "the edge has broken again")
	})
}

func TestAnOldMachineGoesOnIfItsSuccessorIsDead(t *testing.T) {
	script(t, func(s *stage) {
		old, next := s.succeed(s.Others(s.leaderOf(core))[0])
		s.Run(3 * time.Second)
		next.PowerOff()
		s.StartOn(old)
		s.within(5*time.Second, "the old machine serves", func() bool { return s.Check.View(old).Ready })
	})
}

// No edge's word may end another edge.
func TestABackupCannotPassAnEdgeOffAsReplaced(t *testing.T) {
	scriptOn(t, withOneMachine, 1, func(s *stage) {
		m := s.Machines[holder]
		s.loseMessages(func(_, _ unit.NodeID, m wire.Message) bool {
			_, asks := m.(*wire.TakeNumber)
			return asks
		})
		m.PowerOff()
		s.StartOn(m)
		for range 30 {
			s.Run(100 * tick)
			forged := &wire.Alive{Node: holder, Began: s.Time(), At: s.Time(), Born: s.Time()}
			m.Do(func() { rig.NodeOn(m).Receive(s.Plan().Nodes[holder].Backups[0], forged) })
		}
		s.promise(m.Up(), refused, "the edge has exited")
	})
}

// The only steward machine is cloned before it gives the old machine its number, and the clone gives the new one the same.
// The old machine's log is the longer, although it has answered nothing.
func TestOfTwoTwinsWithOneNumberTheOneThatHasServedCounts(t *testing.T) {
	keptEitherWay(t, withOneMachine, func(s *stage, twinDies bool) {
		old, home := s.Machines[holder], s.Machines[s.Plan().Hosts()[0]]
		for i := range 40 {
			s.obtain(time.Second, "an admit", holder, s.request("out", unit.Mbps, time.Second+time.Duration(i)*20*tick))
		}
		old.Stop(nil)
		s.within(10*time.Second, "the edge stops", func() bool { return !old.Up() })
		s.Run(100 * tick)
		folder, books := old.Disk.Image(), home.Disk.Image()
		mend := s.loseMessages(func(from, _ unit.NodeID, m wire.Message) bool {
			return isCheckIn(m) && from == holder
		})
		s.StartOn(old)
		s.within(5*time.Second, "the old machine has a number", func() bool { return check.HasSaved(s.Check.View(old)) })
		old.Unplugged = true
		home.PowerOff()
		s.Run(2 * time.Second)
		mend()
		s.Replace(home.ID).Disk.RollBack(books)
		s.Start(home.ID)

		twin := s.Replace(holder)
		twin.Disk.Restore(folder)
		s.StartOn(twin)
		r := s.request("out", unit.Mbps, s.Plan().MaxTTL)
		s.obtain(10*time.Second, "an admit", holder, r)
		s.promise(s.Check.View(twin).Run == s.Check.View(old).Run, check.Stuck, "the two have different numbers")

		s.Run(100 * tick)
		serving := twin
		if old.Unplugged = false; twinDies {
			twin.PowerOff()
			old.PowerOff()
			s.StartOn(old)
			serving = old
			s.within(3*time.Second, "the old machine goes on", func() bool { return s.Check.View(old).Ready })
		} else {
			s.within(2*time.Second, "the old machine exits", func() bool { return !old.Up() })
		}
		var got call.Outcome
		s.AskOn(serving, call.Request{Op: call.Get, ID: r.ID}, func(a *call.Answer) { got = a.Outcome })
		s.Run(100 * tick)
		s.promise(got == call.OK, check.Lost, "the twin's admit is gone")
	})
}

// staysPaired demands that one run answers promptly all the while.
func (c *couple) staysPaired(d time.Duration) {
	c.t.Helper()
	leader, _ := c.roles()
	run, _ := c.Node(leader.ID).Lead()
	for end := c.Now() + d; c.Now() < end && c.Check.Violation() == nil; c.Run(10 * tick) {
		var answer *call.Answer
		c.AskOn(leader, call.Request{Op: call.Get, ID: c.kept[0]}, func(a *call.Answer) { answer = a })
		c.promise(c.Await(promptTakeover, tick, func() bool { return answer != nil }) && answer.Outcome == call.OK, check.Stuck, "the pair has stalled")
	}
	now, paired := c.Node(leader.ID).Lead()
	c.promise(now == run && paired, check.Stuck, "the pair has been disturbed")
}

func TestAReplacedHalfExitsAndLeavesItsPairAlone(t *testing.T) {
	t.Parallel()
	for name, half := range map[string]func(*couple) **world.Machine{
		"leader":  func(c *couple) **world.Machine { return &c.own },
		"standby": func(c *couple) **world.Machine { return &c.standby },
	} {
		for how, reboots := range map[string]bool{" runs on": false, " boots again": true} {
			t.Run(name+how, func(t *testing.T) {
				couples(t, plan.TrustAlways, func(c *couple) {
					old := *half(c)
					old.Unplugged = true
					c.serves(3*time.Second, "the other half goes on")
					c.replaceHalf(half(c))
					c.Run(world.Span{Min: time.Second, Max: 2 * time.Second}.Draw(c.Rand))
					if old.Unplugged = false; reboots {
						old.PowerOff()
						c.StartOn(old)
					}
					c.staysPaired(3 * time.Second)
					c.promise(!old.Up(), check.Stuck, "the old machine runs on")
					c.hasLostNothing(0)
				})
			})
		}
	}
}

// It reaches home, which lists its name, but nobody who could tell it of its successor.
func TestAReplacedStandbyDoesNotDeposeTheLeader(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		old := c.standby
		old.Unplugged = true
		c.keep()
		c.replaceHalf(&c.standby)
		old.Unplugged, old.Shuns = false, []unit.NodeID{c.own.ID}
		c.staysPaired(5 * time.Second)
	})
}

func TestAHalfThatIsReplacedWhileItServesMakesWayWithoutABreak(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		for _, half := range []**world.Machine{&c.own, &c.standby, &c.standby} {
			old := *half
			c.replaceHalf(half)
			c.within(3*time.Second, "the old machine exits", func() bool { return !old.Up() })
			c.pairsAgain()
			c.keep()
		}
		c.hasLostNothing(0)
	})
}

// passLead has the leader stop cleanly, and come back as the standby.
func (c *couple) passLead() {
	leader, _ := c.roles()
	leader.Stop(func() { c.StartOn(leader) })
	c.Run(time.Second)
	c.pairsAgain()
}

// The old two hear each other, and agree on which is to start. One has followed the run that leads, unless the lead has passed since.
func TestTwoReplacedHalvesThatBootTogetherStayOut(t *testing.T) {
	t.Parallel()
	for passes := range 3 {
		t.Run(fmt.Sprint("after ", passes, " hand-overs"), func(t *testing.T) {
			couples(t, plan.TrustAlways, func(c *couple) {
				olds := []*world.Machine{c.own, c.standby}
				c.own.PowerOff()
				c.replaceHalf(&c.own)
				c.passLead()
				c.standby.PowerOff()
				c.replaceHalf(&c.standby)
				for range passes {
					c.passLead()
				}
				c.keep()
				c.Run(2 * time.Second)
				for _, old := range olds {
					c.StartOn(old)
				}
				c.Net.Connect(olds[0], olds[1])
				c.Run(5 * time.Second)
				c.promise(c.own.Up() && c.standby.Up(), refused, "a replacement has been evicted")
				c.promise(!olds[0].Up() && !olds[1].Up(), check.Stuck, "an old machine runs on")
				c.pairsAgain()
				c.hasLostNothing(0)
			})
		})
	}
}

// The old machine gets no answer from home, since it cannot reach a leader with its own name.
func TestAnOldMachineStaysOutWhileItsSuccessorLeadsHome(t *testing.T) {
	scriptOn(t, village, 3, func(s *stage) {
		old, next := s.succeed(s.leaderOf(core))
		for s.Run(5 * time.Second); s.leaderOf(core) != next.ID; s.Run(3 * time.Second) {
			leader := s.Machines[s.leaderOf(core)]
			leader.Stop(func() { s.StartOn(leader) })
			s.promise(s.Now() < time.Minute, check.Stuck, "the new machine never leads")
		}
		s.StartOn(old)
		s.within(3*time.Second, "the old machine exits", func() bool { return !old.Up() })
		s.promise(next.Up() && s.Check.Counts.Breaks == 1, refused, "the replacement has been evicted")
	})
}

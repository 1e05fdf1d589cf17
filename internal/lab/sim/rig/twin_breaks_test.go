package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

// Home cannot tell the old machine from the new one, and the old one hears a late word that the leader has no log.
func TestAReplacedHalfThatRunsOnDoesNotBreakItsPair(t *testing.T) {
	keptEitherWay(t, pairedNetwork(plan.TrustAlways), func(s *stage, late bool) {
		c := coupleOn(s)
		c.leaveStandbyBehind()
		c.loseDisk(c.own)
		old, held := c.standby, c.own.ID
		var word wire.Message
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			if said, ok := m.(*wire.Mirrored); ok && word == nil && from == c.own.ID && said.Heard != 0 && !said.Starting {
				word = m
			}
			_, asks := m.(*wire.TakeNumber)
			_, shows := m.(*wire.Alive) // The old machine would exit.
			return shows || asks && from == held
		}
		c.StartOn(c.own)
		c.within(5*time.Second, "the empty half says so", func() bool { return word != nil })
		held, old.Shuns = old.ID, []unit.NodeID{c.own.ID}
		c.standby = c.Replace(old.ID)
		c.Check.ExcuseOn(c.standby)
		c.StartOn(c.standby)
		c.pairsAgain()
		held = unit.NodeID(len(c.Machines))
		for range 10 {
			if c.Run(100 * time.Millisecond); late {
				old.Do(func() { rig.NodeOn(old).Receive(c.own.ID, word) })
			}
		}
		c.Run(5 * time.Second)
	})
}

// The old machine has its number while it is the only holder. The new one supersedes it and pairs, before a slow backup lets it end its start.
func TestAStartThatHasBeenSupersededBreaksToNoEffect(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.standby.PowerOff()
		c.keep()
		old := c.own
		image := old.Disk.Image()
		c.loseDisk(old)
		c.own = c.Replace(old.ID)
		c.own.Disk.Restore(image)
		c.Check.ExcuseOn(c.own)
		var held []func()
		cuts := c.Net.Blocked
		c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			_, seals := m.(*wire.Sealed)
			if seals && to == old.ID {
				held = append(held, func() { rig.NodeOn(old).Receive(from, &wire.Sealed{Number: 2, Seal: 2}) })
			}
			return seals
		}
		c.StartOn(old)
		c.Run(time.Second)
		old.Unplugged, c.Net.Blocked = true, cuts
		c.StartOn(c.own)
		c.StartOn(c.standby)
		c.pairsAgain()
		for _, answer := range held {
			old.Do(answer)
		}
		c.within(time.Second, "the old machine breaks", func() bool { return c.Check.Counts.Breaks == 2 })
		c.keep()
		c.hasLostNothing(2)
	})
}

// besideWipedHalf has an empty machine answer in the name of the half that has the whole log, which is paused for a time.
// Its last word is still on its way when the other half starts, unless that is given time.
func (c *couple) besideWipedHalf(boots bool, quiet, pause time.Duration) {
	old := c.own
	c.loseDisk(old)
	c.replaceHalf(&c.own)
	c.keep()
	c.own.Pause()
	c.Run(quiet)
	c.standby.PowerOff()
	if c.StartOn(c.standby); boots {
		c.StartOn(old)
		c.Net.Connect(old, c.standby)
	}
	c.Run(pause)
	c.own.Resume()
	c.Run(10 * time.Second)
	c.promise(c.Serving(pairedEdge) != nil, check.Stuck, "the pair does not go on")
	if c.Check.Violation() == nil {
		c.hasLostNothing(0)
	}
}

func TestAWipedOldHalfDoesNotSpeakForASuccessorThatRuns(t *testing.T) {
	for name, times := range map[string][2]time.Duration{"it has just spoken": {0, 3 * time.Second}, "it is slow to speak": {10 * tick, 1500 * tick}} {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustNever, func(c *couple) { c.besideWipedHalf(true, times[0], times[1]) })
		})
	}
}

// This is expected to fail. The history is also that of a half which has died, and whose replacement has started.
func TestKnownIssueAWipedOldHalfSpeaksForASuccessorThatIsPaused(t *testing.T) {
	knownBreach(t, pairedNetwork(plan.TrustNever), check.NeedlessBreak, func(s *stage, boots bool) { coupleOn(s).besideWipedHalf(boots, 10*tick, 3*time.Second) })
}

// Every answer to its question goes to the successor, as when that speaks more often.
func TestAnOldMachineThatHearsNothingOfItsSuccessorGetsNoNumber(t *testing.T) {
	scriptOn(t, network, 3, func(s *stage) {
		old, next := s.succeed(s.Others(s.leaderOf(core))[0])
		s.Run(3 * time.Second)
		mend := s.loseMessages(func(_, to unit.NodeID, m wire.Message) bool { return to == old.ID && is[*wire.Alive](m) })
		s.StartOn(old)
		s.Run(5 * time.Second)
		mend()
		s.within(5*time.Second, "the old machine exits", func() bool { return !old.Up() })
		s.promise(next.Up() && s.Check.Counts.Breaks == 1, refused, "the replacement has been evicted")
	})
}

// The leader is unpaired, so home numbers any start in its name. That one finds the standby's log to be better than the backups'.
func TestALeaderThatAnEmptyTwinDeposesGoesOn(t *testing.T) {
	for name, hidden := range map[string]bool{"they hear nothing of each other": true, "the twin passes for the newer": false} {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustNever, func(c *couple) {
				old := c.own
				c.loseDisk(old)
				c.replaceHalf(&c.own)
				c.passLead()
				c.strikeStandbyOff()
				c.keep()
				c.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.Ship](m) }
				if hidden {
					c.hideTwins()
				}
				mend := c.loseMessages(func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.Mirror](m) })
				c.StartOn(c.standby)
				c.Run(time.Second)
				c.StartOn(old)
				c.Net.Connect(old, c.standby)
				c.Run(time.Second)
				mend()
				c.Run(10 * time.Second)
				c.serves(5*time.Second, "the pair serves")
				c.hasLostNothing(0)
			})
		})
	}
}

// The standby turns to the new machine's connection, so the leader is hung up on, and for a moment home lists only their name.
func TestALeaderThatStillRunsIsReplacedWithoutABreak(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		old := c.own
		c.keep()
		mend := c.loseMessages(func(_, _ unit.NodeID, m wire.Message) bool {
			asked, ok := m.(*wire.Pair)
			return ok && asked.Pairing.With != nil
		})
		old.Do(func() { c.Node(old.ID).Receive(c.standby.ID, &wire.HungUp{}) })
		c.own = c.Replace(old.ID)
		c.StartOn(c.own)
		c.Run(500 * tick)
		mend()
		c.Run(10 * time.Second)
		c.promise(!old.Up(), check.Stuck, "the old machine runs on")
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

// This is expected to fail. The leader goes on alone, and its replacement hears no other half. In the control the leader is off.
func TestKnownIssueALeaderThatIsReplacedBesideAPausedStandbyIsFenced(t *testing.T) {
	knownBreach(t, pairedNetwork(plan.TrustAlways), check.NeedlessBreak, func(s *stage, runsOn bool) {
		c := coupleOn(s)
		old := c.own
		if c.keep(); !runsOn {
			old.PowerOff()
		}
		c.standby.Pause()
		c.own = c.Replace(old.ID)
		c.StartOn(c.own)
		c.Run(1500 * time.Millisecond)
		c.standby.Resume()
		c.Run(10 * time.Second)
		c.promise(c.Check.Counts.Breaks == 0, check.NeedlessBreak, "the pair has been fenced")
	})
}

package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// In these stories one half of a pair has confirmed calls that no other disk has.

// strikeStandbyOff admits what only the two halves have, and then has home strike the standby off.
func (c *couple) strikeStandbyOff() {
	c.AwaitBackups(backupLimit)
	c.Net.Blocked = isShipment
	c.keep()
	c.standby.PowerOff()
	c.Check.ExcuseOn(c.standby)
	c.within(2*time.Second, "the leader is unpaired", func() bool { return c.Check.View(c.own).Pair.Alone })
}

func TestABreakTakesTheBetterLogOfAHalfThatWasLeftBehind(t *testing.T) {
	for _, trust := range []plan.Trust{plan.TrustAlways, plan.TrustNever} {
		for _, late := range []time.Duration{0, 1500 * time.Millisecond} {
			t.Run(fmt.Sprint(trust, late), func(t *testing.T) {
				couples(t, trust, func(c *couple) {
					c.strikeStandbyOff()
					c.loseDisk(c.own)
					c.Net.Blocked = nil
					c.StartOn(c.own)
					c.Run(late)
					c.StartOn(c.standby)
					c.pairsAgain()
					c.hasLostNothing(1)
				})
			})
		}
	}
}

// It has shown its log, but cannot start just now.
func TestABreakWaitsForTheBetterLogOfAHalfThatIsRestarting(t *testing.T) {
	for name, restart := range map[string]func(*couple){
		"it crashes": func(c *couple) {
			c.within(time.Second, "the empty half has a number", func() bool { return c.Check.View(c.own).Run != 0 })
			c.Run(200 * tick)
			c.standby.Kill()
			c.standby.HangUp()
			c.Net.Blocked = nil
			c.After(1500*time.Millisecond, func() { c.StartOn(c.standby) })
		},
		"its stop is slow": func(c *couple) {
			usual, until := c.Net.Blocked, c.Now()+4*time.Second
			c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
				if said, ok := m.(*wire.Mirrored); ok && from == c.standby.ID {
					said.Leaving = c.Now() < until
				}
				return usual(from, to, m)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustNever, func(c *couple) {
				c.strikeStandbyOff()
				c.loseDisk(c.own)
				sealsFrom := c.Now() + 1300*time.Millisecond
				c.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.Seal](m) && c.Now() < sealsFrom }
				c.StartOn(c.standby)
				c.Run(time.Second)
				c.StartOn(c.own)
				restart(c)
				c.Run(5 * time.Second)
				c.pairsAgain()
				c.hasLostNothing(1)
			})
		})
	}
}

func TestAHalfThatHasCededBreaksItselfIfTheOtherFallsSilent(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.strikeStandbyOff()
		c.loseDisk(c.own)
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == c.standby.ID && is[*wire.TakeNumber](m) }
		c.StartOn(c.standby)
		c.StartOn(c.own)
		c.confirmsNothing(c.own, 5*time.Second)
		c.promise(c.Check.View(c.own).Obstacle == view.AwaitsPartner, check.Stuck, "it does not say that it waits for the other half")
		c.standby.PowerOff()
		c.serves(5*time.Second, "the half that had ceded serves")
	})
}

func TestAHalfCedesAgainIfTheOtherCrashesWithItsNumber(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.strikeStandbyOff()
		c.loseDisk(c.own)
		c.Net.Blocked = nil
		c.StartOn(c.standby)
		c.StartOn(c.own)
		c.within(5*time.Second, "the standby has a number", func() bool { return c.Check.View(c.standby).Run != 0 })
		c.standby.KillKeeping(keepNothing)
		c.StartOn(c.standby)
		c.pairsAgain()
		c.hasLostNothing(1)
	})
}

func TestALateWordThatAHalfCedesSupersedesNoLaterRun(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.strikeStandbyOff()
		c.loseDisk(c.own)
		var word *wire.Mirrored
		c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if said, ok := m.(*wire.Mirrored); ok && said.Cedes != 0 && said.Heard != 0 {
				word = said
			} else if ok && said.Cedes != 0 {
				return true
			}
			return word != nil && (is[*wire.Mirrored](m) || is[*wire.Mirror](m))
		}
		c.StartOn(c.standby)
		c.StartOn(c.own)
		c.serves(10*time.Second, "the half that had ceded serves")
		for range 30 {
			c.standby.Do(func() { c.Node(c.standby.ID).Receive(c.own.ID, word) })
			c.Run(100 * tick)
		}
		c.promise(c.Serving(pairedEdge) == c.own && c.Check.Counts.Breaks == 1, check.NeedlessBreak, "the standby has taken over")
	})
}

// interruptRefill lets the standby take only the first frames of a refill, and waits until it has synced them.
func (c *couple) interruptRefill(begin func()) {
	cut := false
	usual := c.Net.Blocked
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		sent, ok := m.(*wire.Mirror)
		if ok && !cut && sent.Afresh && len(sent.Parts) > 0 {
			cut = true
			c.promise(!sent.Parts[len(sent.Parts)-1].Frame.Trim, check.Stuck, "the whole refill fits in one message")
			return false
		}
		return ok && cut || usual != nil && usual(from, to, m)
	}
	begin()
	c.within(5*time.Second, "a refill begins", func() bool { return cut })
	c.Run(20 * tick)
}

func (c *couple) keepMany() {
	for range 3000 {
		c.Ask(pairedEdge, c.request("out", 1, quarterHour), nil)
		c.Run(tick / 4)
	}
	c.Run(time.Second)
}

// The standby is a frame ahead of its leader's next process, so it is refilled while it is a holder.
func TestALeadersDiskThatIsLostInARefillCostsNothing(t *testing.T) {
	for name, befall := range map[string]func(c *couple, m *world.Machine){
		"the standby runs on": func(*couple, *world.Machine) {},
		"it crashes":          func(c *couple, m *world.Machine) { m.Kill(); c.StartOn(m) },
		"it loses power":      func(c *couple, m *world.Machine) { m.PowerOff(); c.StartOn(m) },
	} {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustAlways, func(c *couple) {
				c.keepMany()
				heal := c.Isolate(c.site())
				c.keep()
				c.Ask(pairedEdge, c.request("out", 1, quarterHour), nil)
				c.own.KillKeeping(keepNothing)
				c.Run(100 * tick)
				c.interruptRefill(func() { c.StartOn(c.own) })
				c.loseDisk(c.own)
				befall(c, c.standby)
				c.Net.Blocked = nil
				heal()
				c.serves(5*time.Second, "the standby takes over")
				c.StartOn(c.own)
				c.pairsAgain()
				c.hasLostNothing(0)
			})
		})
	}
}

func TestALogThatWasBeingReplacedIsThereForABreak(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.keepMany()
		c.strikeStandbyOff()
		c.interruptRefill(func() { c.StartOn(c.standby) })
		c.loseDisk(c.own)
		c.Net.Blocked = nil
		c.StartOn(c.own)
		c.pairsAgain()
		c.hasLostNothing(1)
	})
}

// The disk has room until the refill has begun, and then none until the old log has gone.
func TestAStandbyWithNoRoomForTwoLogsGivesItsOwnUp(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		full := false
		c.Space = func(unit.NodeID) disk.Space {
			if full {
				return disk.Space{}
			}
			return disk.Space{Spare: 1 << 30}
		}
		c.keepMany()
		c.strikeStandbyOff()
		c.interruptRefill(func() { c.StartOn(c.standby) })
		full, c.Net.Blocked = true, nil
		c.Auditor = spy{wrote: func(m *world.Machine, log disk.LogID, f disk.Frame) {
			if m == c.standby && log == rig.EdgeLog {
				c.promise(!full || f.Base && f.Trim, check.Stuck, "a frame waits for room that only a later one can free")
				full = false
			}
		}}
		c.pairsAgain()
		c.promise(!full, check.Stuck, "the standby has written nothing")
		c.hasLostNothing(0)
	})
}

// The boot mark vouches for a disk once a refill has begun on it.
func TestAnOldLogThatOutlastsARefillIsStillOld(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		c.keepMany()
		c.strikeStandbyOff()
		c.interruptRefill(func() { c.StartOn(c.standby) })
		fit := false
		c.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			said, ok := m.(*wire.Mirrored)
			fit = fit || ok && from == c.standby.ID && said.Fit
			return is[*wire.Mirror](m)
		}
		c.Run(2 * time.Second)
		c.promise(!fit, check.Lost, "the standby says that it could continue a log which has been through a power loss")
	})
}

func TestACleanRebootOfAHalfThatWaitsForHomeCostsNothing(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		heal := c.Isolate(c.site())
		c.keep()
		c.own.PowerOff()
		c.Check.ExcuseOn(c.own)
		c.Run(2 * time.Second)
		c.stop(c.standby.ID)
		c.standby.PowerOff()
		c.StartOn(c.standby)
		heal()
		c.serves(5*time.Second, "the standby takes over")
		c.StartOn(c.own)
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

// If it went on, a snapshot from that stop would take over without what the two have confirmed since.
func TestKnownIssueACutOffPairWaitsForHomeIfItsStandbyIsStoppedWhileItsLeaderIsDown(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		heal := c.Isolate(c.site())
		c.keep()
		c.own.Kill()
		c.Run(2 * time.Second)
		c.stop(c.standby.ID)
		c.StartOn(c.standby)
		c.StartOn(c.own)
		c.confirmsNothing(c.own, 3*time.Second)
		heal()
		c.serves(5*time.Second, "the pair serves")
		c.pairsAgain()
		c.hasLostNothing(0)
	})
}

// A refounded home strikes nobody off for a run that it does not know.
func TestAPairWhoseStandbyTakesNoRefillOutlastsARefounding(t *testing.T) {
	couples(t, plan.TrustNever, func(c *couple) {
		mend := c.loseMessages(func(from, _ unit.NodeID, m wire.Message) bool {
			return slices.Contains(c.site(), from) && (is[*wire.Pair](m) || is[*wire.TakeNumber](m))
		})
		c.own.Kill()
		c.Run(2 * time.Second)
		c.stop(c.standby.ID)
		c.StartOn(c.standby)
		c.StartOn(c.own)
		c.Run(2 * time.Second)
		home, _ := c.Plan().Home(pairedEdge)
		c.refound(home, c.site()...)
		mend()
		c.pairsAgain()
	})
}

func TestAHalfThatIsDeclaredPutBackHasItsEdgeBreakOnce(t *testing.T) {
	declare := func(c *couple, m *world.Machine) {
		c.stop(m.ID)
		m.Disk.PutBack = true
		c.Check.Insists(m)
	}
	t.Run("in turn", func(t *testing.T) {
		couples(t, plan.TrustNever, func(c *couple) {
			c.Net.Blocked = isShipment
			for i, m := range []*world.Machine{c.own, c.standby} {
				declare(c, m)
				c.serves(2*time.Second, "the other half serves")
				c.Check.Insists(c.Serving(pairedEdge))
				c.StartOn(m)
				c.Run(5 * time.Second)
				c.pairsAgain()
				c.hasLostNothing(uint64(i + 1))
				c.promise(c.ShowsFence(pairedEdge) && !m.Disk.PutBack, check.HiddenLoss, "there is no fence, or the declaration stands")
			}
		})
	})
	t.Run("together", func(t *testing.T) {
		couples(t, plan.TrustNever, func(c *couple) {
			declare(c, c.standby)
			declare(c, c.own)
			c.StartOn(c.standby)
			c.StartOn(c.own)
			c.Run(5 * time.Second)
			c.pairsAgain()
			c.hasLostNothing(1)
		})
	})
}

func TestADeclaredHalfThatItsLeaderSawGoBackFencesNothing(t *testing.T) {
	for name, leads := range map[string]bool{"the standby": false, "the leader": true} {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustAlways, func(c *couple) {
				c.restoreHalf(leads)
				c.hasLostNothing(0)
			})
		})
	}
}

// restoreHalf puts one half's disk back by a few calls, and declares it. Something may befall the other before it starts.
func (c *couple) restoreHalf(leads bool, meanwhile ...func()) {
	leader, m := c.roles()
	if leads {
		m = leader
	}
	image := m.Disk.Image()
	for range 3 {
		c.keep()
	}
	m.PowerOff()
	m.Disk.RollBack(image)
	m.Disk.PutBack = true
	c.Check.ExcuseOn(m)
	c.serves(2*time.Second, "the other half serves")
	for _, befall := range meanwhile {
		befall()
	}
	c.StartOn(m)
	c.Run(5 * time.Second)
	c.pairsAgain()
	c.promise(!m.Disk.PutBack, check.Stuck, "the declaration stands")
}

func TestADeclaredHalfFencesNoLeaderThatHasOnlyRestartedSince(t *testing.T) {
	for name, leads := range map[string]bool{"the standby": false, "the leader": true} {
		t.Run(name, func(t *testing.T) {
			couples(t, plan.TrustAlways, func(c *couple) {
				c.restoreHalf(leads, func() {
					other := c.Serving(pairedEdge)
					c.within(2*time.Second, "the other half is unpaired", func() bool { return c.Check.View(other).Pair.Alone })
					other.Kill()
					c.StartOn(other)
					c.serves(2*time.Second, "it resumes")
				})
				c.hasLostNothing(0)
			})
		})
	}
}

// A reboot is also how a restored machine begins.
func TestKnownIssueADeclaredHalfFencesALeaderThatHasRebootedSince(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		c.restoreHalf(false, func() {
			c.within(2*time.Second, "the leader is unpaired", func() bool { return c.Check.View(c.own).Pair.Alone })
			c.own.PowerOff()
			c.StartOn(c.own)
			c.serves(5*time.Second, "the leader goes on")
			c.Check.Insists(c.own)
		})
		c.hasLostNothing(1)
		c.knownIssue(c.ShowsFence(pairedEdge), "a leader whose disk is sound is fenced")
	})
}

// The standby follows, but home is away and so never lists it. The backups get nothing either.
func TestAnOldDiskHeedsAnotherHalfThatKnowsBetter(t *testing.T) {
	couples(t, plan.TrustAlways, func(c *couple) {
		usual := c.Net.Blocked
		c.strikeStandbyOff()
		c.Net.Blocked = usual
		heal := c.Isolate(c.site())
		c.within(time.Minute, "the edge knows that it is cut off", func() bool {
			return !slices.ContainsFunc(c.Check.View(c.own).Accounts, func(a view.Account) bool { return !a.CutOff })
		})
		c.StartOn(c.standby)
		c.Run(time.Second)
		putBack := c.snapshot(c.own.ID)
		for range 3 {
			c.keep()
		}
		c.Run(time.Second)
		putBack()
		c.StartOn(c.own)
		c.confirmsNothing(c.own, 2*aloneWithin)
		heal()
		c.pairsAgain()
		c.hasLostNothing(1)
	})
}

package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
	"headroom/internal/serve/operator"
)

// These stories are about how long an edge remembers that an id has ended.

// refoundFrom refounds the core's steward with the forfeits and last runs that a surviving replica knew of.
func (e *estranged) refoundFrom(legacy ledger.Inheritance) {
	id := e.Plan().Links[core].Steward
	for _, m := range e.Machines {
		if m.Running() {
			m.Do(func() { e.Node(m.ID).Inherit(id, legacy) })
		}
	}
	e.refound(id, e.id)
}

// bequests is what the leader of the core's steward would tell a refounding.
func (e *estranged) bequests() ledger.Inheritance {
	return e.Node(e.leaderOf(core)).Legacy(e.Plan().Links[core].Steward, nil)
}

// forfeitUnknown frees the quota of an edge that a refounded steward has never heard from.
func (e *estranged) forfeitUnknown() {
	id, leader := e.Plan().Links[core].Steward, e.leaderOf(core)
	e.Check.Forfeited(e.id)
	e.within(time.Minute, "its fence is ended", func() bool {
		e.Machines[leader].Do(func() { _ = e.Node(leader).Forfeit(id, e.id, 0, disk.NeverAgain) }) // It is refused until the edge counts as silent.
		e.Run(time.Second)
		return !slices.Contains(e.Check.Ledger(id).Awaited, e.id)
	})
}

func TestAForfeitAfterARefoundingOutlastsTheNextAndEndsNothingLater(t *testing.T) {
	for name, c := range map[string]struct {
		before, after int
		returned      bool
	}{
		"between two refoundings": {before: 1, after: 1},
		"between four":            {before: 2, after: 2},
		"the survivor is behind":  {before: 1, after: 1, returned: true},
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				dropped := e.viewers(e.id, 3)
				e.Machines[e.id].PowerOff()
				for range c.before {
					e.refoundFrom(e.bequests())
				}
				e.forfeitUnknown()
				legacy := e.bequests()
				var later []string
				if c.returned {
					e.restart()
					later = e.viewers(e.id, 3)
					e.Machines[e.id].PowerOff()
				}
				for range c.after {
					e.refoundFrom(legacy)
					legacy = e.bequests()
				}
				e.restart()
				e.expectEnded(dropped...)
				if c.returned {
					e.expectLive(e.id, later)
				}
			})
		})
	}
}

// recordForfeits puts the leader's forfeits of the edge in the plan, as the command does.
func (e *estranged) recordForfeits() {
	forfeits := lineage.ForPlan(e.bequests().Forfeits, e.Plan().Links[core].Steward, e.id)
	next := placement.RecordForfeits(e.Plan(), map[unit.NodeID][]plan.Forfeit{e.id: forfeits})
	e.propose(next)
	e.within(5*time.Second, "the plan records the order", func() bool { return e.Plan().Version == next.Version })
}

// keepOrder returns how to refound the steward so that its order reaches the next generation through a survivor, or else through the plan.
func (e *estranged) keepOrder(survivor bool) (refound func()) {
	legacy := e.bequests()
	if !survivor {
		e.recordForfeits()
		legacy = ledger.Inheritance{}
	}
	return func() { e.refoundFrom(legacy) }
}

func TestAForfeitOutlastsRefoundingsWithNoSurvivorAndEndsNothingLater(t *testing.T) {
	for name, c := range map[string]struct{ unmet, survivor bool }{
		"none survives the next":                  {},
		"none survived the last":                  {unmet: true, survivor: true},
		"none survives the last one, or the next": {unmet: true},
	} {
		for fate, since := range map[string]func(*estranged){
			"the edge is still off": nil,
			"it has returned":       (*estranged).restart,
			"it has a new disk":     func(e *estranged) { e.Replace(e.id); e.restart(); e.endFences(operator.FenceChoice{}) },
		} {
			t.Run(name+"/"+fate, func(t *testing.T) {
				inVillage(t, func(e *estranged) {
					dropped := e.viewers(e.id, 3)
					if e.settle(); c.unmet {
						e.Machines[e.id].PowerOff()
						e.refoundFrom(ledger.Inheritance{})
						e.forfeitUnknown()
					} else {
						e.forfeit()
					}
					refound := e.keepOrder(c.survivor)
					var later []string
					if since != nil {
						since(e)
						later = e.viewers(e.id, 3)
						e.Machines[e.id].PowerOff()
					}
					refound()
					refound()
					e.restart()
					e.expectEnded(dropped...)
					if since != nil {
						e.expectLive(e.id, later)
					}
				})
			})
		}
	}
}

func TestAForfeitOutlastsARefoundingAndEndsNothingLater(t *testing.T) {
	for name, returned := range map[string]bool{"the edge is still off": false, "the survivor is behind": true} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				dropped := e.viewers(e.id, 3)
				e.forfeit()
				legacy := e.bequests()
				var later []string
				if returned {
					e.restart()
					later = e.viewers(e.id, 3)
					e.Machines[e.id].PowerOff()
				}
				e.refoundFrom(legacy)
				e.restart()
				e.expectEnded(dropped...)
				if returned {
					e.expectLive(e.id, later)
				}
			})
		})
	}
}

// Such a folder gives up its replica as it starts, since its original may still run.
func TestASurvivorThatIsCopiedAfterACrashTellsARefoundingOfAForfeit(t *testing.T) {
	for name, c := range map[string]struct {
		copied, returned bool
		starts           int
	}{
		"on its own disk":          {starts: 1},
		"as a copy":                {copied: true, starts: 1},
		"as a copy that restarts":  {copied: true, starts: 2},
		"as a copy that is behind": {copied: true, returned: true, starts: 1},
	} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				dropped := e.viewers(e.id, 3)
				e.forfeit()
				e.Run(time.Minute)
				survivor := e.Machines[e.leaderOf(core)]
				survivor.PowerOff()
				var later []string
				if c.returned {
					e.restart()
					later = e.viewers(e.id, 3)
					e.Machines[e.id].PowerOff()
				}
				if c.copied {
					survivor.Disk.Restore(survivor.Disk.Image())
					e.Check.Excuse(survivor.ID)
				}
				survivor.Unplugged = true // It learns nothing from the other members.
				for i := range c.starts {
					if i > 0 {
						survivor.Kill()
					}
					e.Start(survivor.ID)
					e.Run(time.Second)
				}
				legacy := e.Node(survivor.ID).Legacy(e.Plan().Links[core].Steward, nil)
				if len(legacy.Forfeits) != 1 || !slices.Contains(legacy.Runs, lineage.LastRun{Node: e.id, Mark: legacy.Forfeits[0].Mark}) || legacy.Forfeits[0].Node != e.id {
					e.failf(check.Revived, "the survivor tells of the forfeits %v, and of the runs %v", legacy.Forfeits, legacy.Runs)
				}
				survivor.Unplugged = false
				e.Run(5 * time.Second)
				e.refoundFrom(legacy)
				e.restart()
				e.expectEnded(dropped...)
				if c.returned {
					e.expectLive(e.id, later)
				}
			})
		})
	}
}

func (e *estranged) churn(ids int) {
	for range ids {
		r := e.request("out", 1, time.Hour)
		e.obtain(time.Second, "an admit", e.id, r)
		e.release(r.ID)
	}
}

func TestRestoredTombstonesTakeMemoryOnlyForTheirMinute(t *testing.T) {
	inSmallVillage(t, func(e *estranged) {
		e.churn(700)
		e.Run(backupLimit)
		e.Machines[e.id].PowerOff()
		e.Replace(e.id)
		e.restart()
		e.endFences(operator.FenceChoice{})
		e.Run(pastDead)
		e.churn(700)
	})
}

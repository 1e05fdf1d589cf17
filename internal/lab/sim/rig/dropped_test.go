package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/ledger"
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
		e.Machines[leader].Do(func() { _ = e.Node(leader).Forfeit(id, e.id, 0) }) // It is refused until the edge counts as silent.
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

func TestKnownIssueAForfeitBetweenTwoRefoundingsIsLostIfTheFirstHadNoSurvivor(t *testing.T) {
	inVillage(t, func(e *estranged) {
		dropped := e.viewers(e.id, 3)
		e.Machines[e.id].PowerOff()
		e.refoundFrom(ledger.Inheritance{})
		e.forfeitUnknown()
		e.refoundFrom(e.bequests())
		e.restart()
		e.knownIssue(e.ask(e.id, call.Request{Op: call.Get, ID: dropped[0]}).Outcome == call.OK, "a dropped reservation is back")
	})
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
				if len(legacy.Forfeits) != 1 || !slices.Contains(legacy.Runs, legacy.Forfeits[0]) {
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

// No disk that answers differs from what it would be without the operator's order.
func TestKnownIssueAForfeitThatNoSurvivorKnowsOfIsLostAtARefounding(t *testing.T) {
	inVillage(t, func(e *estranged) {
		dropped := e.viewers(e.id, 3)
		e.forfeit()
		e.refoundFrom(ledger.Inheritance{})
		e.restart()
		e.knownIssue(e.ask(e.id, call.Request{Op: call.Get, ID: dropped[0]}).Outcome == call.OK, "a dropped reservation is back")
	})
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

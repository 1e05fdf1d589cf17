package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/lineage"
	"headroom/internal/lab/sim/check"
	"headroom/internal/serve/operator"
)

// These stories are about how long an edge remembers that an id has ended.

// refoundFrom refounds the core's steward with the forfeits that a surviving replica knew of.
func (e *estranged) refoundFrom(forfeits []lineage.LastRun) {
	id := e.Plan().Links[core].Steward
	for _, m := range e.Machines {
		if m.Running() {
			m.Do(func() { e.Node(m.ID).InheritForfeits(id, forfeits) })
		}
	}
	e.refound(id, e.id)
}

func TestAForfeitOutlastsARefoundingAndEndsNothingLater(t *testing.T) {
	for name, returned := range map[string]bool{"the edge is still off": false, "the survivor is behind": true} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				dropped := e.viewers(e.id, 3)
				e.forfeit()
				_, books, _ := e.Leader(e.Plan().Links[core].Steward)
				var later []string
				if returned {
					e.restart()
					later = e.viewers(e.id, 3)
					e.Machines[e.id].PowerOff()
				}
				e.refoundFrom(books.Forfeits)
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
				books, _ := e.Node(survivor.ID).Steward(e.Plan().Links[core].Steward, false)
				if len(books.Forfeits) != 1 {
					e.failf(check.Revived, "the survivor tells of the forfeits %v", books.Forfeits)
				}
				survivor.Unplugged = false
				e.Run(5 * time.Second)
				e.refoundFrom(books.Forfeits)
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
		e.refoundFrom(nil)
		e.restart()
		e.knownIssue(e.ask(e.id, call.Request{Op: call.Get, ID: dropped[0]}).Outcome == call.OK, "a dropped reservation is back")
	})
}

// inSmallVillage gives each edge room for about a thousand ended ids.
func inSmallVillage(t *testing.T, story func(e *estranged)) {
	scriptOn(t, village, 1, func(s *stage) { story(s.estrange()) }, func(s *stage) { s.Memory = 1 << 20 })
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
		e.loseDisk(0)
		e.withBoth()
		e.endFences(operator.FenceChoice{KeepRestored: true})
		e.Run(pastDead)
		e.churn(700)
	})
}

// knownIssue marks a test that is expected to fail, and fails it once the issue is gone.
func (s *stage) knownIssue(shows bool, what string) {
	s.t.Helper()
	if !shows {
		s.failf(check.Revived, "this is no longer a known issue: %s", what)
	}
	s.t.Logf("expected to fail: %s", what)
}

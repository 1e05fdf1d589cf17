package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/check"
)

// Every node that has ever run goes back. The second brings its plan when it starts, if the snapshot lacks that.
func TestKnownIssueAnEdgeThatIsPutBackBeforeItsOnlyPeerHasRunGrantsTwice(t *testing.T) {
	t.Parallel()
	for name, known := range map[string]bool{"the snapshot names the peer": true, "the snapshot is older": false} {
		t.Run(name, func(t *testing.T) {
			knownIssue(t, firstEdges(1, plan.TrustNever)(), func(s *stage) bool {
				putBack := s.snapshot(holder)
				s.edit(addEdge)
				added := s.Grow()[0].ID
				if s.Run(time.Second); known {
					putBack = s.snapshot(holder)
				}
				s.bookMost()
				putBack()
				s.startAll(holder, added)
				return s.admitsMost(added)
			})
		})
	}
}

// The plan that a refounding carries is not vetted for growth. After a declared put-back it need not be,
// since the old ledgers go, and the edge declares its doubt.
func TestAClusterOfOneThatGrowsByARefoundingGrantsNothingThatItHasForgotten(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 3, func(s *stage) {
		putBack := s.snapshot(holder)
		s.bookMost()
		s.edit(addEdge)
		added := s.Grow()[0].ID
		s.Run(time.Second)
		putBack()
		s.Machines[holder].Disk.PutBack = true
		s.Start(holder)
		s.Run(time.Second)
		next, err := placement.Refound(s.Plan(), plan.Arbiter, nil, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.Start(added)
		s.propose(next)
		for id := plan.Arbiter + 1; int(id) < len(next.Stewards); id++ {
			s.Run(2 * time.Second)
			if next, err = placement.Refound(s.Plan(), id, nil, s.Time()); err != nil {
				s.fatalf("%v", err)
			}
			s.propose(next)
		}
		s.within(10*time.Second, "the new edge checks in", func() bool { return s.Node(added).Edge().Accounts[0].CheckedIn })
		if s.admitsMost(added) {
			s.failf(check.Overbooked, "the link is granted twice")
		}
	})
}

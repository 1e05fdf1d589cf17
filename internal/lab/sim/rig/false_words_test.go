package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/serve/operator"
)

// In these stories an operator says what is not so, and no node that can be heard knows better. All are expected to fail.

func TestKnownIssueAReplacedMachineWhoseBackupsAreDarkLiftsARefoundingsFence(t *testing.T) {
	knownBreach(t, withOneMachine, check.EarlyReclaim, func(s *stage, runsOn bool) {
		if original := s.replaceAndLoseTheBooks(); !runsOn {
			original.PowerOff()
		}
		s.Run(time.Second)
		s.refound(plan.Arbiter, s.Plan().Nodes[runsTwice].Backups...) // They miss the command, and are back soon after.
		s.admitsMost(rivalOfTwice)
	})
}

func TestKnownIssueEndingTheFenceOfAnEdgeThatIsOnlyCutOffFreesWhatItUses(t *testing.T) {
	knownBreach(t, withOneMachine, check.EarlyReclaim, func(s *stage, calledDead bool) {
		s.bookMost()
		s.Isolate([]unit.NodeID{holder})
		if s.Run(5 * time.Minute); calledDead {
			leader, v, _ := s.Leader(plan.Arbiter)
			epoch := v.Edges[slices.IndexFunc(v.Edges, func(e view.Standing) bool { return e.Node == holder })].Epoch
			s.Machines[leader].Do(func() {
				if err := s.Node(leader).Forfeit(plan.Arbiter, holder, epoch, disk.NeverAgain); err != nil {
					s.fatalf("%v", err)
				}
			})
		}
		s.admitsMost(rival)
	})
}

// The checker takes the new name for another fibre, as the cluster does.
func TestKnownIssueALinkThatIsRenamedWithoutWasStartsEmpty(t *testing.T) {
	knownBreach(t, withOneMachine, check.Overbooked, func(s *stage, forgotten bool) {
		r := onCore(s, most)
		r.TTL = time.Hour
		s.obtain(2*time.Second, "most of the link is booked", holder, r)
		s.edit(func(net *topology.Topology) {
			if net.Links[core].ID = "backbone"; !forgotten {
				net.Links[core].Was = "core"
			}
		})
		s.promise(!s.admitsMost(rival), check.Overbooked, "most of the fibre is booked under each of its names")
	})
}

func TestKnownIssueEndingAFenceFreesWhatALostRaiseUses(t *testing.T) {
	knownBreach(t, village, check.Overbooked, func(s *stage, attested bool) {
		e, r := s.estrange(), s.request("out", unit.Mbps, time.Hour)
		e.obtain(time.Second, "an admit", e.id, r)
		e.settle()
		e.onlyWith(1)
		e.obtain(5*time.Second, "a raise", e.id, call.Request{Op: call.Modify, ID: r.ID, Rate: most})
		if e.loseDisk(0); attested {
			e.endFences(operator.FenceChoice{})
		}
		s.promise(!s.admitsMost(e.keepers[0]), check.Overbooked, "most of the link is confirmed to two callers")
	})
}

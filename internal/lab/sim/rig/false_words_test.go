package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
	"headroom/internal/serve/operator"
)

// In these stories an operator says what is not so, and no node that can be heard knows better. All are expected to fail.

func TestKnownIssueAReplacedMachineThatReportsFirstLiftsARefoundingsFence(t *testing.T) {
	knownBreach(t, withOneMachine, check.EarlyReclaim, func(s *stage, runsOn bool) {
		const taker, twice unit.NodeID = 0, 1
		original, host := s.Machines[twice], s.Plan().Hosts()[0]
		original.Unplugged = true
		replacement := s.Replace(twice)
		s.Start(twice)
		s.within(10*time.Second, "the replacement is ready", s.ready(twice))
		s.obtain(2*time.Second, "it books most of the link", twice, s.request("out", most, time.Hour))
		s.Run(2 * time.Second)

		replacement.Unplugged = true
		s.Machines[host].PowerOff()
		s.Machines[host].Disk.Wipe()
		s.Check.Excuse(host)
		s.Start(host)
		original.Unplugged, original.Shuns = false, s.Others(twice, host)
		if !runsOn {
			original.PowerOff()
		}
		s.Run(time.Second)
		s.refound(plan.Arbiter)
		s.admitsMost(taker)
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
				if err := s.Node(leader).Forfeit(plan.Arbiter, holder, epoch); err != nil {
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

package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// These stories are about which faults a steward's members survive, also while they change.

// edgesIn is a network with one link, and an edge for each letter, which names its region.
func edgesIn(regions string) *topology.Topology {
	net := oneLinkWith(0)
	paths := net.Edges[0].Paths
	net.Edges, net.TrustDisk = nil, plan.TrustAlways
	for i, region := range regions {
		net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Region: string(region), Paths: paths})
	}
	return net
}

// machinesIn is a network of three edges with a steward machine for each letter.
func machinesIn(name, regions string) *topology.Topology {
	net := edgesIn("cba")
	for i, region := range regions {
		net.Stewards = append(net.Stewards, topology.Edge{ID: fmt.Sprint(name, i), Region: string(region)})
	}
	return net
}

// announce applies a topology, and returns the nodes that it adds. None of them is started.
func (s *stage) announce(net *topology.Topology) (added []unit.NodeID) {
	s.t.Helper()
	next, _, err := placement.Change(s.Plan(), net, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.enact(next)
	for _, m := range s.Grow() {
		added = append(added, m.ID)
	}
	return added
}

func (s *stage) enact(next *plan.Plan) {
	s.t.Helper()
	s.propose(next)
	s.within(5*time.Second, "the plan is taken", func() bool { return s.Plan().Version == next.Version })
}

// keepsSpread demands that for a while the core's steward has so many voters at least, and a majority without any one region.
func (s *stage) keepsSpread(d time.Duration, least int) {
	s.t.Helper()
	s.Await(d, tick, func() bool {
		voters, in := s.coreVoters(), map[string]int{}
		for _, id := range voters {
			region := s.Plan().Nodes[id].Region
			if in[region]++; len(voters) < least || 2*in[region] >= len(voters) {
				s.fatalf("the voters are %v, with %d in region %s", voters, in[region], region)
			}
		}
		return false
	})
}

func TestNoRegionsBlackoutStopsAStewardHoweverUnevenTheyAre(t *testing.T) {
	for name, net := range map[string]*topology.Topology{
		"four edges": edgesIn("cbaa"), "eight edges": edgesIn("cbaaaaaa"), "five machines": machinesIn("m", "aaabc"),
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, func() *topology.Topology { return net }, 1, func(s *stage) {
				s.keepsSpread(3*time.Second, 3)
				for id, n := range s.Plan().Nodes {
					if n.Region == "a" {
						s.Machines[id].PowerOff()
					}
				}
				s.obtain(3*time.Second, "a refill", 0, s.request("out", 5*unit.Gbps, time.Second))
			})
		})
	}
}

func TestEdgesStaySpreadAsRegionsBecomeUnevenAndMachinesAreAwaited(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return edgesIn("aaaabcb") }, 2, func(s *stage) {
		net := edgesIn("aaaabc")
		net.Edges[4].Steward = plan.Avoid
		s.announce(net)
		s.Run(8 * time.Second)
		s.keepsSpread(time.Second, 3)
		net.Stewards = machinesIn("m", "abc").Stewards
		s.announce(net)
		s.keepsSpread(5*time.Second, 3)
	})
}

func TestAStewardIsNoWeakerWhileItsNewMachinesAreInstalledOneByOne(t *testing.T) {
	for _, c := range []struct{ before, name, after string }{
		{"abcab", "new", "abc"}, {"abcab", "new", "ccbba"}, {"abc", "new", "abc"}, {"abc", "old", "abcab"}, {"abc", "new", "aabbc"}, {"abc", "new", "a"},
		{"abc", "new", "aabc"}, {"abc", "new", "aaabc"}, {"abc", "old", "abcaaab"}, {"abcab", "new", "aaabbc"},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			scriptOn(t, func() *topology.Topology { return machinesIn("old", c.before) }, 2, func(s *stage) {
				for _, id := range s.announce(machinesIn(c.name, c.after)) {
					s.Run(5 * time.Second)
					s.keepsSpread(time.Second, len(c.before))
					s.Start(id)
				}
				s.within(30*time.Second, "the new machines have their seats", func() bool { return s.unseated() == "" })
			})
		})
	}
}

func TestMachinesThatStayInOneRegionDoNotReplaceAnothersBeforeItsSuccessorRuns(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return machinesIn("old", "aabbc") }, 2, func(s *stage) {
		net := machinesIn("old", "aab")
		net.Stewards = append(net.Stewards, topology.Edge{ID: "new", Region: "c"})
		added := s.announce(net)
		s.keepsSpread(8*time.Second, 3)
		s.Start(added[0])
		s.within(30*time.Second, "the new machine has its seat", func() bool { return s.unseated() == "" })
	})
}

package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// outlastsJury is longer than a node waits for edges to give it a plan.
const outlastsJury = 35 * time.Second

func oneEdgeWithMachinesIn(regions string) *topology.Topology {
	net := machinesIn("m", regions)
	net.Edges = net.Edges[:1]
	return net
}

// addMachinesAndPutBack adds steward machines, and returns some nodes to a snapshot from just before that, or from just after.
func (s *stage) addMachinesAndPutBack(grown *topology.Topology, toBefore bool, nodes ...unit.NodeID) {
	putBack := s.snapshot(nodes...)
	s.startAll(s.announce(grown)...)
	if s.Run(5 * time.Second); !toBefore {
		putBack = s.snapshot(nodes...)
	}
	putBack()
	for _, id := range nodes {
		s.Machines[id].Disk.PutBack = true
		s.Start(id)
	}
}

// The later machines keep their majority, and all that the first one granted alone has expired.
// So there is nothing to refound, and no other node's plan names them.
func TestNodesThatArePutBackFollowLaterMachinesThatStillLead(t *testing.T) {
	brief := func(regions string) *topology.Topology {
		net := machinesIn("m", regions)
		net.MaxTTL, net.Lease = time.Second, 2*time.Second
		return net
	}
	keptEitherWay(t, func() *topology.Topology { return brief("a") }, func(s *stage, toBefore bool) {
		s.addMachinesAndPutBack(brief("abc"), toBefore, s.Plan().Unretired()...)
		ready := s.Await(outlastsJury, tick, func() bool { return s.Check.Edge(holder).Ready })
		s.Run(2 * time.Second)
		if _, _, led := s.Leader(plan.Arbiter); !led {
			s.fatalf("the later machines have no leader")
		}
		s.promise(ready, check.Stuck, "the edge answers nothing")
	})
}

// The first machine's plan does not name the second, and a pair needs both founders.
func TestAMachineThatIsPutBackBesideOneEdgeTakesARefoundingThroughALaterOne(t *testing.T) {
	keptEitherWay(t, func() *topology.Topology { return oneEdgeWithMachinesIn("a") }, func(s *stage, toBefore bool) {
		s.addMachinesAndPutBack(oneEdgeWithMachinesIn("ab"), toBefore, s.Plan().Hosts()...)
		s.Run(2 * time.Second)
		next, err := placement.Refound(s.Plan(), plan.Arbiter, nil, s.Time())
		if err != nil || !s.OrderFounders(next) {
			s.fatalf("the founders have no order: %v", err)
		}
		later := s.Machines[s.Plan().Hosts()[1]]
		later.Do(func() { err = s.Node(later.ID).ProposePlan(s.Sign(next)) })
		if err != nil {
			s.fatalf("%v", err)
		}
		s.promise(s.Await(outlastsJury, tick, func() bool {
			_, v, led := s.Leader(plan.Arbiter)
			return led && v.Generation == next.Stewards[plan.Arbiter].Generation
		}), check.Stuck, "the refounded steward has no leader")
	})
}

func rejoinLaterMachines(s *stage, lost bool) {
	first := s.Machines[s.Plan().Hosts()[0]]
	s.startAll(s.announce(oneEdgeWithMachinesIn("abc"))...)
	s.Run(5 * time.Second)
	if first.PowerOff(); lost {
		s.wipe(first.ID)
	}
	s.Start(first.ID)
	s.Run(outlastsJury)
	s.promise(s.Node(first.ID).Plan().Rank() == s.Plan().Rank(), check.Stuck, "the machine still has its folder's plan")
}

// Its folder's plan names only itself and one edge, and a jury takes two.
func TestTheFirstMachineOfOneEdgeRejoinsLaterOnesAfterALostDisk(t *testing.T) {
	keptEitherWay(t, func() *topology.Topology { return oneEdgeWithMachinesIn("a") }, rejoinLaterMachines)
}

// That plan names no admin's key either, so only the word of two nodes will do.
func TestAMachineFromBeforeSigningRejoinsLaterOnesBesideOneEdge(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return oneEdgeWithMachinesIn("a") }, 2, func(s *stage) {
		s.enactEverywhere(placement.Amend(s.Plan(), func(p *plan.Plan) { p.Features = plan.GrowthFeatures }), nil)
		rejoinLaterMachines(s, true)
	}, func(s *stage) { s.FoundAt(plan.GrowthFeatures - 1) })
}

func TestOneKeyGivesAMachineFromBeforeSigningNoPlan(t *testing.T) {
	const stranger = unit.NodeID(7)
	scriptOn(t, func() *topology.Topology { return oneEdgeWithMachinesIn("a") }, 1, func(s *stage) {
		machine, was := s.Machines[s.Plan().Hosts()[0]], s.Plan()
		forge := func(name string) *wire.NewPlan {
			return &wire.NewPlan{Plan: placement.Amend(was, func(p *plan.Plan) {
				p.Tokens = []plan.Token{{Name: name, Role: plan.RoleAdmin, Digest: addedToken.Digest}}
			})}
		}
		own, other := forge("own"), forge("other")
		for range 20 {
			machine.Do(func() {
				n := s.Node(machine.ID)
				n.Receive(holder, &wire.Ping{Plan: own.Plan.Rank()})
				n.Receive(holder, own)
				n.Receive(stranger, other)
			})
			s.Run(100 * tick)
		}
		if s.Node(machine.ID).Plan() != was {
			s.fatalf("it has taken a plan that only one node offers")
		}
	}, func(s *stage) { s.FoundAt(plan.GrowthFeatures - 1) })
}

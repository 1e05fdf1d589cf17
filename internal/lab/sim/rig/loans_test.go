package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
)

const coreSteward, northSteward, southSteward unit.StewardID = 0, 1, 2

// edgeUse is what an edge reserves under demand.
const edgeUse = 500 * unit.Mbps

var allEdges = []unit.NodeID{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}

// busyNetwork has steward machines, and a core that demand on every edge fills to 86%.
func busyNetwork() *topology.Topology {
	net := network()
	net.Links[core].Capacity = 7 * unit.Gbps
	for i := range 5 {
		net.Stewards = append(net.Stewards, topology.Edge{ID: fmt.Sprint("machine-", i), Region: fmt.Sprint("site-", i)})
	}
	return net
}

// redeal has some stewards deal the core.
func (s *stage) redeal(stewards ...unit.StewardID) {
	s.t.Helper()
	next, err := placement.Survey{}.Redeal(s.Plan(), s.Time(), placement.Deal{Link: core, Stewards: stewards})
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.within(time.Second, "the plan is adopted", func() bool { return s.Plan().Version == next.Version })
}

// holders lists what a steward's ledger holds of the core for edges.
func (s *stage) holders(steward unit.StewardID) []view.Holder {
	v := s.Check.Ledger(steward)
	for _, l := range slices.Concat(v.Links, v.Borrowed) {
		if l.Link == core {
			return l.Holders
		}
	}
	return nil
}

func (s *stage) holdsFrom(edge unit.NodeID, steward unit.StewardID) bool {
	return slices.ContainsFunc(s.holders(steward), func(h view.Holder) bool { return h.Node == edge })
}

// awaitDealt waits until some edges hold the core from their planned dealers, and from no other steward.
func (s *stage) awaitDealt(limit time.Duration, edges ...unit.NodeID) {
	s.t.Helper()
	s.within(limit, "the move is over", func() bool {
		for _, edge := range edges {
			for id := range unit.StewardID(len(s.Plan().Stewards)) {
				if s.holdsFrom(edge, id) != (id == s.Plan().Links[core].Dealer(edge)) {
					return false
				}
			}
		}
		return true
	})
}

// beginMove returns when one of some edges needs quota of the core from both its root and the northern steward.
func (s *stage) beginMove(among ...unit.NodeID) (edge unit.NodeID) {
	s.t.Helper()
	s.redeal(northSteward)
	s.within(4*time.Second, "an edge is in mid-move", func() bool {
		i := slices.IndexFunc(among, func(id unit.NodeID) bool {
			return slices.ContainsFunc(s.holders(coreSteward), func(h view.Holder) bool { return h.Node == id && h.Quota < edgeUse*9/10 })
		})
		edge = among[max(i, 0)]
		return i >= 0
	})
	return edge
}

func (s *stage) terms() (terms []unit.Term) {
	for id := range unit.StewardID(len(s.Plan().Stewards)) {
		_, v, _ := s.Leader(id)
		terms = append(terms, v.Term)
	}
	return terms
}

func (s *stage) expectNoRefusal(l *load, since time.Duration) {
	s.t.Helper()
	if n := l.refusedSince(since); n > 0 || s.Check.Counts.Fences > 0 {
		s.failf(refused, "%d requests were refused, at %v, and there were %d fences", n, l.refused[len(l.refused)-n:][:min(n, 9)], s.Check.Counts.Fences)
	}
}

func TestALinkMovesAndSplitsUnderLoadWithNoRefusalOrElection(t *testing.T) {
	scriptOn(t, busyNetwork, 2, func(s *stage) {
		l := s.demand("out", allEdges...)
		s.Run(2 * time.Second)
		since, terms := s.Now(), s.terms()
		for _, stewards := range [][]unit.StewardID{{northSteward}, {southSteward, coreSteward, northSteward}, {coreSteward}} {
			s.redeal(stewards...)
			s.awaitDealt(10*time.Second, allEdges...)
		}
		s.within(time.Second, "the loans are repaid", func() bool { return s.Books(core).Lent == 0 })
		s.expectNoRefusal(l, since)
		if !slices.Equal(s.terms(), terms) {
			s.fatalf("the stewards' terms went from %v to %v", terms, s.terms())
		}
	})
}

func TestAMoveWaitsForNoDarkEdge(t *testing.T) {
	scriptOn(t, busyNetwork, 2, func(s *stage) {
		dark, others := allEdges[:1], allEdges[1:]
		l := s.demand("out", allEdges...)
		s.Run(2 * time.Second)
		since, heal := s.Now(), s.Cut(dark, s.Others(dark...))
		s.redeal(northSteward)
		s.awaitDealt(lease, others...)
		heal()
		s.awaitDealt(lease, dark...)
		s.expectNoRefusal(l, since)
	})
}

func TestAMoveOutlastsBothLeaders(t *testing.T) {
	scriptOn(t, busyNetwork, 2, func(s *stage) {
		l := s.demand("out", allEdges...)
		s.Run(2 * time.Second)
		since := s.Now()
		s.beginMove(allEdges...)
		for _, leader := range []unit.NodeID{s.leaderOf(core), s.leaderOf(north)} {
			s.Machines[leader].PowerOff()
		}
		s.awaitDealt(10*time.Second, allEdges...)
		s.expectNoRefusal(l, since)
	})
}

func TestOneRequestCanHaveWhatIsFreeInEveryBlock(t *testing.T) {
	scriptOn(t, busyNetwork, 2, func(s *stage) {
		s.redeal(coreSteward, northSteward, southSteward)
		s.awaitDealt(5*time.Second, allEdges...)
		r := s.request("out", 6*unit.Gbps, maxTTL)
		s.within(time.Second, "most of the core goes to one edge", func() bool {
			a := s.ask(11, r)
			if a.Outcome == call.Rejected && a.Reason != call.QuotaOnItsWay {
				s.failf(refused, "the empty link answers %+v", a)
			}
			return a.Outcome == call.OK
		})
	})
}

func TestWhatIsKeptFromARootOutOfReachEndsByItsHorizon(t *testing.T) {
	scriptOn(t, busyNetwork, 1, func(s *stage) {
		sessions := s.sessionsOnAllEdges()
		edge := s.beginMove(allEdges...)
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			return slices.ContainsFunc(wire.Parts(m), func(part wire.Message) bool {
				report, ok := part.(*wire.Report)
				return ok && report.Group.Steward == coreSteward
			})
		}
		s.within(2*(maxTTL+lease), "the session ends", func() bool { return !s.Lives(sessions[edge]) })
		s.obtain(3*time.Second, "the deputy alone serves the edge", edge, s.request("out", edgeUse, maxTTL))
	})
}

func (s *stage) sessionsOnAllEdges() (sessions []*rig.Session) {
	for _, edge := range allEdges {
		sessions = append(sessions, s.OpenSession(edge, call.Request{Path: "out", Rate: edgeUse, TTL: maxTTL}))
	}
	return sessions
}

// A rebooted edge has forgotten its quota, so it goes by its log for what each refounded steward had covered.
func TestARefoundingInMidMoveFencesNothing(t *testing.T) {
	for name, lost := range map[string][]unit.StewardID{"root": {coreSteward}, "deputy": {northSteward}, "both": {northSteward, coreSteward}} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, busyNetwork, 1, func(s *stage) {
				sessions := s.sessionsOnAllEdges()
				edge := s.beginMove(allEdges[6:]...) // Its home is the southern steward.
				heal := s.Cut([]unit.NodeID{edge}, s.Others(edge))
				for _, steward := range lost {
					next, err := placement.Refound(s.Plan(), steward, nil, s.Time())
					if err != nil {
						s.fatalf("%v", err)
					}
					s.propose(next)
					s.within(time.Second, "the refounding is ordered", func() bool { return s.Plan().Version == next.Version })
				}
				s.Machines[edge].PowerOff()
				heal()
				s.Start(edge)
				s.within(3*time.Second, "the cluster is in order", func() bool { return s.Disorder() == "" })
				s.awaitDealt(15*time.Second, allEdges...)
				if i := slices.IndexFunc(sessions, func(session *rig.Session) bool { return !s.Lives(session) }); i >= 0 {
					s.failf(refused, "the session of n%d has ended", i)
				}
			})
		})
	}
}

// Without the emergency the calls would seem to fit, and television would give way for them.
func TestARootAwaitsTheCensusOfAnEdgeThatHoldsOnlyFromADeputy(t *testing.T) {
	classed := func() *topology.Topology {
		net := busyNetwork()
		net.Links[core].Capacity, net.Classes, net.MaxTTL = capacity, ranked().Classes, sessionTTL
		return net
	}
	scriptOn(t, classed, 2, func(s *stage) {
		s.redeal(northSteward)
		s.awaitDealt(20*time.Second, allEdges...)
		s.Machines[1].Stop(func() {})
		s.Run(2 * sessionTTL) // The root forgets what it once granted.
		s.StartOn(s.Machines[1])
		s.Run(2 * time.Second)
		s.sessions(1, "emergency", "out", 2*unit.Gbps, 1)
		s.sessions(1, "calls", "out", 4*unit.Gbps, 2)
		tv := s.OpenSession(3, call.Request{Class: "tv", Path: "out", Rate: 3 * unit.Gbps, TTL: time.Second})
		heal := s.Isolate([]unit.NodeID{1})
		s.lowerCore(5500 * unit.Mbps)
		s.Run(200 * time.Millisecond)
		old, _, _ := s.Leader(coreSteward)
		s.Machines[old].Kill()
		s.within(5*time.Second, "another leads", func() bool { id, _, led := s.Leader(coreSteward); return led && id != old })
		s.Run(500 * time.Millisecond)
		heal()
		if len(tv.RefusedAt) > 0 {
			s.fatalf("television was refused at %v", tv.RefusedAt)
		}
	})
}

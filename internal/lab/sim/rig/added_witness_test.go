package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// grantsTwiceBesideAnAddedEdge has a new edge book most of the link, and puts some of the others back.
// The snapshot is from before the booking, and knows of the new edge or does not.
func (s *stage) grantsTwiceBesideAnAddedEdge(known bool, old []unit.NodeID, meanwhile func()) (admitted bool) {
	putBack := s.snapshot(old...)
	s.edit(addEdge)
	added := s.Grow()[0].ID
	s.Start(added)
	s.within(10*time.Second, "the new edge serves", func() bool { return s.Disorder() == "" })
	if s.Run(2 * time.Second); known {
		putBack = s.snapshot(old...)
	}
	s.obtain(2*time.Second, "most of the link is booked", added, s.request("out", most, time.Hour))
	putBack()
	meanwhile()
	s.startAll(old...)
	r := s.request("out", most, time.Hour)
	return s.Await(10*time.Second, 10*time.Millisecond, func() bool {
		s.Ask(rival, r, func(a *call.Answer) { admitted = admitted || a.Outcome == call.OK })
		return admitted
	})
}

func TestMembersThatArePutBackAskAnAddedEdgeThatTheyKnowOf(t *testing.T) {
	onEitherDisk(t, 3, func(s *stage) {
		if s.grantsTwiceBesideAnAddedEdge(true, s.Active(), func() {}) {
			s.fatalf("the link is granted twice")
		}
	})
}

// The node that stays has been promised nothing since the snapshot, and so remembers only the later plan.
func TestMembersThatArePutBackLearnOfAnAddedEdgeFromANodeThatStays(t *testing.T) {
	t.Parallel()
	const stays = rival + 1
	for name, shares := range map[string]bool{"an edge of the steward": true, "another node": false} {
		t.Run(name, func(t *testing.T) {
			net := func() *topology.Topology {
				net := oneLinkWith(3)
				if !shares {
					net.Edges[stays].Paths = nil
				}
				return net
			}
			scriptOn(t, net, 3, func(s *stage) {
				slowPlan := func() {
					s.delay(300*time.Millisecond, func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.NewPlan](m) })
				}
				if s.grantsTwiceBesideAnAddedEdge(false, s.Others(stays), slowPlan) {
					s.fatalf("the link is granted twice")
				}
			})
		})
	}
}

// No node that the members know of has heard of the added edge, and it has yet to speak. The checker ends the story when they commit a second history.
func TestKnownIssueMembersThatArePutBackToBeforeTheirOnlyWitnessWasAddedRewriteTheLedger(t *testing.T) {
	knownIssue(t, oneLinkWith(3), func(s *stage) bool {
		return s.grantsTwiceBesideAnAddedEdge(false, s.Active(), func() { s.Run(10 * tick) })
	})
}

// The edges that know better answer questions, but their reports are late.
func TestMembersWhoseOldPlanGaveThemNoEdgeAskOtherNodes(t *testing.T) {
	unused := func() *topology.Topology {
		net := oneLinkWith(3)
		for i := range net.Edges {
			net.Edges[i].Paths = nil
		}
		return net
	}
	scriptOn(t, unused, 3, func(s *stage) {
		members := s.Plan().Hosts()
		putBack := s.snapshot(members...)
		s.stop(rival)
		s.changeAnyway(func(net *topology.Topology) { net.Edges = oneLinkWith(3).Edges })
		s.bookMost()
		putBack()
		planAt := s.Now() + 500*time.Millisecond
		s.delay(5*time.Second, func(from, _ unit.NodeID, m wire.Message) bool {
			return is[*wire.NewPlan](m) && s.Now() < planAt || from != rival && is[*wire.Report](m)
		})
		s.startAll(append(members, rival)...)
		if s.admitsMost(rival) {
			s.fatalf("the link is granted twice")
		}
	})
}

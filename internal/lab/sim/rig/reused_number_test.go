package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestALinkIsNotFullBecauseItsNumberWasARemovedLinks(t *testing.T) {
	scriptOn(t, withOneMachine, 2, func(s *stage) {
		without := placement.Topology(s.Plan())
		with := func(name string) *topology.Topology {
			net := placement.Topology(s.Plan())
			for _, id := range []unit.NodeID{holder, rival} {
				net.Edges[id].Paths = append(net.Edges[id].Paths, topology.Path{Name: name, Links: []unit.LinkID{unit.LinkID(len(net.Links))}})
			}
			net.Links = append(net.Links, topology.Link{ID: name, Capacity: capacity})
			return net
		}
		s.followDrained(with("removed"))
		number, _ := placement.LinkNamed(s.Plan(), "removed")
		s.obtain(time.Second, "an admit", holder, s.request("removed", capacity/2, time.Second))
		s.followDrained(without)
		without.Links[0].Capacity++ // A link is forgotten only along with some change.
		s.followDrained(without, number)

		next, _, err := placement.Change(s.Plan(), with("successor"), s.Time())
		if err != nil || next.Links[number].Name != "successor" {
			s.fatalf("the new link has another number: %v", err)
		}
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { _, isPlan := m.(*wire.NewPlan); return isPlan }
		s.Machines[holder].Do(func() { s.Node(holder).Receive(s.Plan().Hosts()[0], &wire.NewPlan{Plan: s.Sign(next)}) })
		for range 50 { // The steward is one plan behind.
			if a := s.ask(holder, s.request("successor", capacity/2, time.Second)); a.Reason == call.LinkFull {
				s.fatalf("the empty link is called full")
			}
			s.Run(20 * time.Millisecond)
		}
		s.Net.Blocked = nil
		s.propose(next)
		s.obtain(2*time.Second, "an admit", holder, s.request("successor", capacity/2, time.Second))
	})
}

package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// forgetCore has the plan forget the core while the holder's reservation is live, as when a newer plan spreads to nodes that were put back and have admitted.
func (s *stage) forgetCore() {
	s.Machines[holder].Pause()
	s.Run(3 * time.Second)
	net := placement.Topology(s.Plan())
	net.Links = net.Links[north:]
	for i := range net.Edges {
		net.Edges[i].Paths = []topology.Path{{Name: "home", Links: []unit.LinkID{unit.LinkID(i / len(northEdges))}}}
	}
	s.followDrained(net)
	net.Links[0].Capacity++ // A link is forgotten only along with some change.
	s.followDrained(net, core)
}

func (s *stage) followDrained(net *topology.Topology, drained ...unit.LinkID) {
	next, _, err := placement.Change(s.Plan(), net, s.Time(), drained...)
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.Run(2 * time.Second)
}

// addLinks gives some edges a path over new links, and returns the one that is called "core".
func (s *stage) addLinks(edges []unit.NodeID, added ...string) unit.LinkID {
	net, out := placement.Topology(s.Plan()), topology.Path{Name: "out"}
	for _, name := range added {
		out.Links, net.Links = append(out.Links, unit.LinkID(len(net.Links))), append(net.Links, topology.Link{ID: name, Capacity: capacity})
	}
	for _, id := range edges {
		if id != holder && id != s.leaderOf(core) { // That leader will be in doubt, and so fence its links whole.
			net.Edges[id].Paths = append(net.Edges[id].Paths, out)
		}
	}
	s.followDrained(net)
	id, _ := placement.LinkNamed(s.Plan(), "core")
	return id
}

func TestARefoundingFencesALinkThatWasForgottenAndAddedAgain(t *testing.T) {
	scriptOn(t, hourLong, 2, func(s *stage) {
		s.bookMost()
		s.forgetCore()
		if id := s.addLinks(s.Others(), "core"); id != core || slices.Contains(s.Plan().Links[core].Holders(), holder) {
			s.fatalf("the old number has %+v", s.Plan().Links[core])
		}
		for range 2 {
			s.refoundFromOldBooks()
			s.expectNoRoom()
		}
		s.Machines[holder].Resume()
		s.Run(2 * lease)
		s.expectNoRoom()
	})
}

func (s *stage) expectNoRoomOn(id unit.LinkID) {
	s.t.Helper()
	for _, edge := range s.Plan().Links[id].Sharers {
		r := s.request("out", most, time.Minute)
		if r.Wait = time.Second / 2; s.ask(edge, r).Outcome == call.OK {
			s.failf(check.Overbooked, "the link is granted twice")
		}
	}
}

// expectOnlyTheRest demands that a link is granted beside the holder's reservation, and no further.
func (s *stage) expectOnlyTheRest(id unit.LinkID) {
	s.t.Helper()
	s.expectNoRoomOn(id)
	s.obtain(5*time.Second, "the rest of the link is granted", s.Plan().Links[id].Sharers[0], s.request("out", 1, time.Second))
}

func TestALinkThatIsAddedAgainElsewhereIsFencedByItsName(t *testing.T) {
	t.Parallel()
	for name, add := range map[string]func(s *stage) unit.LinkID{
		"under another number": func(s *stage) unit.LinkID { return s.addLinks(s.Others(), "another", "core") },
		"under another steward": func(s *stage) unit.LinkID {
			id := s.addLinks(s.Others(northEdges...)[:3], "core") // The slack of more would not fit beside the holder's even before the refounding.
			if links := s.Plan().Links; links[id].Steward == links[core].Steward {
				s.fatalf("the link has its old steward")
			}
			return id
		},
	} {
		t.Run(name+", before the refounding", func(t *testing.T) {
			scriptOn(t, hourLong, 2, func(s *stage) {
				s.bookMost()
				s.forgetCore()
				id := add(s)
				s.refoundFromOldBooks()
				s.expectOnlyTheRest(id)
				s.refoundFromOldBooks()
				s.expectNoRoomOn(id)
			})
		})
		t.Run(name+", after it", func(t *testing.T) {
			scriptOn(t, hourLong, 2, func(s *stage) {
				s.bookMost()
				s.forgetCore()
				s.refoundFromOldBooks()
				id := add(s)
				s.expectOnlyTheRest(id)
				fenced, net := s.Books(id).Fenced, placement.Topology(s.Plan())
				net.Links[0].Capacity++
				if s.followDrained(net); s.Books(id).Fenced != fenced {
					s.fatalf("the next plan takes the fence from %d to %d", fenced, s.Books(id).Fenced)
				}
			})
		})
	}
}

// The edge books its reservation on the link's old number, so as quota the fence would be returned too early, or never.
func TestEachRefoundingFencesAnArrearOnce(t *testing.T) {
	scriptOn(t, hourLong, 1, func(s *stage) {
		s.bookMost()
		s.forgetCore()
		id := s.addLinks(s.Others(holder), "another", "core")
		s.refoundFromOldBooks()
		once := s.Books(id).Fenced
		for range 2 {
			if s.refoundFromOldBooks(); once < most || s.Books(id).Fenced != once {
				s.fatalf("%d kbps were fenced, and now the link has %+v", once, s.Books(id))
			}
		}
	})
}

func TestAFenceByNameOutlastsTheWordOfARunningEdgeAndThenLapses(t *testing.T) {
	const maxTTL = 3 * time.Minute
	scriptOn(t, func() *topology.Topology { n := network(); n.MaxTTL = maxTTL; return n }, 1, func(s *stage) {
		s.obtain(2*time.Second, "most of the link is booked", holder, s.request("out", most, maxTTL))
		s.forgetCore()
		s.refoundFromOldBooks()
		id := s.addLinks(s.Others(), "another", "core")
		s.Machines[holder].Resume()
		s.Run(2 * lease)
		s.endEveryFence(holder)
		if s.Run(5 * time.Second); s.ShowsFence(holder) || s.Books(id).Fenced < most {
			s.fatalf("the edge shows the fences %v, and the link has %+v", s.Status(holder).Fences, s.Books(id))
		}
		s.Run(maxTTL + lease)
		s.obtain(5*time.Second, "the link is free again", s.Plan().Links[id].Sharers[0], s.request("out", most, time.Second))
	})
}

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

// forgetAndAddAgain has the plan forget the core while the holder's reservation is live, as when a newer plan spreads to nodes that
// were put back and have admitted. Some links are then added for the other edges, and the first gets its old number.
func (s *stage) forgetAndAddAgain(added ...string) {
	s.Machines[holder].Pause()
	s.Run(3 * time.Second)
	net, survivor := placement.Topology(s.Plan()), s.leaderOf(core)
	net.Links = net.Links[north:]
	for i := range net.Edges {
		net.Edges[i].Paths = []topology.Path{{Name: "home", Links: []unit.LinkID{unit.LinkID(i / len(northEdges))}}}
	}
	follow := func(drained ...unit.LinkID) {
		next, _, err := placement.Change(s.Plan(), net, s.Time(), drained...)
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.Run(2 * time.Second)
	}
	follow()
	net.Links[0].Capacity++ // A link is forgotten only along with some change.
	follow(core)
	out := topology.Path{Name: "out"}
	for _, name := range added {
		out.Links, net.Links = append(out.Links, unit.LinkID(len(net.Links))), append(net.Links, topology.Link{ID: name, Capacity: capacity})
	}
	for _, id := range s.Others(holder, survivor) { // The survivor will be in doubt, and so fence its links whole.
		net.Edges[id].Paths = append(net.Edges[id].Paths, out)
	}
	follow()
	if id, _ := placement.LinkNamed(s.Plan(), added[0]); id != core || slices.Contains(s.Plan().Links[core].Holders(), holder) {
		s.fatalf("the old number has %+v", s.Plan().Links[core])
	}
}

func TestARefoundingFencesALinkThatWasForgottenAndAddedAgain(t *testing.T) {
	scriptOn(t, hourLong, 2, func(s *stage) {
		s.bookMost()
		s.forgetAndAddAgain("core")
		for range 2 {
			s.refoundFromOldBooks()
			s.expectNoRoom()
		}
		s.Machines[holder].Resume()
		s.Run(2 * lease)
		s.expectNoRoom()
	})
}

// The old books know a link only by its number, and the plan no longer knows which name that had.
func TestKnownIssueALinkThatIsAddedAgainUnderAnotherNumberIsNotFenced(t *testing.T) {
	knownBreach(t, hourLong, check.Overbooked, func(s *stage, renumbered bool) {
		if s.bookMost(); renumbered {
			s.forgetAndAddAgain("another", "core")
		} else {
			s.forgetAndAddAgain("core", "another")
		}
		s.refoundFromOldBooks()
		r := s.request("", most, time.Minute)
		r.Links, r.Wait = []string{"core"}, time.Second/2
		s.promise(s.ask(s.Plan().Links[core].Sharers[0], r).Outcome != call.OK, check.Overbooked, "the link is granted twice")
	})
}

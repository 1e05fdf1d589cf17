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
	"headroom/internal/core/wire"
)

// returnUnheard has an edge go dark with a reservation on a link that its home does not keep, and start before it can hear that link's steward.
// Meanwhile its path is given a link of its home, and its caller asks for that too.
func (s *stage) returnUnheard(unheard bool, whileDark func(edge unit.NodeID, link unit.LinkID)) (asked, now *call.Answer, newLink string) {
	edge := s.bystander()
	old, next := core, north
	if home, _ := s.Plan().Home(edge); s.Plan().Links[core].Steward == home {
		old, next = north, core
	}
	route := func(link unit.LinkID) {
		s.edit(func(net *topology.Topology) {
			kept := slices.DeleteFunc(slices.Clone(net.Edges[edge].Paths), func(p topology.Path) bool { return p.Name == "tv" })
			kept = append(kept, topology.Path{Name: "tv", Links: []unit.LinkID{link}})
			net.Edges[edge].Paths = kept
		})
		s.Run(2 * time.Second)
	}
	route(old)
	r := s.request("tv", unit.Mbps, time.Hour)
	s.obtain(2*time.Second, "an admit", edge, r)
	s.Machines[edge].PowerOff()
	whileDark(edge, old)
	route(next)
	s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		var of wire.Group
		switch m := m.(type) {
		case *wire.Standing:
			of = m.Group
		case *wire.Statement: // That too checks in a run whose quota stands.
			of = m.Group
		default:
			return false
		}
		return unheard && to == edge && of.Steward == s.Plan().Links[old].Steward
	}
	s.Start(edge)
	s.Run(5 * time.Second)
	newLink = s.Plan().Links[next].Name
	asked = s.ask(edge, call.Request{Op: call.Modify, ID: r.ID, Links: []string{newLink}, Wait: time.Second / 2})
	s.Net.Blocked = nil
	s.Run(5 * time.Second)
	return asked, s.get(edge, r.ID), newLink
}

func (s *stage) freeQuota(edge unit.NodeID, link unit.LinkID) {
	s.within(s.Plan().Lease+3*time.Minute, "its quota is freed", func() bool {
		s.ForfeitDisks(edge, disk.MayStart, func() {})
		s.Run(5 * time.Second)
		return !slices.ContainsFunc(s.Books(link).Holders, holds(edge))
	})
}

func TestNoMoveTakesAReservationOutOfAForfeitsReach(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		if _, a, _ := s.returnUnheard(true, s.freeQuota); a.Outcome != call.NotFound {
			s.t.Errorf("the ended reservation reads as %+v", a)
		}
	})
}

func TestAReservationMovesOnceItsOldLinksStewardIsHeard(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		if _, a, link := s.returnUnheard(true, s.outlastLease); !slices.Equal(a.Reservation.Links, []string{link}) {
			s.t.Errorf("the reservation reads as %+v", a)
		}
	})
}

func (s *stage) outlastLease(unit.NodeID, unit.LinkID) { s.Run(s.Plan().Lease) }

func TestWithinItsLeaseARebootedEdgeMovesOffALinkWhoseStewardIsAway(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		if asked, _, _ := s.returnUnheard(true, func(unit.NodeID, unit.LinkID) {}); asked.Outcome != call.OK {
			s.t.Errorf("the move gets %+v", asked)
		}
	})
}

// The edge cannot tell this from the history of the first test.
func TestKnownIssueARebootedEdgeMovesNothingOffALinkWhoseStewardIsAway(t *testing.T) {
	knownBreach(t, eveningNetwork(plan.TrustAlways), refused, func(s *stage, away bool) {
		asked, _, _ := s.returnUnheard(away, s.outlastLease)
		s.promise(asked.Outcome == call.OK, refused, "a reservation cannot go to a link that has room")
	})
}

package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// returnUnheard has an edge go dark with a reservation on a link that its home does not keep, and start before it can hear that link's steward.
// Meanwhile its path is given a link of its home, and its caller asks for that too.
func (s *stage) returnUnheard(whileDark func(edge unit.NodeID, link unit.LinkID)) (now *call.Answer, newLink string) {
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
		standing, ok := m.(*wire.Standing)
		return ok && to == edge && standing.Group.Steward == s.Plan().Links[old].Steward
	}
	s.Start(edge)
	s.Run(5 * time.Second)
	newLink = s.Plan().Links[next].Name
	s.ask(edge, call.Request{Op: call.Modify, ID: r.ID, Links: []string{newLink}, Wait: time.Second / 2})
	s.Net.Blocked = nil
	s.Run(5 * time.Second)
	return s.get(edge, r.ID), newLink
}

func TestNoMoveTakesAReservationOutOfAForfeitsReach(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		a, _ := s.returnUnheard(func(edge unit.NodeID, link unit.LinkID) {
			s.within(3*time.Minute, "its quota is freed", func() bool {
				s.Forfeit(edge, func() {})
				s.Run(5 * time.Second)
				return !slices.ContainsFunc(s.Books(link).Holders, holds(edge))
			})
		})
		if a.Outcome != call.NotFound {
			s.t.Errorf("the ended reservation reads as %+v", a)
		}
	})
}

func TestAReservationMovesOnceItsOldLinksStewardIsHeard(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		if a, link := s.returnUnheard(func(unit.NodeID, unit.LinkID) {}); !slices.Equal(a.Reservation.Links, []string{link}) {
			s.t.Errorf("the reservation reads as %+v", a)
		}
	})
}

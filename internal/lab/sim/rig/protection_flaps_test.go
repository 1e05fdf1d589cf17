package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// protectedHubs gives the east's paths a second link that their protection avoids.
func protectedHubs() *topology.Topology {
	net := withProtection(twoHubs())
	for _, e := range net.Edges[:2] {
		for i, p := range e.Paths {
			e.Paths[i].Protect = p.Protect[:2]
		}
	}
	return net
}

func (s *stage) declare(name string, down bool) {
	link, _ := placement.LinkNamed(s.Plan(), name)
	s.SetLinkDown(link, down)
	s.Run(300 * time.Millisecond)
}

// killSilentEdge returns what the way round has left beside that edge's quota of both routes.
func (s *stage) killSilentEdge() (left unit.Kbps) {
	link, _ := placement.LinkNamed(s.Plan(), wayRound)
	slack := s.Share(silentEast, link).Quota
	s.Machines[silentEast].Kill()
	return s.leftBesideTheSilentEdge() - slack
}

// A steward knows only that an edge has missed a link's latest state, and not which state the edge goes by.
func TestAProtectListKeepsRoomWhateverElseASilentEdgeHasMissed(t *testing.T) {
	t.Parallel()
	const first, second, protection = "EAST/east", "E1/e1", "CROSS/east"
	type word struct {
		link string
		down bool
	}
	for name, missed := range map[string][]word{
		"one of two links is repaired":   {{first, true}, {second, true}, {second, false}},
		"another link has flapped":       {{second, true}, {second, false}, {first, true}},
		"the protection has flapped too": {{protection, true}, {first, true}, {protection, false}},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, protectedHubs, 1, func(s *stage) {
				s.obtain(time.Second, "a film", silentEast, s.request("vod", silentUse, 2*time.Minute))
				s.Run(time.Second)
				left := s.killSilentEdge()
				for _, w := range missed {
					s.declare(w.link, w.down)
					s.settleDetours()
				}
				s.expectRoom(liveWest, left, "after the cuts")
			})
		})
	}
	// The Arbiter has no leader while the edge is back, so the first cut's copy is still there, and the edge has its plan.
	t.Run("the edge missed an earlier cut too", func(t *testing.T) {
		scriptOn(t, protectedHubs, 1, func(s *stage) {
			s.obtain(time.Second, "a film", silentEast, s.request("vod", silentUse, 2*time.Minute))
			heal := s.Isolate([]unit.NodeID{silentEast})
			s.declare(first, true)
			s.settleDetours()
			heal()
			s.Run(5 * time.Second)
			s.declare(first, false)
			s.Run(2 * time.Second)
			left := s.killSilentEdge()
			s.declare(first, true)
			s.settleDetours()
			s.expectRoom(liveWest, left, "after the second cut")
		})
	})
}

// The dead edge's film ends up on the way round, by an apply and a link's state together.
func TestRoomIsKeptWhereAnApplyAndALinkDownTogetherMoveASilentEdge(t *testing.T) {
	t.Parallel()
	const working, added = "EAST/east", "new"
	apply := func(s *stage, edit func(p *topology.Path, other []unit.LinkID)) {
		s.enact(s.Applied(s.edited(func(net *topology.Topology) {
			id := slices.IndexFunc(net.Links, func(l topology.Link) bool { return l.ID == added })
			if id < 0 {
				id, net.Links = len(net.Links), append(net.Links, topology.Link{ID: added, Capacity: unit.Gbps})
			}
			for i := range net.Edges[silentEast].Paths {
				edit(&net.Edges[silentEast].Paths[i], []unit.LinkID{unit.LinkID(id)})
			}
		})))
		s.Run(time.Second)
	}
	newLinks := func(p *topology.Path, other []unit.LinkID) { p.Links = other }
	// These two stories begin with another protection, and give the path the way round later.
	elsewhere := func(s *stage) (back func(*topology.Path, []unit.LinkID)) {
		round := s.Plan().Nodes[silentEast].Paths[0].Protect
		apply(s, func(p *topology.Path, other []unit.LinkID) { p.Protect = other })
		return func(p *topology.Path, _ []unit.LinkID) { p.Protect = round }
	}
	for name, story := range map[string]func(s *stage, kill func()){
		"the new link goes down": func(s *stage, kill func()) {
			kill()
			apply(s, newLinks)
			s.declare(added, true)
			s.settleDetours()
		},
		"the new link is down already": func(s *stage, kill func()) {
			apply(s, func(*topology.Path, []unit.LinkID) {})
			s.declare(added, true)
			kill()
			apply(s, newLinks)
		},
		"the protection that it is on is replaced": func(s *stage, kill func()) {
			back := elsewhere(s)
			s.declare(working, true)
			s.Run(2 * time.Second)
			kill()
			apply(s, back)
		},
		"the protection that it has yet to take is replaced": func(s *stage, kill func()) {
			back := elsewhere(s)
			kill()
			s.declare(working, true)
			s.settleDetours()
			apply(s, back)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, protectedHubs, 1, func(s *stage) {
				story(s, func() { // The film comes last, so that it leaves no quota on a route that it has left.
					s.obtain(time.Second, "a film", silentEast, s.request("vod", silentUse, 2*time.Minute))
					s.Machines[silentEast].Kill()
				})
				for _, when := range []string{"at once", "once the detours have settled"} {
					if room := s.roomAt(liveWest); room > unit.Gbps-silentUse {
						s.failf(check.Overbooked, "%s, the west books %d kbps beside the film", when, room)
					}
					s.settleDetours()
				}
				s.Run(3 * time.Minute)
				s.settleDetours()
				s.expectRoom(liveWest, unit.Gbps, "once the dead edge's quota has returned")
			})
		})
	}
}

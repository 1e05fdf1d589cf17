package rig_test

import (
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

// The apply's copy is kept on the path's own links, and the link-down finds the edge charged nothing on those.
func TestKnownIssueAnApplyAndALinkDownTogetherMoveASilentEdgeUncounted(t *testing.T) {
	knownBreach(t, protectedHubs, check.Overbooked, func(s *stage, applied bool) {
		s.obtain(time.Second, "a film", silentEast, s.request("vod", silentUse, 2*time.Minute))
		s.Machines[silentEast].Kill()
		cut := "EAST/east"
		if applied {
			cut = "new"
			s.enact(s.Applied(s.edited(func(net *topology.Topology) {
				net.Links = append(net.Links, topology.Link{ID: cut, Capacity: unit.Gbps})
				for i := range net.Edges[silentEast].Paths {
					net.Edges[silentEast].Paths[i].Links = []unit.LinkID{unit.LinkID(len(net.Links) - 1)}
				}
			})))
			s.Run(time.Second)
		}
		s.declare(cut, true)
		s.settleDetours()
		s.promise(s.roomAt(liveWest) <= unit.Gbps-silentUse, check.Overbooked, "the west books the room that the film takes")
	})
}

package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// relayed plays a story in which every steward's followers relay.
func relayed(t *testing.T, story func(s *stage)) {
	scriptOn(t, eveningNetwork(plan.TrustNever), 3, story, func(s *stage) { s.RelayWidth = 2 })
}

// watchCalls records, from now on, the nodes to which each edge sends its messages for the core's steward.
func (s *stage) watchCalls() map[unit.NodeID][]unit.NodeID {
	called, blocked := map[unit.NodeID][]unit.NodeID{}, s.Net.Blocked
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		item, group, _ := wire.RelayItem(from, m)
		if _, fromEdge := item.Unwrap(); fromEdge && group.Steward == s.Plan().Links[core].Steward && !slices.Contains(called[from], to) {
			called[from] = append(called[from], to)
		}
		return blocked(from, to, m)
	}
	return called
}

func (s *stage) coreMembers() []unit.NodeID {
	return s.Plan().Stewards[s.Plan().Links[core].Steward].Founders
}

func TestEdgesWaitForTheirOwnRelayAfterEveryEdgeRestarts(t *testing.T) {
	relayed(t, func(s *stage) {
		for _, m := range s.Machines {
			m.Kill()
		}
		called, outsiders := s.watchCalls(), s.Others(s.coreMembers()...)
		s.startAll(outsiders...)
		s.Run(1500 * time.Millisecond)
		for _, edge := range outsiders {
			if len(called[edge]) != 1 {
				s.fatalf("n%d has called on %v", edge, called[edge])
			}
		}
		s.startAll(s.coreMembers()...)
		for _, edge := range outsiders {
			s.obtain(time.Second, "a refill", edge, s.request("out", 200*unit.Mbps, time.Hour))
		}
	})
}

func TestAnEdgeLeavesADeadRelay(t *testing.T) {
	for name, fault := range map[string]struct {
		hangsUp bool
		limit   time.Duration
	}{"that hangs up": {true, 60 * time.Millisecond}, "that vanishes": {false, time.Second}} {
		t.Run(name, func(t *testing.T) {
			relayed(t, func(s *stage) {
				called, edge := s.watchCalls(), s.Others(s.coreMembers()...)[0]
				s.obtain(time.Second, "a refill", edge, onCore(s, 200*unit.Mbps))
				s.Run(200 * time.Millisecond)
				relay := s.Machines[called[edge][len(called[edge])-1]]
				if relay.ID == s.leaderOf(core) {
					s.fatalf("n%d has no relay", edge)
				}
				if relay.Kill(); fault.hangsUp {
					relay.HangUp()
				}
				s.obtain(fault.limit, "a refill by another way", edge, onCore(s, 2*unit.Gbps))
			})
		})
	}
}

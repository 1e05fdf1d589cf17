package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestALoneMemberFoundsAnAddedStewardWhileNodesAreDark(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		kept := s.viewers(holder, 1)[0]
		s.cutPower([]unit.NodeID{rival + 1})
		next, added := s.withAddedSteward(6)
		s.propose(next)
		s.expectLeader(added)
		s.obtain(3*time.Second, "a renewal", holder, call.Request{Op: call.Extend, ID: kept, TTL: 2 * time.Hour})
		s.obtain(3*time.Second, "an old edge admits", holder, s.request("out", unit.Mbps, time.Hour))
		first := s.Grow()[0].ID
		s.Start(first)
		s.within(5*time.Second, "the first new edge is ready", s.ready(first))
	})
}

func TestANewEdgeFindsTheFewThatHaveServedAmongManyThatAreDark(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		s.edit(func(net *topology.Topology) {
			for i := range 100 {
				net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("added-", i), Paths: pathOver(core)})
			}
		})
		first := s.Grow()[0].ID
		s.startAll(append([]unit.NodeID{first}, s.Plan().Nodes[first].Backups...)...)
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return from > first && to == first && is[*wire.RaftTestimony](m)
		}
		s.within(10*time.Second, "the first new edge is ready", s.ready(first))
	})
}

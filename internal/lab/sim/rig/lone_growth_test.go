package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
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

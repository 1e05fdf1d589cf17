package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func TestIdleStandbysLeaveThePromisedFillOfASmallLink(t *testing.T) {
	const small = 32 * unit.Mbps
	withClasses := func() *topology.Topology {
		net := network()
		net.Links[core].Capacity = small
		net.Classes = []plan.Class{{Name: "emergency", UpTo: plan.Whole}, {Name: "call", UpTo: 98 * plan.Percent}, {Name: "tv", UpTo: 90 * plan.Percent}}
		return net
	}
	scriptOn(t, withClasses, 1, func(s *stage) {
		r := s.request("out", small*95/100, time.Second)
		r.Class = "emergency"
		s.obtain(time.Second, "the top class fills the link", 0, r)
	})
}

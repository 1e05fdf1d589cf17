package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Each edge keeps up to 33 Mbps of the core ready for the classes before television. That leaves 833 free, so the move needs its own edge's too.
func TestAMoveFitsWithTheHelpOfItsEdgesCushion(t *testing.T) {
	limited := func() *topology.Topology {
		net := ranked()
		net.Classes[2].UpTo = plan.Whole / 2
		net.Edges[holder].Paths = append(net.Edges[holder].Paths, topology.Path{Name: "spur", Links: []unit.LinkID{unit.LinkID(len(net.Links))}})
		net.Links = append(net.Links, topology.Link{ID: "spur", Capacity: capacity})
		return net
	}
	scriptOn(t, limited, 1, func(s *stage) {
		fill, moved := s.request("out", capacity*9/10, time.Minute), s.request("spur", 850*unit.Mbps, time.Minute)
		fill.Class, moved.Class = "calls", "calls"
		s.obtain(time.Second, "an admit", rival, fill)
		s.obtain(time.Second, "an admit", holder, moved)
		s.changeAnyway(func(net *topology.Topology) {
			for i, p := range net.Edges[holder].Paths {
				if p.Name == "spur" {
					net.Edges[holder].Paths[i].Links = []unit.LinkID{core}
				}
			}
		})
		s.within(5*time.Second, "it moves", func() bool { return s.Share(holder, core).Used >= moved.Rate })
	})
}

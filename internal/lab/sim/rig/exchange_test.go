package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// Each path has a link to itself, and then gets the next one's. No link has room for any one reservation more.
func TestOneEdgesReservationsThatEachNeedTheOthersRoomChangePlaces(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		percents [][]unit.Kbps // By path.
		grouped  bool
	}{
		"equals":          {percents: [][]unit.Kbps{{60}, {60}}},
		"unequals":        {percents: [][]unit.Kbps{{55}, {90}}},
		"one for several": {percents: [][]unit.Kbps{{90}, {30, 30, 30}}},
		"many":            {percents: [][]unit.Kbps{{18, 18, 18, 18, 18}, {23, 23, 23, 23}}},
		"a ring":          {percents: [][]unit.Kbps{{60}, {70}, {80}}},
		"streams":         {percents: [][]unit.Kbps{{60, 60, 60}, {70, 70}}, grouped: true},
	} {
		net := func() *topology.Topology {
			net := withOneMachine()
			for i := range c.percents {
				net.Links = append(net.Links, topology.Link{ID: fmt.Sprint("link-", i), Capacity: capacity})
				for e := range net.Edges {
					net.Edges[e].Paths = append(net.Edges[e].Paths, topology.Path{Name: fmt.Sprint("path-", i), Links: []unit.LinkID{unit.LinkID(1 + i)}})
				}
			}
			return net
		}
		t.Run(name, func(t *testing.T) {
			scriptOn(t, net, 2, func(s *stage) {
				var ids []string
				for i, percents := range c.percents {
					for _, percent := range percents {
						r := s.request(fmt.Sprint("path-", i), capacity/100*percent, time.Hour)
						if c.grouped {
							r.Group = r.Path
						}
						s.obtain(time.Second, "an admit", holder, r)
						ids = append(ids, r.ID)
					}
				}
				s.Run(time.Minute)
				s.changeAnyway(func(net *topology.Topology) {
					for _, e := range net.Edges {
						for i := range c.percents {
							e.Paths[1+i].Links = []unit.LinkID{unit.LinkID(1 + (i+1)%len(c.percents))}
						}
					}
				})
				s.Run(5 * time.Second)
				if stranded := s.Node(holder).Edge().Stranded; stranded > 0 {
					s.fatalf("%d are stranded", stranded)
				}
				s.Machines[holder].PowerOff()
				s.Start(holder)
				s.Run(5 * time.Second)
				for _, id := range ids {
					if !s.extends(holder, id) {
						s.t.Errorf("%s cannot be extended", id)
					}
				}
			})
		})
	}
}

package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// wanderer is a story in which the routes change at random under an edge with two films, which comes and goes.
type wanderer struct {
	*stage
	down  map[string]bool
	back  func() // It is nil unless the edge is away.
	films unit.Kbps
	taken map[string]unit.Kbps // The west keeps this much booked, by link.
}

// route returns the links that a path of an edge really takes, or nil if it is cut off.
func (w *wanderer) route(edge unit.NodeID) (names []string) {
	p := w.Plan()
	down := func(l unit.LinkID) bool { return p.IsOut(l) || !p.HasInventory() && w.down[p.Links[l].Name] }
	links := p.Nodes[edge].Paths[0].Current(down)
	for _, l := range links {
		if names = append(names, p.Links[l].Name); down(l) {
			return nil
		}
	}
	return names
}

func (w *wanderer) cutOrMend() {
	if w.Plan().HasInventory() {
		name := []string{"EAST", "EAST", "CROSS", "LAST"}[w.Rand.IntN(4)]
		w.orderOutage(name, w.down[name])
		w.down[name] = !w.down[name]
		return
	}
	name := []string{"EAST/east", "EAST/east", "CROSS/east"}[w.Rand.IntN(3)]
	w.down[name] = !w.down[name]
	w.declare(name, w.down[name])
	w.settleDetours()
}

func (w *wanderer) leaveOrReturn() {
	m := w.Machines[silentEast]
	switch way := w.Rand.IntN(4); {
	case w.back != nil:
		w.back()
		w.back = nil
		w.Run(time.Duration(way) * time.Second)
	case way == 0:
		w.back = w.Isolate([]unit.NodeID{silentEast})
	case way == 1:
		w.wipe(silentEast)
		w.back = func() { w.Start(silentEast) }
	default:
		m.Kill()
		w.back = func() { w.Start(silentEast) }
	}
}

func (w *wanderer) expectRoomKept(step int) {
	for _, edge := range []unit.NodeID{liveEast, liveWest} {
		for _, link := range w.route(edge) {
			if link == "CROSS/east" || !slices.Contains(w.route(silentEast), link) {
				continue
			}
			if room := w.roomAt(edge); room > 0 && room+w.films+w.taken[link] > unit.Gbps {
				w.failf(check.Overbooked, "after step %d, n%d books %d kbps of %s, with %v down and the detours %+v", step, edge, room, link, w.down, w.Plan().Detours)
			}
		}
	}
}

func TestNobodyBooksTheRoomOfMovedTrafficWhateverHappensNext(t *testing.T) {
	long := func() *topology.Topology { return hubsWith("max_ttl: 2m", "max_ttl: 1h") }
	for name, net := range map[string]func() *topology.Topology{"outages": long, "protect": func() *topology.Topology { return withProtection(long()) }} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, net, 10, func(s *stage) {
				w := &wanderer{stage: s, down: map[string]bool{}, taken: map[string]unit.Kbps{}}
				for _, path := range []string{"vod", "live"} {
					r := s.request(path, unit.Kbps(100+s.Rand.IntN(300))*unit.Mbps, time.Hour)
					r.Class = []string{"call", "tv"}[s.Rand.IntN(2)]
					s.obtain(time.Second, "a film", silentEast, r)
					w.films += r.Rate
				}
				w.taken[wayRound] = unit.Kbps(1+s.Rand.IntN(700)) * unit.Mbps
				s.obtain(time.Second, "the west's own", liveWest, call.Request{Op: call.Reserve, ID: "own", Path: "vod", Rate: w.taken[wayRound], TTL: time.Hour})
				s.Run(2 * time.Second)
				for step := range 12 {
					switch what := s.Rand.IntN(8); {
					case what < 3:
						w.cutOrMend()
					case what < 5:
						w.leaveOrReturn()
					case what == 5:
						link, _ := placement.LinkNamed(s.Plan(), []string{wayRound, "EAST/east"}[s.Rand.IntN(2)])
						s.crashFor(2*time.Second, s.leaderOf(link))
						s.Run(3 * time.Second)
					case what == 6:
						s.Run(30 * time.Second)
					default:
						s.settleDetours()
					}
					w.expectRoomKept(step)
				}
			})
		})
	}
}

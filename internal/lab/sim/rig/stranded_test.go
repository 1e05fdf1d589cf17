package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// evenlyRanked has a core of 30 Gbps, and two links of 10 that protect it.
func evenlyRanked() *topology.Topology {
	t := ranked()
	t.Links[core].Capacity, t.Links[bridge].Capacity = 3*capacity, capacity
	return t
}

func (s *stage) bookInClass(edge unit.NodeID, class, path string, rate unit.Kbps) call.Request {
	r := s.request(path, rate, time.Hour)
	r.Class = class
	s.obtain(time.Second, "an admit", edge, r)
	return r
}

// Its traffic fills both links, although only one of them keeps it from moving.
func TestAStrandedReservationHoldsNoRoomFromAMoreImportantClass(t *testing.T) {
	for _, class := range []string{"tv", "calls"} {
		for busy, free := range map[string]string{"side": "far", "far": "side"} {
			t.Run(class+"/"+busy, func(t *testing.T) {
				scriptOn(t, evenlyRanked, 2, func(s *stage) {
					blocking, feed := s.bookInClass(2, "tv", busy, 5*unit.Gbps), s.bookInClass(0, class, "out", 6*unit.Gbps)
					s.bookInClass(2, "tv", free, 4*unit.Gbps)
					s.SetLinkDown(core, true)
					s.Run(3 * time.Second)
					for i := range 200 {
						edge, r := unit.NodeID(i%2), s.request([]string{free, busy}[i/2%2], 64, time.Minute)
						if r.Class = "emergency"; i < 4 {
							r.Wait = time.Second
						}
						if a := s.ask(edge, r); a.Outcome != call.OK {
							s.fatalf("call %d on %s gets %+v", i, r.Path, a)
						}
						s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
						s.Run(100 * time.Millisecond)
					}
					own := s.request(free, unit.Gbps, time.Minute)
					if own.Class, own.Wait = class, time.Second; s.ask(1, own).Outcome == call.OK {
						s.fatalf("its own class is admitted on %s, which its traffic fills", free)
					}
					s.ask(2, call.Request{Op: call.Release, ID: blocking.ID})
					s.within(3*time.Second, "it moves", func() bool { return !s.get(0, feed.ID).Reservation.Stranded })
				})
			})
		}
	}
}

func TestOneOfSomeStrandedReservationsGetsAllTheLinksThatTheyWaitFor(t *testing.T) {
	ownLink := func(edge unit.NodeID) unit.LinkID { return bridge + 1 + unit.LinkID(edge) }
	apart := func() *topology.Topology {
		net := evenlyRanked()
		for edge := range unit.NodeID(5) {
			net.Links = append(net.Links, topology.Link{ID: fmt.Sprint("own-", edge), Capacity: capacity})
			net.Edges[edge].Paths[1].Links = []unit.LinkID{ownLink(edge)}
		}
		return net
	}
	for _, rates := range [][]unit.Kbps{{6000, 4500}, {6000, 5500, 5800, 5900, 6100}} {
		edges := unit.NodeID(len(rates))
		for _, busy := range [][]string{{"side"}, {"far"}, {"side", "far"}} {
			t.Run(fmt.Sprint(edges, busy), func(t *testing.T) {
				scriptOn(t, apart, 3, func(s *stage) {
					var blocking []call.Request
					for _, path := range busy {
						blocking = append(blocking, s.bookInClass(5, "tv", path, 5*unit.Gbps))
					}
					for edge := range edges {
						s.bookInClass(edge, "tv", "out", rates[edge]*unit.Mbps)
					}
					for edge := range edges {
						s.SetLinkDown(ownLink(edge), true)
						s.Run(3 * time.Second)
					}
					for _, r := range blocking {
						s.ask(5, call.Request{Op: call.Release, ID: r.ID})
					}
					s.within(3*time.Second, "one moves", func() bool {
						var stranded int
						for edge := range edges {
							stranded += s.Node(edge).Edge().Stranded
						}
						return stranded < int(edges)
					})
				})
			})
		}
	}
}

func TestAStrandedReservationGetsAllTheLinksOnWhichSessionsGiveWayForIt(t *testing.T) {
	const rate, shortest = 250 * unit.Mbps, 3 * time.Second
	links := []unit.LinkID{bridge + 1, bridge + 2, bridge + 3, bridge + 4}
	ttlOn := func(i int) time.Duration { return shortest + time.Duration(i)*time.Second }
	long := func() *topology.Topology {
		net := evenlyRanked()
		for i, link := range links {
			net.Links = append(net.Links, topology.Link{ID: fmt.Sprint("hop-", i), Capacity: capacity})
			for edge := range net.Edges {
				net.Edges[edge].Paths[1].Protect = links
				net.Edges[edge].Paths = append(net.Edges[edge].Paths, topology.Path{Name: fmt.Sprint("via-", i), Links: []unit.LinkID{link}})
			}
		}
		return net
	}
	scriptOn(t, long, 3, func(s *stage) {
		feed := s.bookInClass(0, "emergency", "out", 2*unit.Gbps)
		var viewers [3][]call.Request
		crowd := func(d time.Duration) { // Each viewer renews every second, and newcomers take whatever is free.
			for turn := range int(d / (time.Second / 3)) {
				edge := unit.NodeID(turn % 3)
				viewers[edge] = slices.DeleteFunc(viewers[edge], func(r call.Request) bool {
					return s.ask(edge, call.Request{Op: call.Extend, ID: r.ID, TTL: r.TTL}).Outcome != call.OK
				})
				for i := range 5 * len(links) {
					r := s.request(fmt.Sprint("via-", i%len(links)), rate, ttlOn(i%len(links)))
					if s.ask(edge, r).Outcome == call.OK {
						viewers[edge] = append(viewers[edge], r)
					}
				}
				s.Run(time.Second / 3)
			}
		}
		crowd(6 * time.Second)
		s.SetLinkDown(core, true)
		crowd(2 * ttlOn(len(links)-1))
		if s.get(0, feed.ID).Reservation.Stranded {
			s.fatalf("it is still stranded after two of the longest ttl")
		}
	})
}

// awaitLongRefusal strands a feed behind a lesser reservation that is refused, and has an hour left.
// It returns the answers to two large calls of the feed's class on the other link, which has only the feed's 6 Gbps by then.
func awaitLongRefusal(s *stage, busy, free string, gaveWay bool) (fitting, excessive *call.Answer) {
	feed, blocking := s.bookInClass(0, "emergency", "out", 6*unit.Gbps), s.bookInClass(2, "tv", busy, 5*unit.Gbps)
	var passing call.Request
	if gaveWay {
		passing = s.bookInClass(2, "tv", free, 5*unit.Gbps)
	}
	s.SetLinkDown(core, true)
	s.Run(3 * time.Second)
	if a := s.ask(2, call.Request{Op: call.Extend, ID: blocking.ID, TTL: time.Hour}); a.Reason != call.Kept {
		s.fatalf("the renewal gets %+v", a)
	}
	if gaveWay {
		s.ask(2, call.Request{Op: call.Release, ID: passing.ID})
	}
	s.Run(5 * time.Second)
	try := func(rate unit.Kbps) *call.Answer {
		r := s.request(free, rate, time.Minute)
		r.Class, r.Wait = "emergency", time.Second
		a := s.ask(1, r)
		s.ask(1, call.Request{Op: call.Release, ID: r.ID})
		return a
	}
	fitting, excessive = try(3500*unit.Mbps), try(5*unit.Gbps)
	s.ask(2, call.Request{Op: call.Release, ID: blocking.ID})
	s.within(3*time.Second, "it moves", func() bool { return !s.get(0, feed.ID).Reservation.Stranded })
	return fitting, excessive
}

func TestAStrandedReservationHoldsJustWhatItsTrafficTakesOfItsOtherLinks(t *testing.T) {
	for busy, free := range map[string]string{"side": "far", "far": "side"} {
		for _, gaveWay := range []bool{false, true} {
			t.Run(fmt.Sprint(busy, gaveWay), func(t *testing.T) {
				scriptOn(t, evenlyRanked, 2, func(s *stage) {
					if fitting, excessive := awaitLongRefusal(s, busy, free, gaveWay); fitting.Outcome != call.OK || excessive.Reason != call.LinkFull {
						s.fatalf("a call that fits beside the feed gets %+v, and one that does not gets %+v", fitting, excessive)
					}
				})
			})
		}
	}
}

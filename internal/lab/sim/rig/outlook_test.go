package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

const (
	east1, east2, west1, west2 unit.NodeID = 0, 1, 2, 3

	wayRound  = "WEST/west"
	pastStart = 2 * time.Minute
)

func threeClasses() *topology.Topology {
	return hubsWith("[{id: call}, {id: tv}]", "[{id: emergency}, {id: call}, {id: tv}]", "[east, head], capacity: 1Gbps}", "[east, head], capacity: 4Gbps}")
}

func (s *stage) order(o placement.OutageOrder) {
	s.t.Helper()
	next, refused, err := placement.OrderOutages(s.Plan(), []placement.OutageOrder{o}, "noc", s.Time())
	if err != nil || len(refused) > 0 {
		s.fatalf("%v %v", err, refused)
	}
	s.enact(s.Rerouted(next))
}

// planEast plans an outage of the circuit EAST in a minute.
func (s *stage) planEast() (from unit.Time) {
	from = s.Time().Add(time.Minute)
	s.order(placement.OutageOrder{Name: "EAST", From: from})
	s.Run(time.Second)
	return from
}

// advance stands in for the schedule.
func (s *stage) advance() {
	due, _ := placement.NextAdvance(s.Plan())
	s.Run(due.Sub(s.Time()) + time.Millisecond)
	next, err := placement.Advance(s.Plan(), s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.enact(s.Rerouted(next))
}

func (s *stage) vod(class string, mbps unit.Kbps, ttl time.Duration) call.Request {
	r := s.request("vod", mbps*unit.Mbps, ttl)
	r.Class, r.Wait = class, 500*time.Millisecond
	return r
}

// expectKept demands that the way round is kept from a request, or else that the request succeeds.
func (s *stage) expectKept(kept bool, edge unit.NodeID, r call.Request) call.Request {
	s.t.Helper()
	if a := s.ask(edge, r); kept && (a.Reason != call.Kept || a.Link != wayRound) || !kept && a.Outcome != call.OK {
		s.failf(check.WrongWay, "whether n%d keeps room from %+v should be %v, and it answers %+v", edge, r, kept, a)
	}
	s.Run(50 * time.Millisecond)
	return r
}

func (s *stage) liesOnWayRound(edge unit.NodeID, r call.Request) bool {
	return slices.Contains(s.get(edge, r.ID).Reservation.Links, wayRound)
}

func TestRoomIsKeptOnlyFromWhatOutlastsThePlannedStart(t *testing.T) {
	scriptOn(t, threeClasses, 2, func(s *stage) {
		s.expectKept(false, east1, s.vod("tv", 500, pastStart))
		from := s.planEast()
		channel, viewer := s.vod("tv", 400, pastStart), s.vod("tv", 400, pastStart)
		channel.Group, viewer.Group = "news", "news"
		s.expectKept(false, east2, channel)
		s.expectKept(false, east2, viewer)

		s.expectKept(true, east1, s.vod("emergency", 200, pastStart))
		s.expectKept(true, west1, s.vod("tv", 200, pastStart))
		byLinks := s.vod("tv", 200, pastStart)
		byLinks.Path, byLinks.Links = "", []string{wayRound}
		s.expectKept(true, west1, byLinks)
		s.expectKept(true, east1, call.Request{Op: call.Atomic, Wait: 500 * time.Millisecond, Parts: []call.Request{s.vod("tv", 60, pastStart), s.vod("tv", 60, pastStart)}})

		s.ask(west1, call.Request{Op: call.Release, ID: s.expectKept(false, west1, s.vod("tv", 900, 30*time.Second)).ID})
		brief := s.expectKept(false, east2, s.vod("tv", 500, 30*time.Second))
		longer := call.Request{Op: call.Extend, ID: brief.ID, TTL: pastStart}
		s.expectKept(true, east2, longer)

		s.Machines[east1].Kill()
		s.Run(3 * time.Second)
		s.expectKept(true, west1, s.vod("tv", 200, pastStart))
		s.Start(east1)
		s.Run(3 * time.Second)
		s.expectKept(true, west1, s.vod("tv", 200, pastStart))
		s.expectKept(true, east1, s.vod("tv", 200, pastStart))
		s.expectKept(false, west1, s.vod("tv", 100, pastStart))
		s.order(placement.OutageOrder{Name: "EAST", End: true, From: from})
		s.Run(time.Second)
		s.expectKept(false, east2, longer)
	})
}

func TestARenewalGivesWayForAPlannedOutageOnlyToItsOwnClassAndThoseBeforeIt(t *testing.T) {
	scriptOn(t, threeClasses, 1, func(s *stage) {
		s.planEast()
		renewal := func(class string, mbps unit.Kbps) call.Request {
			return call.Request{Op: call.Extend, ID: s.expectKept(false, east2, s.vod(class, mbps, 10*time.Second)).ID, TTL: pastStart}
		}
		s.expectKept(false, west1, s.vod("tv", 900, pastStart))
		s.expectKept(true, east2, renewal("tv", 200))
		s.expectKept(false, east2, renewal("call", 600))
		s.expectKept(true, east2, renewal("call", 600))
		s.expectKept(false, east2, renewal("emergency", 600))
	})
}

func TestACutOffEdgeKeepsRoomOnlyUntilThePlannedStart(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return hubsWith("lease: 20s", "lease: 2m") }, 1, func(s *stage) {
		from := s.planEast()
		s.expectKept(false, west1, s.vod("tv", 950, pastStart))
		renewal := call.Request{Op: call.Extend, ID: s.expectKept(false, east1, s.vod("tv", 100, from.Sub(s.Time())-time.Second)).ID, TTL: pastStart}
		s.Isolate([]unit.NodeID{east1})
		s.Run(30 * time.Second)
		if a := s.ask(east1, renewal); a.Reason != call.CutOff {
			s.failf(check.WrongWay, "before the start, a renewal past it gets %+v", a)
		}
		s.Run(from.Sub(s.Time()) + time.Second)
		s.expectKept(false, east1, s.vod("tv", 100, time.Minute))
	})
}

// Every edge books what outlasts the start, as fast as it is answered, and all go on asking through the start.
func TestAPlannedOutageStrandsNothingAndWastesNoRoom(t *testing.T) {
	t.Parallel()
	for name, classes := range map[string]string{"plain": "{id: tv}", "limited": "{id: tv, up_to: 80%}"} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, func() *topology.Topology { return hubsWith("{id: tv}", classes) }, 2, func(s *stage) {
				s.planEast()
				var booked unit.Kbps
				ask := func(rounds int) {
					for i := range 4 * rounds {
						r := s.vod([]string{"tv", "tv", "call"}[i%3], unit.Kbps(3+i%5), pastStart)
						if s.ask(unit.NodeID(i%4), r).Outcome == call.OK {
							booked += r.Rate
						}
						s.Run(5 * time.Millisecond)
					}
				}
				ask(100)
				s.advance()
				ask(30)
				s.advance()
				excess := 0
				if booked > unit.Gbps { // Two edges may each book the last of the room before they hear of each other.
					excess = 1
				}
				if stranded := s.Node(east1).Edge().Stranded + s.Node(east2).Edge().Stranded; stranded > excess || booked < unit.Gbps*95/100 || booked >= unit.Gbps+7*unit.Mbps {
					s.failf(check.WrongWay, "%d kbps were booked, and %d reservations are stranded", booked, stranded)
				}
				if slices.ContainsFunc(s.Plan().Nodes[west1].Paths, func(p plan.Path) bool { return len(p.Ahead) > 0 }) {
					s.fatalf("the forecast has outlasted the moves")
				}
			})
		})
	}
}

func TestClassesMoveInTurnThoughOneEdgeIsSlow(t *testing.T) {
	t.Parallel()
	protected := func() *topology.Topology { return withProtection(threeClasses()) }
	for _, important := range []string{"emergency", "call"} {
		story := func(cut func(*stage)) func(*stage) {
			return func(s *stage) {
				for range 6 {
					s.expectKept(false, east1, s.vod("tv", 100, pastStart))
				}
				first := s.expectKept(false, east2, s.vod(important, 600, pastStart))
				s.Machines[east2].LagIn = 150 * time.Millisecond
				cut(s)
				if s.Run(5 * time.Second); !s.liesOnWayRound(east2, first) {
					s.failf(check.WrongWay, "a lesser class has taken the room")
				}
			}
		}
		t.Run(important+" by an outage", func(t *testing.T) {
			scriptOn(t, threeClasses, 2, story(func(s *stage) { s.order(placement.OutageOrder{Name: "EAST"}) }))
		})
		t.Run(important+" by protect", func(t *testing.T) {
			scriptOn(t, protected, 2, story(func(s *stage) {
				link, _ := placement.LinkNamed(s.Plan(), "EAST/east")
				s.SetLinkDown(link, true)
			}))
		})
	}
}

// withProtection takes the inventory away, and protects the east's paths by the way round.
func withProtection(net *topology.Topology) *topology.Topology {
	net.Inventory = nil
	link := func(name string) unit.LinkID {
		return unit.LinkID(slices.IndexFunc(net.Links, func(l topology.Link) bool { return l.ID == name }))
	}
	for _, e := range net.Edges[:2] {
		for i, p := range e.Paths {
			e.Paths[i].Protect = []unit.LinkID{link(wayRound), link("CROSS/east"), p.Links[len(p.Links)-1]}
		}
	}
	return net
}

// A silent edge is waited for only if the room that is kept for it leaves too little for the others' moves.
func TestASilentEdgeDelaysNoMoveByOverHalfASecond(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		silent bool
		class  string
		more   unit.Kbps
		limit  time.Duration
	}{
		"none is silent":     {false, "tv", 0, 150 * time.Millisecond},
		"all moves fit":      {true, "tv", 0, 150 * time.Millisecond},
		"not all of them do": {true, "call", 1200, 550 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, threeClasses, 2, func(s *stage) {
				last := s.expectKept(false, east1, s.vod(c.class, 30, pastStart))
				for range c.more / 100 {
					s.expectKept(false, east2, s.vod("tv", 100, pastStart))
				}
				s.expectKept(false, east2, s.vod("call", 30, pastStart))
				if s.expectKept(false, east2, s.vod("emergency", 30, pastStart)); c.silent {
					s.Isolate([]unit.NodeID{west2})
				}
				s.order(placement.OutageOrder{Name: "EAST"})
				s.within(c.limit, "a lesser class has moved", func() bool { return s.liesOnWayRound(east1, last) })
			})
		})
	}
}

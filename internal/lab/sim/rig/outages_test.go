package rig_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/routing"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// Three edges hang on the hub east, whose way round is through the link that a fourth uses anyway.
const (
	east1, east2, east3, westEdge unit.NodeID = 0, 1, 2, 3

	wayRound = "WEST/west"
	twoHubs  = `
max_ttl: 4h
classes: [{id: emergency}, {id: call}, {id: tv}]
nodes: [{id: e1, edge: true}, {id: e2, edge: true}, {id: e3, edge: true}, {id: w1, edge: true}, {id: east}, {id: west}, {id: head}]
stewards: [{id: s1}, {id: s2}, {id: s3}]
circuits:
  - {id: A1, ends: [e1, east], capacity: 10Gbps}
  - {id: A2, ends: [e2, east], capacity: 10Gbps}
  - {id: A3, ends: [e3, east], capacity: 10Gbps}
  - {id: A4, ends: [w1, west], capacity: 10Gbps}
  - {id: EAST, ends: [east, head], capacity: 1Gbps}
  - {id: WEST, ends: [west, head], capacity: 100Mbps}
  - {id: CROSS, ends: [east, west], capacity: 1Gbps}
services: [{id: vod, from: [head]}]
`
)

func withInventory() *topology.Topology { return routed(twoHubs) }

func routed(inventory string) *topology.Topology {
	net, err := routing.Parse("inventory", []byte(inventory))
	if err != nil {
		panic(err)
	}
	return net
}

func (s *stage) orderOutage(o placement.OutageOrder) {
	s.Commit(time.Second, s.propose, func() *plan.Plan { return s.Ordered(o) })
}

// planEast plans an outage of the circuit EAST in a minute.
func (s *stage) planEast() (from unit.Time) {
	from = s.Time().Add(time.Minute)
	s.orderOutage(placement.OutageOrder{Name: "EAST", From: from})
	s.Run(time.Second)
	return from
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
	return r
}

func (s *stage) liesOnWayRound(edge unit.NodeID, r call.Request) bool {
	return slices.Contains(s.get(edge, r.ID).Reservation.Links, wayRound)
}

func TestAPlannedOutageStrandsNothing(t *testing.T) {
	scriptOn(t, withInventory, 3, func(s *stage) {
		if kept := s.ExpectMaintenance("EAST", s.propose); kept == 0 {
			s.fatalf("the way round was never kept")
		}
	})
}

func TestRoomIsKeptOnlyFromWhatOutlastsThePlannedStart(t *testing.T) {
	scriptOn(t, withInventory, 2, func(s *stage) {
		s.expectKept(false, east1, s.vod("tv", 50, time.Hour))
		from := s.planEast()
		channel, viewer := s.vod("tv", 40, time.Hour), s.vod("tv", 40, time.Hour)
		channel.Group, viewer.Group = "news", "news"
		s.expectKept(false, east2, channel)
		s.expectKept(false, east2, viewer)

		s.expectKept(true, east3, s.vod("emergency", 20, time.Hour))
		s.expectKept(true, westEdge, s.vod("tv", 20, time.Hour))
		byLinks := s.vod("tv", 20, time.Hour)
		byLinks.Path, byLinks.Links = "", []string{wayRound}
		s.expectKept(true, westEdge, byLinks)
		s.expectKept(true, east3, call.Request{Op: call.Atomic, Wait: 500 * time.Millisecond, Parts: []call.Request{s.vod("tv", 6, time.Hour), s.vod("tv", 6, time.Hour)}})

		s.ask(westEdge, call.Request{Op: call.Release, ID: s.expectKept(false, westEdge, s.vod("tv", 90, 30*time.Second)).ID})
		brief := s.expectKept(false, east3, s.vod("tv", 500, 30*time.Second))
		longer := call.Request{Op: call.Extend, ID: brief.ID, TTL: time.Hour}
		s.expectKept(true, east3, longer)

		s.Machines[east1].Kill()
		s.Start(east1)
		s.Run(5 * time.Second)
		s.expectKept(true, westEdge, s.vod("tv", 20, time.Hour))
		s.orderOutage(placement.OutageOrder{Name: "EAST", End: true, From: from})
		s.Run(time.Second)
		s.expectKept(false, east3, longer)
	})
}

func TestARenewalOfTheFirstClassIsNotRefusedForAPlannedOutage(t *testing.T) {
	scriptOn(t, withInventory, 1, func(s *stage) {
		s.planEast()
		film := s.expectKept(false, east1, s.vod("tv", 90, time.Hour))
		urgent := s.expectKept(false, east2, s.vod("emergency", 60, 10*time.Second))
		s.expectKept(false, east2, call.Request{Op: call.Extend, ID: urgent.ID, TTL: time.Hour})
		s.ask(east1, call.Request{Op: call.Release, ID: film.ID})
		s.Run(time.Second)
		s.expectKept(true, east1, s.vod("tv", 50, time.Hour))
	})
}

func TestClassesMoveInTurnThoughOneEdgeIsSlow(t *testing.T) {
	t.Parallel()
	for _, important := range []string{"emergency", "call"} {
		t.Run(important, func(t *testing.T) {
			scriptOn(t, withInventory, 2, func(s *stage) {
				s.expectKept(false, east1, s.vod("tv", 60, time.Hour))
				first := s.expectKept(false, east2, s.vod(important, 60, time.Hour))
				s.Machines[east2].LagIn = 250 * time.Millisecond
				s.orderOutage(placement.OutageOrder{Name: "EAST"})
				if s.Run(5 * time.Second); !s.liesOnWayRound(east2, first) {
					s.failf(check.WrongWay, "a lesser class has taken the room")
				}
			})
		})
	}
}

func TestASilentEdgeDelaysNoMoveByOverHalfASecond(t *testing.T) {
	t.Parallel()
	for silent, limit := range map[bool]time.Duration{false: 150 * time.Millisecond, true: 550 * time.Millisecond} {
		t.Run(fmt.Sprint("silent ", silent), func(t *testing.T) {
			scriptOn(t, withInventory, 2, func(s *stage) {
				film := s.expectKept(false, east1, s.vod("tv", 30, time.Hour))
				s.expectKept(false, east2, s.vod("call", 30, time.Hour))
				if s.expectKept(false, east3, s.vod("emergency", 30, time.Hour)); silent {
					s.Isolate([]unit.NodeID{east3})
				}
				s.propose(s.Ordered(placement.OutageOrder{Name: "EAST"}))
				s.within(limit, "the last class has moved", func() bool { return s.liesOnWayRound(east1, film) })
			})
		})
	}
}

func TestALinkThatSomethingIsStrandedForTakesNothingNewOfItsClassOrALesser(t *testing.T) {
	t.Parallel()
	classes := []string{"emergency", "call", "tv"}
	for rank, class := range classes {
		t.Run(class, func(t *testing.T) {
			scriptOn(t, withInventory, 2, func(s *stage) {
				native := s.expectKept(false, westEdge, s.vod("emergency", 50, time.Hour))
				large := s.expectKept(false, east1, s.vod(class, 60, time.Hour))
				s.orderOutage(placement.OutageOrder{Name: "EAST"})
				s.Run(500 * time.Millisecond)
				for other, name := range classes {
					for _, edge := range []unit.NodeID{east1, east2, westEdge} {
						s.expectKept(other >= rank, edge, s.vod(name, 1, time.Hour))
					}
				}
				s.expectKept(false, westEdge, call.Request{Op: call.Extend, ID: native.ID, TTL: 2 * time.Hour})
				s.ask(westEdge, call.Request{Op: call.Release, ID: native.ID})
				s.within(2*time.Second, "it moves", func() bool { return s.liesOnWayRound(east1, large) })
				s.Run(200 * time.Millisecond)
				s.expectKept(false, east2, s.vod("tv", 1, time.Hour))
			})
		})
	}
}

// expectNothingKept asks for a little of an empty link, for as long as a plan may take to spread.
func (s *stage) expectNothingKept(edge unit.NodeID) {
	for range 10 {
		r := s.vod("tv", 1, time.Hour)
		r.Wait = 20 * time.Millisecond
		if a := s.ask(edge, r); a.Reason == call.Kept {
			s.failf(check.WrongWay, "an empty link is kept: %+v", a)
		}
		s.Run(10 * time.Millisecond)
	}
}

func TestAForecastIsNotFullBecauseItsNumberWasARemovedLinks(t *testing.T) {
	scriptOn(t, withInventory, 2, func(s *stage) {
		s.orderOutage(placement.OutageOrder{Name: "EAST", End: true, From: s.planEast()})
		s.orderOutage(placement.OutageOrder{Name: "A3", Until: s.Time().Add(5 * time.Second)})
		s.Run(10 * time.Second)
		s.Commit(time.Second, s.propose, s.Scheduled)
		s.Run(time.Second)

		next := s.Ordered(placement.OutageOrder{Name: "EAST", From: s.Time().Add(time.Minute)})
		if len(next.Links) > len(s.Plan().Links) {
			s.fatalf("the forecasts have new numbers")
		}
		s.Machines[east1].Do(func() { s.Node(east1).Receive(s.Plan().Hosts()[0], &wire.NewPlan{Plan: next}) })
		s.expectNothingKept(east1)
		s.propose(next)
		s.expectKept(false, east1, s.vod("tv", 90, time.Hour))
	})
}

func TestAForecastThatHasEndedKeepsNoRoomAtAnEdgeThatHearsLate(t *testing.T) {
	scriptOn(t, withInventory, 2, func(s *stage) {
		from := s.planEast()
		s.expectKept(false, east1, s.vod("tv", 1, time.Hour))
		s.Net.Blocked = func(_, to unit.NodeID, sent wire.Message) bool { return to == east1 && is[*wire.NewPlan](sent) }
		s.orderOutage(placement.OutageOrder{Name: "EAST", End: true, From: from})
		s.expectNothingKept(east1)
	})
}

// Each of the four edges keeps 500 kbps of the way round ready for the classes before television.
func TestAMoveFitsWithTheHelpOfItsEdgesStandby(t *testing.T) {
	limited := func() *topology.Topology {
		return routed(strings.Replace(twoHubs, "{id: tv}", "{id: tv, up_to: 50%}", 1))
	}
	scriptOn(t, limited, 2, func(s *stage) {
		s.expectKept(false, westEdge, s.vod("call", 90, time.Hour))
		last := s.vod("call", 9, time.Hour)
		last.Rate -= 100
		s.expectKept(false, east1, last)
		s.orderOutage(placement.OutageOrder{Name: "EAST"})
		s.within(2*time.Second, "it moves", func() bool { return s.liesOnWayRound(east1, last) })
	})
}

func TestEdgesSendEachOtherNoRerouteThatTheyWouldNotBelieve(t *testing.T) {
	scriptOn(t, withInventory, 2, func(s *stage) {
		s.Run(time.Second)
		s.Net.Blocked = func(from, to unit.NodeID, sent wire.Message) bool {
			if from == east1 && is[*wire.NewPlan](sent) {
				s.t.Errorf("it was sent to n%d", to)
			}
			return to != east1 && to <= westEdge && is[*wire.NewPlan](sent) || to == east1 && from <= westEdge && is[*wire.Ping](sent)
		}
		s.orderOutage(placement.OutageOrder{Name: "EAST"})
		s.within(time.Second, "one edge has the plan", func() bool { return s.Node(east1).Plan().Rank() == s.Plan().Rank() })
		s.Run(100 * time.Millisecond)
	})
}

package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// In these stories steady demand must be admitted, on a link that has room and is not thin.

const (
	filmRate      = 25 * unit.Mbps
	demandSettles = 20 * time.Second
	demandLasts   = 28 * time.Second
)

// regulars counts the rejections of viewers who come once demand has settled.
type regulars struct {
	*stage
	began    time.Duration
	rejected int
}

// watch has one viewer come, try once more if it is rejected, and leave so long after it came.
func (v *regulars) watch(edge unit.NodeID, rate unit.Kbps, ttl, stays time.Duration) {
	r := v.request("out", rate, ttl)
	v.Ask(edge, r, func(a *call.Answer) {
		if a.Outcome == call.OK {
			return
		}
		if v.Now() > v.began+demandSettles {
			v.rejected++
		}
		v.After(100*tick, func() { v.Ask(edge, r, nil) })
	})
	v.After(stays, func() { v.Ask(edge, call.Request{Op: call.Release, ID: r.ID}, nil) })
}

// repeat plays a round of demand again and again, and ends the story in a breach if a viewer was rejected.
func (s *stage) repeat(every time.Duration, round func(v *regulars)) {
	v := &regulars{stage: s, began: s.Now()}
	for ; s.Now() < v.began+demandLasts; s.Run(every) {
		round(v)
	}
	s.promise(v.rejected == 0, refused, fmt.Sprint(v.rejected, " steady requests are rejected"))
}

func ownUplink() *topology.Topology {
	net := withOneMachine()
	net.Edges, net.Links[core].Capacity = net.Edges[:1], 100*unit.Mbps
	return net
}

// The third viewer's rise must not hide the fourth's, which is as large. In the control the third one stays.
func TestAnOwnUplinkAdmitsBothOfTwoViewersWhoComeAndGo(t *testing.T) {
	const rate = 15 * unit.Mbps
	keptEitherWay(t, ownUplink, func(s *stage, both bool) {
		standing := 3
		if both {
			standing = 2
		}
		for range standing {
			s.obtain(time.Second, "an admit", holder, s.request("out", rate, time.Hour))
		}
		s.repeat(2*time.Second, func(v *regulars) {
			if both {
				v.watch(holder, rate, time.Minute, 1500*tick)
			}
			s.After(500*tick, func() { v.watch(holder, rate, time.Minute, time.Second) })
		})
	})
}

func TestWithAShortTTLAnEmptyUplinkAdmitsEveryLargeFilm(t *testing.T) {
	keptEitherWay(t, ownUplink, func(s *stage, short bool) {
		if short {
			s.changeAnyway(func(net *topology.Topology) { net.ShortTTL = time.Minute })
		}
		s.repeat(3*time.Second, func(v *regulars) { v.watch(holder, filmRate, time.Hour, time.Second) })
	})
}

// withEvent has twice so many edges on the core. The first half also have the path "event", over the core and a small link.
func withEvent(wide unit.Kbps, crowded int, places unit.Kbps) func() *topology.Topology {
	return func() *topology.Topology {
		net := withOneMachine()
		net.Edges, net.Links = nil, []topology.Link{{ID: "core", Capacity: wide}, {ID: "small", Capacity: places * filmRate}}
		for i := range 2 * crowded {
			paths := []topology.Path{{Name: "event", Links: []unit.LinkID{core, 1}}, {Name: "out", Links: []unit.LinkID{core}}}
			net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprintf("edge-%02d", i), Paths: paths[i/crowded:]})
		}
		return net
	}
}

// seat admits viewers who stay, at the first so many edges in turn.
func (s *stage) seat(count, edges int) {
	for i := range count {
		r := s.request("out", filmRate, time.Hour)
		if !s.Await(time.Second, tick, func() bool { return s.ask(unit.NodeID(i%edges), r).Outcome == call.OK }) {
			s.fatalf("%+v is not admitted", r)
		}
	}
}

// Three edges have a crowd for an event behind a small link, and three have one viewer each on the core alone.
// In the control long sessions fill the small link, so that the crowd is told LINK_FULL.
func TestACrowdAtASmallLinkStarvesNoOtherEdgeOfAWideOne(t *testing.T) {
	const crowded, places = 3, 10
	keptEitherWay(t, withEvent(6*unit.Gbps, crowded, places), func(s *stage, brief bool) {
		s.seat(210, 2*crowded)
		if !brief {
			s.obtain(time.Second, "the small link is full", holder, s.request("event", places*filmRate, time.Hour))
		}
		s.repeat(time.Second, func(v *regulars) {
			for i := range 700 {
				edge, r := unit.NodeID(i%crowded), s.request("event", filmRate, time.Minute)
				s.After(world.Span{Max: time.Second}.Draw(s.Rand), func() {
					s.Ask(edge, r, func(a *call.Answer) {
						if a.Outcome == call.OK {
							s.After(world.Span{Max: 600 * tick}.Draw(s.Rand), func() { s.Ask(edge, call.Request{Op: call.Release, ID: r.ID}, nil) })
						}
					})
				})
			}
			for edge := range unit.NodeID(crowded) {
				v.watch(crowded+edge, filmRate, time.Minute, 500*tick)
			}
		})
	})
}

// Six edges have a crowd for an event whose small link is full, and six have one viewer each on the core alone.
// In the control the crowd gives no hints.
func TestHintsForAFullPathStarveNoOtherEdge(t *testing.T) {
	const crowded, places = 6, 20
	keptEitherWay(t, withEvent(12*unit.Gbps, crowded, places), func(s *stage, hints bool) {
		s.seat(358, 2*crowded)
		s.obtain(time.Second, "the small link is full", holder, s.request("event", places*filmRate, time.Hour))
		s.repeat(time.Second, func(v *regulars) {
			for i := range 300 {
				edge, r := unit.NodeID(i%crowded), s.request("event", filmRate, time.Minute)
				s.After(world.Span{Max: time.Second}.Draw(s.Rand), func() {
					if hints {
						s.Hint(s.Machines[edge], r)
					}
					s.After(world.Span{Min: 50 * tick, Max: 900 * tick}.Draw(s.Rand), func() { s.Ask(edge, r, nil) })
				})
			}
			for edge := range unit.NodeID(crowded) {
				v.watch(crowded+edge, filmRate, time.Minute, 500*tick)
			}
		})
	})
}

// Each film lasts until just before the next, by when its rise in long use has been forgotten.
func TestWithAShortTTLAnUplinkLearnsALargeFilmThatComesSeldom(t *testing.T) {
	scriptOn(t, ownUplink, 1, func(s *stage) {
		s.changeAnyway(func(net *topology.Topology) { net.ShortTTL = time.Minute })
		v := &regulars{stage: s, began: s.Now() + 5*time.Minute}
		for range 12 {
			v.watch(holder, filmRate, time.Hour, 39*time.Second)
			s.Run(40 * time.Second)
		}
		s.promise(v.rejected == 0, refused, fmt.Sprint(v.rejected, " films are rejected"))
	})
}

// untrustedCore has so many edges on one link.
func untrustedCore(edges int, capacity unit.Kbps) func() *topology.Topology {
	return func() *topology.Topology {
		net := withEvent(capacity, edges, 1)()
		net.Edges, net.TrustDisk = net.Edges[edges:], plan.TrustNever
		return net
	}
}

// breakAll has every edge break, and returns once each has restored so many reservations.
func (s *stage) breakAll(live ...int) {
	for edge := range live {
		s.Machines[edge].PowerOff()
	}
	for edge := range live {
		s.Start(unit.NodeID(edge))
	}
	for i, count := range live {
		edge := unit.NodeID(i)
		s.within(10*time.Second, "the sessions are restored", func() bool { return s.ready(edge)() && s.Check.Edge(edge).Live == count })
	}
}

func (s *stage) sessionsAt(edge unit.NodeID, count int, rate unit.Kbps) *sessions {
	open := &sessions{stage: s, edge: edge}
	for range count {
		r := s.request("out", rate, time.Hour)
		s.obtain(time.Second, "an admit", edge, r)
		open.ids = append(open.ids, r.ID)
	}
	return open
}

// zap has one session after another end and come back, at about one a second for each of some edges.
func (s *stage) zap(lasting time.Duration, all ...*sessions) {
	for end := s.Now() + lasting; s.Now() < end; s.Run(world.Span{Max: 2 * time.Second / time.Duration(len(all))}.Draw(s.Rand)) {
		open, r := all[s.Rand.IntN(len(all))], s.request("out", filmRate, time.Hour)
		s.ask(open.edge, call.Request{Op: call.Release, ID: open.ids[0]})
		s.obtain(time.Second, "an admit", open.edge, r)
		open.ids = append(open.ids[1:], r.ID)
	}
}

func TestASessionOutlastsManyPowerCutsOnAnAlmostEmptySharedLink(t *testing.T) {
	scriptOn(t, untrustedCore(5, 10*unit.Gbps), 1, func(s *stage) {
		open := s.sessionsAt(0, 1, 8*unit.Mbps)
		for range 12 {
			s.Run(4 * time.Second)
			s.breakAll(1, 0, 0, 0, 0)
			open.renewAll()
		}
	})
}

func TestFourViewersWhoChangeChannelRenewAfterAPowerLossOnTheirUplink(t *testing.T) {
	scriptOn(t, untrustedCore(1, 250*unit.Mbps), 2, func(s *stage) {
		open := s.sessionsAt(0, 4, filmRate)
		s.Run(time.Second)
		for _, id := range open.ids[:2] {
			s.ask(0, call.Request{Op: call.Release, ID: id})
		}
		open.ids = append(open.ids[2:], s.sessionsAt(0, 2, filmRate).ids...)
		s.zap(10*time.Second, open)
		s.breakAll(4)
		open.renewAll()
	})
}

// The link is 40% full. In the control it is ten times as wide, and has ten times as many sessions.
func TestKnownIssueSlackForOrdinaryRequestsTakesTheRoomToRenewOnASmallLink(t *testing.T) {
	const edges = 8
	knownBreach(t, untrustedCore(edges, 20*unit.Gbps), refused, func(s *stage, small bool) {
		each := 40
		if small {
			each = 4
			s.changeAnyway(func(net *topology.Topology) { net.Links[core].Capacity = 2 * unit.Gbps })
		}
		var all []*sessions
		for edge := range unit.NodeID(edges) {
			all = append(all, s.sessionsAt(edge, each, filmRate))
		}
		s.zap(15*time.Second, all...)
		s.breakAll(slices.Repeat([]int{each}, edges)...)
		for _, open := range all {
			s.promise(open.renew() == 0, refused, "a session cannot renew")
		}
	})
}

// In the control there is no crowd.
func TestKnownIssueBesideACrowdAQuietEdgeIsReadyForOnlyOneRequest(t *testing.T) {
	const crowded = 3
	knownBreach(t, withEvent(6*unit.Gbps, crowded, 10), refused, func(s *stage, crowd bool) {
		s.seat(204, 2*crowded)
		s.repeat(time.Second, func(v *regulars) {
			for i := 0; crowd && i < 400; i++ {
				edge, r := unit.NodeID(i%crowded), s.request("event", filmRate, time.Minute)
				s.After(world.Span{Max: time.Second}.Draw(s.Rand), func() {
					s.Hint(s.Machines[edge], r)
					s.After(world.Span{Min: 50 * tick, Max: 900 * tick}.Draw(s.Rand), func() {
						s.Ask(edge, r, nil)
						s.After(100*tick, func() { s.Ask(edge, call.Request{Op: call.Release, ID: r.ID}, nil) })
					})
				})
			}
			for i := range unit.NodeID(2 * crowded) {
				v.watch(crowded+i/2, filmRate, time.Minute, 500*tick)
			}
		})
	})
}

// In the control the power fails only once.
func TestKnownIssueManyPowerCutsFenceAllOfAnIdleSharedLink(t *testing.T) {
	knownBreach(t, untrustedCore(5, 10*unit.Gbps), refused, func(s *stage, many bool) {
		for cuts := 0; cuts == 0 || many && cuts < 8; cuts++ {
			s.Run(4 * time.Second)
			s.breakAll(0, 0, 0, 0, 0)
		}
		s.Run(time.Second)
		s.promise(s.admitsSoon(0, s.request("out", filmRate, time.Minute)), refused, "an empty link is full")
	})
}

package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
)

func TestAClassLimitOfZeroDrainsAsAnyOther(t *testing.T) {
	keptEitherWay(t, ranked, func(s *stage, zero bool) {
		limit := plan.Whole / 100
		if zero {
			limit = 0
		}
		film := s.admitted(0, "tv", unit.Gbps, "core")
		s.edit(func(net *topology.Topology) {
			net.Links[core].UpTo = []plan.Class{{Name: "tv", UpTo: limit}}
		})
		s.Run(5 * time.Second)
		s.promise(!s.renewsInASecond(0, film), check.WrongWay, "a session over its class's limit is renewed")
	})
}

func TestNobodyGivesWayOnceTheCapacityIsRestoredEvenIfTheStewardIsAway(t *testing.T) {
	withMachine := func() *topology.Topology {
		net := ranked()
		net.Stewards = []topology.Edge{{ID: "machine"}}
		return net
	}
	keptEitherWay(t, withMachine, func(s *stage, cut bool) {
		film := s.admitted(0, "tv", 8*unit.Gbps, "core")
		if s.lowerCore(2 * unit.Gbps); s.renewsInASecond(0, film) {
			s.t.Error("it does not give way")
		}
		if cut {
			s.sever([]unit.NodeID{0}, []unit.NodeID{s.leaderOf(core)})
		}
		s.lowerCore(capacity)
		s.within(20*time.Second, "the edge has the change", func() bool { return s.Node(0).Plan().Version == s.Plan().Version })
		s.promise(s.renewsInASecond(0, film), refused, "it is refused on a link that has room")
	})
}

// The new class takes the calls' place in the list, and the calls take television's.
func TestAClassThatIsInsertedWhileALinkDrainsEndsNoCall(t *testing.T) {
	scriptOn(t, ranked, 4, func(s *stage) {
		var calls []*rig.Session
		var films []call.Request
		for edge := range unit.NodeID(6) {
			calls = append(calls, s.sessions(1, "calls", "out", 500*unit.Mbps, edge)...)
			films = append(films, s.admitted(edge, "tv", unit.Gbps, "core"))
		}
		s.lowerCore(3 * unit.Gbps)
		s.Run(2 * time.Second)
		s.propose(s.edited(func(net *topology.Topology) {
			net.Classes = slices.Insert(slices.Clone(net.Classes), 1, plan.Class{Name: "business", UpTo: plan.Whole})
		}))
		for range 1500 {
			for _, c := range calls {
				s.Ask(c.Edge, call.Request{Op: call.Extend, ID: c.ID, TTL: sessionTTL}, func(a *call.Answer) {
					s.promise(a.Reason != call.LinkFull, refused, "a call has to give way")
				})
			}
			s.Run(time.Millisecond)
		}
		for edge, film := range films {
			s.promise(!s.renewsInASecond(unit.NodeID(edge), film), check.WrongWay, "television no longer gives way")
		}
	})
}

// Only 900 Mbps of television can ever move to the way round.
func TestNoRoomIsKeptAheadBeyondALesserClasssLimit(t *testing.T) {
	limited := func() *topology.Topology {
		return hubsWith("[{id: call}, {id: tv}]", "[{id: emergency}, {id: call, up_to: 98%}, {id: tv, up_to: 90%}]")
	}
	scriptOn(t, limited, 2, func(s *stage) {
		s.expectKept(false, east1, s.vod("tv", 600, pastStart))
		s.expectKept(false, west1, s.vod("tv", 600, pastStart))
		s.planEast()
		s.expectKept(true, west1, s.vod("tv", 1, pastStart))
		s.expectKept(true, west1, s.vod("call", 90, pastStart))
		s.expectKept(false, west1, s.vod("call", 60, pastStart))
		s.expectKept(false, west1, s.vod("emergency", 20, pastStart))
		s.expectKept(true, west1, s.vod("emergency", 30, pastStart))
	})
}

// The calls' halves lie scattered over the book, in the slots of reservations that have ended.
func TestTheTwoDirectionsOfACallMoveTogether(t *testing.T) {
	twoWays := func() *topology.Topology {
		net := ranked()
		net.Links = []topology.Link{{ID: "down", Capacity: capacity}, {ID: "up", Capacity: capacity}, {ID: "other-down", Capacity: 3 * unit.Gbps}, {ID: "other-up", Capacity: 3 * unit.Gbps}}
		for i := range net.Edges {
			net.Edges[i].Paths = []topology.Path{{Name: "down", Links: []unit.LinkID{0}}, {Name: "up", Links: []unit.LinkID{1}}}
		}
		return net
	}
	const count, rate = 6000, unit.Mbps
	scriptOn(t, twoWays, 1, func(s *stage) {
		var earlier []call.Request
		for range 2 * count {
			earlier = append(earlier, s.admitted(0, "tv", 1, "down"))
		}
		for _, i := range s.Rand.Perm(len(earlier)) {
			s.ask(0, call.Request{Op: call.Release, ID: earlier[i].ID})
		}
		s.Run(2 * time.Minute)
		var calls [][2]call.Request
		for range count {
			both := [2]call.Request{s.request("down", rate, time.Hour/2), s.request("up", rate, time.Hour/2)}
			for _, half := range both {
				s.obtain(time.Second, "half a call", 0, half)
			}
			calls = append(calls, both)
		}
		s.edit(func(net *topology.Topology) {
			net.Edges[0].Paths = []topology.Path{{Name: "down", Links: []unit.LinkID{2}}, {Name: "up", Links: []unit.LinkID{3}}}
		})
		s.Run(3 * time.Second)
		whole := 0
		for _, c := range calls {
			if !s.get(0, c[0].ID).Reservation.Stranded && !s.get(0, c[1].ID).Reservation.Stranded {
				whole++
			}
		}
		if fit := int(3 * unit.Gbps / rate); whole != fit {
			s.failf(check.WrongWay, "%d calls have moved whole, and %d fit", whole, fit)
		}
	})
}

// The detour has room for one call, and its two directions have different stewards. In the control both hear the same edge first.
func TestKnownIssueTwoStewardsGiveTheDirectionsOfADetourToDifferentEdges(t *testing.T) {
	const otherDown, otherUp unit.LinkID = 2, 3
	twoWays := func() *topology.Topology {
		net := ranked()
		net.Links = []topology.Link{{ID: "down", Capacity: capacity}, {ID: "up", Capacity: capacity}, {ID: "other-down", Capacity: unit.Gbps}, {ID: "other-up", Capacity: unit.Gbps}}
		for i := range net.Edges {
			net.Edges[i].Paths = []topology.Path{{Name: "down", Links: []unit.LinkID{0}}, {Name: "up", Links: []unit.LinkID{1}}}
		}
		net.Edges[0].Paths = append(net.Edges[0].Paths, topology.Path{Name: "tv", Links: []unit.LinkID{otherDown}})
		return net
	}
	knownBreach(t, twoWays, check.WrongWay, func(s *stage, crossed bool) {
		edges, calls := s.Others(0, s.leaderOf(otherDown), s.leaderOf(otherUp))[:2], map[unit.NodeID][]call.Request{}
		for _, edge := range edges {
			for _, path := range []string{"down", "up"} {
				calls[edge] = append(calls[edge], s.request(path, 800*unit.Mbps, time.Minute))
				s.obtain(time.Second, "half a call", edge, calls[edge][len(calls[edge])-1])
			}
		}
		late := map[unit.NodeID]unit.NodeID{s.leaderOf(otherDown): edges[0], s.leaderOf(otherUp): edges[0]}
		if crossed {
			late[s.leaderOf(otherUp)] = edges[1]
		}
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			edge, has := late[to]
			return has && from == edge && slices.ContainsFunc(wire.Parts(m), func(part wire.Message) bool { _, is := part.(*wire.Report); return is })
		}
		s.propose(s.edited(func(net *topology.Topology) {
			for _, edge := range edges {
				net.Edges[edge].Paths = []topology.Path{{Name: "down", Links: []unit.LinkID{otherDown}}, {Name: "up", Links: []unit.LinkID{otherUp}}}
			}
		}))
		s.Run(300 * time.Millisecond)
		s.Net.Blocked = nil
		s.Run(3 * time.Second)
		whole := func(edge unit.NodeID) bool {
			return !slices.ContainsFunc(calls[edge], func(r call.Request) bool { return s.get(edge, r.ID).Reservation.Stranded })
		}
		s.promise(slices.ContainsFunc(edges, whole), check.WrongWay, "no call has moved whole")
	})
}

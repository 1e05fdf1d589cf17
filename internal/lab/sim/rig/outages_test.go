package rig_test

import (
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
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// The east's edges take the circuit EAST, and without it WEST, which the west's always take. Its last resort is LAST.
func twoHubs() *topology.Topology { return hubsWith() }

// hubsWith takes pairs of a text and its replacement.
func hubsWith(edits ...string) *topology.Topology {
	net, err := routing.Parse("inventory", []byte(strings.NewReplacer(edits...).Replace(`
max_ttl: 2m
lease: 20s
classes: [{id: call}, {id: tv}]
nodes:
  - {id: e1, edge: true, region: east}
  - {id: e2, edge: true, region: east}
  - {id: w1, edge: true, region: west}
  - {id: w2, edge: true, region: west}
  - {id: east}
  - {id: west}
  - {id: head}
stewards: [{id: s1, region: a}, {id: s2, region: b}, {id: s3, region: c}]
circuits:
  - {id: E1, ends: [e1, east], capacity: 10Gbps}
  - {id: E2, ends: [e2, east], capacity: 10Gbps}
  - {id: W1, ends: [w1, west], capacity: 10Gbps}
  - {id: W2, ends: [w2, west], capacity: 10Gbps}
  - {id: EAST, ends: [east, head], capacity: 1Gbps}
  - {id: WEST, ends: [west, head], capacity: 1Gbps}
  - {id: CROSS, ends: [east, west], capacity: 10Gbps}
  - {id: LAST, ends: [east, head], capacity: 1Gbps, metric: 10}
services: [{id: vod, from: [head]}, {id: live, from: [head]}]
`)))
	if err != nil {
		panic(err)
	}
	return net
}

const (
	silentEast, liveEast, liveWest unit.NodeID = 0, 1, 2

	silentUse = 400 * unit.Mbps
)

func (s *stage) orderOutage(name string, end bool) {
	s.t.Helper()
	next, refused, err := placement.OrderOutages(s.Plan(), []placement.OutageOrder{{Name: name, End: end}}, "noc", s.Time())
	if err != nil || len(refused) > 0 {
		s.fatalf("%v %v", err, refused)
	}
	s.enact(s.Rerouted(next))
	s.reread()
	s.Run(200 * time.Millisecond)
}

// reread does what the node that has committed a reroute does next.
func (s *stage) reread() {
	s.Run(300 * time.Millisecond)
	if next := s.Reread(); next != nil {
		s.enact(next)
	}
}

func (s *stage) settleDetours() {
	if next := placement.SettleDetours(s.Plan(), s.LeadersBooks()); next != s.Plan() {
		s.enact(s.Unsigned(next))
		s.reread()
		s.Run(700 * time.Millisecond)
	}
}

// roomAt books all that an edge can get, releases it again, and returns how much that was.
func (s *stage) roomAt(edge unit.NodeID) (room unit.Kbps) {
	var ids []string
	for {
		r := s.request("vod", 10*unit.Mbps, time.Minute)
		if r.Wait = 500 * time.Millisecond; s.ask(edge, r).Outcome != call.OK {
			break
		}
		ids, room = append(ids, r.ID), room+r.Rate
	}
	for _, id := range ids {
		s.ask(edge, call.Request{Op: call.Release, ID: id})
	}
	return room
}

// expectRoom demands that an edge can book all but the last twentieth of what is left of a link, and no more than that.
func (s *stage) expectRoom(edge unit.NodeID, left unit.Kbps, when string) {
	s.t.Helper()
	switch room := s.roomAt(edge); {
	case room > left:
		s.failf(check.Overbooked, "%s, n%d books %d kbps where %d are left", when, edge, room, left)
	case room < left-unit.Gbps/20:
		s.failf(check.Stuck, "%s, n%d books only %d kbps where %d are left", when, edge, room, left)
	}
}

// silenceAndCut returns what the link WEST has left beside all that the silent edge may send over it.
func (s *stage) silenceAndCut(silence func()) (left unit.Kbps) {
	for _, path := range []string{"vod", "live"} {
		s.obtain(time.Second, "a film", silentEast, s.request(path, silentUse/2, 2*time.Minute))
	}
	s.Run(time.Second)
	silence()
	s.Run(100 * time.Millisecond) // No steward has missed it yet.
	left = s.leftBesideTheSilentEdge()
	s.orderOutage("EAST", false)
	return left
}

func (s *stage) leftBesideTheSilentEdge() (left unit.Kbps) {
	east, _ := placement.LinkNamed(s.Plan(), "EAST/east")
	left = unit.Gbps
	for _, l := range s.LeadersBooks()[s.Plan().Links[east].Steward].Links {
		for _, h := range l.Holders {
			if l.Link == east && h.Node == silentEast {
				left -= h.Quota
			}
		}
	}
	return left
}

func TestASilentEdgesTrafficIsCountedOnItsNewLinksUntilItIsBack(t *testing.T) {
	scriptOn(t, twoHubs, 2, func(s *stage) {
		var heal func()
		left := s.silenceAndCut(func() { heal = s.Isolate([]unit.NodeID{silentEast}) })
		s.expectRoom(liveWest, left, "after the cut")

		s.settleDetours()
		west, _ := placement.LinkNamed(s.Plan(), "WEST/west")
		s.crashFor(2*time.Second, s.leaderOf(west))
		s.Run(3 * time.Second)
		s.expectRoom(liveEast, left, "under another leader")

		s.orderOutage("CROSS", false)
		s.expectRoom(liveEast, left, "on the last resort")
		s.expectRoom(liveWest, unit.Gbps, "once the east has left the west's link")

		heal()
		s.within(5*time.Second, "the edge moves its films", func() bool {
			v := s.Check.View(s.Machines[silentEast])
			return v.Plan == s.Plan().Version && v.Stranded == 0
		})
		s.Run(time.Second)
		s.expectRoom(liveEast, unit.Gbps-silentUse, "once the edge is back")
		if s.settleDetours(); len(s.Plan().Detours) > 0 {
			s.fatalf("the plan still has %+v", s.Plan().Detours)
		}
	})
}

func TestADeadEdgesDetourEndsWithItsQuota(t *testing.T) {
	for name, end := range map[string]func(s *stage){
		"at its horizon": func(s *stage) { s.Run(2*time.Minute + 25*time.Second) },
		"by an operator's word": func(s *stage) {
			s.Run(10 * time.Second)
			s.Forfeit(silentEast, func() {})
			s.Run(time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, twoHubs, 1, func(s *stage) {
				s.expectRoom(liveWest, s.silenceAndCut(s.Machines[silentEast].PowerOff), "after the cut")
				end(s)
				s.settleDetours()
				s.expectRoom(liveWest, unit.Gbps, "at the end")
			})
		})
	}
}

func TestARerouteThatCannotReadTheOldBooksKeepsAllThatThePathCouldCarry(t *testing.T) {
	scriptOn(t, twoHubs, 2, func(s *stage) {
		s.obtain(time.Second, "a film", silentEast, s.request("vod", silentUse, 2*time.Minute))
		s.Run(time.Second)
		s.Machines[silentEast].PowerOff()
		next, _, err := placement.OrderOutages(s.Plan(), []placement.OutageOrder{{Name: "EAST"}}, "noc", s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		placement.CopyCharges(s.Plan(), next, make(placement.Books, len(next.Stewards)))
		s.enact(s.Unsigned(next))
		s.Run(time.Second)
		s.expectRoom(liveWest, 0, "while nobody knows what the dead edge holds")
		s.settleDetours()
		s.expectRoom(liveWest, s.leftBesideTheSilentEdge(), "once the books have been read")
	})
}

func TestClocksThatAreAllSteppedAheadEndNoDetour(t *testing.T) {
	scriptOn(t, twoHubs, 1, func(s *stage) {
		left := s.silenceAndCut(s.Machines[silentEast].PowerOff)
		for _, m := range s.Machines {
			m.Clock.Step = 2 * time.Hour
		}
		s.Run(30 * time.Second)
		s.settleDetours()
		west, _ := placement.LinkNamed(s.Plan(), "WEST/west")
		links := s.LeadersBooks()[s.Plan().Links[west].Steward].Links
		if kept := links[slices.IndexFunc(links, func(l view.Link) bool { return l.Link == west })].Detoured; kept != unit.Gbps-left {
			s.failf(check.Overbooked, "half a minute after the cut, %d kbps are kept for the dead edge's %d", kept, unit.Gbps-left)
		}
	})
}

// Nobody knows the classes of a silent edge's traffic, so it may all be television.
func TestADetourCountsAgainstClassLimits(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return hubsWith("{id: tv}", "{id: tv, up_to: 90%}") }, 1, func(s *stage) {
		left := s.silenceAndCut(s.Machines[silentEast].PowerOff)
		s.expectRoom(liveWest, left-unit.Gbps/10, "under the limit of television")
	})
}

// roomAfterAnApply has an apply send a dead edge's film by the west, and returns what an edge there can still book.
func (s *stage) roomAfterAnApply(costlier *topology.Topology) unit.Kbps {
	s.obtain(time.Second, "a film", silentEast, s.request("vod", silentUse, 2*time.Minute))
	s.Machines[silentEast].PowerOff()
	next, _, err := placement.Change(s.Plan(), costlier, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.enact(s.Applied(next))
	s.Run(time.Second)
	return s.roomAt(liveWest)
}

func costlierEast() *topology.Topology {
	return hubsWith("[east, head], capacity: 1Gbps}", "[east, head], capacity: 1Gbps, metric: 9}")
}

func TestAnApplyKeepsRoomForASilentEdgesTraffic(t *testing.T) {
	scriptOn(t, twoHubs, 1, func(s *stage) {
		if room := s.roomAfterAnApply(costlierEast()); room == 0 || room > unit.Gbps-silentUse {
			s.fatalf("the west books %d kbps beside the dead edge's film", room)
		}
	})
}

func TestAnApplyWithoutAnInventoryKeepsRoomUntilTheSilentEdgesQuotaHasReturned(t *testing.T) {
	routed := func(net *topology.Topology) *topology.Topology { net.Inventory = nil; return net }
	scriptOn(t, func() *topology.Topology { return routed(twoHubs()) }, 1, func(s *stage) {
		if room := s.roomAfterAnApply(routed(costlierEast())); room == 0 || room > unit.Gbps-silentUse {
			s.fatalf("the west books %d kbps beside the dead edge's film", room)
		}
		s.Run(3 * time.Minute)
		s.settleDetours()
		s.expectRoom(liveWest, unit.Gbps, "once the dead edge's quota has returned")
	})
}

func TestAProtectListKeepsRoomForAnEdgeThatHasNotHeardOfALinksState(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return withProtection(twoHubs()) }, 2, func(s *stage) {
		east, _ := placement.LinkNamed(s.Plan(), "EAST/east")
		declare := func(down bool) {
			s.SetLinkDown(east, down)
			s.Run(300 * time.Millisecond)
			s.settleDetours()
		}
		revive := func() {
			s.Start(silentEast)
			s.Run(5 * time.Second)
			if s.settleDetours(); len(s.Plan().Detours) > 0 {
				s.fatalf("the edge is back, and the plan has %+v", s.Plan().Detours)
			}
		}
		for _, path := range []string{"vod", "live"} {
			s.obtain(time.Second, "a film", silentEast, s.request(path, silentUse/2, 2*time.Minute))
		}
		declare(true)
		if declare(false); s.Plan().Version != 1 {
			s.fatalf("edges that have all heard got a new plan")
		}
		s.Run(time.Second)

		s.Machines[silentEast].Kill()
		left := s.leftBesideTheSilentEdge()
		declare(true)
		s.expectRoom(liveWest, left, "after the cut")
		revive()
		s.expectRoom(liveWest, unit.Gbps-silentUse, "once the edge has moved its films")

		s.Machines[silentEast].Kill()
		declare(false)
		if room := s.roomAt(liveEast); room == 0 || room > unit.Gbps-silentUse {
			s.failf(check.Overbooked, "after the repair, the east books %d kbps beside the dead edge's films", room)
		}
		revive()
	})
}

// deafen keeps the statements of a link's steward from the edge with the film, which hears everything else.
func (s *stage) deafen(link string) {
	id, _ := placement.LinkNamed(s.Plan(), link)
	s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
		return to == silentEast && slices.ContainsFunc(wire.Parts(m), func(part wire.Message) bool {
			statement, is := part.(*wire.Statement)
			return is && statement.Group.Steward == s.Plan().Links[id].Steward
		})
	}
}

// The plan brings the link's state, so the edge moves its film.
func TestAnEdgeThatHasThePlanHasHeardOfALinkDown(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return withProtection(twoHubs()) }, 1, func(s *stage) {
		s.obtain(time.Second, "a film", silentEast, s.request("vod", silentUse, 2*time.Minute))
		s.deafen("EAST/east")
		s.declare("EAST/east", true)
		if s.settleDetours(); len(s.Plan().Detours) == 0 {
			s.fatalf("the edge has heard from the link's steward")
		}
		s.expectRoom(liveWest, unit.Gbps-silentUse, "beside the film")
	})
}

func TestAForgedDetourDeclaresNoLinkDownForYears(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return withProtection(twoHubs()) }, 1, func(s *stage) {
		access, _ := placement.LinkNamed(s.Plan(), "E1/e1")
		s.enact(s.Unsigned(placement.Amend(s.Plan(), func(next *plan.Plan) {
			forged := plan.Declaration{Link: access, Down: true, At: s.Time().Add(50 * 365 * 24 * time.Hour)}
			next.Detours = []plan.Detour{{Node: silentEast, Since: next.Rank(), States: []plan.Declaration{forged}}}
		})))
		s.Run(time.Second)
		s.obtain(time.Second, "a film", silentEast, s.request("vod", silentUse, time.Minute))
	})
}

// cutWhileTheWestBooks has the edge with the film hear of a cut, so that the plan keeps no room for it. Something else follows at once.
func (s *stage) cutWhileTheWestBooks(then func()) {
	east, _ := placement.LinkNamed(s.Plan(), "EAST/east")
	s.obtain(time.Second, "a film", silentEast, s.request("vod", silentUse, 2*time.Minute))
	s.SetLinkDown(east, true)
	for !s.Share(silentEast, east).Down {
		s.Run(100 * time.Microsecond)
	}
	then()
	s.Run(300 * time.Millisecond)
	s.settleDetours()
	s.promise(s.roomAt(liveWest) <= unit.Gbps-silentUse, check.Overbooked, "the west books the room that the film takes")
}

func TestAMoveHoldsItsRoomOnOneLinkWhileItAwaitsItsTurnOnAnother(t *testing.T) {
	scriptOn(t, func() *topology.Topology { return withProtection(twoHubs()) }, 2, func(s *stage) {
		s.cutWhileTheWestBooks(func() { s.deafen("CROSS/east") })
	})
}

// Each reroute copies only the path that it moves, so the edge's copies add up.
func TestTwoReroutesOfASilentEdgesPathsOntoOneLinkAreBothCounted(t *testing.T) {
	scriptOn(t, func() *topology.Topology {
		return hubsWith("  - {id: head}\n", "  - {id: head}\n  - {id: studio}\n", "{id: live, from: [head]}", "{id: live, from: [studio]}", "circuits:\n", `circuits:
  - {id: FEED, ends: [east, studio], capacity: 400Mbps}
  - {id: BACK, ends: [head, studio], capacity: 10Gbps, metric: 2}
`, "[east, head], capacity: 1Gbps}", "[east, head], capacity: 400Mbps}", "[east, west], capacity: 10Gbps}", "[east, west], capacity: 10Gbps, metric: 2}")
	}, 1, func(s *stage) {
		const film = 350 * unit.Mbps
		for _, path := range []string{"vod", "live"} {
			s.obtain(time.Second, "a film", silentEast, s.request(path, film, 2*time.Minute))
		}
		s.Machines[silentEast].PowerOff()
		s.orderOutage("FEED", false)
		s.orderOutage("EAST", false)
		if room := s.roomAt(liveWest); room == 0 || room > unit.Gbps-2*film {
			s.failf(check.Overbooked, "the west books %d kbps beside both of the dead edge's films", room)
		}
	})
}

// An idle edge that has a link to itself holds half of it, which it must give up although nobody asks for it.
func TestADetourTakesBackAnIdleEdgesSlack(t *testing.T) {
	scriptOn(t, func() *topology.Topology {
		return hubsWith("w2, edge: true, region: west", "w2", "[east, head], capacity: 1Gbps}", "[east, head], capacity: 4Gbps}")
	}, 2, func(s *stage) {
		s.obtain(time.Second, "a large film", silentEast, s.request("vod", unit.Gbps, 2*time.Minute))
		s.silenceAndCut(s.Machines[silentEast].PowerOff)
		if s.ask(liveWest, s.request("vod", 100*unit.Mbps, time.Minute)).Outcome == call.OK {
			s.failf(check.Overbooked, "the west admits on a link that the dead edge's films fill")
		}
	})
}

func TestADetourMakesNobodyGiveWay(t *testing.T) {
	scriptOn(t, twoHubs, 1, func(s *stage) {
		sessions := s.sessions(90, "tv", "vod", 10*unit.Mbps, liveWest)
		s.silenceAndCut(s.Machines[silentEast].PowerOff)
		s.Run(30 * time.Second)
		s.expectCarried("the west's television", sessions, 900*unit.Mbps)
		s.expectRoom(liveEast, 0, "on a link that is really overfull")
	})
}

// The Rx gateway hangs a call up at this event.
func TestALinkDownRecordsNothingAsStrandedUnlessTheRerouteFailsToCome(t *testing.T) {
	scriptOn(t, twoHubs, 1, func(s *stage) {
		strandings := func() (n int) {
			for _, e := range s.ask(liveEast, call.Request{Op: call.ListEvents, Limit: 100}).Page.Events {
				if e.Kind == call.Stranded {
					n++
				}
			}
			return n
		}
		declare := func(name string) {
			link, _ := placement.LinkNamed(s.Plan(), name)
			s.SetLinkDown(link, true)
			s.Run(1200 * time.Millisecond)
		}
		s.obtain(time.Second, "a call", liveEast, s.request("vod", unit.Mbps, time.Minute))
		declare("EAST/east")
		s.orderOutage("EAST", false)
		if s.Run(3 * time.Second); strandings() > 0 {
			s.fatalf("a call that the reroute has moved was recorded as stranded")
		}
		declare("CROSS/east")
		if s.Run(time.Second); strandings() != 1 {
			s.fatalf("a call for which no reroute came has %d such events", strandings())
		}
	})
}

func TestAnEdgeAdmitsNothingOnAPathThatOutagesCutOff(t *testing.T) {
	scriptOn(t, twoHubs, 1, func(s *stage) {
		s.obtain(time.Second, "a film", liveWest, s.request("vod", unit.Mbps, time.Minute))
		s.orderOutage("W1", false)
		if a := s.ask(liveWest, s.request("vod", unit.Mbps, time.Minute)); a.Reason != call.LinkDown {
			s.fatalf("the answer is %+v", a)
		}
		s.orderOutage("W1", true)
		s.obtain(time.Second, "an admit after the repair", liveWest, s.request("vod", unit.Mbps, time.Minute))
	})
}

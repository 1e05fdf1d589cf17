package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// These stories are about the room of traffic that a cut has moved, once its edge has heard of that.

// narrowCross has a way round on whose last link no film of 400 Mbps fits.
func narrowCross() *topology.Topology {
	return hubsWith("[east, west], capacity: 10Gbps}", "[east, west], capacity: 100Mbps}")
}

func (s *stage) bookFilm() call.Request {
	r := s.request("vod", silentUse, 2*time.Minute)
	s.obtain(time.Second, "a film", silentEast, r)
	return r
}

// expectRoomBesideFilm demands that the west can book something, and none of the film's room.
func (s *stage) expectRoomBesideFilm(when string) {
	s.t.Helper()
	if room := s.roomAt(liveWest); room == 0 || room > unit.Gbps-silentUse {
		s.failf(check.Overbooked, "%s, the west books %d kbps beside the film", when, room)
	}
}

func (s *stage) changeLeaderOf(name string) {
	link, _ := placement.LinkNamed(s.Plan(), name)
	s.crashFor(2*time.Second, s.leaderOf(link))
	s.Run(3 * time.Second)
}

func (s *stage) expectRoomWithoutTheEdgeUntilTheFilmEnds(film call.Request) {
	s.Machines[silentEast].Kill()
	s.changeLeaderOf(wayRound)
	s.expectRoomBesideFilm("under a leader that has never heard the film's edge")

	s.Start(silentEast)
	s.Run(3 * time.Second)
	s.ask(silentEast, call.Request{Op: call.Release, ID: film.ID})
	s.Run(time.Second)
	s.expectRoom(liveWest, unit.Gbps, "once the film has ended")
	if s.settleDetours(); len(s.Plan().Detours) > 0 {
		s.fatalf("the plan still has %+v", s.Plan().Detours)
	}
}

// The steward waits for the dead edge to say whether it has a more important class to move.
func TestNobodyTakesTheRoomWhileAnEdgeAwaitsItsTurnToMove(t *testing.T) {
	keptEitherWay(t, protectedHubs, func(s *stage, dies bool) {
		s.cutWhileTheWestBooks(func() {
			if dies {
				s.Machines[liveEast].Kill()
			}
		})
	})
}

func TestAnEdgeThatReturnsMovesIntoTheRoomThatWasKeptForIt(t *testing.T) {
	scriptOn(t, twoHubs, 4, func(s *stage) {
		for range 40 {
			s.obtain(time.Second, "a channel", silentEast, s.request("vod", silentUse/40, 2*time.Minute))
		}
		heal := s.Isolate([]unit.NodeID{silentEast})
		s.orderOutage("EAST", false)
		crowd := func(d time.Duration) {
			for range d / (5 * time.Millisecond) {
				s.Ask(liveWest, s.vod("tv", 150, 2*time.Minute), func(*call.Answer) {})
				s.Run(5 * time.Millisecond)
			}
		}
		crowd(2 * time.Second)
		heal()
		crowd(6 * time.Second)
		if v := s.Node(silentEast).Edge(); v.Plan != s.Plan().Version || v.Stranded > 0 {
			s.failf(check.Overbooked, "under version %d, %d channels are stranded", v.Plan, v.Stranded)
		}
	})
}

func TestAStrandedFilmKeepsItsRoomUntilItEnds(t *testing.T) {
	for name, c := range map[string]struct {
		net func() *topology.Topology
		cut func(*stage)
	}{
		"by an outage": {narrowCross, func(s *stage) { s.orderOutage("EAST", false) }},
		"by protect":   {func() *topology.Topology { return withProtection(narrowCross()) }, func(s *stage) { s.declare("EAST/east", true) }},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, c.net, 2, func(s *stage) {
				film := s.bookFilm()
				c.cut(s)
				s.settleDetours()
				s.Run(2 * time.Second)
				s.expectRoom(liveWest, unit.Gbps-silentUse, "beside the stranded film")
				if s.settleDetours(); placement.SettleDetours(s.Plan(), s.LeadersBooks()) != s.Plan() || len(s.Plan().Detours) == 0 {
					s.fatalf("the plan does not rest with the film's detour: %+v", s.Plan().Detours)
				}

				s.expectRoomWithoutTheEdgeUntilTheFilmEnds(film)
			})
		})
	}
}

func TestAMoreImportantClassComesBeforeWhatIsStranded(t *testing.T) {
	scriptOn(t, narrowCross, 2, func(s *stage) {
		s.bookFilm()
		s.expectKept(false, liveWest, s.vod("tv", 700, time.Minute))
		s.orderOutage("EAST", false)
		s.Run(2 * time.Second)
		s.expectRoom(liveWest, 0, "on a link that the film overfills")
		s.expectKept(false, liveWest, s.vod("call", 250, time.Minute))
	})
}

// Slack is dealt freely under a bar, since only moves and more important classes can spend it.
func TestABarEndsOnceTheLinkFitsAndGivesAwayNoRoom(t *testing.T) {
	scriptOn(t, narrowCross, 4, func(s *stage) {
		s.bookFilm()
		s.expectKept(false, liveWest, s.vod("tv", 300, 2*time.Minute))
		leaving := s.expectKept(false, liveWest, s.vod("tv", 500, 2*time.Minute))
		s.orderOutage("EAST", false)
		s.Run(2 * time.Second)
		s.ask(liveWest, call.Request{Op: call.Release, ID: leaving.ID})
		for range 100 {
			if s.ask(liveWest, s.request("vod", 310*unit.Mbps, time.Minute)).Outcome == call.OK {
				s.failf(check.Overbooked, "the west books what the film takes")
			}
			s.Run(5 * time.Millisecond)
		}
		s.Run(2 * time.Second)
		s.expectRoom(liveWest, 300*unit.Mbps, "once the link fits")
	})
}

// The edge moves its film to the last resort, which is then cut too. The first repair changes no path's links.
func TestAnEdgeThatStrandsAFilmAndDiesHasRoomAtTheRepair(t *testing.T) {
	scriptOn(t, twoHubs, 2, func(s *stage) {
		const film = 900 * unit.Mbps
		s.obtain(time.Second, "a film", silentEast, s.request("vod", film, 2*time.Minute))
		for _, name := range []string{"CROSS", "EAST", "LAST"} {
			s.orderOutage(name, false)
			s.Run(2 * time.Second)
			s.settleDetours()
		}
		s.Machines[silentEast].PowerOff()
		s.orderOutage("EAST", true)
		if room := s.roomAt(liveEast); room > unit.Gbps-film {
			s.failf(check.Overbooked, "after the repair, the east books %d kbps beside the film", room)
		}
		s.Run(2*time.Minute + 25*time.Second)
		s.settleDetours()
		s.expectRoom(liveEast, unit.Gbps, "once the film has expired")
	})
}

func TestAPathThatIsRemovedAndReturnsHasRoomForADeadEdge(t *testing.T) {
	routed := func(net *topology.Topology) *topology.Topology { net.Inventory = nil; return net }
	scriptOn(t, func() *topology.Topology { return routed(twoHubs()) }, 1, func(s *stage) {
		s.bookFilm()
		s.Machines[silentEast].PowerOff()
		pathless := routed(twoHubs())
		pathless.Edges[silentEast].Paths = nil
		for _, net := range []*topology.Topology{pathless, routed(costlierEast())} {
			next, _, err := placement.Change(s.Plan(), net, s.Time())
			if err != nil {
				s.fatalf("%v", err)
			}
			s.enact(s.Applied(next))
			s.Run(time.Second)
			s.settleDetours()
		}
		s.expectRoomBesideFilm("once the path is back")
	})
}

// forgetFilm has the east's edge admit a film that no backup hears of, lose its disk, and come back.
func (s *stage) forgetFilm() {
	earlier := s.bookFilm()
	s.Run(time.Second)
	heal := s.Isolate([]unit.NodeID{silentEast})
	release := call.Request{Op: call.Release, ID: earlier.ID}
	s.ask(silentEast, release)
	s.bookFilm()
	s.wipe(silentEast)
	heal()
	s.Start(silentEast)
	s.within(10*time.Second, "the edge is back", s.ready(silentEast))
	s.ask(silentEast, release)
}

func TestAFenceFollowsItsPathUntilItEnds(t *testing.T) {
	outage, linkDown := func(s *stage) { s.orderOutage("EAST", false) }, func(s *stage) { s.declare("EAST/east", true) }
	for name, c := range map[string]struct {
		net func() *topology.Topology
		cut func(*stage)
	}{"by an outage": {twoHubs, outage}, "by protect": {protectedHubs, linkDown}} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, c.net, 2, func(s *stage) {
				s.forgetFilm()
				c.cut(s)
				s.settleDetours()
				s.expectRoomBesideFilm("after the cut")
				s.Run(2*time.Minute + 25*time.Second)
				s.settleDetours()
				s.expectRoom(liveWest, unit.Gbps, "once the fence has ended")
				if slices.ContainsFunc(s.Plan().Detours, func(d plan.Detour) bool { return d.Node == silentEast }) {
					s.fatalf("the plan still has %+v", s.Plan().Detours)
				}
			})
		})
	}
}

// The edge holds nothing of the circuit at the cut, so there is no charge to copy. Its steward still hears it, and it gets no plan.
func TestAnEdgeWithAnOldPlanGetsNoMoreOfARouteThatItsPathHasLeft(t *testing.T) {
	scriptOn(t, twoHubs, 2, func(s *stage) {
		s.expectKept(false, liveEast, s.vod("tv", 1000, 2*time.Minute))
		blocking := s.ask(liveEast, call.Request{Op: call.List, Limit: 1}).Page.Reservations[0]
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			return to == silentEast && !slices.ContainsFunc(wire.Parts(m), func(part wire.Message) bool { _, is := part.(*wire.Statement); return is })
		}
		s.orderOutage("EAST", false)
		s.ask(liveEast, call.Request{Op: call.Release, ID: blocking.ID})
		s.Run(time.Second)
		if s.Node(silentEast).Plan().Version == s.Plan().Version {
			s.fatalf("the edge has the plan")
		}
		if s.ask(silentEast, s.vod("tv", 400, time.Minute)).Outcome == call.OK {
			s.expectRoomBesideFilm("after the edge has booked the cut circuit")
		}
	})
}

// The node that commits a reroute reads the books first, and the edge is granted more before the change arrives.
func TestAGrantJustBeforeARerouteHasRoom(t *testing.T) {
	for _, history := range []string{"in touch", "silent at the reading"} {
		t.Run(history, func(t *testing.T) {
			scriptOn(t, twoHubs, 2, func(s *stage) {
				const film = 700 * unit.Mbps
				heal := func() {}
				if history != "in touch" {
					heal = s.Isolate([]unit.NodeID{silentEast})
					s.Run(3 * time.Minute)
				}
				next, _, err := placement.OrderOutages(s.Plan(), []placement.OutageOrder{{Name: "EAST"}}, "noc", s.Time())
				if err != nil {
					s.fatalf("%v", err)
				}
				s.Rerouted(next)
				heal()
				s.obtain(20*time.Second, "a film", silentEast, s.request("vod", film, 2*time.Minute))
				s.Machines[silentEast].PowerOff()
				s.enact(next)
				s.Run(time.Second)
				if room := s.roomAt(liveWest); room > unit.Gbps-film {
					s.failf(check.Overbooked, "the west books %d kbps beside the film", room)
				}
				s.reread()
				s.Run(200 * time.Millisecond)
				if room := s.roomAt(liveWest); room > unit.Gbps-film || room < 100*unit.Mbps {
					s.failf(check.WrongWay, "once the charge is read again, the west books %d kbps beside the film", room)
				}
			})
		})
	}
}

// Before the upgrade is finished, a detour ends once its edge has the plan. Afterwards only the leader's memory has the edge's count.
func TestWhatWasStrandedBeforeFinishUpgradeKeepsItsRoomWithoutItsEdgeAndLeader(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		net func() *topology.Topology
		cut func(*stage)
	}{
		"by an outage": {narrowCross, func(s *stage) { s.orderOutage("EAST", false) }},
		"by protect":   {func() *topology.Topology { return withProtection(narrowCross()) }, func(s *stage) { s.declare("EAST/east", true) }},
	} {
		for _, lives := range []time.Duration{0, time.Second} {
			t.Run(fmt.Sprint(name, ", and the edge lives for ", lives), func(t *testing.T) {
				scriptOn(t, c.net, 2, func(s *stage) {
					film := s.bookFilm()
					c.cut(s)
					s.settleDetours()
					s.Run(2 * time.Second)
					s.settleDetours()
					s.enactEverywhere(s.Upgraded(plan.MendedFeatures), nil)
					if s.Run(lives); lives > 0 {
						s.settleDetours()
						s.expectRoomBesideFilm("after the upgrade")
					}
					s.expectRoomWithoutTheEdgeUntilTheFilmEnds(film)
				}, func(s *stage) { s.FoundAt(plan.GrowthFeatures) })
			})
		}
	}
}

func TestAFenceFromBeforeFinishUpgradeGetsRoomOnTheWayRound(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		net func() *topology.Topology
		cut func(*stage)
	}{
		"by an outage": {twoHubs, func(s *stage) { s.orderOutage("EAST", false) }},
		"by protect":   {protectedHubs, func(s *stage) { s.declare("EAST/east", true) }},
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, c.net, 2, func(s *stage) {
				s.forgetFilm()
				c.cut(s)
				s.settleDetours()
				s.finishUpgrade()
				s.expectRoomBesideFilm("after the upgrade")
				s.Run(2*time.Minute + 25*time.Second)
				s.settleDetours()
				s.expectRoom(liveWest, unit.Gbps, "once the fence has ended")
			}, func(s *stage) { s.FoundAt(plan.GrowthFeatures) })
		})
	}
}

func (s *stage) finishUpgrade() {
	s.enactEverywhere(s.Upgraded(plan.MendedFeatures), nil)
	s.Run(time.Second)
	s.settleDetours()
}

// The film is booked on the way round, and its traffic returns with the repair. In the control the upgrade is finished first.
func TestKnownIssueAFenceOnAFormerDetourGetsNoRoomAtFinishUpgrade(t *testing.T) {
	knownBreach(t, twoHubs, check.Overbooked, func(s *stage, late bool) {
		if !late {
			s.finishUpgrade()
		}
		s.orderOutage("EAST", false)
		s.settleDetours()
		s.forgetFilm()
		s.orderOutage("EAST", true)
		if s.settleDetours(); late {
			s.finishUpgrade()
		}
		admitted := false
		s.Ask(liveEast, s.vod("tv", 700, time.Minute), func(a *call.Answer) { admitted = a.Outcome == call.OK })
		s.Run(time.Second)
		s.promise(!admitted, check.Overbooked, "a neighbour books the room that the film takes")
	}, func(s *stage) { s.FoundAt(plan.GrowthFeatures) })
}

// The fence on the protection holds only idle slack, since the edge had moved everything back long before.
func TestAFenceDoesNotFollowACutThatItsEdgeHadLeftBehind(t *testing.T) {
	scriptOn(t, protectedHubs, 2, func(s *stage) {
		s.declare("EAST/east", true)
		s.declare("EAST/east", false)
		s.Run(30 * time.Second)
		s.forgetFilm()
		s.Run(time.Second)
		for _, books := range s.LeadersBooks() {
			if i := slices.IndexFunc(books.Links, func(l view.Link) bool { return l.Detoured > 0 }); i >= 0 {
				s.failf(check.Leaked, "room is kept: %+v", books.Links[i])
			}
		}
	})
}

package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// A request may take most of the room at once, so an edge must not go by a sum that was only good enough for small ones.
func TestALargeRequestIsHeldToWhatIsPromisedPastAPlannedStart(t *testing.T) {
	t.Parallel()
	t.Run("a release frees the room", func(t *testing.T) {
		scriptOn(t, threeClasses, 1, func(s *stage) {
			film := s.expectKept(false, east1, s.vod("tv", 200, pastStart))
			s.planEast()
			s.ask(east1, call.Request{Op: call.Release, ID: film.ID})
			s.Run(50 * time.Millisecond)
			s.expectKept(false, east2, s.vod("tv", 900, pastStart))
		})
	})
	t.Run("a booking takes it", func(t *testing.T) {
		scriptOn(t, threeClasses, 1, func(s *stage) {
			s.planEast()
			s.expectKept(false, east1, s.vod("tv", 150, pastStart))
			s.expectKept(true, east2, s.vod("tv", 950, pastStart))
		})
	})
	t.Run("many small releases free it", func(t *testing.T) {
		scriptOn(t, busyEast, 1, func(s *stage) {
			var films []call.Request
			for edge := range unit.NodeID(busyEdges) {
				films = append(films, s.expectKept(false, edge, s.vod("tv", 80, pastStart)))
			}
			s.planEast()
			for edge, film := range films {
				s.ask(unit.NodeID(edge), call.Request{Op: call.Release, ID: film.ID})
			}
			s.Run(1100 * time.Millisecond)
			s.expectKept(false, east2, s.vod("tv", 9400, pastStart))
		})
	})
}

// promises is a story of films that outlast a planned outage of EAST.
type promises struct {
	*stage
	from  unit.Time
	films []promised
}

type promised struct {
	edge unit.NodeID
	call.Request
}

func (p *promises) replan(from unit.Time) {
	if p.from != 0 {
		p.order(placement.OutageOrder{Name: "EAST", End: true, From: p.from})
		p.churn()
	}
	p.from = from
	p.order(placement.OutageOrder{Name: "EAST", From: from})
}

// churn books and releases at the edges that serve.
func (p *promises) churn(but ...unit.NodeID) {
	for range p.Rand.IntN(12) {
		edge, r := unit.NodeID(p.Rand.IntN(4)), p.vod("tv", unit.Kbps(1+p.Rand.IntN(60)), time.Hour)
		if i := p.Rand.IntN(12); i < len(p.films) && !slices.Contains(but, p.films[i].edge) {
			p.ask(p.films[i].edge, call.Request{Op: call.Release, ID: p.films[i].ID})
			p.films = slices.Delete(p.films, i, i+1)
		} else if !slices.Contains(but, edge) && p.ask(edge, r).Outcome == call.OK {
			p.films = append(p.films, promised{edge, r})
		}
		p.Run(20 * time.Millisecond)
	}
}

// expectExactRoom asks for a little more than is left, and for a little less.
func (p *promises) expectExactRoom(after string) {
	room, edge := unit.Kbps(1000), unit.NodeID(p.Rand.IntN(2))
	for _, f := range p.films {
		room -= f.Rate / unit.Mbps
	}
	if a := p.ask(edge, p.vod("tv", room+30, time.Hour)); a.Reason != call.Kept && room+30 <= 1000 {
		p.failf(check.WrongWay, "after %s, %d Mbps are left, and more gets %+v", after, room, a)
	}
	less := p.vod("tv", room-50, time.Hour)
	if a := p.ask(edge, less); a.Outcome != call.OK {
		p.failf(check.WrongWay, "after %s, %d Mbps are left, and less gets %+v", after, room, a)
	}
	p.ask(edge, call.Request{Op: call.Release, ID: less.ID})
}

func TestTheRoomAheadIsExactAgainAfterEachFault(t *testing.T) {
	net := func() *topology.Topology {
		return hubsWith("max_ttl: 2m", "max_ttl: 1h", "[east, head], capacity: 1Gbps}", "[east, head], capacity: 10Gbps}")
	}
	scriptOn(t, net, 3, func(s *stage) {
		p := &promises{stage: s}
		p.replan(s.Time().Add(30 * time.Minute))
		link, _ := placement.LinkNamed(s.Plan(), wayRound)
		faults := []func(edge unit.NodeID){
			func(unit.NodeID) { p.replan(p.from) },
			func(unit.NodeID) { p.replan(p.from.Add(time.Second)) },
			func(edge unit.NodeID) { s.Machines[edge].Kill(); p.churn(edge); s.Start(edge) },
			func(edge unit.NodeID) {
				heal := s.Isolate([]unit.NodeID{edge})
				p.churn()
				s.Run(time.Second)
				p.churn()
				heal()
			},
			func(edge unit.NodeID) {
				heal := s.Isolate([]unit.NodeID{edge})
				p.replan(p.from.Add(time.Second))
				heal()
			},
			func(unit.NodeID) {
				leader := s.leaderOf(link)
				s.Machines[leader].Kill()
				p.churn()
				s.Run(time.Second)
				s.Start(leader)
			},
			func(unit.NodeID) { s.Net.Lose = 0.2; p.churn(); p.churn(); s.Net.Lose = 0 },
			func(unit.NodeID) { s.refound(s.Plan().Links[link].Steward); p.churn() },
			func(unit.NodeID) { // A second outage of the circuit overlaps the first, and another is far off.
				s.order(placement.OutageOrder{Name: "EAST", From: s.Time().Add(50 * time.Minute), Until: s.Time().Add(55 * time.Minute)})
				s.order(placement.OutageOrder{Name: "WEST", From: s.Time().Add(30 * 24 * time.Hour)})
			},
		}
		for _, i := range s.Rand.Perm(len(faults)) {
			p.churn()
			faults[i](unit.NodeID(s.Rand.IntN(4)))
			s.within(time.Minute, "the cluster is in order", func() bool { return s.Disorder() == "" })
			s.Run(3 * time.Second)
			p.expectExactRoom(fmt.Sprint("fault ", i))
		}
	})
}

func TestTheRoomAheadOfADeadEdgeReturnsWithItsQuota(t *testing.T) {
	scriptOn(t, threeClasses, 1, func(s *stage) {
		s.planEast()
		s.expectKept(false, east1, s.vod("tv", 600, pastStart))
		s.Machines[east1].PowerOff()
		s.Run(25 * time.Second)
		s.expectKept(true, east2, s.vod("tv", 600, pastStart))
		ended := false
		s.Forfeit(east1, func() { ended = true })
		s.within(10*time.Second, "its quota is taken", func() bool { return ended })
		s.Run(1100 * time.Millisecond)
		s.expectKept(false, east2, s.vod("tv", 600, pastStart))
	})
}

// Only 100 Mbps of the east's films can get as far as the way round.
func TestKnownIssueRoomIsKeptAheadForWhatANarrowerLinkWillStrand(t *testing.T) {
	net := func() *topology.Topology {
		return hubsWith("[east, west], capacity: 10Gbps", "[east, west], capacity: 100Mbps")
	}
	knownBreach(t, net, refused, func(s *stage, bookedBefore bool) {
		if !bookedBefore {
			s.planEast()
		}
		for range 8 {
			s.ask(east1, s.vod("tv", 90, pastStart))
		}
		if bookedBefore {
			s.planEast()
		}
		s.promise(s.ask(west1, s.vod("tv", 400, pastStart)).Outcome == call.OK, refused, "the west is refused room that will stay idle")
	})
}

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
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/check"
)

const (
	filmTTL, shortTTL, shortLease = 2 * time.Minute, 2 * time.Second, 3 * time.Second

	film     = 50 * unit.Mbps
	allFilms = 20 * film
)

func shortNetwork() *topology.Topology {
	t := network()
	t.MaxTTL, t.ShortTTL, t.Lease = filmTTL, shortTTL, shortLease
	return t
}

func shortScript(t *testing.T, story func(s *stage)) { scriptOn(t, shortNetwork, 2, story) }

// cabinet gives an edge films, and sessions of three times their rate, on the northern link.
func (s *stage) cabinet() (edge, rival unit.NodeID) {
	edge = s.bystander()
	for range allFilms / film {
		s.obtain(time.Second, "a film", edge, s.request("home", film, filmTTL))
		s.OpenSession(edge, s.request("home", 3*film, shortTTL))
	}
	s.Run(3 * time.Second)
	return edge, s.bystander(edge)
}

// lasting is how much of the northern link would stay held for an edge after a short deadline.
func (s *stage) lasting(edge unit.NodeID) (kbps unit.Kbps) {
	for _, h := range s.Books(north).Holders {
		if h.Node == edge {
			kbps += h.Quota - h.Brief
		}
	}
	return kbps
}

func (s *stage) setShortTTL(ttl time.Duration) {
	net := placement.Topology(s.Plan())
	net.ShortTTL = ttl
	next, _, err := placement.Change(s.Plan(), net, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.within(5*time.Second, "the plan is adopted", func() bool { return s.Plan().Version == next.Version })
}

// pressLong asks an edge for long reservations, of which the checker refuses any that its steward would not keep room for.
func (s *stage) pressLong(edge unit.NodeID) {
	for range 30 {
		s.ask(edge, s.request("home", film, filmTTL/2))
	}
}

func TestADarkEdgesRoomReturnsInTwoSteps(t *testing.T) {
	shortScript(t, func(s *stage) {
		edge, rival := s.cabinet()
		s.Machines[edge].PowerOff()
		s.ExpectRoomOfDark(rival, north, allFilms)
		if held := s.lasting(edge); held < allFilms {
			s.failf(check.EarlyReclaim, "%d kbps are held for the films", held)
		}
		s.within(filmTTL+shortLease, "the rest returns", func() bool { return s.lasting(edge) == 0 })
	})
}

func TestADarkEdgeThatReturnsToAFullLinkKeepsItsFilms(t *testing.T) {
	shortScript(t, func(s *stage) {
		edge, rival := s.cabinet()
		last := s.request("home", film, filmTTL)
		s.obtain(time.Second, "one more film", edge, last)
		s.Machines[edge].PowerOff()
		s.ExpectRoomOfDark(rival, north, allFilms+film)
		s.pressLong(rival)
		s.Start(edge)
		s.obtain(5*time.Second, "a film is renewed", edge, call.Request{Op: call.Extend, ID: last.ID, TTL: filmTTL})
		s.pressLong(edge)
		if s.Check.Edge(edge).InDoubt || s.Books(north).Fenced > 0 {
			s.failf(check.NeedlessBreak, "the edge has been fenced")
		}
	})
}

func TestACutOffEdgeStaysWithinItsAllowance(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		t.Run(map[bool]string{false: "running", true: "after a crash"}[crashes], func(t *testing.T) {
			shortScript(t, func(s *stage) {
				edge, rival := s.cabinet()
				last := s.request("home", film, filmTTL/2)
				s.obtain(time.Second, "one more film", edge, last)
				heal := s.Isolate([]unit.NodeID{edge})
				if crashes {
					s.Machines[edge].Kill()
					s.Start(edge)
				}
				s.ExpectRoomOfDark(rival, north, allFilms+film)
				s.obtain(time.Second, "a film is renewed while cut off", edge, call.Request{Op: call.Extend, ID: last.ID, TTL: filmTTL / 2})
				s.pressLong(edge)
				if a := s.ask(edge, s.request("home", 10*film, shortTTL)); a.Reason != call.CutOff {
					s.failf(check.BadAnswer, "past its short horizon the edge answers %+v", a)
				}
				s.pressLong(rival)
				heal()
				s.obtain(5*time.Second, "a film is renewed after the cut", edge, call.Request{Op: call.Extend, ID: last.ID, TTL: filmTTL})
			})
		})
	}
}

// It hears that its epoch has ended, and cannot check in again.
func TestAnEdgeThatOnlyHearsItsStewardGoesOnRenewingItsFilms(t *testing.T) {
	shortScript(t, func(s *stage) {
		edge, rival := s.cabinet()
		last := s.request("home", film, filmTTL/2)
		s.obtain(time.Second, "one more film", edge, last)
		s.Run(3 * time.Second)
		leader := s.leaderOf(north)
		heal := s.Cut([]unit.NodeID{edge}, s.Others(edge, s.Plan().Nodes[edge].Peers[slices.IndexFunc(s.Plan().Nodes[edge].Peers, func(id unit.NodeID) bool { return id != leader })]))
		s.ExpectRoomOfDark(rival, north, allFilms+film)
		for n := range 2000 {
			if n == 1000 {
				s.pressLong(edge)
				heal()
			}
			if a := s.ask(edge, call.Request{Op: call.Extend, ID: last.ID, TTL: filmTTL / 2}); a.Outcome != call.OK {
				s.failf(refused, "renewal %d is answered %+v", n, a)
			}
			s.Run(2 * time.Millisecond)
		}
	})
}

func TestALostDisksFenceShrinks(t *testing.T) {
	untrusted := func() *topology.Topology {
		t := shortNetwork()
		t.TrustDisk = plan.TrustNever
		return t
	}
	scriptOn(t, untrusted, 2, func(s *stage) {
		edge, rival := s.cabinet()
		s.Machines[edge].PowerOff()
		s.After(shortTTL+time.Second, func() { s.Start(edge) }) // Its sessions have ended by then.
		s.ExpectFenceToShrink(rival, north, allFilms)
		if fences := s.Check.Edge(edge).Fences; len(fences) != 1 || fences[0].Soon != 0 || s.Share(edge, north).Fenced != s.Books(north).Fenced {
			s.failf(check.BadAnswer, "the edge knows of %+v and %+v, and the books are %+v", fences, s.Share(edge, north), s.Books(north))
		}
	})
}

// The stream flows already, so a long member adds no use.
func TestALongMemberOfAShortGroupNeedsAllowance(t *testing.T) {
	shortScript(t, func(s *stage) {
		edge := s.bystander()
		viewer := s.request("home", 2*unit.Gbps, shortTTL)
		viewer.Group = "news"
		s.OpenSession(edge, viewer)
		s.Run(3 * time.Second)
		heal := s.Isolate([]unit.NodeID{edge})
		recorder := s.request("home", viewer.Rate, filmTTL/2)
		recorder.Group = viewer.Group
		if a := s.ask(edge, recorder); a.Outcome != call.Rejected {
			s.failf(check.Outlasts, "a long member has joined with no allowance")
		}
		heal()
		s.obtain(2*time.Second, "it joins once the steward knows", edge, recorder)
		s.Run(3 * time.Second)
		s.ask(edge, call.Request{Op: call.Release, ID: recorder.ID})
		s.within(5*time.Second, "the allowance falls although the use does not", func() bool { return s.lasting(edge) < capacity/20 })
	})
}

func TestASessionIsNotRenewedIntoAFilmWithoutAllowance(t *testing.T) {
	shortScript(t, func(s *stage) {
		edge := s.bystander()
		session := s.OpenSession(edge, s.request("home", 2*unit.Gbps, shortTTL))
		s.Run(3 * time.Second)
		heal := s.Isolate([]unit.NodeID{edge})
		longer := call.Request{Op: call.Extend, ID: session.ID, TTL: filmTTL / 2}
		if a := s.ask(edge, longer); a.Outcome != call.Rejected {
			s.failf(check.Outlasts, "it has become long with no allowance")
		}
		heal()
		s.obtain(2*time.Second, "it is renewed once the steward knows", edge, longer)
	})
}

func TestAWaitCoversTheAllowanceOfAWholeBatch(t *testing.T) {
	shortScript(t, func(s *stage) {
		edge := s.bystander()
		s.HangUp(s.OpenSession(edge, s.request("home", 5*unit.Gbps, shortTTL))) // This leaves slack.
		var parts []call.Request
		for range 40 {
			parts = append(parts, s.request("home", 100*unit.Mbps, filmTTL))
		}
		var answer *call.Answer
		s.AskAtomically(s.Machines[edge], parts, 100*time.Millisecond, func(a *call.Answer) { answer = a })
		s.within(time.Second, "the batch is answered", func() bool { return answer != nil })
		if answer.Outcome != call.OK {
			s.failf(refused, "the batch is answered %+v", answer)
		}
	})
}

func TestAConnectedEdgeAsksForAllowanceAheadOfNeed(t *testing.T) {
	shortScript(t, func(s *stage) {
		edge := s.bystander()
		s.obtain(time.Second, "a first film", edge, s.request("home", film, filmTTL))
		for n := range 150 {
			s.Run(40 * time.Millisecond)
			if a := s.ask(edge, s.request("home", film, filmTTL)); a.Outcome != call.OK {
				s.failf(refused, "film %d is answered %+v", n, a)
			}
		}
	})
}

func TestShortTTLIsChangedWhileEdgesAreSilent(t *testing.T) {
	for name, change := range map[string][2]time.Duration{"on": {0, shortTTL}, "off": {shortTTL, 0}, "up": {shortTTL, 20 * time.Second}, "down": {20 * time.Second, shortTTL}} {
		t.Run(name, func(t *testing.T) {
			net := func() *topology.Topology {
				t := shortNetwork()
				t.ShortTTL = change[0]
				return t
			}
			scriptOn(t, net, 2, func(s *stage) {
				edge, rival := s.cabinet()
				heal := s.Isolate([]unit.NodeID{edge})
				s.setShortTTL(change[1])
				for range 12 { // The silent edge goes by the terms that it had, and the checker holds its steward to them.
					s.pressLong(edge)
					s.ask(edge, s.request("home", film, 15*time.Second))
					s.pressLong(rival)
					s.Run(time.Second)
				}
				heal()
				s.Run(25 * time.Second)
				shrinks := func(h view.Standing) bool {
					return h.Soon != 0 && h.Soon.Sub(s.Time()) <= change[1]+shortLease+time.Second
				}
				for _, h := range s.Check.Ledger(s.Plan().Links[north].Steward).Edges {
					if change[1] == 0 && h.Soon != 0 || change[1] != 0 && !shrinks(h) {
						s.failf(check.Stuck, "the new short_ttl is not in force for %+v", h)
					}
				}
			})
		})
	}
}

func TestShortTTLIsRefusedBeforeTheUpgradeIsFinished(t *testing.T) {
	old := placement.Found(network(), "test")
	old.Features = plan.BaseFeatures
	if _, _, err := placement.Change(old, shortNetwork(), 0); err == nil {
		t.Error("a cluster at the older feature version takes short_ttl")
	}
}

func TestAnEdgePastItsShortHorizonDeclaresNoSlackToARefoundedSteward(t *testing.T) {
	shortScript(t, func(s *stage) {
		edge, rival := s.cabinet()
		heal := s.Isolate([]unit.NodeID{edge})
		s.ExpectRoomOfDark(rival, north, allFilms)
		s.refound(s.Plan().Links[north].Steward, edge)
		heal()
		s.within(10*time.Second, "the edge has declared", func() bool { return s.Books(north).Unknown == 0 })
		if books := s.Books(north); books.Quota > books.Capacity {
			s.failf(check.Unbalanced, "the link has been dealt twice: %+v", books)
		}
		s.Run(time.Second)
		s.pressLong(edge)
		s.pressLong(rival)
	})
}

func TestADarkEdgesDetourShrinksWithItsQuota(t *testing.T) {
	net := func() *topology.Topology { return hubsWith("lease: 20s", "lease: 3s\nshort_ttl: 2s") }
	scriptOn(t, net, 2, func(s *stage) {
		s.OpenSession(silentEast, s.request("vod", silentUse, shortTTL))
		s.Run(3 * time.Second)
		s.silenceAndCut(func() { s.Run(3 * time.Second); s.Machines[silentEast].PowerOff() })
		if room := s.roomAt(liveWest); room > unit.Gbps-2*silentUse {
			s.failf(check.Overbooked, "%d kbps are booked beside the detour", room)
		}
		s.Run(shortTTL + shortLease + 2*time.Second)
		s.settleDetours()
		s.expectRoom(liveWest, unit.Gbps-silentUse, "past the short deadline")
	})
}

// The edge has the quota, and had no way to know that so much of it would be wanted for long.
func TestKnownIssueALargeLongRequestWaitsForItsAllowance(t *testing.T) {
	knownIssue(t, shortNetwork(), func(s *stage) (broken bool) {
		edge := s.bystander()
		s.HangUp(s.OpenSession(edge, s.request("home", capacity/20, shortTTL)))
		s.Run(100 * time.Millisecond)
		r := s.request("home", capacity/20, filmTTL)
		hasQuota := s.Share(edge, north).Quota >= r.Rate
		broken = hasQuota && s.ask(edge, r).Reason == call.QuotaOnItsWay
		s.obtain(100*time.Millisecond, "its retry is admitted", edge, r)
		return broken
	})
}

// Its films stay, its sessions come and go, and no allowance has to move.
// Chance decides how many changes share a frame, which moves one run's figures by up to 1%. So this compares the sums of four.
func TestShortTTLCostsACalmEdgeNoMessagesAndNoFrames(t *testing.T) {
	t.Parallel()
	costOfOne := func(short time.Duration, seed uint64) (messages uint64, frames unit.Position) {
		net := shortNetwork()
		net.ShortTTL = short
		s := stageOn(t, net, seed)
		if v := s.Play(func() {
			s.begin()
			edge, _ := s.cabinet()
			s.demand("out", edge)
			s.Run(25 * time.Second)
			sent := func() (n uint64) {
				for _, ofClass := range s.Machines[edge].Sent {
					n += ofClass
				}
				return n
			}
			messages, frames = sent(), position(s.Check.Edge(edge).Saved)
			s.Run(30 * time.Second)
			messages, frames = sent()-messages, position(s.Check.Edge(edge).Saved)-frames
		}); v != nil {
			t.Fatal(v)
		}
		return messages, frames
	}
	cost := func(short time.Duration) (messages uint64, frames unit.Position) {
		for seed := range uint64(4) {
			m, f := costOfOne(short, 1+seed)
			messages, frames = messages+m, frames+f
		}
		return messages, frames
	}
	plainMessages, plainFrames := cost(0)
	messages, frames := cost(shortTTL)
	t.Logf("%d messages and %d frames, against %d and %d", messages, frames, plainMessages, plainFrames)
	if messages*100 > plainMessages*101 || frames*100 > plainFrames*101 {
		t.Error("short_ttl costs over 1%")
	}
}

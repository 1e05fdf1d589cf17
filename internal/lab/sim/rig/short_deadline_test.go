package rig_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// These stories are about what else happens around a silent edge's short deadline.

func shortOutposts(short, lease time.Duration) func() *topology.Topology {
	return func() *topology.Topology {
		net := outposts(plan.TrustUnset)()
		net.ShortTTL, net.Lease = short, lease
		return net
	}
}

// busyOutpost has sessions beside its film.
func (s *stage) busyOutpost(ttl time.Duration) *outpost {
	c := s.outpost()
	for range 10 {
		s.OpenSession(c.id, s.request("out", 3*film, ttl))
	}
	s.Run(3 * time.Second)
	return c
}

func atShortOutpost(t *testing.T, story func(c *outpost)) {
	scriptOn(t, shortOutposts(shortTTL, shortLease), 1, func(s *stage) { story(s.busyOutpost(shortTTL)) })
}

func (c *outpost) standingAtCore() (epoch unit.Epoch, soon unit.Time) {
	for _, h := range c.Check.Ledger(c.Plan().Links[core].Steward).Edges {
		if h.Node == c.id {
			return h.Epoch, h.Soon
		}
	}
	return 0, 0
}

func (c *outpost) awaitShortDeadline() {
	c.t.Helper()
	before, _ := c.standingAtCore()
	c.within(c.Plan().ShortTTL+c.Plan().Lease+5*time.Second, "the short deadline passes", func() bool {
		epoch, _ := c.standingAtCore()
		return epoch > before
	})
}

// renewsThroughout demands that the film is renewed whenever it is asked.
func (c *outpost) renewsThroughout(d time.Duration) {
	c.t.Helper()
	for until := c.Now() + d; c.Now() < until; c.Run(3 * time.Millisecond) {
		if a := c.askHere(c.renewal()); a.Outcome != call.OK {
			c.failf(refused, "with %v to go, the film's renewal gets %+v", until-c.Now(), a)
		}
	}
}

func TestAFilmIsRenewedWheneverACutHeals(t *testing.T) {
	for _, past := range []time.Duration{-100 * tick, 900 * tick, 1040 * tick, 1120 * tick, 2000 * tick} {
		t.Run(fmt.Sprint(past, " past the short horizon"), func(t *testing.T) {
			atShortOutpost(t, func(c *outpost) {
				heal := c.cutOff()
				c.Run(time.Second)
				_, soon := c.standingAtCore()
				c.Run(soon.Sub(c.Time()) + past)
				heal()
				c.renewsThroughout(3 * time.Second)
				c.obtain(time.Second, "a session is admitted", c.id, c.request("out", capacity/4, shortTTL))
			})
		})
	}
}

func TestAnEdgeThatCrashesAfterHearingOfItsShortDeadlineStillRenews(t *testing.T) {
	atShortOutpost(t, func(c *outpost) {
		c.Cut([]unit.NodeID{c.id}, c.Others(c.id))
		c.awaitShortDeadline()
		c.renewsThroughout(3 * time.Second)
		c.cutOff()
		c.m.Kill()
		c.StartOn(c.m)
		c.Run(100 * time.Millisecond)
		c.renewsThroughout(time.Second)
		c.expectToRejoin()
	})
}

// The cut mends for just long enough that the steward takes the check-in, and a second short deadline passes.
func TestAnEdgeWhoseCheckInGoesUnansweredStillRenews(t *testing.T) {
	atShortOutpost(t, func(c *outpost) {
		heal := c.cutOff()
		c.awaitShortDeadline()
		c.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			_, answers := m.(*wire.Statement)
			return answers && to == c.id
		}
		heal()
		c.within(5*time.Second, "its check-in is taken", func() bool { _, soon := c.standingAtCore(); return soon != 0 })
		heal = c.cutOff()
		c.awaitShortDeadline()
		c.Net.Blocked = nil
		heal()
		c.renewsThroughout(3 * time.Second)
	})
}

// Every stopwatch that it had sighted has started again, so its dead sessions keep what they had left, in room that is now another's.
func TestKnownIssueDeadSessionsBarAFilmAfterAnUnmeasuredNight(t *testing.T) {
	const short, lease = 20 * time.Second, 5 * time.Second
	knownIssue(t, shortOutposts(short, lease)(), func(s *stage) (broken bool) {
		c, rival := s.busyOutpost(short), s.bystander(s.outsider())
		c.m.PowerOff()
		for _, id := range c.Others(c.id) {
			c.Machines[id].PowerOff()
			c.Start(id)
			c.Run(time.Second)
		}
		c.ExpectRoomOfDark(rival, core, film)
		c.StartOn(c.m)
		c.Run(5 * time.Second)
		broken = c.askHere(c.renewal()).Reason == call.CatchingUp
		c.obtain(short, "the film is renewed once the sessions have ended", c.id, c.renewal())
		return broken
	})
}

// Only a lease that has just been lowered outlasts the short horizon.
func TestAnEdgeGoesOnAloneAcrossItsShortDeadline(t *testing.T) {
	scriptOn(t, outposts(plan.TrustAlways), 2, func(s *stage) {
		c := s.busyOutpost(shortTTL)
		s.change(func(net *topology.Topology) { net.ShortTTL, net.Lease = shortTTL, 5*time.Second })
		s.Run(3 * time.Second)
		c.cutOff()
		c.reboot(time.Second)
		c.awaitShortDeadline()
		s.pressLong(c.id)
		if a := c.askHere(s.request("out", 3*film, shortTTL)); a.Reason != call.CutOff {
			s.failf(check.BadAnswer, "past its short horizon the edge answers %+v", a)
		}
		c.renewsThroughout(time.Second)
		c.expectToRejoin()
	})
}

func TestWhatAShortDeadlineLeavesCanBeFreed(t *testing.T) {
	atShortOutpost(t, func(c *outpost) {
		c.m.PowerOff()
		c.awaitShortDeadline()
		c.ForfeitDisks(c.id, disk.MayStart, func() {})
		c.within(5*time.Second, "its quota is freed", func() bool { return !slices.ContainsFunc(c.Books(core).Holders, holds(c.id)) })
		c.StartOn(c.m)
		c.within(5*time.Second, "it is ready", c.ready(c.id))
		c.Run(time.Second)
		if a := c.askHere(c.renewal()); a.Outcome != call.NotFound {
			c.failf(check.BadAnswer, "the freed film's renewal gets %+v", a)
		}
	})
}

func TestPausedStewardsCostNoFilmARenewal(t *testing.T) {
	atShortOutpost(t, func(c *outpost) {
		for _, m := range c.Machines[12:] {
			m.Pause()
		}
		c.renewsThroughout(2 * (shortTTL + shortLease))
		for _, m := range c.Machines[12:] {
			m.Resume()
		}
		c.renewsThroughout(5 * time.Second)
		c.obtain(time.Second, "a session is admitted", c.id, c.request("out", capacity/4, shortTTL))
	})
}

func TestACleanStopAcrossTheShortDeadlineKeepsTheFilm(t *testing.T) {
	atShortOutpost(t, func(c *outpost) {
		c.stop(c.id)
		c.Run(3 * (shortTTL + shortLease))
		if i := slices.IndexFunc(c.Books(core).Holders, holds(c.id)); i < 0 || c.Books(core).Holders[i].Quota > film+capacity/20 {
			c.failf(check.Leaked, "the link is held by %+v", c.Books(core).Holders)
		}
		c.StartOn(c.m)
		c.expectToRejoin()
	})
}

// Films come seconds apart, to an edge whose other films take much of a link.
func TestSteadyFilmsAreAdmittedAtTheirFirstTry(t *testing.T) {
	const rate, ttl = 25 * unit.Mbps, 10 * time.Minute
	for name, c := range map[string]struct {
		edges    int
		capacity unit.Kbps
		percent  unit.Kbps
		gap      time.Duration
	}{
		"a link that is not thin": {2, 2 * unit.Gbps, 60, 4 * time.Second},
		"nearly full":             {2, 2 * unit.Gbps, 93, 4 * time.Second},
		"a thin link":             {3, unit.Gbps, 50, 4 * time.Second},
		"a link of its own":       {1, 500 * unit.Mbps, 80, 30 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			net := func() *topology.Topology {
				net := firstEdges(c.edges, plan.TrustAlways)()
				net.MaxTTL, net.ShortTTL, net.Lease, net.Links[north].Capacity = ttl, shortTTL, shortLease, c.capacity
				return net
			}
			scriptOn(t, net, 1, func(s *stage) {
				var films []string
				for range c.capacity * c.percent / 100 / rate {
					r := s.request("home", rate, ttl)
					s.obtain(time.Second, "a film", 0, r)
					films = append(films, r.ID)
				}
				for _, id := range films[:10] {
					s.ask(0, call.Request{Op: call.Release, ID: id})
					s.Run(c.gap)
					s.expectOutcome(0, s.request("home", rate, ttl), call.OK)
				}
			})
		})
	}
}

// The link's allowance has room, since an important class's film has just ended. The limit's has none.
func TestAFilmNeedsTheAllowanceOfItsClassLimit(t *testing.T) {
	net := func() *topology.Topology {
		net := shortNetwork()
		net.Classes = []plan.Class{{Name: "voice", UpTo: plan.Whole}, {Name: "tv", UpTo: 80 * plan.Percent}}
		return net
	}
	scriptOn(t, net, 1, func(s *stage) {
		edge := s.bystander()
		session := s.OpenSession(edge, s.request("home", unit.Gbps, shortTTL))
		important := s.request("home", 2*unit.Gbps, filmTTL/2)
		important.Class = "voice"
		s.obtain(time.Second, "an important film", edge, important)
		s.Run(3 * time.Second)
		s.Isolate([]unit.NodeID{edge})
		s.Run(1500 * time.Millisecond)
		s.ask(edge, call.Request{Op: call.Release, ID: important.ID})
		if a := s.ask(edge, call.Request{Op: call.Extend, ID: session.ID, TTL: filmTTL / 2}); a.Outcome != call.Rejected || a.Class != "tv" {
			s.failf(check.Outlasts, "a session's renewal into a film gets %+v", a)
		}
	})
}

// The edge has the quota for each change, and a group's stream flows already.
func TestACutOffEdgeRaisesNoFilmPastItsAllowance(t *testing.T) {
	shortScript(t, func(s *stage) {
		edge := s.bystander()
		viewer := s.request("home", 2*unit.Gbps, shortTTL)
		viewer.Group = "news"
		s.OpenSession(edge, viewer)
		member, single := s.request("home", film, filmTTL/2), s.request("home", film, filmTTL/2)
		member.Group = viewer.Group
		spare := s.OpenSession(edge, s.request("home", 2*unit.Gbps, shortTTL))
		ensured := s.request("home", unit.Gbps, shortTTL)
		s.obtain(time.Second, "a long member", edge, member)
		s.obtain(time.Second, "a film", edge, single)
		s.Run(3 * time.Second)
		ensured.Op, ensured.Sequence = call.Ensure, 1
		s.obtain(time.Second, "a session", edge, ensured)
		s.Isolate([]unit.NodeID{edge})
		s.HangUp(spare) // This leaves slack.
		s.Run(10 * time.Millisecond)
		ensured.Sequence, ensured.TTL = 2, filmTTL/2
		for _, r := range []call.Request{
			{Op: call.Modify, ID: member.ID, Rate: unit.Gbps},
			{Op: call.Modify, ID: single.ID, Rate: unit.Gbps},
			{Op: call.Modify, ID: single.ID, Rate: unit.Gbps, Group: viewer.Group},
			ensured, ensured,
		} {
			if a := s.ask(edge, r); a.Outcome != call.Rejected {
				s.failf(check.Outlasts, "%+v gets %+v", r, a)
			}
			var answer *call.Answer
			s.AskAtomically(s.Machines[edge], []call.Request{s.request("home", film, shortTTL), r}, 0, func(a *call.Answer) { answer = a })
			s.within(time.Second, "a batch is answered", func() bool { return answer != nil })
			if answer.Outcome != call.Rejected {
				s.failf(check.Outlasts, "in a batch, %+v gets %+v", r, answer)
			}
		}
		s.expectOutcome(edge, call.Request{Op: call.Modify, ID: single.ID, Rate: film / 2}, call.OK)
	})
}

// After the leap its stated expiry is within the short horizon, and it has most of its ttl to run.
func TestALeapOfAllClocksMakesNoFilmShort(t *testing.T) {
	atShortOutpost(t, func(c *outpost) {
		large := c.request("out", 2*unit.Gbps, time.Minute)
		c.obtain(time.Second, "a large film", c.id, large)
		for _, m := range c.Machines {
			m.Clock.Step = 45 * time.Second
		}
		c.Run(12 * time.Second)
		c.m.Kill() // The next process sorts its book again.
		c.StartOn(c.m)
		c.Run(4 * time.Second)
		for _, h := range c.Books(core).Holders {
			if h.Node == c.id && h.Quota-h.Brief < large.Rate {
				c.failf(check.Outlasts, "a short deadline would leave too little of %+v", h)
			}
		}
	})
}

// Its steward cannot hear of a lower allowance, and holds the old one in any case.
func TestACutOffEdgeGivesAnEndedFilmsRoomToTheNext(t *testing.T) {
	scriptOn(t, shortOutposts(10*time.Second, time.Minute), 2, func(s *stage) {
		c, large := s.outpost(), s.request("out", 2*unit.Gbps, outpostTTL)
		s.obtain(time.Second, "a large film", c.id, large)
		s.Run(3 * time.Second)
		c.cutOff()
		s.Run(1500 * time.Millisecond)
		for range 3 {
			c.askHere(call.Request{Op: call.Release, ID: large.ID})
			s.Run(8 * time.Second)
			large = s.request("out", large.Rate, outpostTTL)
			s.expectOutcome(c.id, large, call.OK)
		}
		c.askHere(call.Request{Op: call.Release, ID: large.ID})
		s.HealAll()
		s.within(10*time.Second, "the allowance falls after the cut", func() bool {
			return !slices.ContainsFunc(s.Books(core).Holders, func(h view.Holder) bool { return h.Quota-h.Brief > capacity/20 })
		})
	})
}

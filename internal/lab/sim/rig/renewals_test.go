package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// These stories are about the room that sessions need to renew on an edge's own link of 1 Gbps, after a break.

const sessionRate = 10 * unit.Mbps

type sessions struct {
	*stage
	edge unit.NodeID
	ids  []string
}

// openSessions fills so many percent of an edge's uplink.
func (s *stage) openSessions(percent int) *sessions {
	open := &sessions{stage: s, edge: s.bystander()}
	for range percent {
		r := s.request("out", sessionRate, time.Minute)
		s.obtain(time.Second, "an admit", open.edge, r)
		open.ids = append(open.ids, r.ID)
	}
	s.Run(2 * time.Second)
	return open
}

func (s *sessions) drainTo(percent int) {
	for _, id := range s.ids[percent:] {
		s.ask(s.edge, call.Request{Op: call.Release, ID: id})
	}
	s.ids = s.ids[:percent]
	s.Run(2 * time.Second)
}

func (s *sessions) losePower() {
	s.Machines[s.edge].PowerOff()
	s.restore()
}

func (s *sessions) restore() {
	s.Start(s.edge)
	s.within(5*time.Second, "the sessions are restored", func() bool { return s.ready(s.edge)() && s.Check.Edge(s.edge).Live == len(s.ids) })
}

// renew returns how many of the sessions cannot.
func (s *sessions) renew() (lapsed int) {
	for _, id := range s.ids {
		r := call.Request{Op: call.Extend, ID: id, TTL: time.Hour}
		if !s.Await(200*tick, 10*tick, func() bool { return s.ask(s.edge, r).Outcome == call.OK }) {
			lapsed++
		}
	}
	s.Run(2 * time.Second)
	return lapsed
}

func (s *sessions) renewAll() {
	s.t.Helper()
	if lapsed := s.renew(); lapsed > 0 {
		s.fatalf("%d of %d sessions cannot renew", lapsed, len(s.ids))
	}
}

// expectLapses marks a known issue: the test fails once all of the sessions renew.
func (s *sessions) expectLapses() {
	s.t.Helper()
	lapsed := s.renew()
	if lapsed == 0 {
		s.fatalf("every session renews, so this is no longer a known issue")
	}
	s.t.Logf("expected to fail: %d of %d sessions cannot renew", lapsed, len(s.ids))
}

func TestASessionOutlastsManyPowerLossesOnAnAlmostEmptyLink(t *testing.T) {
	scriptOn(t, withUplinks, 1, func(s *stage) {
		open := s.openSessions(1)
		for range 12 {
			open.losePower()
			open.renewAll()
		}
	})
}

func TestSessionsRenewAfterASecondPowerLoss(t *testing.T) {
	scriptOn(t, withUplinks, 2, func(s *stage) {
		open := s.openSessions(20)
		for range 2 {
			open.losePower()
			open.renewAll()
		}
	})
}

func TestSessionsRenewAfterATrustedDiskIsLost(t *testing.T) {
	for _, before := range []int{0, 30} { // The link may have been fuller, and the band wider.
		t.Run(fmt.Sprint(before), func(t *testing.T) {
			scriptOn(t, withTrust(plan.TrustAlways, withUplinks), 2, func(s *stage) {
				open := s.openSessions(44 + before)
				open.drainTo(44)
				s.Replace(open.edge)
				s.PowerOffOriginals(open.edge)
				open.restore()
				open.renewAll()
			})
		})
	}
}

func TestSessionsRenewWhateverWasAskedForBefore(t *testing.T) {
	for _, fill := range []int{20, 33, 44} {
		free := unit.Gbps - unit.Kbps(fill)*sessionRate
		for name, rate := range map[string]unit.Kbps{"like the rest": sessionRate, "refused": free + 100*unit.Mbps, "admitted and released": free - 100*unit.Mbps} {
			t.Run(fmt.Sprint(name, " at ", fill), func(t *testing.T) {
				scriptOn(t, withUplinks, 2, func(s *stage) {
					open := s.openSessions(fill)
					large := s.request("out", rate, time.Second)
					large.Wait = 500 * tick
					s.ask(open.edge, large)
					s.Run(3 * time.Second)
					open.losePower()
					open.renewAll()
				})
			})
		}
	}
}

func TestASoleSharerAdmitsLargeRequestsThatKeepComing(t *testing.T) {
	for fill, rate := range map[int]unit.Kbps{0: 620 * unit.Mbps, 40: 250 * unit.Mbps} {
		t.Run(fmt.Sprint(fill), func(t *testing.T) {
			scriptOn(t, withUplinks, 2, func(s *stage) {
				open := s.openSessions(fill)
				for second := range 20 {
					large := s.request("out", rate, time.Minute)
					if got := s.ask(open.edge, large); got.Outcome != call.OK && second >= 15 {
						s.fatalf("after %d s it still answers %+v", second, got)
					}
					s.ask(open.edge, call.Request{Op: call.Release, ID: large.ID})
					s.Run(time.Second)
				}
			})
		})
	}
}

func TestRenewalsComeFirstOnTheLinksThatTheirPathHasMovedTo(t *testing.T) {
	protected := func() *topology.Topology {
		net := withUplinks()
		for i := range net.Edges {
			spare := unit.LinkID(len(net.Links))
			net.Links = append(net.Links, topology.Link{ID: fmt.Sprint("spare-", i), Capacity: unit.Gbps})
			net.Edges[i].Paths[1].Protect = []unit.LinkID{spare}
		}
		return net
	}
	scriptOn(t, protected, 2, func(s *stage) {
		open := s.openSessions(40)
		open.losePower()
		s.SetLinkDown(core, true)
		s.Run(2 * time.Second)
		for range 200 {
			s.ask(open.edge, s.request("out", sessionRate, time.Hour))
			s.Run(10 * tick)
		}
		open.renewAll()
	})
}

func TestAPowerLossDropsNoSessionOnAnUplinkUnder45PercentFull(t *testing.T) {
	for _, rate := range []unit.Kbps{2 * unit.Mbps, 8 * unit.Mbps, 25 * unit.Mbps} {
		t.Run(fmt.Sprint(rate), func(t *testing.T) {
			scriptOn(t, withUplinks, 2, func(s *stage) {
				edge := s.bystander()
				var sessions []call.Request
				for range (450*unit.Mbps - 1) / rate {
					sessions = append(sessions, s.request("out", rate, time.Minute))
					s.obtain(time.Second, "an admit", edge, sessions[len(sessions)-1])
				}
				s.Run(time.Second)
				s.Machines[edge].PowerOff()
				s.Start(edge)
				s.within(2*time.Second, "it is ready", s.ready(edge))
				if v := s.Check.Edge(edge); v.Live != len(sessions) {
					s.fatalf("it has restored %d of %d sessions", v.Live, len(sessions))
				}

				for range 2 * len(sessions) { // Newcomers get there first.
					s.ask(edge, s.request("out", rate, time.Hour))
					s.Run(5 * tick)
				}
				for _, r := range sessions {
					s.obtain(time.Second, "a renewal", edge, call.Request{Op: call.Extend, ID: r.ID, TTL: time.Hour})
				}
			})
		})
	}
}

func withLimitedTV() *topology.Topology {
	net := withUplinks()
	net.Classes = []plan.Class{{Name: "call", UpTo: plan.Whole}, {Name: "tv", UpTo: 30 * plan.Percent}}
	return net
}

func addFirstClass(net *topology.Topology) {
	net.Classes = append([]plan.Class{{Name: "emergency", UpTo: plan.Whole}}, net.Classes...)
}

func TestALimitThatIsKeptBindsTheSameClassesAtItsNewPlace(t *testing.T) {
	scriptOn(t, withLimitedTV, 2, func(s *stage) {
		open := s.openSessions(25)
		s.change(addFirstClass)
		for _, class := range []string{"emergency", "call"} {
			r := s.request("out", 200*unit.Mbps, time.Minute)
			r.Class = class
			s.obtain(time.Second, "an admit of "+class, open.edge, r)
		}
		tooMuch := s.request("out", 51*unit.Mbps, time.Minute)
		if s.Await(2*time.Second, 10*tick, func() bool { return s.ask(open.edge, tooMuch).Outcome == call.OK }) {
			s.fatalf("tv is above its limit")
		}
		s.obtain(time.Second, "the rest of the limit", open.edge, s.request("out", 50*unit.Mbps, time.Minute))
	})
}

func TestSessionsRenewAfterAClassIsAddedWhileTheirEdgeIsOff(t *testing.T) {
	scriptOn(t, withLimitedTV, 2, func(s *stage) {
		open := s.openSessions(5)
		for range 25 {
			r := s.request("out", sessionRate, time.Minute)
			r.Class = "call"
			s.obtain(time.Second, "a call", open.edge, r)
			open.ids = append(open.ids, r.ID)
		}
		s.Run(2 * time.Second)
		s.Machines[open.edge].PowerOff()
		s.edit(addFirstClass)
		s.Run(time.Second)
		open.restore()
		open.renewAll()
	})
}

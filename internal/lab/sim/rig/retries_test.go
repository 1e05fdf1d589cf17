package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
)

func TestOfTwoCallersThatKeepRetryingOneIsAdmitted(t *testing.T) {
	script(t, func(s *stage) {
		for _, wait := range []time.Duration{0, time.Second} {
			s.ServeRetries(300*time.Millisecond, []rig.Caller{
				{Edge: 0, Links: []unit.LinkID{north}, Rate: 9400 * unit.Mbps, Wait: wait},
				{Edge: 1, Links: []unit.LinkID{north}, Rate: 9400 * unit.Mbps, Wait: wait},
			})
			s.Run(time.Second)
		}
	})
}

// Each gets a link before the other asks for it, so each steward gives the turn to another edge.
func TestCallersThatEachHoldALinkThatTheOtherNeedsAreAdmitted(t *testing.T) {
	script(t, func(s *stage) {
		both := []unit.LinkID{north, core}
		for edge, link := range both {
			s.obtain(time.Second, "a link is fetched", unit.NodeID(edge), call.Request{Op: call.Reserve, ID: "first", Links: []string{s.Plan().Links[link].Name}, Rate: 6 * unit.Gbps, TTL: maxTTL})
		}
		for edge := range unit.NodeID(2) {
			s.Ask(edge, call.Request{Op: call.Release, ID: "first"}, nil)
		}
		s.ServeRetries(time.Second, []rig.Caller{{Edge: 0, Links: both, Rate: 6 * unit.Gbps}, {Edge: 1, Links: both, Rate: 6 * unit.Gbps}})
	})
}

func TestCallersThatKeepRetryingAreAllServedInTurn(t *testing.T) {
	scriptOn(t, network, 20, func(s *stage) {
		for range 5 {
			s.ServeRetries(2*time.Second, s.DrawCallers(2+s.Rand.IntN(10)))
		}
	})
}

// pester asks every 20 ms for a little more than the rate, with a new id each time.
func (s *stage) pester(edge unit.NodeID, path string, rate unit.Kbps) {
	s.Ask(edge, s.request(path, rate, time.Second), nil)
	s.After(20*tick, func() { s.pester(edge, path, rate+1) })
}

func TestARequestThatIsRightlyRefusedStrandsNothing(t *testing.T) {
	script(t, func(s *stage) {
		event := s.request("home", 7*unit.Gbps, maxTTL)
		s.obtain(time.Second, "the event", 0, event)
		s.obtain(time.Second, "a standing reservation", 1, s.request("home", 1500*unit.Mbps, maxTTL))
		s.pester(0, "home", 9*unit.Gbps)
		s.Run(500 * tick)
		s.ask(0, call.Request{Op: call.Release, ID: event.ID})

		messages := 0
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			if m.Class() == wire.ClassRebalance {
				messages++
			}
			return false
		}
		s.ServeRetries(500*tick, []rig.Caller{{Edge: 1, Links: []unit.LinkID{north}, Rate: 7900 * unit.Mbps, Keeps: time.Second}})
		if s.Run(time.Second); messages > 100 {
			s.fatalf("that took %d messages", messages)
		}
	})
}

func TestRequestsThatAreCutOffOnOneLinkHoldNothingOfAnother(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			r, ok := m.(*wire.Report)
			_, announces := m.(*wire.Standing)
			return ok && from == edge && r.Group.Steward == s.Plan().Links[north].Steward || announces && to == edge
		}
		for held := s.Share(edge, north); held.Quota > held.Used; held = s.Share(edge, north) {
			s.ask(edge, s.request("home", held.Quota-held.Used, maxTTL))
		}
		s.pester(edge, "out", unit.Gbps)
		s.Run(3500 * tick)
		s.ServeRetries(100*tick, []rig.Caller{{Edge: 6, Links: []unit.LinkID{core}, Rate: 9400 * unit.Mbps}})
	})
}

func TestACallerIsOwedNoRoomThatAnUnansweredReserveHolds(t *testing.T) {
	script(t, func(s *stage) {
		r := s.request("home", 6*unit.Gbps, 3*time.Second)
		r.Wait = time.Second
		s.Ask(0, r, func(*call.Answer) { s.fatalf("it is answered") })
		s.Await(time.Second, tick/100, func() bool { return s.Share(0, north).Used == r.Rate && s.Machines[0].Disk.Unsynced(rig.EdgeLog) > 0 })
		s.Machines[0].Kill()
		s.Start(0)
		s.within(time.Second, "it holds the reservation", func() bool { return s.Share(0, north).Used == r.Rate && s.Check.Live(north) == 0 })
		s.ServeRetries(time.Second, []rig.Caller{{Edge: 1, Links: []unit.LinkID{north}, Rate: 6 * unit.Gbps}})
	})
}

func TestIdleCushionsLeaveThePromisedFillOfASmallLink(t *testing.T) {
	const small = 32 * unit.Mbps
	withClasses := func() *topology.Topology {
		net := network()
		net.Links[core].Capacity = small
		net.Classes = []plan.Class{{Name: "emergency", UpTo: plan.Whole}, {Name: "call", UpTo: 98 * plan.Percent}, {Name: "tv", UpTo: 90 * plan.Percent}}
		return net
	}
	scriptOn(t, withClasses, 1, func(s *stage) {
		r := s.request("out", small*95/100, time.Second)
		r.Class = "emergency"
		s.obtain(time.Second, "the top class fills the link", 0, r)
	})
}

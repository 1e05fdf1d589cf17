package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// In these stories a steward's members go back to a snapshot together, after one edge has booked most of the only link.

const holder, rival unit.NodeID = 0, 1

// oneLinkWith is a network of three edges and some steward machines.
func oneLinkWith(machines int) *topology.Topology {
	net := &topology.Topology{MaxTTL: eveningTTL, Lease: 10 * time.Minute, Links: []topology.Link{{ID: "core", Capacity: capacity}}}
	for i := range 3 {
		net.Edges = append(net.Edges, topology.Edge{ID: fmt.Sprint("edge-", i), Paths: []topology.Path{{Name: "out", Links: []unit.LinkID{core}}}})
	}
	for i := range machines {
		net.Stewards = append(net.Stewards, topology.Edge{ID: fmt.Sprint("machine-", i)})
	}
	return net
}

func forgetful(t *testing.T, machines int, story func(s *stage)) {
	scriptOn(t, func() *topology.Topology { return oneLinkWith(machines) }, 3, story)
}

// onEitherDisk plays a story with untrusted steward machines, and with machines that are trusted although their disks go back or are cloned.
func onEitherDisk(t *testing.T, machines int, story func(s *stage)) {
	t.Parallel()
	t.Run("trusted", func(t *testing.T) { forgetful(t, machines, story) })
	t.Run("untrusted", func(t *testing.T) { onUntrustedMachines(t, machines, story) })
}

func onUntrustedMachines(t *testing.T, machines int, story func(s *stage)) {
	scriptOn(t, func() *topology.Topology {
		net := oneLinkWith(machines)
		for i := range net.Stewards {
			net.Stewards[i].TrustDisk = plan.TrustNever
		}
		return net
	}, 3, story)
}

// snapshot copies some disks, and returns how to power their machines off and put them back.
func (s *stage) snapshot(nodes ...unit.NodeID) (putBack func()) {
	images := map[unit.NodeID]*world.Image{}
	for _, id := range nodes {
		images[id] = s.Machines[id].Disk.Image()
	}
	return func() {
		for _, id := range nodes {
			s.Machines[id].PowerOff()
			s.Machines[id].Disk.RollBack(images[id])
			s.Check.Excuse(id)
		}
	}
}

func (s *stage) bookMost() call.Request {
	r := s.request("out", most, time.Hour)
	s.obtain(2*time.Second, "most of the link is booked", holder, r)
	return r
}

// expectNoRoom has the rival ask for the holder's bandwidth for some seconds.
func (s *stage) expectNoRoom() {
	s.t.Helper()
	r := s.request("out", most, time.Hour)
	for range 50 {
		if s.Run(100 * time.Millisecond); s.ask(rival, r).Outcome == call.OK {
			s.failf(check.Overbooked, "the link is granted twice")
		}
	}
}

// expectRefoundingMends demands that the steward has stopped, and that a refounding brings it back with the holder's reservation.
func (s *stage) expectRefoundingMends(booked call.Request) {
	s.t.Helper()
	if id, _, led := s.Leader(plan.Arbiter); led {
		s.failf(check.Overbooked, "n%d leads with books that have gone back", id)
	}
	next, err := placement.Refound(s.Plan(), plan.Arbiter, nil, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.obtain(10*time.Second, "the rest of the link is granted", rival, s.request("out", (capacity-most)/2, time.Hour))
	s.expectOrdinary(holder, []string{booked.ID})
	s.expectNoRoom()
}

func TestStewardMachinesThatArePutBackTogetherGrantNothing(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			forgetful(t, machines, func(s *stage) {
				putBack := s.snapshot(s.Plan().Hosts()...)
				booked := s.bookMost()
				putBack()
				s.startAll(s.Others()...)
				s.expectNoRoom()
				s.expectRefoundingMends(booked)
			})
		})
	}
}

func TestAnEdgeBearsWitnessAfterItsOwnRestart(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(*world.Machine){"crash": (*world.Machine).Kill, "power loss": (*world.Machine).PowerOff} {
		t.Run(name, func(t *testing.T) {
			forgetful(t, 1, func(s *stage) {
				putBack := s.snapshot(s.Plan().Hosts()...)
				booked := s.bookMost()
				putBack()
				for _, m := range s.Machines {
					end(m)
				}
				s.startAll(s.Others()...)
				s.expectNoRoom()
				if id, _, led := s.Leader(plan.Arbiter); led {
					s.failf(check.Overbooked, "n%d leads without the grant behind %s", id, booked.ID)
				}
			})
		})
	}
}

// The grant is in no frame of the log, since nothing was admitted from it before the crash.
func TestTheBootMarkKeepsAPromiseThatWasNotSpentYet(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		putBack := s.snapshot(s.Plan().Hosts()...)
		s.ask(holder, s.request("out", most, time.Hour))
		s.within(time.Second, "the quota comes", func() bool { return s.Node(holder).Edge().Accounts[0].Links[0].Quota >= most })
		putBack()
		for _, m := range s.Machines {
			m.Kill()
		}
		s.startAll(s.Others()...)
		s.expectNoRoom()
	})
}

func TestOneMemberPutBackAndOneWipedGrantNothing(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		members := s.Plan().Hosts()
		putBack := s.snapshot(members[0])
		s.stop(members[2])
		booked := s.bookMost()
		putBack()
		s.Machines[members[1]].PowerOff()
		s.Machines[members[1]].Disk.Wipe()
		s.Check.Excuse(members[1])
		s.startAll(members...)
		s.expectNoRoom()
		s.expectRefoundingMends(booked)
	})
}

// The checker would object to a ledger that has really gone back as soon as it led. So here the edge's word is raised instead.
func TestAnEdgeThatRemembersMoreThanTheLeaderStopsTheSteward(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		booked := s.bookMost()
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			if report, ok := m.(*wire.Report); ok && from == holder && report.Promise > 0 {
				report.Promise++
			}
			return false
		}
		s.ask(holder, s.request("out", capacity-most, time.Hour))
		s.Run(5 * time.Second)
		s.Net.Blocked = nil
		s.expectRefoundingMends(booked)
	})
}

func TestMembersThatAreDeclaredPutBackInTurnLeaveNoLedger(t *testing.T) {
	forgetful(t, 3, func(s *stage) {
		declare := func(id unit.NodeID) {
			s.Check.Excuse(id)
			s.Machines[id].Do(s.Node(id).DeclarePutBack)
			s.Run(5 * time.Second)
		}
		members, booked := s.Plan().Hosts(), s.bookMost()
		declare(members[0])
		if _, v, led := s.Leader(plan.Arbiter); !led || len(v.Voters) != len(members) {
			s.failf(check.Stuck, "the steward has not got over one declaration: %+v", v)
		}
		declare(members[1])
		if a := s.ask(rival, s.request("out", unit.Mbps, time.Hour)); a.Outcome == call.OK {
			s.failf(check.Overbooked, "an edge still spends what the void ledger granted")
		}
		s.expectRefoundingMends(booked)
	})
}

// The logs have not gone back here. They are newer than the boot mark.
func TestAnOutdatedBootMarkCostsNoReplica(t *testing.T) {
	forgetful(t, 1, func(s *stage) {
		machine := s.Plan().Hosts()[0]
		s.stop(machine)
		putBack := s.Machines[machine].SetMarkAside()
		s.Start(machine)
		s.bookMost()
		s.stop(machine)
		putBack()
		s.Start(machine)
		s.obtain(2*time.Second, "the rest of the link is granted", rival, s.request("out", (capacity-most)/2, time.Hour))
	})
}

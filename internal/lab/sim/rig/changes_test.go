package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// In these stories the topology changes, or a steward is refounded, under live reservations.

func TestARenamedLinkKeepsItsBooks(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge, r := s.bystander(), s.request("out", most, time.Hour)
		r.Path, r.Links = "", []string{"core"} // By its path, it would follow to whichever link had the new name.
		s.obtain(2*time.Second, "an admit", edge, r)
		s.changeAnyway(func(net *topology.Topology) { net.Links[core].ID, net.Links[core].Was = "CKT-42", "core" })
		for range 20 {
			if a := s.ask(s.region("west")[0], s.request("out", most, time.Hour)); a.Outcome != call.Rejected {
				s.failf(check.Overbooked, "another edge is answered %+v", a)
			}
			s.Run(50 * time.Millisecond)
		}
		if a := s.ask(edge, r); !slices.Contains(a.Reservation.Links, "CKT-42") {
			s.fatalf("the reservation reads as %+v", a)
		}
	})
}

func (s *stage) excessShown(link unit.LinkID) float64 {
	books := s.Check.Ledger(s.Plan().Links[link].Steward)
	for _, l := range operator.DescribeLinks(s.Plan(), books) {
		if l.Id == s.Plan().Links[link].Name {
			return l.ExcessKbps
		}
	}
	s.fatalf("the link is not shown")
	return 0
}

// The core is lowered from 10 to 6 Gbps while two edges use 4 each. One is cut off. The other releases and asks again.
func TestALoweredLinkGoesOnDrainingAfterARefounding(t *testing.T) {
	t.Run("the edge has been told", func(t *testing.T) { lowerAndRefound(t, true) })
	t.Run("the steward was gone by then", func(t *testing.T) { lowerAndRefound(t, false) })
}

func lowerAndRefound(t *testing.T, told bool) {
	evening(t, plan.TrustAlways, func(s *stage) {
		silent, other := s.outsider(), s.region("south")[0]
		first := s.request("out", 4*unit.Gbps, time.Hour)
		s.obtain(2*time.Second, "an admit", silent, s.request("out", 4*unit.Gbps, time.Hour))
		s.obtain(2*time.Second, "an admit", other, first)
		cut := s.Net.Blocked
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			statement, ok := m.(*wire.Statement)
			return cut(from, to, m) || ok && !told && statement.Group.Generation == 0
		}
		s.changeAnyway(func(n *topology.Topology) { n.Links[core].Capacity = 6 * unit.Gbps })
		heal := s.Isolate([]unit.NodeID{silent})
		s.refound(s.Plan().Links[core].Steward, silent)
		s.ask(other, call.Request{Op: call.Release, ID: first.ID})
		s.expectRefused(other, func() call.Request { return s.request("out", 3500*unit.Mbps, time.Hour) })
		if s.excessShown(core) == 0 {
			s.fatalf("nothing is shown to drain, although nobody knows what n%d holds: %+v", silent, s.Books(core))
		}
		heal()
		s.obtain(5*time.Second, "an admit that fits", other, s.request("out", unit.Gbps, time.Hour))
		if excess := s.excessShown(core); excess != 0 {
			s.fatalf("%v kbps are shown to drain", excess)
		}
	})
}

func TestEdgesKeepTheirSlackWhileARefoundedStewardAwaitsAnother(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		silent, other := s.outsider(), s.region("south")[0]
		ids := s.viewers(other, 40)
		heal := s.Isolate([]unit.NodeID{silent})
		s.refound(s.Plan().Links[core].Steward, silent)
		for _, id := range ids {
			s.ask(other, call.Request{Op: call.Release, ID: id})
		}
		statements, cut := 0, s.Net.Blocked
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if to == other && is[*wire.Statement](m) {
				statements++
			}
			return cut(from, to, m)
		}
		s.expectRefused(s.region("west")[0], func() call.Request { return onCore(s, unit.Gbps) })
		s.Run(30 * time.Second)
		if statements > 30 {
			s.fatalf("an idle edge was sent %d statements", statements)
		}
		s.viewers(other, len(ids))
		heal()
		s.obtain(5*time.Second, "an admit beyond its slack", other, onCore(s, 2*unit.Gbps))
	})
}

func TestANewLimitsQuotaWaitsForItsCommit(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		edge := s.outsider()
		id := s.Plan().Links[s.Plan().Nodes[edge].Paths[0].Links[0]].Steward
		if id == plan.Arbiter {
			s.fatalf("the link's steward orders plans, so it cannot be kept from committing")
		}
		s.obtain(2*time.Second, "an admit", edge, s.request("home", unit.Gbps, time.Hour))
		s.Run(time.Second)
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool {
			r, ok := m.(*wire.Raft)
			return ok && r.Route.Steward == id && len(r.Entries) > 0
		}
		s.changeAnyway(withTV(50 * plan.Percent))
		for range 800 {
			for _, a := range s.Node(edge).Edge().Accounts {
				if a.Steward == id && len(a.Limits) > 0 && a.Limits[0].Quota > 0 && len(s.Check.Ledger(id).Limits) == 0 {
					s.fatalf("the edge holds %d kbps of a limit that the committed ledger lacks", a.Limits[0].Quota)
				}
			}
			s.Run(tick)
		}
	})
}

// A restarted edge finds every expired reservation in its log. If it claimed those from a refounded
// steward and then gave them back, the steward would offer what a dead edge is still using.
func TestARefoundedStewardIsNotToldOfExpiredUse(t *testing.T) {
	script(t, func(s *stage) {
		id := s.Plan().Links[core].Steward
		members := s.Plan().Stewards[id].Founders
		others := s.Others(members...)
		restarted, dead := others[0], others[1]
		for range 5000 {
			r := onCore(s, 25*unit.Mbps)
			r.TTL = 10 * time.Millisecond
			s.Ask(restarted, r, nil)
			s.Run(tick)
		}
		s.obtain(time.Second, "an admit", dead, onCore(s, most))
		s.Machines[dead].Crash(powerLoss)
		s.Machines[restarted].Kill() // After a reboot it would be in doubt, and claim nothing.
		for _, member := range members {
			s.Machines[member].Crash(powerLoss)
			s.Machines[member].Disk.Corrupt(disk.LogID{Kind: disk.Replica, N: uint32(id)})
			s.Start(member)
		}
		next, err := placement.Refound(s.Plan(), id, []unit.NodeID{restarted, dead}, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.OrderFounders(next)
		s.Machines[others[2]].Do(func() { _ = s.Node(others[2]).ProposePlan(s.Sign(next)) })
		s.within(2*time.Second, "the steward is refounded", func() bool { return s.Check.Ledger(id).Generation > 0 })

		s.Start(restarted)
		s.within(time.Second, "the edge checks in", func() bool { return s.Check.Edge(restarted).Ready })
		if s.Run(500 * time.Millisecond); s.Books(core).Fenced < most {
			s.failf(check.EarlyReclaim, "the dead edge's reservation is not fenced: %+v", s.Books(core))
		}
		if books := s.Check.Ledger(id); !books.HoldsFor(dead) {
			s.fatalf("the dead edge could be retired, and a further refounding would forget it: %+v", books)
		}
	})
}

// The new run has a slow peer, so it holds an expired reservation for longer than the last run did.
func TestAFreedReservationIsNotClaimedAgain(t *testing.T) {
	script(t, func(s *stage) {
		edge := s.bystander()
		s.obtain(time.Second, "an admit", edge, s.request("home", unit.Gbps, time.Second))
		var claims [][]wire.Claim
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			c, checkIn := m.(*wire.CheckIn)
			if checkIn = checkIn && from == edge && c.Group.Generation > 0; checkIn {
				claims = append(claims, c.Claims)
			}
			return checkIn
		}
		slow := s.Machines[s.Plan().Nodes[edge].Peers[0]]
		next, err := placement.Refound(s.Plan(), s.Plan().Links[north].Steward, []unit.NodeID{edge, slow.ID}, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		arbiter := s.leaderOf(core)
		s.OrderFounders(next)
		s.Machines[arbiter].Do(func() { _ = s.Node(arbiter).ProposePlan(s.Sign(next)) })
		s.within(2*time.Second, "it is freed", func() bool { return s.Share(edge, north).Used == 0 })
		s.Run(2 * tick)

		slow.Crash(powerLoss)
		slow.Clock.Skew = -150 * time.Millisecond
		s.Start(slow.ID)
		s.Machines[edge].Crash(powerLoss)
		s.Start(edge)
		claims = nil
		s.within(time.Second, "it checks in", func() bool { return len(claims) > 0 })
		if len(claims[0]) > 0 {
			s.fatalf("it claims %+v", claims[0])
		}
	})
}

// The link is nearly empty when it is lowered, but its steward has not heard, and goes on granting the old capacity.
func TestALinkIsNotDrainedUntilItsStewardHasThePlan(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		s.Net.Blocked = func(_, _ unit.NodeID, m wire.Message) bool { return is[*wire.NewPlan](m) }
		link := north
		for ; link < north+2; link++ { // The Arbiter's members have the plan from its log.
			if _, hosts := s.Node(s.leaderOf(link)).Steward(plan.Arbiter, false); !hosts {
				break
			}
		}
		s.changeAnyway(func(n *topology.Topology) { n.Links[link].Capacity = 9 * unit.Gbps })
		if books := s.Books(link); books.Capacity != capacity {
			s.fatalf("the steward has heard: %+v", books)
		}
		edge := slices.DeleteFunc(slices.Clone(s.Plan().Links[link].Sharers), func(id unit.NodeID) bool { return s.Node(id).Plan().Version > 1 })[0]
		s.obtain(2*time.Second, "an admit that moves the books", edge, s.request("home", 2*unit.Gbps, time.Hour))
		s.obtain(2*time.Second, "an admit of the old capacity", edge, s.request("home", 7*unit.Gbps+500*unit.Mbps, time.Hour))
		if s.excessShown(link) == 0 {
			s.fatalf("nothing is shown to drain: %+v", s.Books(link))
		}
	})
}

// An edge whose disk is put back takes its log over from a backup, closed or not, and may do so before it has the plan that the log was written under.
func TestAnOlderPlanRenamesNothing(t *testing.T) {
	t.Run("after a clean stop", func(t *testing.T) {
		renameNothing(t, view.Serving, func(_ *stage, m *world.Machine) { m.Stop(func() {}) })
	})
	t.Run("in doubt", func(t *testing.T) {
		renameNothing(t, view.InDoubt, func(s *stage, m *world.Machine) {
			s.Run(2 * time.Second)
			m.Crash(powerLoss)
		})
	})
}

func renameNothing(t *testing.T, reached view.Stage, end func(*stage, *world.Machine)) {
	type story struct {
		class, link string
		change      func(net *topology.Topology)
	}
	for name, c := range map[string]story{
		"a new class": {"call", "north", func(net *topology.Topology) {
			net.Classes = []plan.Class{{Name: "call", UpTo: plan.Whole}, {Name: "tv", UpTo: plan.Whole}}
		}},
		"a renamed link": {"", "upper", func(net *topology.Topology) { net.Links[north].ID, net.Links[north].Was = "upper", "north" }},
	} {
		t.Run(name, func(t *testing.T) {
			script(t, func(s *stage) {
				edge, net := s.bystander(), network()
				m := s.Machines[edge]
				before := m.Disk.Image()
				c.change(net)
				next, _, err := placement.Change(s.Plan(), net, s.Time())
				if err != nil {
					s.fatalf("%v", err)
				}
				s.propose(next)
				adopted := func() bool { return s.Node(edge).Plan().Version == next.Version }
				s.within(5*time.Second, "the edge has the plan", adopted)
				r := s.request("home", unit.Mbps, maxTTL)
				r.Class = c.class
				s.obtain(time.Second, "it admits", edge, r)

				end(s, m)
				s.within(3*time.Second, "it stops", func() bool { return !m.Up() })
				m.Disk.RollBack(before)
				s.Check.Excuse(edge)
				s.Net.Blocked = func(_, to unit.NodeID, sent wire.Message) bool {
					return to == edge && (is[*wire.NewPlan](sent) || is[*wire.RaftProbe](sent))
				}
				s.Start(edge)
				s.within(2*time.Second, "it serves", s.inStage(edge, reached))
				s.Run(100 * time.Millisecond)
				if adopted() {
					s.fatalf("the plan has reached the edge too soon")
				}
				get := call.Request{Op: call.Get, ID: r.ID}
				for _, r := range []call.Request{get, {Op: call.Modify, ID: r.ID, Path: "out"}} {
					if a := s.ask(edge, r); a.Outcome != call.Unavailable {
						s.fatalf("under the older plan it answers %+v", a)
					}
				}

				if reached == view.InDoubt {
					var refusal error
					s.EndFences(edge, func(err error) { refusal = err })
					if s.Run(100 * time.Millisecond); refusal == nil || !strings.Contains(refusal.Error(), "current plan") {
						s.fatalf("an order to keep what it cannot list gives %v", refusal)
					}
				}

				s.Net.Blocked = nil
				s.within(2*time.Second, "it has the plan again", adopted)
				if got := s.ask(edge, get).Reservation; got.Class != c.class || !slices.Equal(got.Links, []string{c.link}) {
					s.fatalf("it shows %+v", got)
				}
			})
		})
	}
}

func TestAnEarlierMaxTTLCountsUntilItHasLapsed(t *testing.T) {
	for name, lapsed := range map[string]bool{"before": false, "after": true} {
		t.Run(name, func(t *testing.T) {
			const high, low = time.Minute, 2 * time.Second
			scriptOn(t, func() *topology.Topology { n := network(); n.MaxTTL, n.Lease = high, low; return n }, 1, func(s *stage) {
				s.changeAnyway(func(n *topology.Topology) { n.MaxTTL, n.Edges[0].TrustDisk = low, plan.TrustNever })
				s.propose(placement.Amend(s.Plan(), func(next *plan.Plan) { next.ReachEnds = s.Time().Add(next.Reach) }))
				if s.Run(2 * time.Second); lapsed {
					s.Run(high + low)
				}
				edge := unit.NodeID(0)
				s.Machines[edge].PowerOff()
				s.Run(2 * time.Second)
				s.refound(s.Plan().Links[core].Steward, edge)
				s.Start(edge)
				s.Run(10 * time.Second)
				if fenced, doubts := s.Books(core).Fenced > 0, s.Check.Edge(edge).DoubtUntil > s.Time(); fenced == lapsed || doubts == lapsed {
					s.fatalf("the link is fenced: %v, and the edge is in doubt: %v", fenced, doubts)
				}
			})
		})
	}
}

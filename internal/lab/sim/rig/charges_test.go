package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// In these stories a charge is carved out of another, and must not lose its deadline, its amount or its name on the way.

// expectRefused asks again and again, so that any quota that the request could fetch has time to come.
func (s *stage) expectRefused(edge unit.NodeID, request func() call.Request) {
	s.t.Helper()
	for range 100 {
		if a := s.ask(edge, request()); a.Outcome != call.Rejected {
			s.fatalf("n%d answers %+v, while the core has %+v", edge, a, s.Books(core))
		}
		s.Run(20 * time.Millisecond)
	}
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

// changeAnyway applies an edited topology, and does not wait for links to drain or for stewards to take it up.
func (s *stage) changeAnyway(edit func(*topology.Topology)) {
	s.t.Helper()
	net := placement.Topology(s.Plan())
	edit(net)
	next, _, err := placement.Change(s.Plan(), net, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.within(5*time.Second, "the plan is adopted", func() bool { return s.Plan().Version == next.Version })
	s.Run(2 * time.Second)
}

func withTV(share plan.Share) func(*topology.Topology) {
	return func(n *topology.Topology) {
		n.Classes = []plan.Class{{Name: "emergency", UpTo: plan.Whole}, {Name: "tv", UpTo: share}}
	}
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

func TestKeptReservationsOutlastALoweredMaxTTL(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, other := s.outsider(), s.region("south")[0]
		long := s.request("out", 6*unit.Gbps, 2*time.Hour)
		s.obtain(2*time.Second, "an admit", edge, long)
		s.changeAnyway(func(n *topology.Topology) { n.MaxTTL, n.Lease = 10*time.Second, 10*time.Second })
		s.Machines[edge].PowerOff()
		s.refoundAll(edge)
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.Run(time.Second)
		s.keepRestored(edge)
		s.within(5*time.Second, "the order is carried out", func() bool { return s.Books(core).Fenced == 0 && !s.Check.Edge(edge).EndingFences })
		s.expectOrdinary(edge, []string{long.ID})
		s.Isolate([]unit.NodeID{edge})
		s.Run(30 * time.Second)
		s.expectRefused(other, func() call.Request { return s.request("out", 8*unit.Gbps, 5*time.Second) })
	})
}

// The edge admits while cut off, and loses its disk. Later it merely loses power.
func TestEndingTheLatestFenceLeavesAnEarlierOne(t *testing.T) {
	t.Skip("not ported yet")
}

// One steward has turned its fence into quota, and the other has yet to.
func TestANewLimitCountsWhatIsBeingKept(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, other, id := s.outsider(), s.region("south")[0], s.Plan().Links[core].Steward
		kept := s.request("out", 5*unit.Gbps, time.Hour)
		s.obtain(2*time.Second, "an admit", edge, kept)
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.within(time.Second, "it is ready", s.ready(edge))
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			report, ok := m.(*wire.Report)
			return ok && from == edge && report.Group.Steward != id
		}
		s.keepRestored(edge)
		s.within(time.Second, "the core's fence ends", func() bool { return s.Books(core).Fenced == 0 })
		s.changeAnyway(withTV(60 * plan.Percent))
		s.expectRefused(other, func() call.Request { return s.request("out", 2*unit.Gbps, time.Hour) })
		s.Net.Blocked = nil
		s.within(5*time.Second, "the order is carried out", func() bool { return !s.Check.Edge(edge).EndingFences })
		s.expectOrdinary(edge, []string{kept.ID})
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

// A release that is not synced may yet be undone by a power loss.
func TestWhatIsKeptShrinksOnlyByReleasesThatAreSynced(t *testing.T) {
	for name, credited := range map[string]bool{"in the fence": false, "set aside": true} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge, id := s.outsider(), s.Plan().Links[core].Steward
				m, kept := s.Machines[edge], s.request("out", 5*unit.Gbps, time.Hour)
				s.obtain(2*time.Second, "an admit", edge, kept)
				m.PowerOff()
				s.Start(edge)
				s.within(time.Second, "it is ready", s.ready(edge))
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
					report, ok := m.(*wire.Report)
					return ok && from == edge && (report.Group.Steward != id || !credited)
				}
				s.keepRestored(edge)
				s.Run(500 * time.Millisecond)
				m.Disk.SetHealth(world.Stalled)
				s.AskOn(m, call.Request{Op: call.Release, ID: kept.ID}, func(*call.Answer) {})
				s.Run(10 * time.Millisecond)
				s.Net.Blocked = nil
				for range 1500 {
					s.Run(time.Millisecond)
					if held, _ := s.held(edge); held < kept.Rate {
						s.fatalf("the ledger holds %d kbps for it", held)
					}
				}
			})
		})
	}
}

// An extension is lost with the disk, so the restored expiry is too soon. The word on a later fence does not make it right.
func TestAnOrderDoesNotSpeakForTheReservationsOfAFenceThatStays(t *testing.T) {
	t.Skip("not ported yet")
}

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
	"headroom/internal/lab/sim/check"
)

// An evening is a script with an operator's real terms, in which no wrong fence or lost admit can
// be outwaited. Its network has three regions of eight edges, and the same paths as the others.
const (
	eveningTTL  = 4 * time.Hour
	regionEdges = 8
)

func eveningNetwork(trust plan.Trust) func() *topology.Topology {
	return func() *topology.Topology {
		t := &topology.Topology{MaxTTL: eveningTTL, Lease: 10 * time.Minute, TrustDisk: trust}
		for _, name := range []string{"core", "north", "south", "west"} {
			t.Links = append(t.Links, topology.Link{ID: name, Capacity: capacity})
		}
		for i := range 3 * regionEdges {
			home := north + unit.LinkID(i/regionEdges)
			t.Edges = append(t.Edges, topology.Edge{ID: fmt.Sprintf("edge-%02d", i), Region: t.Links[home].ID, Paths: []topology.Path{
				{Name: "home", Links: []unit.LinkID{home}}, {Name: "out", Links: []unit.LinkID{home, core}},
			}})
		}
		return t
	}
}

func evening(t *testing.T, trust plan.Trust, story func(s *stage)) {
	scriptOn(t, eveningNetwork(trust), 2, story)
}

// setting is a kind of disk, and whether a fault includes a reboot.
type setting struct {
	name   string
	trust  plan.Trust
	reboot bool
}

var (
	virtualSameBoot = setting{"untrusted disk, same boot", plan.TrustNever, false}
	virtualReboot   = setting{"untrusted disk, reboot", plan.TrustNever, true}
	trustedSameBoot = setting{"trusted disk, same boot", plan.TrustAlways, false}
	trustedReboot   = setting{"trusted disk, reboot", plan.TrustAlways, true}
	everySetting    = []setting{virtualSameBoot, virtualReboot, trustedSameBoot, trustedReboot}
)

// evenings plays a story in each setting. The story ends its processes with end.
func evenings(t *testing.T, settings []setting, story func(s *stage, end func(...unit.NodeID))) {
	t.Parallel()
	for _, set := range settings {
		t.Run(set.name, func(t *testing.T) {
			evening(t, set.trust, func(s *stage) {
				story(s, func(edges ...unit.NodeID) {
					for _, id := range edges {
						s.Machines[id].Kill()
						if s.Machines[id].HangUp(); set.reboot {
							s.Machines[id].PowerOff()
						}
					}
				})
			})
		})
	}
}

func (s *stage) region(name string) []unit.NodeID {
	return slices.DeleteFunc(s.Others(), func(id unit.NodeID) bool { return s.Plan().Nodes[id].Region != name })
}

// viewers admits so many reservations of 25 Mbps that last the evening, and returns their ids.
func (s *stage) viewers(edge unit.NodeID, count int) (ids []string) {
	s.t.Helper()
	for range count {
		r := s.request("out", 25*unit.Mbps, eveningTTL/2)
		if !s.Await(2*time.Second, tick, func() bool { return s.ask(edge, r).Outcome == call.OK }) {
			s.fatalf("n%d does not admit a viewer: %+v", edge, s.ask(edge, r))
		}
		ids = append(ids, r.ID)
	}
	return ids
}

// stock leaves an edge with slack for so many viewers, which it keeps for as long as it is cut off from now on.
func (s *stage) stock(edge unit.NodeID, count int) (heal func()) {
	s.t.Helper()
	ids := s.viewers(edge, count)
	s.Run(2 * time.Second)
	heal = s.Isolate([]unit.NodeID{edge})
	for _, id := range ids {
		s.ask(edge, call.Request{Op: call.Release, ID: id})
	}
	return heal
}

func (s *stage) startAll(edges ...unit.NodeID) {
	for _, id := range edges {
		s.Start(id)
	}
}

// stop stops a process cleanly, and waits for it to end.
func (s *stage) stop(edge unit.NodeID) {
	s.t.Helper()
	m := s.Machines[edge]
	m.Stop(nil)
	s.within(5*time.Second, "it stops", func() bool { return !m.Up() })
}

// expectOrdinary demands that each reservation is live and confirmed.
func (s *stage) expectOrdinary(edge unit.NodeID, ids []string) {
	s.t.Helper()
	for _, id := range ids {
		if a := s.ask(edge, call.Request{Op: call.Get, ID: id}); a.Outcome != call.OK || a.Reservation.Unconfirmed {
			s.fatalf("n%d reads %s as %+v", edge, id, a)
		}
	}
}

// expectNoFence demands that the cluster is soon in order, which no fence of an evening would allow.
func (s *stage) expectNoFence() {
	s.t.Helper()
	if !s.Await(5*time.Second, tick, func() bool { return s.Disorder() == "" }) {
		s.failf(check.Stuck, "%s", s.Disorder())
	}
}

// expectHeld demands that the core's ledger fences the viewers' bandwidth, that nobody denies them,
// and that the other edges cannot take it.
func (s *stage) expectHeld(edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.within(5*time.Second, "it is ready", s.ready(edge))
	need := unit.Kbps(len(ids)) * 25 * unit.Mbps
	if books := s.Books(core); books.Fenced < need {
		s.fatalf("%d kbps are live, but the core has %+v", need, books)
	}
	for _, id := range ids {
		if a := s.ask(edge, call.Request{Op: call.Get, ID: id}); a.Outcome != call.MaybeLost && !a.Reservation.Unconfirmed {
			s.fatalf("n%d reads %s as %+v", edge, id, a)
		}
	}
	greedy, rest := s.region("west")[0], capacity-s.Check.Live(core)
	for range 20 {
		if a := s.ask(greedy, onCore(s, rest+1)); a.Outcome != call.Rejected {
			s.fatalf("another edge is answered %+v", a)
		}
		s.Run(50 * time.Millisecond)
	}
}

// change applies an edited topology, and waits until every edge has it.
func (s *stage) change(edit func(*topology.Topology)) {
	s.t.Helper()
	net := placement.Topology(s.Plan())
	edit(net)
	next, _, err := placement.Change(s.Plan(), net, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.within(5*time.Second, "every edge has the plan", func() bool { return s.Plan().Version == next.Version && s.Disorder() == "" })
}

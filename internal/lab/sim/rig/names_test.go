package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/world"
)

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

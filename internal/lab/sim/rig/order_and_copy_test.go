package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/recovery"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// The copy waits for the order, and the order for a check-in, so the check-in must not wait for the copy.
func TestAnEdgeStartsAlthoughALateCopyWaitsForAnOrder(t *testing.T) {
	for name, otherAway := range map[string]bool{"with both backups": false, "with the late backup alone": true} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				s.LostSessions = true
				edge := s.outsider()
				m, backups := s.Machines[edge], s.Plan().Nodes[edge].Backups
				self, other, late := []unit.NodeID{edge}, backups[:1], backups[1:]
				mend := s.Cut(self, other)
				onlyInTheLateCopy := s.viewers(edge, 3)
				s.Run(3 * time.Second)
				m.PowerOff()
				m.Disk.Wipe()
				s.Check.Excuse(edge)
				mend()
				comeBack := s.Cut(self, late)
				for range 2 { // Each start leaves a fence, and the order is about the second.
					m.PowerOff()
					s.Start(edge)
					s.viewers(edge, 1)
					s.Run(time.Second)
					for _, r := range s.ask(edge, call.Request{Op: call.List}).Page.Reservations {
						s.ask(edge, call.Request{Op: call.Release, ID: r.ID})
					}
					s.Run(time.Second)
				}

				blocked := s.Net.Blocked
				s.Net.Blocked = func(from, to unit.NodeID, sent wire.Message) bool {
					return from == edge && is[*wire.Report](sent) || blocked(from, to, sent)
				}
				var err error
				m.Do(func() { err = s.Node(edge).EndDoubt(recovery.FenceEnd{Start: s.Check.Edge(edge).Saved.Incarnation}) })
				if s.Run(time.Second); err != nil || !s.Check.Edge(edge).EndingFences {
					s.fatalf("no order stands: %v", err)
				}
				s.stop(edge)
				s.Net.Blocked = blocked
				if comeBack(); otherAway {
					s.Cut(self, other)
				}

				s.Start(edge)
				s.within(5*time.Second, "it is ready", s.ready(edge))
				s.within(5*time.Second, "the order is carried out, and the copy restored", func() bool {
					return !s.Check.Edge(edge).EndingFences && s.ask(edge, call.Request{Op: call.Get, ID: onlyInTheLateCopy[0]}).Outcome == call.OK
				})
			})
		})
	}
}

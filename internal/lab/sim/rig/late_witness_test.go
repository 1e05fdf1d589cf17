package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// delay loses the messages of some kind for a while.
func (s *stage) delay(d time.Duration, which func(from, to unit.NodeID, m wire.Message) bool) {
	until := s.Now() + d
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return s.Now() < until && which(from, to, m) }
}

// Only the copies of the holder's log remember the grant, and they come later than the members' question.
func TestAnEdgeThatIsPutBackReadsItsBackupsBeforeItBearsWitness(t *testing.T) {
	t.Parallel()
	for name, machines := range map[string]int{"one member": 1, "a member lags": 3} {
		t.Run(name, func(t *testing.T) {
			forgetful(t, machines, func(s *stage) {
				back, keeper := append(s.Plan().Hosts(), holder), s.Plan().Nodes[holder].Backups[1]
				if machines > 1 {
					back = slices.DeleteFunc(back, func(id unit.NodeID) bool { return id == keeper })
					s.delay(time.Hour, func(from, to unit.NodeID, m wire.Message) bool {
						return (from == keeper || to == keeper) && m.Class() == wire.ClassRaft
					})
					s.Run(2 * time.Second)
				}
				putBack := s.snapshot(back...)
				s.bookMost()
				s.Run(200 * time.Millisecond)
				putBack()
				s.delay(100*time.Millisecond, func(_, to unit.NodeID, m wire.Message) bool { return to == holder && m.Class() == wire.ClassBackup })
				s.startAll(back...)
				if s.admitsMost(rival) {
					s.failf(check.Overbooked, "the link is granted twice")
				}
			})
		})
	}
}

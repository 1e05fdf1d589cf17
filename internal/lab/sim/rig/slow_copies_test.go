package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// In these stories copies of a log travel on a line that carries only so many bytes a second.

type narrowLine struct {
	carried int
	freeAt  time.Duration
	cut     bool // What is still queued is lost.
}

// narrow has the backups' messages between some nodes share one queue. Each goes to the newest machine of its node.
func (s *stage) narrow(bytesPerSecond int, between func(from, to unit.NodeID) bool) *narrowLine {
	line := new(narrowLine)
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		if m.Class() != wire.ClassBackup || !between(from, to) {
			return false
		}
		size, target := len(wire.Append(nil, m)), s.Machines[to]
		line.carried += size
		line.freeAt = max(line.freeAt, s.Now()) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
		s.After(line.freeAt-s.Now()+s.Net.Hop.Max, func() {
			if !line.cut {
				target.Do(func() { target.Process.Receive(from, m) })
			}
		})
		return true
	}
	return line
}

func sizeOf(frames []disk.Frame) (size int) {
	for _, f := range frames {
		size += len(f.Data)
	}
	return size
}

func TestAFetchOnASlowLineCarriesEachCopyOnce(t *testing.T) {
	const bytesPerSecond = 125_000
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, keepers := s.audience(edge, 4000), s.Plan().Nodes[edge].Backups
		s.stop(edge)
		copies := len(keepers) * sizeOf(s.Machines[keepers[0]].Disk.Synced(copyOf(edge)))
		line := s.narrow(bytesPerSecond, func(_, to unit.NodeID) bool { return to == edge })
		s.Replace(edge)
		s.Start(edge)
		s.expectBook(time.Duration(2*copies/bytesPerSecond)*time.Second, edge, ids)
		if line.carried > copies*11/10 {
			s.fatalf("the line carried %d bytes for copies of %d", line.carried, copies)
		}
		s.expectOrdinary(edge, ids)
	})
}

func TestAFetchEndsBesideABusyOriginal(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, original := s.audience(edge, 4000), s.Machines[edge]
		var admit func()
		admit = func() {
			r := s.request("out", 10, time.Hour)
			s.AskOn(original, r, func(a *call.Answer) {
				if a.Outcome == call.OK {
					ids = append(ids, r.ID)
				}
				s.After(10*tick, admit)
			})
		}
		admit()
		s.Run(time.Second)
		shipped := len(ids)
		s.Run(time.Second)
		s.narrow(2_000_000, func(_, to unit.NodeID) bool { return to == edge })
		s.Replace(edge)
		s.Start(edge)
		s.within(20*time.Second, "the original stops", func() bool { return !original.Up() })
		s.expectBook(10*time.Second, edge, ids[:shipped])
	})
}

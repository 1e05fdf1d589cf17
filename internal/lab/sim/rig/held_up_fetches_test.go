package rig_test

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// In these stories an edge has lost its disk. It reads the first backup's copy at once, while the second's is held up.

// startBesideHungBackup has the second backup answer every fetch by saying that it is reading its disk.
func (e *estranged) startBesideHungBackup() {
	e.wipe(e.id)
	e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		if to != e.keepers[1] || !is[*wire.Fetch](m) {
			return false
		}
		edge := e.Machines[from]
		e.After(2*e.Net.Hop.Max, func() { edge.Do(func() { edge.Process.Receive(to, &wire.Chunk{Note: wire.ChunkComing}) }) })
		return true
	}
	e.Start(e.id)
}

func TestAHungBackupThatHoldsNothingMoreHoldsUpNoStart(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.viewers(e.id, 1)
		e.settle()
		e.onlyWith(0)
		kept := e.viewers(e.id, 1)
		e.settle()
		e.startBesideHungBackup()
		e.within(5*time.Second, "it is ready", e.ready(e.id))
		e.obtain(time.Second, "a renewal", e.id, call.Request{Op: call.Extend, ID: kept[0], TTL: time.Hour})
	})
}

func TestKnownIssueAHungBackupThatHoldsMoreHoldsUpAStartForAMinute(t *testing.T) {
	knownIssue(t, village(), func(s *stage) bool {
		e := s.estrange()
		e.viewers(e.id, 1)
		e.settle()
		e.onlyWith(1)
		e.viewers(e.id, 1)
		e.settle()
		e.startBesideHungBackup()
		e.Run(50 * time.Second)
		return !e.ready(e.id)()
	})
}

// Until the disk answers, no node can tell this story from that of the known issue.
func TestADiskThatHangsForAWhileUndoesNoRelease(t *testing.T) {
	inVillage(t, func(e *estranged) {
		id := e.viewers(e.id, 1)[0]
		e.settle()
		e.onlyWith(1)
		e.release(id)
		e.settle()
		e.startBesideHungBackup()
		for range 50 {
			if e.Run(time.Second); e.ask(e.id, call.Request{Op: call.Extend, ID: id, TTL: eveningTTL}).Outcome == call.OK {
				e.fatalf("a release is undone while the copy that holds it is being read")
			}
		}
		e.Net.Blocked = nil
		e.within(5*time.Second, "it is ready", e.ready(e.id))
		e.expectEnded(id)
	})
}

func TestALineThatSlowsDownDuringAReadUndoesNoRelease(t *testing.T) {
	for name, dismissed := range map[string]bool{"a present backup": false, "a former backup": true} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				e := s.estrange()
				ids := e.audience(e.id, 2000)
				e.settle()
				e.onlyWith(1)
				e.release(ids[0])
				late := e.viewers(e.id, 1)[0]
				e.settle()
				e.wipe(e.id)
				if dismissed {
					e.dismissBackups(e.id)
				}
				line := e.dipDuringRead(8 * time.Second)
				e.Start(e.id)
				e.within(time.Minute, "it has the last admit", func() bool {
					if e.ask(e.id, call.Request{Op: call.Extend, ID: ids[0], TTL: eveningTTL}).Outcome == call.OK {
						e.fatalf("a release is undone while the copy that holds it is being read")
					}
					return e.ask(e.id, call.Request{Op: call.Get, ID: late}).Outcome == call.OK
				})
				if line.carried == 0 {
					e.fatalf("the line never slowed down")
				}
				e.within(time.Second, "it is ready", e.ready(e.id))
				e.expectEnded(ids[0])
			})
		})
	}
}

// dipDuringRead has the second backup's first large chunk take some time longer, with its receipts and offers behind it.
func (e *estranged) dipDuringRead(by time.Duration) *narrowLine {
	line := e.narrow(1_250_000, func(from, to unit.NodeID) bool { return from == e.keepers[1] && to == e.id })
	queue := e.Net.Blocked
	e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		if c, ok := m.(*wire.Chunk); ok && line.freeAt == 0 && from == e.keepers[1] && sizeOf(c.Frames) > 10_000 {
			line.freeAt = e.Now() + by
		}
		return line.freeAt != 0 && queue(from, to, m)
	}
	return line
}

func TestAPauseDuringAReadUndoesNoRelease(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids := e.audience(e.id, 2000)
		e.settle()
		e.onlyWith(1)
		e.release(ids[0])
		e.settle()
		e.wipe(e.id)
		e.dipDuringRead(30 * time.Second)
		e.Start(e.id)
		e.Run(5 * time.Second)
		e.Machines[e.id].Pause()
		e.Run(20 * time.Second)
		e.Machines[e.id].Resume()
		for range 100 {
			if e.Run(100 * time.Millisecond); e.ask(e.id, call.Request{Op: call.Extend, ID: ids[0], TTL: eveningTTL}).Outcome == call.OK {
				e.fatalf("a release is undone while the copy that holds it is being read")
			}
		}
		e.expectEnded(ids[0])
	})
}

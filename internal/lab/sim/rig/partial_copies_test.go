package rig_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// In these stories one backup's copy ends where the log does, but lacks most of it.

// hollowOut leaves a backup with the first and the last frame of its copy, as if it had begun at a base that no trim followed.
func (s *stage) hollowOut(keeper, edge unit.NodeID) {
	s.hollowOutBefore(math.MaxUint64, keeper, edge)
}

// hollowOutBefore also leaves the frames from a position on. An idle edge goes on writing frames, so the last may hold no request.
func (s *stage) hollowOutBefore(kept unit.Position, keeper, edge unit.NodeID) {
	s.editCopy(keeper, edge, func(frames []disk.Frame) []disk.Frame {
		from := len(frames) - 1
		for ; from > 1; from-- {
			if end, _ := backup.EndOf(frames[from-1]); end.Pos < kept {
				break
			}
		}
		return append([]disk.Frame{unfinished(frames[0])}, frames[from:]...)
	})
}

func unfinished(base disk.Frame) disk.Frame {
	base.Trim = false
	return base
}

func copyOf(edge unit.NodeID) disk.LogID { return disk.LogID{Kind: disk.Backup, N: uint32(edge)} }

func (s *stage) editCopy(keeper, edge unit.NodeID, edit func([]disk.Frame) []disk.Frame) {
	s.stop(keeper)
	d, logs := &s.Machines[keeper].Disk, map[disk.LogID]disk.Contents{}
	for _, id := range d.Logs() {
		logs[id] = disk.Contents{Frames: d.Synced(id)}
	}
	logs[copyOf(edge)] = disk.Contents{Frames: edit(d.Synced(copyOf(edge)))}
	d.Install(logs)
	s.Start(keeper)
	s.within(5*time.Second, "the backup is ready", s.ready(keeper))
}

// startBefore starts an edge, which gets one backup's copy only after a while.
func (s *stage) startBefore(edge, late unit.NodeID, wait time.Duration) {
	s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == late && is[*wire.Chunk](m) }
	s.Start(edge)
	s.Run(wait)
	s.Net.Blocked = nil
}

func TestOnlyAWholeCopyIsInherited(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, keepers := s.viewers(edge, 3), s.Plan().Nodes[edge].Backups
		s.AwaitBackups(backupLimit) // A shipment joins frames, and the last must hold none of the admits.
		s.stop(edge)
		s.hollowOut(keepers[0], edge)
		s.Replace(edge)
		s.startBefore(edge, keepers[1], time.Second)
		s.within(5*time.Second, "it inherits the whole copy", s.inStage(edge, view.Serving))
		s.expectOrdinary(edge, ids)
	})
}

func TestACopyThatIsNotWholeHidesNoOtherWithTheSameEnd(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, keepers := s.viewers(edge, 3), s.Plan().Nodes[edge].Backups
		s.AwaitBackups(backupLimit) // A shipment joins frames, and the last must hold none of the admits.
		s.ask(edge, call.Request{Op: call.Release, ID: "unknown"})
		s.AwaitBackups(backupLimit)
		s.Machines[edge].PowerOff()
		s.hollowOut(keepers[0], edge)
		s.Replace(edge)
		s.startBefore(edge, keepers[1], time.Second)
		s.within(5*time.Second, "it is in doubt", s.inStage(edge, view.InDoubt))
		s.expectLive(edge, ids)
	})
}

// Only the part before the gap knows of a release, whose tombstone has long gone.
func TestThePartOfACopyBeforeAGapIsWhole(t *testing.T) {
	inVillage(t, func(e *estranged) {
		ids, keeper := e.viewers(e.id, 2), e.keepers[0]
		e.settle()
		e.onlyWith(0)
		e.release(ids[0])
		for range 2 {
			e.Run(pastDead)
			ids = append(ids, e.viewers(e.id, 1)...)
		}
		e.settle()
		before := e.Machines[keeper].Disk.Synced(copyOf(e.id))
		e.wipe(keeper)
		ids = append(ids, e.viewers(e.id, 1)...)
		e.Start(keeper)
		e.settle()
		e.Machines[e.id].PowerOff()
		e.editCopy(keeper, e.id, func(refill []disk.Frame) []disk.Frame {
			return append(slices.Clip(before), unfinished(refill[0]))
		})
		e.loseDisk(0)
		e.withBoth()
		e.expectEnded(ids[0])
		e.expectLive(e.id, ids[1:])
	})
}

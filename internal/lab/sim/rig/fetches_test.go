package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// In these stories a copy comes back to its edge slowly, or not at all.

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
					return e.get(e.id, late).Outcome == call.OK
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

func TestAFetchOnASlowLineCarriesEachCopyOnce(t *testing.T) {
	const bytesPerSecond = 125_000
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.audience(edge, 4000)
		s.stop(edge)
		copies := s.sizeOfCopies(edge)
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

func TestAClosedLogIsInheritedOverAnyLineThatCarriesData(t *testing.T) {
	for _, kbps := range []int{16, 64, 256, 512} {
		t.Run(fmt.Sprint(kbps, " kbps"), func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				e.settle()
				e.onlyWith(0) // The other copy is short.
				ids := e.audience(e.id, 2000)
				e.stop(e.id)
				_, frames := e.copyOf(e.id, e.keepers[0])
				size := sizeOf(frames)
				e.narrow(kbps*125, func(_, to unit.NodeID) bool { return to == e.id })
				e.Replace(e.id)
				e.Start(e.id)
				e.within(time.Duration(2*size/(kbps*125)+10)*time.Second, "it is ready", e.ready(e.id))
				e.expectOrdinary(e.id, ids)
			})
		})
	}
}

func TestATakeoverReadsOnlyOnceBesideAnOriginalThatOutrunsTheLine(t *testing.T) {
	const bytesPerSecond = 20_000
	inVillage(t, func(e *estranged) {
		ids, original := e.audience(e.id, 1000), e.Machines[e.id]
		var renew func()
		renew = func() {
			for _, id := range ids[:20] {
				e.AskOn(original, call.Request{Op: call.Extend, ID: id, TTL: eveningTTL}, nil)
			}
			if original.Up() {
				e.After(20*tick, renew)
			}
		}
		e.settle()
		renew()
		copies := e.sizeOfCopies(e.id)
		e.narrow(bytesPerSecond, func(_, to unit.NodeID) bool { return to == e.id })
		e.Replace(e.id)
		e.Start(e.id)
		e.within(time.Duration(2*copies/bytesPerSecond)*time.Second, "the original stops", func() bool { return !original.Up() })
	})
}

func TestAFetchKeepsItsPaceBehindOtherTrafficsQueue(t *testing.T) {
	for _, queue := range []time.Duration{500 * time.Millisecond, 3 * time.Second, 6 * time.Second} {
		t.Run(queue.String(), func(t *testing.T) { fetchBehind(t, queue) })
	}
}

func fetchBehind(t *testing.T, queue time.Duration) {
	inVillage(t, func(e *estranged) {
		ids, chunks := e.audience(e.id, 4000), 0
		e.settle()
		e.stop(e.id)
		e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if c, ok := m.(*wire.Chunk); ok && len(c.Frames) > 0 {
				chunks++
			}
			if chunks <= 2*len(e.keepers) || to != e.id || m.Class() != wire.ClassBackup {
				return false
			}
			e.After(queue, func() { e.Machines[to].Do(func() { e.Node(to).Receive(from, m) }) })
			return true
		}
		e.Replace(e.id)
		e.Start(e.id)
		e.within(30*queue, "it is ready", e.ready(e.id))
		e.expectOrdinary(e.id, ids)
	})
}

func TestABackupThatFoundDamageLendsItsNextCopy(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids, keepers := s.viewers(edge, 3), s.Plan().Nodes[edge].Backups
		s.AwaitBackups(backupLimit)
		s.stop(edge)
		damaged, _ := s.copyOf(edge, keepers[0])
		s.Machines[keepers[0]].Disk.Corrupt(damaged)
		s.swapDisk(edge)
		s.AwaitBackups(backupLimit)

		s.Machines[keepers[1]].PowerOff()
		s.swapDisk(edge)
		s.expectOrdinary(edge, ids)
	})
}

func (s *stage) sizeOfCopies(edge unit.NodeID) (size int) {
	for _, keeper := range s.Plan().Nodes[edge].Backups {
		_, frames := s.copyOf(edge, keeper)
		size += sizeOf(frames)
	}
	return size
}

// The original learns from the seal that it has been replaced, so it answers next to nothing that the copies lack.
func TestATakeoverOverASlowLineHasAllThatItsOriginalAnswered(t *testing.T) {
	for name, crashes := range map[string]bool{"in one read": false, "through a crash": true} {
		t.Run(name, func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				ids, original := e.audience(e.id, 1000), e.Machines[e.id]
				e.settle()
				e.narrow(20_000, func(_, to unit.NodeID) bool { return to == e.id })
				slow := e.Net.Blocked
				e.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool { return is[*wire.Chunk](m) && slow(from, to, m) }
				e.release(ids[0])
				late := e.viewers(e.id, 1)[0]
				e.Run(100 * time.Millisecond)
				e.Replace(e.id)
				e.Start(e.id)
				e.within(time.Second, "the original stops", func() bool {
					e.AskOn(original, call.Request{Op: call.Extend, ID: ids[1], TTL: eveningTTL}, nil)
					return !original.Up()
				})
				if e.Run(2 * time.Second); crashes {
					e.Machines[e.id].Kill()
					e.Start(e.id)
				}
				e.expectBook(time.Minute, e.id, append(ids[1:], late))
				e.expectEnded(ids[0])
			})
		})
	}
}

// The shipments are held up on their way until the backups have been sealed, and the chunks for longer.
func TestWhatReachesABackupDuringAFetchIsPartOfTheTail(t *testing.T) {
	for name, end := range map[string]func(*stage, unit.NodeID){"a lost disk": (*stage).wipe, "a close": (*stage).stop} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				edge := s.outsider()
				kept := s.viewers(edge, 3)
				s.AwaitBackups(backupLimit)
				var shipments, chunks []func()
				hold := func(held *[]func(), from, to unit.NodeID, m wire.Message) bool {
					*held = append(*held, func() { s.Machines[to].Do(func() { s.Node(to).Receive(from, m) }) })
					return true
				}
				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					return from == edge && is[*wire.Ship](m) && hold(&shipments, from, to, m)
				}
				tail := s.viewers(edge, 2)
				s.Run(200 * time.Millisecond)
				end(s, edge)

				s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
					return to == edge && is[*wire.Chunk](m) && hold(&chunks, from, to, m)
				}
				s.Replace(edge)
				s.Start(edge)
				s.Run(time.Second) // The backups sync what they had.
				keeper := s.Plan().Nodes[edge].Backups[0]
				sealed := s.BackedUp(edge, keeper)
				for _, held := range []*[]func(){&shipments, &chunks} {
					if s.Run(1200 * time.Millisecond); s.BackedUp(edge, keeper) != sealed {
						s.failf(check.WorseLog, "a sealed copy has grown")
					}
					for _, deliver := range *held {
						deliver()
					}
				}
				s.Net.Blocked = nil
				s.expectHeld(edge, append(tail, kept...))
				s.expectLive(edge, kept)
				s.AwaitBackups(backupLimit)
			})
		})
	}
}

func TestABackupThatAnswersButGivesNoCopyCanBeGivenUp(t *testing.T) {
	noChunks := func(e *estranged) {
		e.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == e.keepers[1] && is[*wire.Chunk](m) }
	}
	for name, fault := range map[string]func(*estranged){
		"its chunks are lost":   noChunks,
		"it is a former backup": func(e *estranged) { e.dismissBackups(e.id); noChunks(e) },
		"its reads fail":        func(e *estranged) { e.setUnreadable(e.keepers[1], true) },
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, plan.TrustNever, func(s *stage) {
				e := s.estrange()
				kept := e.viewers(e.id, 1)
				e.settle()
				e.onlyWith(1)
				lost := e.viewers(e.id, 1)
				e.Run(2 * time.Second)
				e.wipe(e.id)
				e.away = nil
				fault(e)
				e.Start(e.id)
				e.Run(5 * time.Second)
				e.giveUp(0, e.id, e.keepers[1])
				e.obtain(time.Second, "a renewal", e.id, call.Request{Op: call.Extend, ID: kept[0], TTL: eveningTTL})
				e.expectHeld(e.id, lost)
			})
		})
	}
}

// A node offers its copy unasked while its plan does not make it the edge's backup. The edge's plan may do so, then or later.
func TestAnEdgeStartsAfterReadingItsBackupsCopiesBeforeTheirReceipts(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		m, ids := s.Machines[edge], s.viewers(edge, 3)
		s.Run(3 * time.Second)
		m.PowerOff()
		m.Disk.Wipe()
		s.Check.Excuse(edge)

		blocked := s.Net.Blocked
		s.Net.Blocked = func(_, to unit.NodeID, sent wire.Message) bool { return to == edge && is[*wire.Receipt](sent) }
		s.Start(edge)
		for _, backup := range s.Plan().Nodes[edge].Backups {
			m.Do(func() { s.Node(edge).Receive(backup, &wire.FormerCopy{Has: s.BackedUp(edge, backup)}) })
		}
		s.Run(time.Second)
		s.Net.Blocked = blocked

		s.within(5*time.Second, "it is ready", s.ready(edge))
		s.expectHeld(edge, ids)
	})
}

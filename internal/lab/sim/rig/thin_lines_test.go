package rig_test

import (
	"fmt"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAClosedLogIsInheritedOverAnyLineThatCarriesData(t *testing.T) {
	for _, kbps := range []int{16, 64, 256, 512} {
		t.Run(fmt.Sprint(kbps, " kbps"), func(t *testing.T) {
			inVillage(t, func(e *estranged) {
				e.settle()
				e.onlyWith(0) // The other copy is short, and is read first.
				ids := e.audience(e.id, 2000)
				e.stop(e.id)
				size := sizeOf(e.Machines[e.keepers[0]].Disk.Synced(copyOf(e.id)))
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
		copies := len(e.keepers) * sizeOf(e.Machines[e.keepers[0]].Disk.Synced(copyOf(e.id)))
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

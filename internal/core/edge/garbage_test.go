package edge_test

import (
	"testing"

	"headroom/internal/core/call"
)

// A closure that only an atomic batch needs can move a function's variables to the heap for every caller.
func TestThePlainCallsMakeNoGarbage(t *testing.T) {
	const calls = 200
	ensured := func(r *call.Request, _ int) { r.Op, r.Sequence = call.Ensure, 1 }
	l := newLoaded(t, "", 6*calls, ensured)
	for i, c := range []struct {
		name string
		call call.Request
	}{
		{"Reserve", call.Request{Op: call.Reserve, Path: "tv", Rate: mbps, TTL: hour}},
		{"a Reserve with an owner", call.Request{Op: call.Reserve, Path: "tv", Rate: mbps, TTL: hour, Owner: "home"}},
		{"Extend", call.Request{Op: call.Extend, TTL: hour}},
		{"Release", call.Request{Op: call.Release}},
		{"the same Ensure", call.Request{Op: call.Ensure, Sequence: 1, Path: "tv", Rate: 8 * mbps, TTL: hour}},
		{"a later Ensure", call.Request{Op: call.Ensure, Sequence: 2, Path: "tv", Rate: 8 * mbps, TTL: hour}},
	} {
		ids, r := l.standing[i*calls:], c.call
		if r.Op == call.Reserve {
			ids = nil
			for range calls {
				ids = append(ids, l.next().ID)
			}
		}
		var each float64
		l.pending = calls
		l.machine.Do(func() {
			each = testing.AllocsPerRun(calls-1, func() {
				r.ID, ids = ids[0], ids[1:]
				l.edge.Submit(0, &r)
			})
		})
		if l.within(hour, "the edge answers", func() bool { return l.pending == 0 }); each > 0 || l.refused > 0 {
			t.Errorf("%s makes %v allocations, and %d calls have failed", c.name, each, l.refused)
		}
	}
}

func TestAnAtomicBatchMakesNoGarbageForEachPart(t *testing.T) {
	const parts, rounds = 128, 10
	l := newLoaded(t, "", parts, plain)
	var batches []call.Request
	for range rounds + 1 {
		batch := call.Request{Op: call.Atomic, Room: new(call.Room)}
		for range parts {
			batch.Parts = append(batch.Parts, l.next())
		}
		batch.Room.ForParts(parts)
		batches = append(batches, batch)
	}
	var each float64
	l.pending = len(batches)
	l.machine.Do(func() {
		each = testing.AllocsPerRun(rounds, func() {
			l.edge.Submit(0, &batches[0])
			batches = batches[1:]
		})
	})
	if l.within(hour, "the edge answers", func() bool { return l.pending == 0 }); each > parts/4 || l.refused > 0 {
		t.Errorf("a batch makes %v allocations, and %d have failed", each, l.refused)
	}
}

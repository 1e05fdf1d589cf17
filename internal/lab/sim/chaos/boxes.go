package chaos

import (
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// This file has set-top boxes use Ensure. Some ids have two writers, whose sequences overlap, and any request may come late or twice.

func drawsBoxes(seed uint64) bool { return seed%3 == 1 }

// box is one writer of an id.
type box struct {
	edge unit.NodeID
	wish request // It is the last that was stated, which may be a Release.

	class, owner string
	held         call.Reservation // It was last admitted so,
	heldAt       call.Sequence    // at this sequence.
}

func (t *trial) startBoxes() {
	const most = 12
	var all []*box
	t.every(t.millis(15, 40), &t.quiet, func() {
		if len(all) == 0 || t.chance(0.03) {
			all = append(all[max(0, len(all)-most):], t.newBox(all))
		}
		b := pick(t.rand, all...)
		t.useBox(t.half(b.edge), b)
		for _, m := range t.Originals { // A writer has not heard of the failover.
			if t.edgeOf(m) == b.edge && m.Up() && t.chance(0.5) {
				t.useBox(m, b)
			}
		}
	})
}

func (t *trial) newBox(others []*box) *box {
	if len(others) > 0 && t.chance(0.3) {
		return new(*pick(t.rand, others...))
	}
	b, like := &box{edge: pick(t.rand, t.hot, t.anyEdge())}, request{Op: call.Reserve}
	t.adorn(b.edge, &like)
	b.class, b.owner, b.wish = like.Class, like.Owner, request{Op: call.Release, ID: t.drawID(), Sequence: 1}
	return b
}

func (t *trial) useBox(m *world.Machine, b *box) {
	switch kind := t.rand.IntN(100); {
	case kind < 12:
		t.AskOn(m, request{Op: call.Get, ID: b.wish.ID}, nil)
		return
	case kind < 22:
		b.wish = request{Op: call.Release, ID: b.wish.ID, Sequence: b.wish.Sequence + pick[call.Sequence](t.rand, 0, 1)}
	case kind < 55:
		b.wish = t.drawWish(b)
	case kind < 58 && t.uses(batches): // The gate admits a viewer so.
		first := t.drawWish(b)
		b.wish = first
		b.wish.Sequence++
		t.AskAtomically(m, []request{first, b.wish}, first.Wait, nil)
		return
	}
	stated := b.wish
	if t.chance(0.25) {
		t.After(t.between(100*time.Microsecond, 10*time.Second), func() {
			if !t.quiet {
				t.AskOn(t.half(m.ID), stated, nil)
			}
		})
	}
	t.AskOn(m, stated, func(a *call.Answer) {
		t.countWish(b, stated, a)
		if a.Outcome == call.Overtaken && a.Sequence > b.wish.Sequence && t.chance(0.5) {
			b.wish.Sequence = a.Sequence + pick[call.Sequence](t.rand, 0, 1, 1)
		}
	})
}

func (t *trial) countWish(b *box, stated request, a *call.Answer) {
	admitted, got := stated.Op == call.Ensure && a.Outcome == call.OK, a.Reservation
	same := got.Revision.SameLife(b.held.Revision)
	t.counts["ensures admitted"] += count(admitted)
	t.counts["ensures outdated"] += count(a.Outcome == call.Overtaken)
	t.counts["ensures rejected with the old terms standing"] += count(a.Outcome == call.Rejected && a.Standing != nil)
	t.counts["ensures raised by a repeat"] += count(admitted && same && stated.Sequence == b.heldAt && got.Rate > b.held.Rate)
	t.counts["ids ensured anew"] += count(admitted && !same && b.heldAt != 0)
	if admitted {
		b.held, b.heldAt = got, stated.Sequence
	}
}

func (t *trial) drawWish(b *box) request {
	r := request{Op: call.Ensure, ID: b.wish.ID, Sequence: b.wish.Sequence + pick[call.Sequence](t.rand, 1, 1, 2), Rate: t.drawRate(), TTL: t.drawTTL(), Class: b.class, Owner: b.owner}
	t.drawRoute(b.edge, &r)
	if t.adorn(b.edge, &r); t.chance(0.3) { // It is an adaptive stream.
		r.Options = []call.Option{{Rate: 4 * r.Rate}, {Rate: r.Rate}, {Rate: r.Rate/8 + 1}}
	}
	return r
}

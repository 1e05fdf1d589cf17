package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// restoredSums is what the restored reservations would take if they were ordinary. A fence covers them, so
// they are in no share's use. The sums do not count on a group's ordinary members, which may leave at any time.
type restoredSums struct {
	count int
	until unit.Time // None of them expires later.
	table *usage.Table
	spans map[book.Route]*restoredSpan
	byRun map[lineage.Stamp]int // So many were last changed by each run.

	incoming map[*share]usage.Load // They would bring this much more, since a renewal follows its path.

	renewals, unrenewed int // So many renewals have been asked for, and so many of them have ended without one.
}

type restoredSpan struct {
	*usage.Span
	members int
	gains   []*share // Its path lies on these now, and it does not.
}

func newRestoredSums(rankOf func(class string) int) *restoredSums {
	t := &restoredSums{spans: map[book.Route]*restoredSpan{}, byRun: map[lineage.Stamp]int{}, incoming: map[*share]usage.Load{}}
	t.table = usage.New(func(number uint32) *usage.Span { return t.spans[book.Route(number)].Span }, rankOf)
	return t
}

func (t *restoredSums) add(r *route, group usage.Group, entry *book.Entry) {
	span := t.spans[r.number]
	if span == nil {
		span = &restoredSpan{Span: t.table.NewSpan(r.links, r.class)}
		span.Number, t.spans[r.number] = uint32(r.number), span
		t.follow(r)
	}
	span.members++
	t.byRun[entry.Stamp.Run()]++
	t.count, t.until = t.count+1, max(t.until, entry.Expires)
	before := span.Load()
	t.table.Add(usage.Member{Group: group, Span: span.Span, Rate: entry.Rate})
	t.bring(span, span.Load().Minus(before))
}

func (t *restoredSums) remove(r *route, group usage.Group, entry *book.Entry) {
	span := t.spans[r.number]
	before := span.Load()
	t.table.Remove(usage.Member{Group: group, Span: span.Span, Rate: entry.Rate})
	t.bring(span, span.Load().Minus(before))
	span.members--
	t.byRun[entry.Stamp.Run()]--
	t.count--
	if span.members == 0 {
		delete(t.spans, r.number)
	}
	if t.count == 0 {
		t.until, t.renewals, t.unrenewed = 0, 0, 0
	}
}

// follow notes where the restored reservations of a route that has just been bound would renew.
func (t *restoredSums) follow(r *route) {
	span := t.spans[r.number]
	if span == nil || !r.filed {
		return
	}
	t.bring(span, usage.Load{}.Minus(span.Load()))
	span.gains = nil
	if r.home != nil {
		span.gains = slices.DeleteFunc(slices.Clone(r.home.shares), r.crosses)
	}
	t.bring(span, span.Load())
}

func (t *restoredSums) bring(span *restoredSpan, more usage.Load) {
	for _, s := range span.gains {
		t.incoming[s] = t.incoming[s].Plus(more)
	}
}

// on is what they would take of a share.
func (t *restoredSums) on(s *share) unit.Kbps {
	if t.count == 0 {
		return 0
	}
	return t.table.Use(t.table.Link(s.of.link), s.rank)
}

// toRenew is what their renewals may yet ask of a share. That is all of it at first, and falls to twice the
// part that has been seen to renew, so that callers who never do are not waited for in vain.
func (t *restoredSums) toRenew(s *share) unit.Kbps {
	const prior = 8 // So many count as having renewed already.
	renewals := t.renewals + prior
	incoming := t.incoming[s]
	all := t.on(s) + incoming.Plain + min(incoming.Streams, t.table.Streams()) // A channel needs a link once, however many routes bring it.
	return unit.Kbps(float64(all) * min(1, 2*float64(renewals)/float64(renewals+t.unrenewed)))
}

// putRenewalsFirst has a choice leave room for the restored reservations, unless it carries on one that is live. Each is
// charged afresh when it is renewed, and a session that cannot renew is dropped. See journal/surviving-doubt.md.
func (e *Edge) putRenewalsFirst(c *choice) {
	switch {
	case c.entry.Restored:
		e.restored.renewals++
	case e.restored.count == 0, c.sentHome:
	case e.state.Ending == nil: // Otherwise their quota is set aside.
		for i := range c.needs {
			c.needs[i].renewals = e.restored.toRenew(c.needs[i].share)
		}
	}
}

// behindRenewals reports whether meeting the need might leave a renewal without room. The edge does not fetch
// their quota ahead of them, since it would lie idle if they never come, or cannot pass another link.
func (n *need) behindRenewals(now unit.Mono) bool {
	if s := n.share; n.renewals > 0 && n.more+n.renewals > n.spare {
		return s.account.end.Silent(now) || s.gauge.PastPromise(s.taken()+n.more+n.renewals)
	}
	return false
}

package edge

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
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
	outgoing map[*share]unit.Kbps  // Those in no group will not renew this much here.
	kept     map[*share]usage.Load // The routes that stay add up to this, with a channel counted for each that has it.

	flowing flowSums

	renewals, unrenewed int // So many renewals have been asked for, and so many of them have ended without one.

	most        map[*share]unit.Kbps       // They have been seen to lie on a share with so much.
	lostChanges map[book.Key]call.Revision // A holder has named a later revision than this one, which its entry had.
}

type restoredSpan struct {
	*usage.Span
	members int
	gains   []*share // Its path lies on these now, and it does not.
	keeps   []*share // It lies on these, and so does its path.
	leaves  []*share // It lies on these, and its path no longer does, or it cannot renew at all.
	flowing flows    // It is nil until one of its groups has an ordinary member.
}

func newRestoredSums(rankOf func(class string) int) *restoredSums {
	t := &restoredSums{spans: map[book.Route]*restoredSpan{}, byRun: map[lineage.Stamp]int{}, incoming: map[*share]usage.Load{}}
	t.most, t.lostChanges = map[*share]unit.Kbps{}, map[book.Key]call.Revision{}
	t.outgoing, t.kept, t.flowing = map[*share]unit.Kbps{}, map[*share]usage.Load{}, flowSums{flows{}, flows{}, flows{}}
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
		t.shareFlowing(span, -1)
		delete(t.spans, r.number)
	}
	if t.count == 0 {
		t.until, t.renewals, t.unrenewed = 0, 0, 0
		clear(t.most)
		clear(t.flowing.lying)
		clear(t.lostChanges)
	}
}

// follow notes where the restored reservations of a route that has just been bound would renew.
func (t *restoredSums) follow(r *route) {
	span := t.spans[r.number]
	if span == nil || !r.filed {
		return
	}
	t.bring(span, usage.Load{}.Minus(span.Load()))
	t.shareFlowing(span, -1)
	span.gains, span.keeps, span.leaves = nil, slices.Clone(r.shares), nil
	if r.home != nil {
		span.gains = slices.DeleteFunc(slices.Clone(r.home.shares), r.crosses)
		span.leaves = slices.DeleteFunc(slices.Clone(r.shares), r.home.crosses)
		span.keeps = slices.DeleteFunc(span.keeps, func(s *share) bool { return !r.home.crosses(s) })
	}
	if !r.renewable() {
		span.keeps, span.leaves = nil, slices.Clone(r.shares)
	}
	t.bring(span, span.Load())
	span.forgetFlowsElsewhere()
	t.shareFlowing(span, 1)
}

// renewable reports whether the links that a renewal would take are all up, and still on the edge's paths.
func (r *route) renewable() bool {
	if r.home != nil {
		r = r.home
	}
	return !r.down && !slices.ContainsFunc(r.shares, func(s *share) bool { return s.leaving })
}

func (t *restoredSums) bring(span *restoredSpan, more usage.Load) {
	for _, s := range span.gains {
		t.incoming[s] = t.incoming[s].Plus(more)
	}
	for _, s := range span.leaves {
		t.outgoing[s] += more.Plain
	}
	for _, s := range span.keeps {
		t.kept[s] = t.kept[s].Plus(more)
	}
}

// on is what they would take of a share.
func (t *restoredSums) on(s *share) unit.Kbps {
	if t.count == 0 {
		return 0
	}
	return t.table.Use(t.table.Link(s.of.link), s.rank)
}

// staying is about what those that will renew where they lie would add to a share's use.
func (t *restoredSums) staying(s *share) unit.Kbps {
	kept, most := t.kept[s], t.on(s)-t.outgoing[s]
	streams := min(most-kept.Plain-t.flowing.lying.on(s), kept.Streams-t.flowing.kept.on(s))
	return max(0, min(most, kept.Plain+max(0, streams)))
}

// stream is what a group's restored members would take of a share, leaving out one if that belongs to it.
func (t *restoredSums) stream(group usage.Group, s *share, without usage.Member) unit.Kbps {
	if !t.table.Has(group) {
		return 0
	}
	return t.table.Highest(group, t.table.Link(s.of.link), s.rank, without)
}

// streamToRenew is stream, but also counts the members that will come to the share.
func (t *restoredSums) streamToRenew(group usage.Group, s *share, without usage.Member) unit.Kbps {
	most := t.stream(group, s, without)
	for number, rate := range t.table.OnSpans(group, without) {
		if slices.Contains(t.spans[book.Route(number)].gains, s) {
			most = max(most, rate)
		}
	}
	return most
}

// assured reports whether a share is the edge's alone, and its fences have left room for all that was restored on it.
func (t *restoredSums) assured(s *share) bool {
	if s.of.sharers != 1 || s.account == nil {
		return false
	}
	t.most[s] = max(t.most[s], t.on(s))
	return s.fenced()+t.most[s] <= s.capacity
}

// toRenew is what their renewals may yet ask of a share, but for some that is spoken for. Where the room is not assured,
// it falls to twice the part that has been seen to renew, so that callers who never do are not waited for in vain.
func (t *restoredSums) toRenew(s *share, but unit.Kbps) unit.Kbps {
	const prior = 8 // So many count as having renewed already.
	renewals := t.renewals + prior
	incoming := t.incoming[s]
	all := t.on(s) + incoming.Plain + min(incoming.Streams, t.table.Streams()) // A channel needs a link once, however many routes bring it.
	all = max(0, all-but)
	if t.assured(s) {
		return all
	}
	return unit.Kbps(float64(all) * min(1, 2*float64(renewals)/float64(renewals+t.unrenewed)))
}

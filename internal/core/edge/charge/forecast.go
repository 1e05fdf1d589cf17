package charge

import (
	"encoding/binary"
	"iter"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// This file counts what the reservations that outlast a planned change of routes will then take of each plan.Forecast.
// It follows from the book and the plan, so it is not logged, and safety rests on none of it.

// outlook is those sums under one plan.
type outlook struct {
	plan     *plan.Plan
	paths    []plan.Path
	byLink   map[unit.LinkID][]unit.LinkID // The edge's forecasts of each link.
	all      []unit.LinkID
	earliest unit.Time

	sums     *usage.Table
	spans    map[string]*sharedSpan
	byNumber map[uint32]*sharedSpan
	numbered uint32
	changed  []unit.LinkID // The shares of these forecasts have yet to hear of their sums.

	counted bool // Until then, a scan has counted the entries up to the cursor.
	cursor  uint64
}

type sharedSpan struct {
	*usage.Span
	members int
}

// prospect is where one reservation will lie. The zero prospect is on no forecast.
type prospect struct {
	usage.Member // Its Span is nil unless something is counted on the same forecasts.
	forecasts    []unit.LinkID
	key          string
}

// outlooks is the present plan's outlook, and that of the one which is being adopted. Each is nil if the edge shares no forecast.
type outlooks struct{ present, coming *outlook }

// Foresee returns the job that must be done before a plan is followed.
func (b *Books) Foresee(p *plan.Plan) work.Job {
	b.outlooks.coming = nil
	if len(p.Outages) == 0 {
		return func() bool { return true }
	}
	o := &outlook{
		plan: p, paths: p.Nodes[b.Router.Self].Paths,
		byLink: map[unit.LinkID][]unit.LinkID{}, spans: map[string]*sharedSpan{}, byNumber: map[uint32]*sharedSpan{},
	}
	o.sums = usage.New(func(number uint32) *usage.Span { return o.byNumber[number].Span }, func(class string) int { return routes.RankOf(p, class) })
	find := work.Count(len(p.Links), func(id int) {
		b.Router.Pacer.Spend(work.Glance)
		o.note(unit.LinkID(id), b.Router.Self)
	})
	return work.InOrder(find, func() bool {
		const piece = 8
		if len(o.all) == 0 {
			return true
		}
		b.outlooks.coming = o
		o.cursor = b.Book.Scan(o.cursor, piece, func(_ book.Key, text []byte, entry book.Entry) {
			o.count(b.Router.Pacer, text, &entry, b.Routes.ByNumber[entry.Route].Names, 1)
		})
		o.counted = o.cursor == 0
		return o.counted
	})
}

func (o *outlook) note(id unit.LinkID, self unit.NodeID) {
	l := &o.plan.Links[id]
	if l.Forecast == nil {
		return
	}
	if _, shares := slices.BinarySearch(l.Sharers, self); !shares {
		return
	}
	if len(o.all) == 0 || l.Forecast.At < o.earliest {
		o.earliest = l.Forecast.At
	}
	o.all, o.byLink[l.Forecast.Of] = append(o.all, id), append(o.byLink[l.Forecast.Of], id)
}

// FollowForecasts takes up what Foresee has counted, once the accounts have the same plan.
func (b *Books) FollowForecasts() {
	if o := b.outlooks.present; o != nil {
		for s := range b.sharesOf(o.all, plan.MaxClasses) {
			b.Quota.SetAhead(s, 0)
		}
	}
	b.outlooks = outlooks{present: b.outlooks.coming}
	if o := b.outlooks.present; o != nil {
		o.changed = nil
		for s := range b.sharesOf(o.all, plan.MaxClasses) {
			b.Quota.SetAhead(s, o.sumOn(s))
		}
	}
}

func (o *outlook) sumOn(s *quota.Share) unit.Kbps { return o.sums.Use(o.sums.Link(s.Of.Link), s.Rank) }

// sharesOf yields the shares of some forecasts, and of those of their limits that bind the class with a rank.
func (b *Books) sharesOf(forecasts []unit.LinkID, rank int) iter.Seq[*quota.Share] {
	return func(yield func(*quota.Share) bool) {
		for _, id := range forecasts {
			own := b.Quota.Share(id)
			if !yield(own) {
				return
			}
			for _, limit := range own.Limits() {
				if limit.Rank <= rank && !yield(limit) {
					return
				}
			}
		}
	}
}

// prospectOf takes a reservation to follow its path if the plan has that, and otherwise to stay on its links.
func (o *outlook) prospectOf(on *record.Names, group usage.Group, rate unit.Kbps, expires unit.Time) (p prospect) {
	if expires <= o.earliest {
		return prospect{}
	}
	if i, follows := plan.FindPath(o.paths, on.Path); follows {
		p.forecasts = slices.Clone(o.paths[i].Ahead)
	} else {
		for _, l := range on.Links {
			p.forecasts = append(p.forecasts, o.byLink[l]...)
		}
	}
	p.forecasts = slices.DeleteFunc(p.forecasts, func(id unit.LinkID) bool { return expires <= o.plan.Links[id].Forecast.At })
	if len(p.forecasts) == 0 {
		return prospect{}
	}
	key := append(binary.AppendUvarint(make([]byte, 0, 64), uint64(len(on.Class))), on.Class...)
	for _, id := range p.forecasts {
		key = binary.AppendUvarint(key, uint64(id))
	}
	p.key, p.Member = string(key), usage.Member{Group: group, Rate: rate}
	if span := o.spans[p.key]; span != nil {
		p.Span = span.Span
	}
	return p
}

// prospectOfHolding is the zero prospect for a holding that takes nothing.
func (o *outlook) prospectOfHolding(h *Holding, expires unit.Time) prospect {
	if h.Route == nil {
		return prospect{}
	}
	return o.prospectOf(h.Route.Names, h.Group.Key, h.Rate, expires)
}

// count adds an entry if one is 1, and takes it away if that is -1.
func (o *outlook) count(pacer *work.Pacer, text []byte, entry *book.Entry, on *record.Names, one int) {
	p := o.prospectOf(on, usage.Group(book.GroupOf(text, entry)), entry.Rate, entry.Expires)
	if len(p.forecasts) == 0 {
		return
	}
	pacer.Spend(work.Lookup * work.Cost(4+len(p.forecasts)))
	span := o.spans[p.key]
	if span == nil {
		o.numbered++
		span = &sharedSpan{Span: o.sums.NewSpan(p.forecasts, on.Class)}
		span.Number, o.spans[p.key], o.byNumber[o.numbered] = o.numbered, span, span
	}
	if p.Span = span.Span; one > 0 {
		o.sums.Add(p.Member)
	} else {
		o.sums.Remove(p.Member)
	}
	if span.members += one; span.members == 0 {
		delete(o.spans, p.key)
		delete(o.byNumber, span.Number)
	}
	for _, id := range p.forecasts {
		if o.counted && !slices.Contains(o.changed, id) {
			o.changed = append(o.changed, id)
		}
	}
}

// countAhead keeps both outlooks in step with the book.
func (b *Books) countAhead(k book.Key, text []byte, entry *book.Entry, on *routes.Route, one int) {
	if o := b.outlooks.present; o != nil {
		o.count(b.Router.Pacer, text, entry, on.Names, one)
	}
	if o := b.outlooks.coming; o != nil && b.trial == nil && (o.counted || b.Book.Passed(k, o.cursor)) {
		o.count(b.Router.Pacer, text, entry, on.Names, one)
	}
}

// keepAhead tells the shares what a request has made of their sums.
func (b *Books) keepAhead(asker book.Key) {
	o := b.outlooks.present
	if o == nil {
		return
	}
	for s := range b.sharesOf(o.changed, plan.MaxClasses) {
		b.Quota.UseAhead(s, asker, o.sumOn(s))
	}
	o.changed = o.changed[:0]
}

// takes is what a prospect adds to a share, beside all that is counted there but another.
func (o *outlook) takes(p, without *prospect, s *quota.Share) unit.Kbps {
	switch {
	case !slices.Contains(p.forecasts, s.Of.Link):
		return 0
	case !o.sums.Has(p.Group):
		return p.Rate
	}
	return max(0, p.Rate-o.sums.Highest(p.Group, o.sums.Link(s.Of.Link), s.Rank, without.Member))
}

// AheadNeed is how much more of a forecast's share a change takes. It is negative if the change frees some.
type AheadNeed struct {
	Share *quota.Share
	More  unit.Kbps
}

// NeedsAhead says what it makes of the forecasts if a holding that lasts until some time takes the place of another.
func (b *Books) NeedsAhead(is *Holding, until unit.Time, was *Holding, wasUntil unit.Time) (needs []AheadNeed) {
	o := b.outlooks.present
	if o == nil || o.neverGivesWay(is, was) {
		return nil
	}
	next, old := o.prospectOfHolding(is, until), o.prospectOfHolding(was, wasUntil)
	weigh := func(id unit.LinkID, rank int) {
		var inner, standby unit.Kbps
		for _, s := range slices.Backward(slices.Collect(b.sharesOf([]unit.LinkID{id}, rank))) {
			more := o.takes(&next, &old, s) - o.takes(&old, &old, s)
			inner, standby = max(more, 0), standby+s.StandbyRise(inner-max(more, 0))
			if more+standby != 0 {
				needs = append(needs, AheadNeed{s, more + standby})
			}
		}
	}
	for _, id := range next.forecasts {
		weigh(id, is.Route.Rank)
	}
	for _, id := range old.forecasts {
		if !slices.Contains(next.forecasts, id) {
			weigh(id, was.Route.Rank)
		}
	}
	return needs
}

// neverGivesWay reports whether a holding only carries on a reservation of the first of several classes.
// That is counted but not weighed, since lesser classes will make room for it.
func (o *outlook) neverGivesWay(is, was *Holding) bool {
	if is.Route == nil || was.Route == nil {
		return false
	}
	carriesOn := is.Rate == was.Rate && is.Group == was.Group && (is.Route == was.Route || is.Follows(was))
	return carriesOn && is.Route.Rank < policy.FirstToGiveWay(len(o.plan.Classes))
}

package charge

import (
	"encoding/binary"
	"maps"
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// This file counts what the reservations that outlast a planned change of routes will then take of the links that it sends more traffic.
// That follows from the book and the plan, so it is not logged, and safety rests on none of it.

// future is those sums. In them each of the edge's forecasts of a link stands for a link, and is numbered by its place in the list.
type future struct {
	forecasts []forecast
	byPath    map[string][]unit.LinkID
	byLink    map[unit.LinkID][]unit.LinkID
	earliest  unit.Time

	sums     *usage.Table
	spans    map[string]*sharedSpan
	byNumber map[uint32]*sharedSpan
	numbered uint32
	key      []byte

	counted bool // Until then, a scan has counted the entries up to the cursor.
	cursor  uint64
}

// forecast is one of a link, and of each of its limits.
type forecast struct {
	plan.Crossing
	shares []*quota.Forecast
}

type sharedSpan struct {
	*usage.Span
	members int
}

// takeUpForecasts follows a new plan. What has been counted stands if its forecasts are the same.
func (b *Books) takeUpForecasts() {
	b.foreseen = b.Router.Plan
	was, is := b.future, b.newFuture()
	if b.future = is; is != nil && was != nil && is.countsAs(was) {
		for i := range is.forecasts {
			was.forecasts[i].shares = is.forecasts[i].shares
		}
		b.future = was
		was.sums.Rerank()
	}
	b.showForecasts()
}

func (b *Books) newFuture() *future {
	p := b.Router.Plan
	f := &future{byPath: map[string][]unit.LinkID{}, byLink: map[unit.LinkID][]unit.LinkID{}, spans: map[string]*sharedSpan{}, byNumber: map[uint32]*sharedSpan{}}
	for _, path := range p.Nodes[b.Router.Self].Paths {
		b.Router.Pacer.Spend(work.Glance + work.Cost(len(path.Ahead))*work.Lookup)
		for _, c := range path.Ahead {
			f.byPath[path.Name] = append(f.byPath[path.Name], b.numberOf(f, c))
		}
	}
	if len(f.forecasts) == 0 {
		return nil
	}
	f.sums = usage.New(func(number uint32) *usage.Span { return f.byNumber[number].Span }, b.Router.RankOf)
	return f
}

// numberOf adds a forecast to the list, unless it is there.
func (b *Books) numberOf(f *future, c plan.Crossing) unit.LinkID {
	if i := slices.IndexFunc(f.byLink[c.Link], func(n unit.LinkID) bool { return f.forecasts[n].At == c.At }); i >= 0 {
		return f.byLink[c.Link][i]
	}
	n, link, made := unit.LinkID(len(f.forecasts)), b.Quota.Share(c.Link), forecast{Crossing: c}
	for _, s := range append([]*quota.Share{link}, link.Limits()...) {
		b.Router.Pacer.Spend(work.Change)
		use := func(before int) unit.Kbps { return b.future.sums.UseBetween(b.future.sums.Link(n), s.Rank, before) }
		made.shares = append(made.shares, &quota.Forecast{Share: s, At: c.At, Capacity: b.Router.Plan.CapacityAt(s.Link, c.At), Use: use})
	}
	for i, share := range made.shares {
		share.Within = made.shares[i+1:]
	}
	if n == 0 || c.At < f.earliest {
		f.earliest = c.At
	}
	f.forecasts, f.byLink[c.Link] = append(f.forecasts, made), append(f.byLink[c.Link], n)
	return n
}

func (f *future) countsAs(o *future) bool {
	return slices.EqualFunc(f.forecasts, o.forecasts, func(a, b forecast) bool { return a.Crossing == b.Crossing }) &&
		maps.EqualFunc(f.byPath, o.byPath, slices.Equal)
}

func (b *Books) showForecasts() {
	var all []*quota.Forecast
	if f := b.future; f != nil && f.counted {
		for i := range f.forecasts {
			all = append(all, f.forecasts[i].shares...)
		}
	}
	b.Quota.SetForecasts(all, b.Foreseeing())
}

// Foreseeing reports whether some reservations have yet to be counted.
func (b *Books) Foreseeing() bool { return b.future != nil && !b.future.counted }

// Foresee does a slice of that.
func (b *Books) Foresee() {
	const piece = 8
	if b.foreseen != b.Router.Plan {
		b.takeUpForecasts()
	}
	f := b.future
	scan := func() bool {
		f.cursor = b.Book.Scan(f.cursor, piece, func(_ book.Key, text []byte, entry book.Entry) {
			f.count(b.Router.Pacer, text, &entry, b.Routes.ByNumber[entry.Route].Names, 1)
		})
		return f.cursor == 0
	}
	if b.Foreseeing() && b.Router.Pacer.Run(scan) {
		f.counted = true
		b.showForecasts()
	}
}

// countAhead adds a live entry if one is 1, and takes it away if that is -1. Nothing is weighed before all is counted, so a trial then needs no sums.
func (b *Books) countAhead(k book.Key, text []byte, entry *book.Entry, on *routes.Route, one int) {
	if f := b.future; f != nil && (f.counted || b.trial == nil && f.cursor != 0 && b.Book.Passed(k, f.cursor)) {
		if b.trial != nil {
			b.trial.counting((*Books).countAhead, k, text, entry, on, one)
		}
		f.count(b.Router.Pacer, text, entry, on.Names, one)
	}
}

// forgetAhead comes before a live entry changes or ends.
func (b *Books) forgetAhead(k book.Key, entry *book.Entry, on *routes.Route) {
	if b.future != nil {
		b.countAhead(k, b.Book.Text(k), entry, on, -1)
	}
}

// prospect is where one reservation will lie. The zero prospect is on no forecast.
type prospect struct {
	usage.Member // Its Span is nil unless something is counted on the same forecasts.
	on           []unit.LinkID
}

// prospectOf takes a reservation to follow its path, and otherwise to stay on its links. It leaves the key of its span in f.key.
func (f *future) prospectOf(names *record.Names, group usage.Group, rate unit.Kbps, expires unit.Time) (p prospect) {
	if expires <= f.earliest {
		return prospect{}
	}
	if p.on = slices.Clone(f.byPath[names.Path]); names.Path == "" {
		for _, l := range names.Links {
			p.on = append(p.on, f.byLink[l]...)
		}
	}
	if p.on = slices.DeleteFunc(p.on, func(n unit.LinkID) bool { return expires <= f.forecasts[n].At }); len(p.on) == 0 {
		return prospect{}
	}
	f.key = append(binary.AppendUvarint(f.key[:0], uint64(len(names.Class))), names.Class...)
	for _, n := range p.on {
		f.key = binary.AppendUvarint(f.key, uint64(n))
	}
	p.Member = usage.Member{Group: group, Rate: rate}
	if span := f.spans[string(f.key)]; span != nil {
		p.Span = span.Span
	}
	return p
}

func (f *future) count(pacer *work.Pacer, text []byte, entry *book.Entry, names *record.Names, one int) {
	p := f.prospectOf(names, usage.Group(book.GroupOf(text, entry)), entry.Rate, entry.Expires)
	if len(p.on) == 0 {
		return
	}
	pacer.Spend(work.Lookup * work.Cost(4+len(p.on)))
	span := f.spans[string(f.key)]
	if span == nil {
		f.numbered++
		span = &sharedSpan{Span: f.sums.NewSpan(p.on, names.Class)}
		span.Number, f.spans[string(f.key)], f.byNumber[f.numbered] = f.numbered, span, span
	}
	if p.Span = span.Span; one > 0 {
		f.sums.Add(p.Member)
	} else {
		f.sums.Remove(p.Member)
	}
	if span.members += one; span.members == 0 {
		delete(f.spans, string(f.key))
		delete(f.byNumber, span.Number)
	}
	for _, n := range p.on {
		f.forecasts[n].shares[0].Changed()
	}
}

// takes is what a prospect adds to a forecast in the classes from a rank on, beside all that is counted there but another.
func (f *future) takes(p, without *prospect, n unit.LinkID, fromRank int) unit.Kbps {
	switch {
	case !slices.Contains(p.on, n):
		return 0
	case !f.sums.Has(p.Group):
		return p.Rate
	}
	return max(0, p.Rate-f.sums.Highest(p.Group, f.sums.Link(n), fromRank, without.Member))
}

// RefusalAhead rejects a change that would outlast a planned change of routes, and not fit then.
// A renewal need not fit beside lesser classes, since those will give way for it, and the first of several classes is never refused one.
func (b *Books) RefusalAhead(k book.Key, c *Change, was *Holding) *call.Answer {
	f := b.future
	if f == nil || !f.counted || b.foreseen != b.Router.Plan || c.Entry.Expires <= f.earliest { // A request can come in the step that brings a plan.
		return nil
	}
	rank, beside := c.Route.Rank, plan.MaxClasses-1
	is, before := f.prospectOf(c.Route.Names, usage.Group(book.GroupOf(c.Text, &c.Entry)), c.Rate, c.Entry.Expires), prospect{}
	if was.Route != nil {
		old, _ := b.Find(k)
		before = f.prospectOf(was.Route.Names, was.Group.Key, was.Rate, old.Expires)
		if c.Rate <= was.Rate && c.Group == was.Group && (c.Route == was.Route || c.Route == was.Route.Home) {
			beside = rank
		}
	}
	if beside < policy.FirstToGiveWay(len(b.Router.Plan.Classes)) {
		return nil
	}
	b.Router.Pacer.Spend(work.Lookup * work.Cost(len(is.on)))
	for _, n := range is.on {
		for _, share := range slices.Backward(f.forecasts[n].shares) {
			from := share.Share.Rank
			if more := f.takes(&is, &before, n, from) - f.takes(&before, &before, n, from); more > 0 && from <= rank {
				if refusal := b.Quota.RefusalAhead(share, more, rank, beside); refusal != nil {
					return refusal
				}
			}
		}
	}
	return nil
}

package judge

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
)

// Clocks are too unsure for a verdict when their error passes maxSkew and could hide a fill
// above maxHidden. With less error, what can hide is the few reservations that overlap in it.
const (
	maxSkew   = 25 * time.Millisecond
	maxHidden = 1.01
)

// How a sweep treats the error of each part's clock.
const (
	asRead   = 0
	shrunken = 1  // a reservation counts only while it was live by any clock
	widened  = -1 // it counts while it may have been
)

// stay is the time that a reservation spent on one route.
type stay struct {
	from, until time.Duration
	route       routeID
	rate        unit.Kbps
}

// stays appends where an admitted request was live, in order of time.
func (t *trial) stays(to []stay, i uint32, lean int) []stay {
	r := &t.Requests[i]
	if r.Admitted == record.Never {
		return to
	}
	path, rate := r.Path, r.Rate
	if r.Option > 0 {
		path, rate = t.Held(r)
	}
	var margin time.Duration
	if lean != asRead {
		margin = time.Duration(lean) * t.skew[t.edgeOf(r)]
	}
	from, end, on := r.Admitted+margin, r.LiveUntil()-margin, sideOf(r.Protected)
	if at, ok := t.disowned[i]; ok {
		end = min(end, at-margin)
	}
	stayUntil := func(until time.Duration, s side) {
		if until = min(until, end); from < until {
			to, from = append(to, stay{from, until, routeOf(path, s), rate}), until
		}
	}
	between := common
	if lean == widened {
		between = either
	}
	for _, m := range t.fibre.movesOf(i) {
		if next := sideOf(m.Protected); next != on {
			stayUntil(min(m.Stated, m.Heard)-margin.Abs(), on)
			stayUntil(m.Heard+margin.Abs(), between)
			on = next
		}
	}
	stayUntil(end, on)
	if r.RaiseMicros > 0 {
		return withRaise(to, r.Raised()+margin, r.Rate)
	}
	return to
}

// withRaise gives one request's stays a higher rate from some time on.
func withRaise(stays []stay, at time.Duration, rate unit.Kbps) []stay {
	for i := 0; i < len(stays); i++ {
		switch s := stays[i]; {
		case s.from >= at:
			stays[i].rate = rate
		case s.until > at:
			stays[i].until, s.from = at, at
			stays = slices.Insert(stays, i+1, s)
		}
	}
	return stays
}

// looks appends the instants at which a request of the run proper was rejected.
func looks(to []time.Duration, r *record.Request) []time.Duration {
	if r.First != call.Rejected || r.Standing() {
		return to
	}
	if to = append(to, r.Answered); r.Last == call.Rejected && r.RetryMicros > 0 {
		to = append(to, r.LastAnswered())
	}
	return to
}

// sweep calls visit for every start and end of a stay, and every rejection, in order of time. Starts
// that come before everything else come in any order, which spares sorting the standing reservations.
func (t *trial) sweep(lean int, visit func(step)) {
	var stays []stay
	var rejections []time.Duration
	first, last := time.Duration(0), t.Duration
	for i := range t.Requests {
		stays, rejections = t.stays(stays[:0], uint32(i), lean), looks(rejections[:0], &t.Requests[i])
		for _, s := range stays {
			first, last = min(first, s.until), max(last, s.from)
		}
		for _, at := range rejections {
			last = max(last, at)
		}
	}
	visitEarly := true
	sorted := t.inOrder(func(yield func(step) bool) {
		for i := range uint32(len(t.Requests)) {
			stays = t.stays(stays[:0], i, lean)
			for _, s := range stays {
				if start := (step{s.from, s.rate, s.route, i}); s.from >= first {
					yield(start)
				} else if visitEarly {
					visit(start)
				}
				if s.until <= last {
					yield(step{s.until, -s.rate, s.route, i})
				}
			}
			if lean == asRead {
				rejections = looks(rejections[:0], &t.Requests[i])
				for _, at := range rejections {
					yield(step{at: at, request: i})
				}
			}
		}
		visitEarly = false
	})
	for _, s := range sorted {
		visit(s)
	}
}

// apply starts or ends a stay.
func (t *trial) apply(f *fills, s step) {
	if s.rate > 0 {
		f.add(t.claimOf(s.request, s.route, s.rate), s.at)
	} else {
		f.remove(t.claimOf(s.request, s.route, -s.rate))
	}
}

// uncalled says which of a request's answers the links' fills did not call for.
type uncalled struct {
	first, last bool // rejections
	fallback    bool // an admit of a lesser option
}

// hasTerms reports whether any request is more than a path and a rate.
func (t *trial) hasTerms() bool { return len(t.Terms) > 0 || t.Lowest > 0 }

// anyOpen reports whether one of a request's best few options has room, on links that are under 95% live.
func (t *trial) anyOpen(f *fills, s step, few int) bool {
	r := &t.Requests[s.request]
	for n := range few {
		path, rate := t.Option(r, n)
		route, ok := t.usable(path, func(l unit.LinkID) bool { return t.fibre.mayBeDown(l, s.at, t.skew[t.edgeOf(r)]) })
		if ok && f.open(t.claimOf(s.request, route, rate)) {
			return true
		}
	}
	return false
}

// replayActual follows every link's live bandwidth, for overbooking and false rejects.
func (t *trial) replayActual() {
	f, shares := t.newFills(), t.routes.shareLink
	f.held, f.mostHeld = make([]unit.Kbps, len(shares)), make([]unit.Kbps, len(shares))
	blame := make([]LinkBlame, len(t.net.Links))
	t.uncalled = make([]uncalled, len(t.Requests))
	p := t.newPlot(func(p *FillPoint) { p.Live = f.fill(t.focus) })

	t.sweep(asRead, func(s step) {
		p.reach(s.at)
		r, u := &t.Requests[s.request], &t.uncalled[s.request]
		if s.rate != 0 {
			if t.hasTerms() && s.rate > 0 && r.Option > 0 && s.at == r.Admitted && !r.Standing() {
				u.fallback = t.anyOpen(f, s, int(r.Option))
			}
			t.apply(f, s)
			return
		}
		wrong := t.anyOpen(f, s, t.Options(r))
		if u.last = wrong && r.Last == call.Rejected; s.at != r.Answered {
			return
		}
		if u.first = wrong; wrong && r.Link != record.NoLink {
			blame[r.Link].add(r, f.fill(r.Link), t.history.settled(r.Due))
		}
	})
	p.reach(record.Never)
	for l := range t.res.PerLink {
		t.res.PerLink[l].PeakFill, t.res.PerLink[l].False = f.peakFill(unit.LinkID(l)), blame[l].Count
	}

	// If the edges' peaks add up to more than the link, no fixed split could have served them.
	peaks := make([]unit.Kbps, len(t.net.Links))
	for n, l := range shares {
		if peaks[l] += f.mostHeld[n]; peaks[l] > t.net.Links[l].Capacity {
			t.res.Safety.MovedBy = "record"
		}
	}
	t.res.Focus.PeakFill = f.peakFill(t.focus)
	t.res.Ideal.ActualPast90, t.res.Ideal.ActualPast95 = f.past(0.90), f.past(0.95)
	t.rankBlame(blame)
	t.checkOverbooking(f)
}

func (b *LinkBlame) add(r *record.Request, fill float64, settled bool) {
	if b.Count++; b.Count == 1 {
		b.MinFill, b.Reasons = fill, map[string]int64{}
	}
	if settled {
		b.Settled++
	}
	b.MinFill = min(b.MinFill, fill)
	b.MeanFill += (fill - b.MeanFill) / float64(b.Count)
	b.Reasons[reasonName(r)]++
}

func (t *trial) rankBlame(blame []LinkBlame) {
	const shown = 20
	for l := range blame {
		blame[l].Link, blame[l].Thin, blame[l].Sharers = t.net.Links[l].Name, t.net.Links[l].Thin, t.sharers[l]
	}
	blame = slices.DeleteFunc(blame, func(b LinkBlame) bool { return b.Count == 0 })
	slices.SortStableFunc(blame, func(a, b LinkBlame) int { return cmp.Compare(b.Count, a.Count) })
	t.res.FalseRejects.TopLinks = blame[:min(shown, len(blame))]
}

// checkOverbooking convicts a link only if it was over capacity whatever the clocks' true
// offsets, and reports how full it could have been at the worst.
func (t *trial) checkOverbooking(read *fills) {
	least, most := read, read
	if len(t.Parts) > 1 && t.res.Clock.Error > 0 {
		least, most = t.newFills(), t.newFills()
		t.sweep(shrunken, func(s step) { t.apply(least, s) })
		t.sweep(widened, func(s step) { t.apply(most, s) })
	}
	clock := &t.res.Clock
	for i, spans := range t.linksAcrossParts() {
		l, least, most := unit.LinkID(i), least, most
		if !spans {
			least, most = read, read
		}
		link := t.net.Links[l]
		if read.peakFill(l) > t.res.Safety.PeakFill {
			t.res.Safety.PeakFill, t.res.Safety.PeakLink = read.peakFill(l), link.Name
		}
		clock.PeakAtLeast, clock.PeakAtMost = max(clock.PeakAtLeast, least.peakFill(l)), max(clock.PeakAtMost, most.peakFill(l))
		t.checkBands(link, least.of(l))
	}
	if clock.Error > millis(maxSkew) && clock.PeakAtMost > maxHidden && !t.res.Has(Overbooked) {
		t.res.violate(ClockUnsure, "with clocks up to %.0f ms out, a link may have been %.1f%% full", clock.Error, 100*clock.PeakAtMost)
	}
}

func (t *trial) checkBands(link record.Link, bands []band) {
	if all := bands[0]; all.peak > link.Capacity {
		t.res.violate(Overbooked, "%s held %d of %d kbps at %.3f s", link.Name, all.peak, link.Capacity, all.peakAt.Seconds())
		return
	}
	for class, b := range bands {
		if b.peak > b.limit {
			t.res.violate(OverLimit, "%s held %d kbps of %s and the classes after it at %.3f s, and their limit is %d",
				link.Name, b.peak, t.net.Classes[class], b.peakAt.Seconds(), b.limit)
		}
	}
}

// linksAcrossParts says for each link whether its reservations were timed by several clocks.
func (t *trial) linksAcrossParts() []bool {
	spans, seen := make([]bool, len(t.net.Links)), map[unit.LinkID]int{}
	for _, p := range t.net.Paths {
		for _, l := range slices.Concat(p.Links, p.Protect) {
			if part, ok := seen[l]; ok && part != t.part[p.Edge] {
				spans[l] = true
			}
			seen[l] = t.part[p.Edge]
		}
	}
	return spans
}

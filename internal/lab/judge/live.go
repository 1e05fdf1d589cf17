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

// sweep calls visit for every start and end of a live reservation, and every first rejection,
// in order of time. Starts that come before everything else come in any order, which spares
// sorting the standing reservations.
func (t *trial) sweep(lean int, visit func(step)) {
	span := func(r *record.Request) (from, until time.Duration, ok bool) {
		if r.Admitted == record.Never {
			return 0, 0, false
		}
		margin := time.Duration(lean) * t.skew[t.edgeOf(r)]
		from, until = r.Admitted+margin, r.LiveUntil()-margin
		return from, until, from < until
	}
	steps := t.scratch
	first, last := time.Duration(0), t.Duration
	for i := range t.Requests {
		r := &t.Requests[i]
		if from, until, ok := span(r); ok {
			first, last = min(first, until), max(last, from)
		}
		if lean == asRead && r.First == call.Rejected && !r.Standing() {
			steps = append(steps, step{r.Answered, 0, r.Path, uint32(i)})
			last = max(last, r.Answered)
		}
	}
	for i := range t.Requests {
		r := &t.Requests[i]
		from, until, ok := span(r)
		if !ok {
			continue
		}
		if start := (step{from, r.Rate, r.Path, uint32(i)}); from < first {
			visit(start)
		} else {
			steps = append(steps, start)
		}
		if until <= last {
			steps = append(steps, step{until, -r.Rate, r.Path, uint32(i)})
		}
	}
	for _, s := range t.inOrder(steps) {
		visit(s)
	}
}

// replayActual follows every link's live bandwidth, for overbooking and false rejects.
func (t *trial) replayActual() {
	f := newFills(t.net)
	sh := newShares(t.net)
	held, most := make([]unit.Kbps, len(sh.link)), make([]unit.Kbps, len(sh.link))
	blame := make([]LinkBlame, len(t.net.Links))
	t.uncalled = make([]bool, len(t.Requests))
	p := t.newPlot(func(p *FillPoint) { p.Live = f.fill(t.focus) })

	t.sweep(asRead, func(s step) {
		p.reach(s.at)
		if s.rate != 0 {
			f.apply(s)
			for _, n := range sh.ofPath[s.path] {
				held[n] += s.rate
				most[n] = max(most[n], held[n])
			}
		} else if r := &t.Requests[s.request]; f.under95(s.path) && f.fits(s.path, r.Rate) {
			t.uncalled[s.request] = true
			if r.Link != record.NoLink {
				blame[r.Link].add(r, f.fill(r.Link), t.history.settled(r.Due))
			}
		}
	})
	p.reach(record.Never)

	// If the edges' peaks add up to more than the link, no fixed split could have served them.
	peaks := make([]unit.Kbps, len(t.net.Links))
	for n, l := range sh.link {
		if peaks[l] += most[n]; peaks[l] > t.net.Links[l].Capacity {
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
		least, most = newFills(t.net), newFills(t.net)
		t.sweep(shrunken, least.apply)
		t.sweep(widened, most.apply)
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
		if least.peak[l] > link.Capacity {
			t.res.violate(Overbooked, "%s held %d of %d kbps at %.3f s", link.Name, least.peak[l], link.Capacity, least.peakAt[l].Seconds())
		}
	}
	if clock.Error > millis(maxSkew) && clock.PeakAtMost > maxHidden && !t.res.Has(Overbooked) {
		t.res.violate(ClockUnsure, "with clocks up to %.0f ms out, a link may have been %.1f%% full", clock.Error, 100*clock.PeakAtMost)
	}
}

// linksAcrossParts says for each link whether its reservations were timed by several clocks.
func (t *trial) linksAcrossParts() []bool {
	spans, seen := make([]bool, len(t.net.Links)), map[unit.LinkID]int{}
	for _, p := range t.net.Paths {
		for _, l := range p.Links {
			if part, ok := seen[l]; ok && part != t.part[p.Edge] {
				spans[l] = true
			}
			seen[l] = t.part[p.Edge]
		}
	}
	return spans
}

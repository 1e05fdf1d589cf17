package verdict

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"headroom/verify/audit/history"
)

// grace is how long after its expiry a reservation's capacity is documented to stay held on a
// connected edge. One that hears from no peer takes longer, but that is never in settled time.
const grace = 65 * time.Millisecond

type span struct{ from, to time.Duration }

// hold is bandwidth of one reservation on one link.
type hold struct {
	story story
	edge  string
	asked time.Duration // when the reservation was first asked for
	kbps  history.Kbps
	live  span // its caller may use it
	held  span // its edge may count it
}

// addHolds turns the story of an id into holds. While a Modify is under way or unanswered, only
// what the old and the new terms share is live, and both are held.
func (j *judge) addHolds(s story) {
	live, held := span{history.Never, 0}, span{history.Never, 0}
	var first *history.Op
	for _, op := range s {
		if op.Call == history.Reserve && mayHaveApplied(op) {
			held.from = min(held.from, op.Sent)
		}
		if op.Outcome == history.Live {
			first = cmp.Or(first, op)
			live = span{min(live.from, op.Done), max(live.to, op.Got.Expires)}
		}
	}
	if first == nil {
		return
	}
	held.to = live.to + grace + j.Skew
	for _, op := range s {
		if op.Call == history.Release && mayHaveApplied(op) {
			live.to = min(live.to, op.Sent)
		}
		if op.Outcome == history.Released {
			held.to = min(held.to, op.Done)
		}
	}
	rates := func(op *history.Op, terms history.Terms) map[string]history.Kbps {
		byLink := map[string]history.Kbps{}
		for _, link := range j.linksOf(op) {
			byLink[link] = terms.Kbps
		}
		return byLink
	}
	add := func(link string, kbps history.Kbps, l, h span) {
		if kbps > 0 {
			j.holds[link] = append(j.holds[link], hold{s, first.Edge, held.from, kbps, l.within(live), h.within(held)})
		}
	}
	current, since := rates(first, first.Got.Terms), time.Duration(0)
	for _, op := range s {
		if op.Call != history.Modify || !mayHaveApplied(op) {
			continue
		}
		next, changing := rates(op, op.Asked), span{op.Sent, op.Done}
		if op.Outcome == history.Uncertain {
			changing.to = history.Never
		}
		for link, kbps := range current {
			add(link, kbps, span{since, op.Sent}, span{since, changing.to})
			add(link, min(kbps, next[link]), changing, span{})
		}
		for link, kbps := range next {
			add(link, kbps-current[link], span{}, changing)
		}
		current, since = next, changing.to
	}
	for link, kbps := range current {
		add(link, kbps, span{since, history.Never}, span{since, history.Never})
	}
}

func (s span) within(bounds span) span { return span{max(s.from, bounds.from), min(s.to, bounds.to)} }

// level is a link's total over time: each step holds until the next.
type level []step

type step struct {
	at   time.Duration
	kbps history.Kbps
}

func sum(holds []hold, when func(hold) span) level {
	steps := level{{at: -history.Never}}
	for _, h := range holds {
		if s := when(h); s.from < s.to {
			steps = append(steps, step{s.from, h.kbps}, step{s.to, -h.kbps})
		}
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.kbps, b.kbps)) })
	for i := 1; i < len(steps); i++ {
		steps[i].kbps += steps[i-1].kbps
	}
	return steps
}

func whenLive(h hold) span { return h.live }
func whenHeld(h hold) span { return h.held }

// peak is the highest step in force during the span.
func (l level) peak(s span) step {
	i := sort.Search(len(l), func(i int) bool { return l[i].at > s.from }) - 1
	top := l[i]
	for ; i < len(l) && l[i].at <= s.to; i++ {
		if l[i].kbps > top.kbps {
			top = l[i]
		}
	}
	return top
}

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
	path  string
	asked time.Duration // when the reservation was first asked for
	kbps  history.Kbps
	group string // its members on one edge are charged once
	live  span   // its caller may use it
	held  span   // its edge may count it
}

// addHolds turns the story of an id into holds. While a Modify is under way or unanswered, only
// what the old and the new terms share is live, and both are held.
func (j *judge) addHolds(s story) {
	live, held := span{history.Never, 0}, span{history.Never, 0}
	var first *history.Op
	for _, op := range s {
		if op.Call == history.Reserve && mayHaveApplied(op) || op.Outcome == history.Live {
			held.from = min(held.from, op.Sent)
		}
		if op.Outcome == history.Live {
			if first == nil || op.Call != history.Modify && op.Done < first.Done { // A slow listing may show later terms.
				first = op
			}
			live.to = max(live.to, op.Got.Expires)
		}
		if op.Outcome == history.Live && !op.Got.Unconfirmed {
			live.from = min(live.from, op.Done)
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
		if op.Outcome == history.Released && !j.mayForget(op, &history.Op{Done: held.to}) {
			held.to = min(held.to, op.Done)
		}
	}
	add := func(path string, on share, kbps history.Kbps, l, h span) {
		if kbps > 0 {
			j.holds[on.link] = append(j.holds[on.link], hold{s, first.Edge, path, held.from, kbps, on.group, l.within(live), h.within(held)})
		}
	}
	// addOn adds a hold for as much of the spans as the path lay on the link.
	addOn := func(path string, on share, kbps history.Kbps, l, h span) {
		if j.alwaysOn(first.Edge, path, on.link) {
			add(path, on, kbps, l, h)
			return
		}
		sure, possible := j.stays(s, path, on.link)
		for _, during := range sure {
			add(path, on, kbps, l.within(during), span{})
		}
		for _, during := range possible {
			add(path, on, kbps, span{}, h.within(during))
		}
	}
	rates := func(terms history.Terms) map[share]history.Kbps {
		byLink := map[share]history.Kbps{}
		for _, link := range slices.Concat(j.routes(first.Edge, terms.Path, history.Never)...) {
			byLink[share{link, terms.Group}] = terms.Kbps
		}
		return byLink
	}
	current, since := first.Got.Terms, time.Duration(0)
	for _, op := range s {
		if op.Call != history.Modify || !mayHaveApplied(op) {
			continue
		}
		choices, changing := chosen(op), span{op.Sent, op.Done}
		most, next := choices[0], choices[len(choices)-1]
		if op.Outcome == history.Uncertain {
			changing.to = history.Never
		}
		for on, kbps := range rates(current) {
			addOn(current.Path, on, kbps, span{since, op.Sent}, span{since, changing.to})
			if j.alwaysOn(op.Edge, next.Path, on.link) {
				addOn(current.Path, on, min(kbps, rates(next)[on]), changing, span{})
			}
		}
		for on, kbps := range rates(most) {
			if on.group == "" && j.alwaysOn(op.Edge, current.Path, on.link) {
				kbps -= rates(current)[on]
			}
			addOn(most.Path, on, kbps, span{}, changing)
		}
		current, since = next, changing.to
	}
	for on, kbps := range rates(current) {
		addOn(current.Path, on, kbps, span{since, history.Never}, span{since, history.Never})
	}
}

// share is a link, with the group that a reservation shares it with, if any.
type share struct{ link, group string }

func (s span) within(bounds span) span { return span{max(s.from, bounds.from), min(s.to, bounds.to)} }

// level is a link's total over time: each step holds until the next.
type level []step

type step struct {
	at   time.Duration
	kbps history.Kbps
}

func sum(holds []hold, when func(hold) span) level {
	steps := level{{at: -history.Never}}
	groups := map[[2]string][]hold{}
	for _, h := range holds {
		switch s := when(h); {
		case s.from >= s.to:
		case h.group != "":
			groups[[2]string{h.edge, h.group}] = append(groups[[2]string{h.edge, h.group}], h)
		default:
			steps = append(steps, step{s.from, h.kbps}, step{s.to, -h.kbps})
		}
	}
	for _, members := range groups {
		steps = append(steps, highest(members, when)...)
	}
	slices.SortFunc(steps, func(a, b step) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.kbps, b.kbps)) })
	for i := 1; i < len(steps); i++ {
		steps[i].kbps += steps[i-1].kbps
	}
	return steps
}

// highest gives the changes of the highest rate among a group's members.
func highest(members []hold, when func(hold) span) (changes []step) {
	var ends []step
	for _, h := range members {
		ends = append(ends, step{when(h).from, h.kbps}, step{when(h).to, -h.kbps})
	}
	slices.SortFunc(ends, func(a, b step) int { return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(b.kbps, a.kbps)) })
	flowing, top := []history.Kbps{0}, history.Kbps(0)
	for _, end := range ends {
		if end.kbps > 0 {
			flowing = append(flowing, end.kbps)
		} else {
			i := slices.Index(flowing, -end.kbps)
			flowing = slices.Delete(flowing, i, i+1)
		}
		now := slices.Max(flowing)
		changes, top = append(changes, step{end.at, now - top}), now
	}
	return changes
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

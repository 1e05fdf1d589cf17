package policy

import (
	"slices"

	"headroom/internal/core/unit"
)

// hold is slack set aside for the retry of a rejected request.
type hold struct {
	Request
	due, until unit.Mono
	// Its retry is unlikely: the caller was told that the link is full, or another link rejected it and callers have not been coming back.
	plea bool
	// The caller was told that this link's quota is on its way. A first try may use the slack of any other hold.
	promised bool
	// For a request that starts low, its admit takes so much of the hold, and leaves the rest for its raise.
	low   unit.Kbps
	raise bool // its caller has been admitted
}

// holds are the retries that an edge expects on one link.
type holds struct {
	list    []hold
	total   unit.Kbps
	spurned bool // the last to end was never claimed, so callers may not be retrying
}

func (h *holds) add(next hold) (added bool) {
	if len(h.list) == mostHolds {
		return false
	}
	h.list, h.total = append(h.list, next), h.total+next.room()
	return true
}

// find gives the index of the hold that a request seems to be the retry for, or -1.
func (h *holds) find(now unit.Mono, r Request) int {
	if i := slices.IndexFunc(h.list, func(x hold) bool { return x.ID == r.ID }); i >= 0 {
		return i
	}
	// Some callers make up a new id for every try.
	return slices.IndexFunc(h.list, func(x hold) bool { return x.Rate == r.Rate && now >= x.due })
}

// claim ends the hold that a request is the retry for, and reports whether there was one.
func (h *holds) claim(now unit.Mono, r Request) bool {
	i := h.find(now, r)
	if i < 0 {
		return false
	}
	x := &h.list[i]
	if h.total -= x.room(); x.low > 0 {
		x.Rate, x.low = x.Rate-x.low, 0
		h.total += x.room()
		return true
	}
	h.list, h.spurned = slices.Delete(h.list, i, i+1), false
	return true
}

// dueBy sums the holds whose retries are due by the given time, leaving out any that slack does not cover.
func (h *holds) dueBy(at unit.Mono, slack unit.Kbps) (sum unit.Kbps) {
	for _, x := range h.list {
		if x.promised && x.due <= at && sum+x.room() <= slack {
			sum += x.room()
		}
	}
	return sum
}

// need is the slack to ask for. A plea only asks whether there is room after all, so it adds nothing to a smaller hold.
func (h *holds) need() unit.Kbps {
	var promised unit.Kbps
	for _, x := range h.list {
		if !x.plea {
			promised += x.room()
		}
	}
	return max(promised, h.least())
}

// sumUpTo sums the holds that are no larger than a size.
func (h *holds) sumUpTo(size unit.Kbps) (sum unit.Kbps) {
	for _, x := range h.list {
		if x.room() <= size {
			sum += x.room()
		}
	}
	return sum
}

func (h *holds) least() unit.Kbps {
	least := h.total
	for _, x := range h.list {
		least = min(least, x.room())
	}
	return least
}

// expire ends the holds whose time is up. It returns what those had been promised, and when the next one's time is up.
func (h *holds) expire(now unit.Mono) (unclaimed unit.Kbps, next unit.Mono) {
	next, kept := unit.Never, h.list[:0]
	for _, x := range h.list {
		if x.until > now {
			next, kept = min(next, x.until), append(kept, x)
			continue
		}
		h.total, h.spurned = h.total-x.room(), h.spurned || !x.raise
		if !x.plea {
			unclaimed += x.room()
		}
	}
	h.list = kept
	return unclaimed, next
}

// Held is the slack that is set aside for retries.
func (e *Estimator) Held() unit.Kbps { return e.holds.need() }

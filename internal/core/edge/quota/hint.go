package quota

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Hint is what a request that is about to come would take of its links. It only moves slack, so safety rests on none of it.
type Hint []hintPart

type hintPart struct {
	share *Share
	policy.Hint
}

// HintFor takes a request's needs. It leaves out a share whose quota goes first to use that a break has restored.
// If some links are swamped, it is only for those.
func HintFor(now unit.Mono, w *Weighing) Hint {
	h, swamped := make(Hint, 0, len(w.Needs)), w.findSwamped(now, book.Key{})
	for i := range w.Needs {
		n := &w.Needs[i]
		if s := n.Share; n.More > 0 && !s.Overdrawn() && !s.Leaving && (!swamped || n.swamped) {
			h = append(h, hintPart{s, s.gauge.Hint(max(n.More-n.Cushion(), 1))})
		}
	}
	return h
}

// FetchTime is how long the hint's quota may take to come, if it must be recalled from other edges.
func (h Hint) FetchTime() (longest time.Duration) {
	for _, part := range h {
		longest = max(longest, part.share.gauge.RetryAfter()/2)
	}
	return longest
}

// ExpectHint says how many requests a second a hint stands for at present.
func (q *Accounts) ExpectHint(h Hint, perSecond float64) {
	q.pacer.Spend(work.Cost(1+len(h)) * work.Lookup)
	for i := range h {
		if changed := h[i].Expect(perSecond); changed {
			q.Touch(h[i].share)
		}
	}
}

// EndHint withdraws a hint.
func (q *Accounts) EndHint(h Hint) {
	q.pacer.Spend(work.Cost(1+len(h)) * work.Lookup)
	for i := range h {
		h[i].End()
		q.Touch(h[i].share)
	}
}

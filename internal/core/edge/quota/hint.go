package quota

import (
	"slices"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Hint is what a request that is about to come would take of its links. It only moves slack, so safety rests on none of it.
type Hint struct {
	policy.Caller
	parts []hintPart
}

type hintPart struct {
	share *Share
	policy.Hint
}

// Hint begins to fetch the quota for a caller's request. It keeps the caller's names.
func (q *Accounts) Hint(by policy.Caller, w *Weighing) Hint {
	h := Hint{by, make([]hintPart, 0, len(w.Needs))}
	for i := range w.Needs {
		if n := &w.Needs[i]; n.More > 0 {
			h.parts = append(h.parts, hintPart{n.Share, n.Share.gauge.Hint(q.clock.Mono(), by, n.More-n.Standby())})
			q.Touch(n.Share)
		}
	}
	return h
}

// EndHint ends a hint, given how much its request asks of each share.
func (q *Accounts) EndHint(h *Hint, asked func(*Share) unit.Kbps) {
	q.pacer.Spend(work.Cost(1+len(h.parts)) * work.Lookup)
	for _, part := range h.parts {
		part.share.gauge.EndHint(q.clock.Mono(), h.Caller, part.Hint, asked(part.share))
		q.Touch(part.share)
	}
}

// Doubted reports whether so many of the caller's hints have lapsed on some link that this one gets only what nobody would miss.
func (h *Hint) Doubted() bool {
	return slices.ContainsFunc(h.parts, func(part hintPart) bool { return part.Doubted })
}

// HintedBy is the most that a tenant's hints add up to on any link that the request needs.
func (w *Weighing) HintedBy(tenant unit.Tenant) (most unit.Kbps) {
	for _, n := range w.Needs {
		most = max(most, n.Share.gauge.HintedBy(tenant))
	}
	return most
}

package policy

import (
	"cmp"
	"time"

	"headroom/internal/core/unit"
)

// This file is about hints: a caller's word that a request will soon come, for which the edge then fetches the slack.
//
// That slack is anybody's to use, and the steward serves it after all wants and retries. It does come before the other
// edges' bands, since on a tight link there is nowhere else to take it from. So hints that no request follows could keep
// those edges bare. A caller whose hints on a link mostly lapse is therefore doubted, and gets only what nobody would miss.

// HintLife is how long a hint lasts if its request does not come.
const HintLife = time.Second

// Hint is a hint's part of one link.
type Hint struct {
	by      *hinter
	rate    unit.Kbps
	at      unit.Mono
	Doubted bool
}

// Caller is who gives a hint: a token, acting for a tenant.
type Caller struct {
	Tenant unit.Tenant
	Token  string
}

// hinter is one caller's record on a link.
type hinter struct {
	credit   unit.Kbps // Hints that come true earn it, and those that lapse spend it.
	lapsedAt unit.Mono
}

// hints are those that stand on one link of an edge.
type hints struct {
	callers map[Caller]*hinter
	tenants map[unit.Tenant]unit.Kbps
	sums    Hints
	told    unit.Kbps // The steward keeps slack here for this much.
	limit   unit.Kbps // It is as in Advice.HintLimit, and raised by the believed hints that have come since.
	untold  unit.Kbps // So much of those came after the last Signal.
}

func (h Hints) total() unit.Kbps { return sane(h.Believed) + sane(h.Doubted) }

// served is the slack to have for the hints.
func (h *hints) served() unit.Kbps { return min(h.sums.total(), cmp.Or(h.limit, most)) }

func (h *hints) tell() Hints {
	h.told, h.untold = h.served(), 0
	return h.sums
}

func (h *hints) advised(limit unit.Kbps) {
	before := h.served()
	if h.limit = sane(limit); h.limit > 0 {
		h.limit += h.untold
	}
	h.told = max(h.told+h.served()-before, 0)
}

// Hint notes that a caller is about to ask for a rate. Call EndHint once for it, within HintLife.
func (e *Estimator) Hint(now unit.Mono, caller Caller, rate unit.Kbps) Hint {
	h := &e.hints
	if h.callers == nil {
		h.callers, h.tenants = map[Caller]*hinter{}, map[unit.Tenant]unit.Kbps{}
	}
	by := h.callers[caller]
	if by == nil {
		by = new(hinter)
		h.callers[caller] = by
	}
	if now.Sub(by.lapsedAt) > hintGrudge {
		by.credit = max(by.credit, 0)
	}
	h.tenants[caller.Tenant] += rate
	doubted := by.credit+freeLapses*rate <= 0
	if doubted {
		h.sums.Doubted += rate
	} else {
		h.believe(rate)
	}
	return Hint{by, rate, now, doubted}
}

func (h *hints) believe(rate unit.Kbps) {
	h.sums.Believed, h.sums.Largest, h.untold = h.sums.Believed+rate, max(h.sums.Largest, rate), h.untold+rate
	if h.limit > 0 {
		h.limit += rate
	}
}

// EndHint ends a hint. Its request asks for so much of this link, which is zero if none came.
func (e *Estimator) EndHint(now unit.Mono, caller Caller, hint Hint, asked unit.Kbps) {
	h, by, rate := &e.hints, hint.by, hint.rate
	if h.callers[caller] != by {
		return // It was given to an Estimator that has since been thrown away.
	}
	h.tenants[caller.Tenant] -= rate
	if hint.Doubted {
		h.sums.Doubted -= rate
	} else {
		left := h.sums.Believed - rate
		h.sums.Believed, h.sums.Largest, h.untold, h.limit = left, min(h.sums.Largest, left), min(h.untold, left), min(h.limit, max(left, 1))
	}
	if h.sums.total() == 0 {
		h.limit = 0
	}

	if by.credit < mostLapses*rate {
		by.credit += lapsesEarned * min(asked, rate)
	}
	if asked < rate {
		by.lapsedAt = now
	}
	if asked < rate && by.credit > -mostLapses*rate {
		by.credit -= kbps(float64(rate-asked) * min(now.Sub(hint.at), HintLife).Seconds() / HintLife.Seconds())
	}
}

// HintedBy sums a tenant's hints.
func (e *Estimator) HintedBy(tenant unit.Tenant) unit.Kbps { return e.hints.tenants[tenant] }

// weighHints decides how much to fetch for an edge's hints.
func (a *Allocator) weighHints(now unit.Mono, s *edgeState) {
	l, h := &a.link, &s.signal.Hints
	a.believed, a.doubted = a.believed-s.believed, a.doubted-s.doubted
	s.believed, s.doubted = 0, 0
	if h.total() == 0 || now.Sub(s.heardAt) > HintLife || s.insolvent() {
		return
	}
	room, beyond := max(l.free-a.needs-a.believed, 0), l.beyond
	if l.rationed { // Retries get nothing either, or they would take the slack of all who gave no hint.
		room, beyond = 0, 0
	}
	if s.slack() > l.free { // Another block has a better claim to it.
		beyond = 0
	}
	// One hint may take all of the room, unless requests are being rejected for want of it. The others share half of the rest.
	largest := min(sane(h.Largest), sane(h.Believed))
	if largest <= room/2 || largest <= room+beyond && a.shortAt <= s.hintedSince {
		s.believed = largest
	}
	s.believed += min(sane(h.Believed)-largest, max(room-s.believed, 0)/2)
	if l.sharers > 1 { // A sole sharer holds all that it should already.
		unmissed := room - s.believed - l.enough
		s.doubted = min(sane(h.Doubted), max(unmissed/4-a.doubted, 0))
	}
	a.believed, a.doubted = a.believed+s.believed, a.doubted+s.doubted
	if largest > l.free+l.beyond {
		a.auditFor(now, s)
	}
}

func (s *edgeState) hinted() unit.Kbps { return s.believed + s.doubted }

func (s *edgeState) hintLimit() unit.Kbps {
	if s.hinted() == s.signal.Hints.total() {
		return 0
	}
	return max(s.hinted(), 1)
}

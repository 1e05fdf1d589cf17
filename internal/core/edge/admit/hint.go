package admit

import (
	"container/list"
	"strings"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/fair"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// A hint has the edge fetch the quota of a Reserve that is likely to come. It promises nothing and is not logged,
// so one that can do no good gets the same answer as any other. See journal/hints.md.

// maxHints bounds the hints that stand. Past it, or past its tenant's share of it or its caller's of that, a hint is ignored.
const maxHints = 1024

// hints is those that stand.
type hints struct {
	byKey map[book.Key]*list.Element
	byAge list.List // It holds a *hint for each, the oldest first.
	seats fair.Seats
	held  map[policy.Caller]int
	count view.Hints
}

type hint struct {
	quota.Hint
	key   book.Key
	until unit.Mono
}

// nothing is what a hint's request takes if it does not come.
var nothing charge.Holding

func (d *Desk) hint(r *call.Request, k book.Key) *call.Answer {
	p, now := d.Router.Plan, d.Clock.Now()
	if _, known := p.ClassNamed(r.Class); !known {
		return d.noSuchClass(r.Class)
	}
	choices, refusal := d.listChoices(r, &defaults{entry: book.Entry{Began: now, Expires: now.Add(policy.HintLife)}, class: r.Class, owner: r.Owner})
	if refusal != nil {
		return refusal
	}
	c := &choices[0]
	if r.Tenant != unit.DefaultTenant {
		if refusal := d.denied(c, &nothing, &book.Entry{}); refusal != nil {
			return refusal
		}
	}
	d.endHint(k, &nothing)
	by := policy.Caller{Tenant: unit.Tenant(strings.Clone(string(r.Tenant))), Token: r.Caller}
	if !d.heeds(by, k, c) {
		d.hints.count.Ignored++
		return &done
	}
	h := &hint{d.Quota.Hint(by, &c.Weighing), k, d.Clock.Mono().Add(policy.HintLife)}
	d.hints.add(h)
	return &done
}

// heeds reports whether a hint is to stand. If so, it has listed the choice's needs.
func (d *Desk) heeds(by policy.Caller, k book.Key, c *choice) bool {
	p := d.Router.Plan
	switch _, state := d.Find(k); {
	case !p.Allows(plan.FrontDoorFeatures): // A steward may not understand it.
		return false
	case state == book.Live || state == book.Dead: // Its Reserve would take nothing.
		return false
	case !fair.Allows(d.hints.held[by], d.hints.seats.Left(by.Tenant, maxHints, p.HasTenants())):
		return false
	case d.barred(c, &nothing, book.Entry{}) != nil:
		return false
	}
	c.listNeeds(&nothing)
	listed := p.Tenant(by.Tenant)
	if listed == nil || listed.EdgeLimit == 0 {
		return true
	}
	left := listed.EdgeLimit - c.HintedBy(by.Tenant)
	whose, _ := d.OverLimit(&c.Change, &nothing, left)
	return left > 0 && whose == 0
}

func (hs *hints) add(h *hint) {
	if hs.byKey == nil {
		hs.byKey, hs.held = map[book.Key]*list.Element{}, map[policy.Caller]int{}
	}
	hs.byKey[h.key] = hs.byAge.PushBack(h)
	hs.seats.Add(h.Tenant, 1)
	hs.held[h.Caller]++
	hs.count.Standing++
	if h.Doubted() {
		hs.count.Doubted++
	}
}

// endHint ends an id's hint, if it has one, given what its Reserve asks for.
func (d *Desk) endHint(k book.Key, asked *charge.Holding) {
	hs := &d.hints
	place := hs.byKey[k]
	if place == nil {
		return
	}
	h := hs.byAge.Remove(place).(*hint)
	delete(hs.byKey, k)
	hs.seats.Add(h.Tenant, -1)
	hs.held[h.Caller]--
	d.Quota.EndHint(&h.Hint, asked.RateOn)
	hs.count.Standing--
	if asked.Rate > 0 {
		hs.count.Followed++
	} else {
		hs.count.Lapsed++
	}
}

// lapseHints ends the hints whose time is up, and returns when the next one's is.
func (d *Desk) lapseHints(now unit.Mono) unit.Mono {
	if d.hints.byAge.Len() == 0 {
		return unit.Never
	}
	for turn := d.Pacer.Turn(); d.hints.byAge.Len() > 0; {
		oldest := d.hints.byAge.Front().Value.(*hint)
		if oldest.until > now {
			return oldest.until
		}
		if !turn.Lasts() {
			break
		}
		d.endHint(oldest.key, &nothing)
	}
	return unit.Never
}

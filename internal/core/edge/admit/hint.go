package admit

import (
	"maps"
	"strings"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/fair"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// A hint has the edge fetch the quota of a request that is likely to come. It promises nothing and is not logged,
// so one that can do no good gets the same answer as any other. See journal/hints.md.

const (
	// maxHints bounds the hints that stand. Past it, or past its tenant's share of it or its caller's of that, a hint is ignored.
	maxHints = 1024
	// The edge looks over its hints no more often than this.
	hintReviewGap = 5 * time.Millisecond
	// It forgets a caller that has given no hint for so long.
	hinterMemory = 10 * time.Minute
)

// hints is those that stand.
type hints struct {
	byKey   map[book.Key]*hint
	list    []*hint
	streams map[stream]*fetch
	callers map[hinterID]*hinter
	seats   fair.Seats
	limited map[tenantShare]unit.Kbps // It sums the hints of tenants that have an edge_limit.
	count   view.Hints

	dueAt    unit.Mono // No hint needs a look before then.
	unlooked int       // The review that is under way has yet to look at so many at the start of the list.
}

// hinterID is a token, acting for a tenant.
type hinterID struct {
	tenant unit.Tenant
	token  string
}

type hinter struct {
	hinterID
	tables   policy.Punctualities
	standing int
	last     unit.Mono
}

type tenantShare struct {
	tenant unit.Tenant
	share  *quota.Share
}

type hint struct {
	fetch   *fetch
	key     book.Key
	index   int // in hints.list
	by      *hinter
	route   *routes.Route
	rate    unit.Kbps
	limited []*quota.Share // It counts in hints.limited on these.

	perSecond    float64 // It stands for so many requests.
	given, dueAt unit.Mono
	counted      time.Duration // Its caller's table has this much of its age.
}

func (d *Desk) hint(r *call.Request, k book.Key) *call.Answer {
	p, now := d.Router.Plan, d.Clock.Now()
	if _, known := p.ClassNamed(r.Class); !known {
		return d.outsidePlan("the topology has no class %.130q", r.Class)
	}
	choices, refusal := d.listChoices(r, &defaults{entry: book.Entry{Began: now, Expires: now.Add(policy.HintLife)}, class: r.Class, owner: r.Owner})
	if refusal != nil {
		return refusal
	}
	c, was := &choices[0], charge.Holding{}
	if r.Tenant != unit.DefaultTenant {
		if refusal := d.denied(c, &was, &book.Entry{}); refusal != nil {
			return refusal
		}
	}
	if entry, state := d.Find(k); state == book.Live {
		was = d.HoldingOf(d.Text(k), &entry)
	}
	d.endHint(k, nil)
	if by := d.hints.callerOf(r, d.Clock.Mono()); d.heeds(by, c, &was) {
		d.addHint(k, by, c, &was)
	} else {
		d.hints.count.Ignored++
	}
	return &done
}

func (hs *hints) callerOf(r *call.Request, now unit.Mono) *hinter {
	by := hs.callers[hinterID{r.Tenant, r.Caller}]
	if by == nil {
		if hs.callers == nil {
			hs.byKey, hs.callers, hs.limited = map[book.Key]*hint{}, map[hinterID]*hinter{}, map[tenantShare]unit.Kbps{}
			hs.streams = map[stream]*fetch{}
		}
		maps.DeleteFunc(hs.callers, func(_ hinterID, other *hinter) bool { return other.standing == 0 && now.Sub(other.last) > hinterMemory })
		by = &hinter{hinterID: hinterID{unit.Tenant(strings.Clone(string(r.Tenant))), strings.Clone(r.Caller)}}
		hs.callers[by.hinterID] = by
	}
	by.last = now
	return by
}

// heeds reports whether a hint is to stand. It does not ask barred, which takes a request for a restored reservation's ask to renew.
func (d *Desk) heeds(by *hinter, c *choice, was *charge.Holding) bool {
	p := d.Router.Plan
	switch {
	case !p.Allows(plan.GrowthFeatures): // A steward may not understand it.
		return false
	case !fair.Allows(by.standing, d.hints.seats.Left(by.tenant, maxHints, p.HasTenants())):
		return false
	case d.Mode().OnlyRenews, c.Route.Down:
		return false
	}
	limit := d.edgeLimit(by.tenant)
	for _, s := range c.Route.Shares {
		if c.Rate > s.Capacity || limit > 0 && d.hints.limited[tenantShare{by.tenant, s}]+c.Rate > limit {
			return false
		}
	}
	return c.Entry.TenantLen == 0 && p.OwnerLimit == 0 || d.overLimit(c, was) == nil
}

// edgeLimit is zero for a tenant that has none.
func (d *Desk) edgeLimit(t unit.Tenant) unit.Kbps {
	if listed := d.Router.Plan.Tenant(t); listed != nil {
		return listed.EdgeLimit
	}
	return 0
}

func (d *Desk) addHint(k book.Key, by *hinter, c *choice, was *charge.Holding) {
	hs := &d.hints
	h := &hint{fetch: hs.fetchFor(d.Clock.Mono(), c, was), key: k, index: len(hs.list), by: by, route: c.Route, rate: c.Rate, given: d.Clock.Mono()}
	if d.edgeLimit(by.tenant) > 0 {
		h.limited = append(h.limited, c.Route.Shares...)
	}
	if len(hs.list) == 0 {
		hs.dueAt = unit.Never
	}
	hs.byKey[k], hs.list = h, append(hs.list, h)
	hs.add(h, 1)
	d.regrade(h, h.given)
}

// add counts a hint if one is 1, and takes it away if that is -1.
func (hs *hints) add(h *hint, one int) {
	hs.seats.Add(h.by.tenant, one)
	h.by.standing += one
	for _, s := range h.limited {
		at := tenantShare{h.by.tenant, s}
		if hs.limited[at] += unit.Kbps(one) * h.rate; hs.limited[at] == 0 {
			delete(hs.limited, at)
		}
	}
}

func (h *hint) table() *policy.Punctuality { return h.by.tables.Of(h.rate) }

// age returns how long a hint has stood, and tells its caller's table.
func (h *hint) age(now unit.Mono) time.Duration {
	age := now.Sub(h.given)
	h.table().Stood(h.counted, age)
	h.counted = age
	return age
}

// regrade tells a hint's links how likely its request is by now.
func (d *Desk) regrade(h *hint, now unit.Mono) {
	perSecond, until := h.table().Outlook(h.age(now), h.fetch.parts.FetchTime())
	h.fetch.perSecond, h.perSecond = h.fetch.perSecond-h.perSecond+perSecond, perSecond
	d.Quota.ExpectHint(h.fetch.parts, h.fetch.perSecond)
	h.dueAt = h.given.Add(until)
	d.hints.dueAt = min(d.hints.dueAt, h.dueAt)
}

// endHint ends an id's hint, if it has one. It takes the choices of the id's request, unless none has come.
func (d *Desk) endHint(k book.Key, choices []choice) {
	hs := &d.hints
	if len(hs.list) == 0 {
		return
	}
	h := hs.byKey[k]
	if h == nil {
		return
	}
	last := hs.list[len(hs.list)-1]
	hs.list[h.index], last.index = last, h.index
	hs.list[len(hs.list)-1], hs.list = nil, hs.list[:len(hs.list)-1]
	hs.unlooked = min(hs.unlooked, len(hs.list))
	delete(hs.byKey, k)
	hs.add(h, -1)

	came := false
	for i := range choices {
		came = came || choices[i].Route == h.route && 2*choices[i].Rate >= h.rate
	}
	d.leaveFetch(h, came)
	h.table().Ended(h.age(d.Clock.Mono()), came)
	if came {
		hs.count.Followed++
	} else {
		hs.count.Lapsed++
	}
}

// reviewHints regrades the hints that are due, ends those whose time is up, and returns when to do so again.
func (d *Desk) reviewHints(now unit.Mono) unit.Mono {
	hs := &d.hints
	if len(hs.list) == 0 {
		return unit.Never
	}
	if hs.unlooked == 0 {
		if now < hs.dueAt {
			return hs.dueAt
		}
		hs.dueAt, hs.unlooked = unit.Never, len(hs.list)
	}
	for turn := d.Pacer.Turn(); hs.unlooked > 0; {
		if !turn.Lasts() {
			return unit.Never // The pacer wakes the edge.
		}
		d.Pacer.Spend(work.Glance)
		hs.unlooked--
		switch h := hs.list[hs.unlooked]; {
		case now.Sub(h.given) >= policy.HintLife:
			d.endHint(h.key, nil)
		case now >= h.dueAt:
			d.regrade(h, now)
		default:
			hs.dueAt = min(hs.dueAt, h.dueAt)
		}
	}
	hs.dueAt = max(hs.dueAt, now.Add(hintReviewGap))
	return hs.dueAt
}

func (hs *hints) describe() view.Hints {
	v := hs.count
	v.Standing = len(hs.list)
	return v
}

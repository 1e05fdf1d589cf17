package charge

import (
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/edge/store"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// This file counts what each tenant and each owner has. All but the tombstones follows from the book, and is not logged.

// A tombstone does not say whose it is. So a tenant is charged for those that it has made in the last
// few periods, which together outlast one, and for a lasting one until its time.
// A start charges it for those that the log has counted, as if they were lasting ones.
const (
	endsPeriod = 10 * time.Second
	endPeriods = call.DeadTime/endsPeriod + 1

	loggedTogether = 64 // The log counts them so many at a time.
)

// tenant is what one tenant has at the edge.
type tenant struct {
	id      unit.Tenant
	size    book.Size
	ends    [endPeriods]int // The latest period comes first.
	unknown [endPeriods]int // So many of them were of ids that were not live.
	sums    int             // Its groups and holdings take so many bytes.
	owners  usage.Holdings

	lasting map[unit.Time]int // So many of its lasting tombstones have each time.

	// The default tenant does without these, since it has no limit and is the operator's own.
	whole  usage.Holdings
	routes routes.Tally
}

// tenancy is the tenants that have anything at the edge, whether or not the plan lists them.
type tenancy struct {
	byDefault *tenant
	others    map[unit.Tenant]*tenant
	periodEnd unit.Mono

	// Owners are counted only once some plan has limited them. A scan then counts the entries that are there already.
	ownersCounted bool
	ownersCursor  uint64

	excess excess
}

func (b *Books) beginTenancy() {
	b.tenancy = tenancy{byDefault: b.newTenant(unit.DefaultTenant), others: map[unit.Tenant]*tenant{}, ownersCounted: b.Router.Plan.OwnerLimit != 0}
	b.excess.limits = &plan.Plan{} // The log may be from a time without any.
	for _, found := range b.Burials.After(b.Watermark) {
		b.tenant(found.Tenant).addLasting(found.Until, found.Count)
	}
}

func (b *Books) newTenant(id unit.Tenant) *tenant {
	return &tenant{id: unit.Tenant(strings.Clone(string(id))), owners: b.Usage.NewHoldings(), whole: b.Usage.NewHoldings(), lasting: map[unit.Time]int{}}
}

func (b *Books) tenant(id unit.Tenant) *tenant {
	if id == unit.DefaultTenant {
		return b.byDefault
	}
	t := b.others[id]
	if t == nil {
		t = b.newTenant(id)
		b.others[t.id] = t
	}
	return t
}

func (b *Books) tenantOf(text []byte, entry *book.Entry) *tenant {
	if entry.TenantLen == 0 {
		return b.byDefault
	}
	return b.tenant(unit.Tenant(book.TenantOf(text, entry)))
}

// hasOwner is false only for the operator's own entries that name none. All of a listed tenant's that name none count as one owner's.
func hasOwner(entry *book.Entry) bool { return entry.OwnerLen > 0 || entry.TenantLen > 0 }

func ownerOf(text []byte, entry *book.Entry) usage.Holder {
	_, _, owner := book.Split(text, entry)
	return usage.Holder(xxh3.Hash(owner))
}

// ownerCounts reports whether a live entry belongs in its owner's holdings.
func (b *Books) ownerCounts(k book.Key, entry *book.Entry) bool {
	return hasOwner(entry) && (b.ownersCounted || b.ownersCursor != 0 && b.trial == nil && b.Book.Passed(k, b.ownersCursor))
}

// enlist counts an entry that is in the book, on its links and for those who hold it.
func (b *Books) enlist(k book.Key, text []byte, entry *book.Entry) {
	on := b.Routes.ByNumber[entry.Route]
	if b.trial != nil {
		b.countTried(k, text, entry, on, 1)
	} else {
		before := b.Usage.Memory()
		b.Router.Enlist(text, entry)
		b.count(k, text, entry, on, 1, before)
	}
	if b.IsCovered(k) {
		b.countCovered(k, text, entry, on, 1)
	}
}

// delist undoes enlist, while the key is still live.
func (b *Books) delist(k book.Key, text []byte, entry *book.Entry, was *Holding) {
	if b.trial != nil {
		b.countTried(k, text, entry, was.Route, -1)
	} else {
		before := b.Usage.Memory()
		b.Router.Delist(was.member(), entry)
		b.count(k, text, entry, was.Route, -1, before)
	}
	if b.IsCovered(k) {
		b.countCovered(k, text, entry, was.Route, -1)
	}
	if b.tracksCover() {
		b.recounted(was.Route.Shares, was.Giver(k))
	}
}

// count adds an entry to what its tenant and its owner have if one is 1, and takes it away if that is -1.
// The sums of the links have just done the same, and took so many bytes before that.
func (b *Books) count(k book.Key, text []byte, entry *book.Entry, on *routes.Route, one, sumsBefore int) {
	t := b.tenantOf(text, entry)
	t.size.Live += one
	t.size.TextBytes += one * len(text)
	if listed, owned := entry.TenantLen > 0, b.ownerCounts(k, entry); listed || owned {
		stake := b.stakeOf(text, entry, on)
		if listed {
			t.whole.Count(0, stake, one)
			t.routes.Count(on, one)
		}
		if owned {
			t.owners.Count(ownerOf(text, entry), stake, one)
		}
	}
	t.sums += b.Usage.Memory() - sumsBefore
}

func (b *Books) stakeOf(text []byte, entry *book.Entry, on *routes.Route) usage.Stake {
	b.Router.Pacer.Spend(work.Cost(len(on.Links)) * work.Lookup)
	return usage.Stake{Group: usage.Group(book.GroupOf(text, entry)), Span: on.Span, Rate: entry.Rate}
}

// CountOwners is the job that must be done before a plan with a limit for owners is followed.
func (b *Books) CountOwners() (done bool) {
	const piece = 8
	if b.ownersCounted {
		return true
	}
	b.ownersCursor = b.Book.Scan(b.ownersCursor, piece, func(_ book.Key, text []byte, entry book.Entry) {
		if hasOwner(&entry) {
			t, before := b.tenantOf(text, &entry), b.Usage.Memory()
			t.owners.Count(ownerOf(text, &entry), b.stakeOf(text, &entry, b.Routes.ByNumber[entry.Route]), 1)
			t.sums += b.Usage.Memory() - before
		}
	})
	b.ownersCounted = b.ownersCursor == 0
	return b.ownersCounted
}

func (h *Holding) stake() usage.Stake {
	if h.Route == nil {
		return usage.Stake{}
	}
	return usage.Stake{Group: h.Group.Key, Span: h.Route.Span, Rate: h.Rate}
}

// bound is the limit of a reservation's owner or tenant.
type bound struct {
	routes.Holding // It names no link.
	sums           *usage.Holdings
	limit          unit.Kbps
}

// boundsOf appends those that an entry has.
func (b *Books) boundsOf(list []bound, text []byte, entry *book.Entry) []bound {
	t, p := b.tenantOf(text, entry), b.Router.Plan
	if p.OwnerLimit != 0 && hasOwner(entry) {
		list = append(list, bound{routes.Holding{Whose: call.OwnerLimit, Tenant: t.id, Owner: ownerOf(text, entry)}, &t.owners, p.OwnerLimit})
	}
	if listed := p.Tenant(t.id); listed != nil && listed.EdgeLimit != 0 {
		list = append(list, bound{routes.Holding{Whose: call.TenantLimit, Tenant: t.id}, &t.whole, listed.EdgeLimit})
	}
	return list
}

// OverLimit returns whose limit a change would rise above, or zero, with that limit and the place of the link in its route.
func (b *Books) OverLimit(c *Change, was *Holding) (whose call.Limit, limit unit.Kbps, link int) {
	for _, by := range b.boundsOf(make([]bound, 0, 2), c.Text, &c.Entry) {
		if link := by.sums.Over(by.limit, by.Owner, c.stake(), was.stake()); link >= 0 {
			return by.Whose, by.limit, link
		}
	}
	return 0, 0, 0
}

// Allowances lists what its limits leave of the links that a change would gain. It omits a limit that all of the holder's reservations fit together.
func (b *Books) Allowances(c *Change, was *Holding) (list []routes.Allowance) {
	for _, by := range b.boundsOf(make([]bound, 0, 2), c.Text, &c.Entry) {
		if by.sums.Total(by.Owner) <= by.limit {
			continue
		}
		b.Router.Pacer.Spend(work.Cost(len(c.Route.Links)) * 4 * work.Lookup)
		for _, by.Link = range c.Route.Links {
			if !slices.Contains(was.Route.Links, by.Link) {
				left, flowing := by.limit-by.sums.Has(by.Owner, by.Link), by.sums.Flowing(by.Owner, c.Group.Key, by.Link, usage.Stake{})
				list = append(list, routes.Allowance{Holding: by.Holding, Left: left, Flowing: flowing})
			}
		}
	}
	return list
}

// AddsHoldings reports whether its owner's or its tenant's sums would take more memory for a live entry, because its route grows longer.
func (b *Books) AddsHoldings(c *Change, old *book.Entry) bool {
	if len(c.Route.Links) <= len(b.Routes.ByNumber[old.Route].Links) {
		return false
	}
	t, owner, stake := b.tenantOf(c.Text, &c.Entry), ownerOf(c.Text, &c.Entry), c.stake()
	return t.owners.Spreads(owner, stake) || t.owners.Widens(owner, stake) || t.whole.Widens(0, stake)
}

// Burden returns what a tenant takes of the edge's memory, and of its log.
func (b *Books) Burden(id unit.Tenant) (memory, log int) {
	t := b.tenant(id)
	return store.Burden(t.size, t.sums+b.Book.Vacant(id), t.routes.Memory)
}

// CountUnknown counts a tenant's release of an id that is not live.
func (b *Books) CountUnknown(id unit.Tenant) {
	t := b.tenant(id)
	if t.unknown[0]++; b.trial != nil {
		b.trial.onTakeBack(func() { t.unknown[0]-- })
		b.trial.onCommit(func() { b.CountUnknown(id) })
	}
}

// UnknownBurden is the part of the Burden that such releases may have left.
func (b *Books) UnknownBurden(id unit.Tenant) (memory, log int) {
	t, dead := b.tenant(id), 0
	for i := range t.ends {
		dead += t.unknown[i] - t.ends[i]
	}
	return store.Burden(book.Size{Dead: t.size.Dead + dead}, 0, 0)
}

func (b *Books) countEnd(t *tenant) {
	t.ends[0]++
	t.size.Dead++
	if b.trial != nil {
		b.trial.onTakeBack(func() { t.ends[0]--; t.size.Dead-- })
	}
	if t.ends[0]%loggedTogether == 0 {
		until, grain := b.Router.Clock.Now().Add(call.DeadTime), unit.Time(endsPeriod)
		b.logBurials(t, until+grain-until%grain)
	}
}

// countLasting takes the time of a lasting tombstone, or zero if none was left.
func (b *Books) countLasting(t *tenant, until unit.Time) {
	if until == 0 {
		return
	}
	if b.trial != nil {
		b.trial.onTakeBack(func() { t.addLasting(until, -1) })
	}
	if t.addLasting(until, 1); t.lasting[until]%loggedTogether == 0 {
		b.logBurials(t, until)
	}
}

func (t *tenant) addLasting(until unit.Time, count int) {
	t.lasting[until] += count
	t.size.Dead += count
}

func (b *Books) logBurials(t *tenant, until unit.Time) {
	if b.Router.Plan.HasTenants() && b.Router.Clock.Trusted() { // By a wrong clock the charge could last for years.
		b.CountBurials(t.id, until, loggedTogether)
	}
}

func (t *tenant) beginPeriod(now unit.Time) {
	for until, count := range t.lasting {
		if until < now {
			t.size.Dead -= count
			delete(t.lasting, until)
		}
	}
	t.size.Dead -= t.ends[endPeriods-1]
	copy(t.ends[1:], t.ends[:])
	copy(t.unknown[1:], t.unknown[:])
	t.ends[0], t.unknown[0] = 0, 0
}

// AgeTenants stops charging for the tombstones that are gone, and forgets the tenants that have nothing left.
func (b *Books) AgeTenants(now unit.Mono) {
	if now < b.periodEnd {
		return
	}
	b.periodEnd = now.Add(endsPeriod)
	date := b.Router.Clock.Now()
	b.byDefault.beginPeriod(date)
	for _, t := range b.others {
		t.beginPeriod(date)
	}
	maps.DeleteFunc(b.others, func(_ unit.Tenant, t *tenant) bool { return t.size == book.Size{} })
}

// DescribeTenants lists the tenants that the plan has, and any others that still have reservations.
func (b *Books) DescribeTenants() (shown []view.Tenant) {
	ids := slices.AppendSeq([]unit.Tenant{unit.DefaultTenant}, maps.Keys(b.others))
	for _, t := range b.Router.Plan.Tenants {
		ids = append(ids, t.ID)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		if t := b.tenant(id); t == b.byDefault || t.size.Live > 0 || b.Router.Plan.Tenant(id) != nil {
			shown = append(shown, view.Tenant{ID: id, Live: t.size.Live, Held: t.whole.Most()})
		}
	}
	return shown
}

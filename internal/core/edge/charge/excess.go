package charge

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file finds out whether some holder is above its limit, since a reroute would strand its reservations.
// None can rise there, so one scan after each tightening is enough. It waits at a holder that is above until that fits.

// excess is the state of that scan.
type excess struct {
	limits *plan.Plan // It last went by this plan's.
	open   bool       // It has yet to end.
	cursor uint64
	lookAt unit.Mono
}

// MayExceedLimits reports whether a tenant or an owner has more of some link than its limit, or that is not known yet.
func (b *Books) MayExceedLimits() bool {
	x := &b.excess
	if p := b.Router.Plan; p != x.limits {
		if p.TightensLimits(x.limits) {
			*x = excess{open: true}
		}
		x.limits = p
	}
	return x.open
}

// SeekExcess gives the scan a turn, and returns when it wants the next.
func (b *Books) SeekExcess(now unit.Mono) unit.Mono {
	const piece, rest = 8, time.Second
	x := &b.excess
	if b.MayExceedLimits() && now >= x.lookAt {
		b.Router.Pacer.Run(func() (done bool) {
			found := false
			next := b.Book.Scan(x.cursor, piece, func(_ book.Key, text []byte, entry book.Entry) { found = found || b.exceeds(text, &entry) })
			if found {
				x.lookAt = now.Add(rest)
				return true
			}
			x.cursor, x.open = next, next != 0
			return !x.open
		})
	}
	if x.open && now < x.lookAt {
		return x.lookAt
	}
	return unit.Never
}

// exceeds reports whether an entry's owner or tenant is above its limit on one of the entry's links.
func (b *Books) exceeds(text []byte, entry *book.Entry) bool {
	links := b.Routes.ByNumber[entry.Route].Links
	b.Router.Pacer.Spend(work.Cost(len(links)) * work.Lookup)
	return slices.ContainsFunc(b.boundsOf(make([]bound, 0, 2), text, entry), func(by bound) bool {
		return by.sums.Total(by.Owner) > by.limit && slices.ContainsFunc(links, func(l unit.LinkID) bool { return by.sums.Has(by.Owner, l) > by.limit })
	})
}

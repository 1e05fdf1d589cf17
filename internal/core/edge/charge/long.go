package charge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/invariant"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// Once an account has a short horizon, the books know which reservations are long: they outlasted one when they last changed, or were sorted.
// Those are the Long part of the sums, in which a group counts at its highest long member. quota/allowance.go has the rule.

func (b *Books) tracksLong() bool { return b.Usage.Long != nil }

// SortLong does a slice of sorting all reservations, as each new short horizon calls for. Until the time is trusted, a leap may yet delay any of them.
func (b *Books) SortLong() {
	if b.Quota.BeginSorting() {
		b.sorting = work.Scanning(b.Book.Scan, func(k book.Key, text []byte, entry book.Entry) {
			on := b.Router.RouteOf(&entry)
			if long := b.outlasts(on, &entry); long != b.Book.Long(k) {
				b.setLong(k, text, &entry, on, long)
			}
		})
	}
	if b.sorting != nil && b.Router.Clock.Trusted() && b.Router.Pacer.Run(b.sorting) {
		b.sorting = nil
		b.Quota.EndSorting()
	}
}

// Sorting reports whether that is under way.
func (b *Books) Sorting() bool { return b.sorting != nil }

func (b *Books) outlasts(on *routes.Route, entry *book.Entry) bool {
	if !b.tracksLong() {
		return false
	}
	began, expires := entry.Term()
	return quota.Outlasts(on.Shares, max(b.Due(b.Router.Plan, began, expires), entry.Expires))
}

// isLong is for a live key.
func (b *Books) isLong(k book.Key) bool {
	return b.tracksLong() && b.Book.Long(k)
}

// setLong is for a live entry that is not yet counted so.
func (b *Books) setLong(k book.Key, text []byte, entry *book.Entry, on *routes.Route, long bool) {
	b.Book.SetLong(k, long)
	if long {
		b.countLong(k, text, entry, on, 1)
	} else {
		b.countLong(k, text, entry, on, -1)
	}
	for _, s := range on.Shares {
		b.Quota.Touch(s)
	}
}

// forgetLong comes before a live entry changes or ends.
func (b *Books) forgetLong(k book.Key, entry *book.Entry, on *routes.Route) {
	if b.isLong(k) {
		b.setLong(k, b.Book.Text(k), entry, on, false)
	}
}

// sortLong follows a change of an entry.
func (b *Books) sortLong(k book.Key, c *Change) {
	if b.outlasts(c.Route, &c.Entry) {
		b.setLong(k, c.Text, &c.Entry, c.Route, true)
	}
}

func (b *Books) countLong(k book.Key, text []byte, entry *book.Entry, on *routes.Route, one int) {
	if b.trial != nil {
		b.trial.counting((*Books).countLong, k, text, entry, on, one)
	}
	b.Router.Pacer.Spend(work.Cost(len(on.Links)) * work.Lookup)
	b.Usage.CountInLong(usage.Member{Group: usage.Group(book.GroupOf(text, entry)), Span: on.Span, Rate: entry.Rate}, on.Links, one)
}

// moreLong is how much the long use of a share rises if a long holding takes the place of another.
func (b *Books) moreLong(k book.Key, s *quota.Share, is, was *Holding) unit.Kbps {
	if !s.Sorted() {
		return is.More(s, was)
	}
	var long Holding
	if was.Route != nil && b.isLong(k) {
		long = was.among(b.Usage.Long)
	}
	return new(is.among(b.Usage.Long)).More(s, &long)
}

// among returns a holding as it would be if its group had only the members that some part of the sums has.
func (h Holding) among(part *usage.Table) Holding {
	if h.Group.table = part; !part.Has(h.Group.Key) {
		h.Group = group{}
	}
	return h
}

// AskAllowances returns nil if a change is short or fits the long allowances. Otherwise it fetches what those lack, and returns the rejection.
func (b *Books) AskAllowances(k book.Key, c *Change, was *Holding) (refusal *call.Answer) {
	if !b.outlasts(c.Route, &c.Entry) {
		return nil
	}
	for _, s := range c.Route.Shares {
		more := b.moreLong(k, s, &c.Holding, was)
		if b.Quota.Allows(s, more) {
			continue
		}
		if a := b.Quota.AskAllowance(s, more); refusal == nil || refusal.Reason == call.QuotaOnItsWay {
			refusal = a
		}
	}
	return refusal
}

// allow comes before a change is admitted. A trial may go past the allowances, to learn all that it lacks.
func (b *Books) allow(k book.Key, c *Change, was *Holding) {
	if !b.tracksLong() || b.trial != nil {
		return
	}
	long := b.outlasts(c.Route, &c.Entry)
	for _, s := range c.Route.Shares {
		var more unit.Kbps
		if long {
			more = b.moreLong(k, s, &c.Holding, was)
			invariant.Check(b.Quota.Allows(s, more), "whatever outlasts a short horizon fits the long allowance")
		}
		b.Quota.NoteAdmit(s, c.Rate, more)
	}
}

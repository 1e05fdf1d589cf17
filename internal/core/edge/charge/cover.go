package charge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/work"
)

// After a break, and until all use fits the quota, the books know which reservations are covered: an answer has confirmed them since.
// Those are the Part of the sums. quota/restored.go has the rule.

// TrackCover begins that, and returns the job of finding those that an earlier process of the incarnation is known to have covered.
func (b *Books) TrackCover() work.Job {
	return work.InOrder(
		func() bool { b.Usage.BeginPart(); return true },
		work.Scanning(b.Book.Scan, func(k book.Key, text []byte, entry book.Entry) {
			if b.Book.Covered(k) {
				b.countCovered(k, text, &entry, b.Router.RouteOf(&entry), 1)
				b.DoubtsCovered = b.DoubtsCovered || b.Book.Doubted(k)
			}
		}),
		func() bool { b.Quota.ExcuseAll(); return true },
		b.History.Granted(b.State.Lineage.Head().Incarnation, b.State.Breaks.Gaps.Last().From, func(text []byte, granted book.Entry) {
			k := book.KeyOfEntry(text, &granted)
			if entry, state := b.Book.Find(k); state == book.Live {
				b.noteCovered(k, &entry)
			}
		}),
	)
}

// ReviewCover stops the tracking once all use fits, and returns when to look again. Every route must be bound.
func (b *Books) ReviewCover(now unit.Mono) unit.Mono {
	const gap = 20 * time.Millisecond
	switch {
	case !b.tracksCover() || !b.Quota.CoverChanged:
		return unit.Never
	case now < b.lookAt:
		return b.lookAt
	}
	if b.Quota.CoverChanged, b.lookAt = false, now.Add(gap); b.Quota.AllFits() {
		b.Quota.CountWhole()
		b.Usage.Part = nil
	}
	return unit.Never
}

func (b *Books) tracksCover() bool { return b.Usage.Part != nil }

// IsCovered is for a live key.
func (b *Books) IsCovered(k book.Key) bool {
	return b.tracksCover() && b.Book.Covered(k)
}

// cover notes a live entry as covered, and logs that.
func (b *Books) cover(k book.Key, entry *book.Entry) {
	if b.IsCovered(k) {
		return
	}
	if b.trial != nil {
		b.trial.covering(k, *entry)
	}
	b.noteCovered(k, entry)
	b.RecordCover(k)
}

func (t *Trial) covering(k book.Key, entry book.Entry) {
	t.onCommit(func() { t.books.cover(k, &entry) })
	on := t.books.Router.RouteOf(&entry)
	for _, s := range on.Shares {
		t.Quota.Use(s, 0, t.Part, on.Rank, 0)
	}
}

// recounted tells the shares that their covered use may have changed. A batch is weighed against them as it found them.
func (b *Books) recounted(shares []*quota.Share, g quota.Giver) {
	if b.trial == nil {
		b.Quota.Recounted(shares, g)
	}
}

// noteCovered is cover for an entry whose record says so already.
func (b *Books) noteCovered(k book.Key, entry *book.Entry) {
	if !b.Book.Covered(k) {
		on := b.Router.RouteOf(entry)
		b.Book.SetCovered(k)
		b.countCovered(k, b.Book.Text(k), entry, on, 1)
		b.recounted(on.Shares, new(b.HoldingOf(b.Book.Text(k), entry)).Giver(k))
		b.DoubtsCovered = b.DoubtsCovered || b.Book.Doubted(k)
	}
}

func (b *Books) countCovered(k book.Key, text []byte, entry *book.Entry, on *routes.Route, one int) {
	if b.trial != nil {
		b.trial.counting((*Books).countCovered, k, text, entry, on, one)
	}
	b.Router.Pacer.Spend(work.Cost(len(on.Links)) * work.Lookup)
	b.Usage.CountInPart(usage.Member{Group: usage.Group(book.GroupOf(text, entry)), Span: on.Span, Rate: entry.Rate}, on.Links, one)
}

// Occasion is why a live entry is to be confirmed.
type Occasion uint8

// The occasions.
const (
	Shown Occasion = iota // It is read, or is about to get an event.
	Asked                 // Its caller repeats what it has. Only this fetches quota, or takes any that is too scarce for all.
)

// Confirm covers a live entry if it can, and reports whether the edge is then known to be charged for it.
func (b *Books) Confirm(k book.Key, entry *book.Entry, why Occasion) bool {
	on := b.Router.RouteOf(entry)
	if !b.tracksCover() {
		return on.Uncovered(entry, (*quota.Share).Overdrawn) == nil
	}
	h, competes := b.HoldingOf(b.Text(k), entry), why == Asked || b.IsCovered(k)
	blamed := on.Uncovered(entry, func(s *quota.Share) bool {
		if !competes && b.trial == nil { // What one read covers must not change the answer to another, so all have the quota or none has.
			return s.Scarce()
		}
		return !competes && s.Scarce() || b.Overdraws(k, s, &h, &h)
	})
	if blamed != nil && why == Asked {
		b.Ask(k, &h, &h)
	}
	if blamed == nil {
		b.cover(k, entry)
	}
	return blamed == nil
}

// Overdraws reports whether restored use bars a holding from a share, in place of another. If not, what it adds must still come out of slack.
func (b *Books) Overdraws(k book.Key, s *quota.Share, is, was *Holding) bool {
	overdrawn := s.Overdrawn() || b.trial != nil && b.trial.Quota.Eased(s) // A batch is weighed only by what it adds to the use that it found.
	switch {
	case !overdrawn && !s.Excuses():
		return false
	case b.Quota.CountsApart():
		return !b.fitsApart(k, s, is, was)
	case s.Covers(is.More(s, was)):
		return false
	}
	return !is.CarriesOn(s, was) || !b.IsCovered(k) || !b.Quota.Fits(s)
}

func (b *Books) fitsApart(k book.Key, s *quota.Share, is, was *Holding) bool {
	more, moreCovered := is.More(s, was), b.moreCovered(k, s, is, was)
	if more > 0 && b.Quota.Displaces(s, more, is.Route.Rank) || b.Quota.OutOfTurn(s, moreCovered, is.Route.Rank) ||
		b.Quota.TakesFromOwn(s, moreCovered-max(more, 0), is.Route.Rank) {
		return false
	}
	fromSlack := b.trial == nil || !b.trial.Quota.FoundShort(s) // What a batch frees there is no slack.
	return fromSlack && b.Quota.LeavesToSlack(s, moreCovered-more) || b.Quota.CoversPart(s, moreCovered)
}

// moreCovered is how much the covered use of a share rises if a holding takes the place of another.
func (b *Books) moreCovered(k book.Key, s *quota.Share, is, was *Holding) unit.Kbps {
	var covered Holding
	if was.Route != nil && b.IsCovered(k) {
		covered = b.amongCovered(*was)
	}
	part := b.amongCovered(*is)
	return part.More(s, &covered)
}

// Ask fetches quota for a holding that restored use has barred. It fetches none for new use, unless that needs restored use covered.
func (b *Books) Ask(k book.Key, is, was *Holding) {
	var lacks []quota.Lack
	for _, s := range is.Route.Shares {
		if !s.Spendable() || !b.Overdraws(k, s, is, was) {
			continue
		}
		amount := is.Rate
		if b.Quota.CountsApart() {
			more := is.More(s, was)
			if amount = b.moreCovered(k, s, is, was); more > 0 && b.Quota.Displaces(s, more, is.Route.Rank) || b.Quota.LeavesToSlack(s, amount-more) && more > 0 {
				return
			}
			if b.trial != nil { // The earlier parts of the batch need theirs too.
				amount += max(b.Quota.Covered(s)-b.trial.Quota.ChargedBefore(s), 0)
			}
		}
		lacks = append(lacks, quota.Lack{Share: s, Amount: max(amount, 1)})
	}
	b.Quota.Ask(is.Giver(k), lacks)
}

// amongCovered returns a holding as it would be if its group had only the covered members.
func (b *Books) amongCovered(h Holding) Holding {
	return h.among(b.Usage.Part)
}

// CarriesOn reports whether a holding takes no more of a share than another, whichever other members their groups have.
func (h *Holding) CarriesOn(s *quota.Share, was *Holding) bool {
	return h.Rate <= was.RateOn(s) && (!was.Group.Exists() || h.Group == was.Group)
}

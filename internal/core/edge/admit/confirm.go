package admit

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/charge"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Whether a reservation is confirmed follows from the quota, and has no event of its own. But a reader whom a listing or an event has shown
// it as unconfirmed must not take it so for good. The book notes each such reservation, and the log a link that it waits for, until an event has taken that back.

// announcement is the giving of those events.
type announcement struct {
	job     work.Job
	covered []unit.LinkID // Nothing has been found to wait for these any longer.
	notTill unit.Mono
}

// noteDoubt is called for a live entry that is shown as unconfirmed.
func (d *Desk) noteDoubt(k book.Key, entry *book.Entry) {
	d.Pacer.Spend(work.Lookup)
	d.Book.SetDoubted(k, true)
	d.DoubtsCovered = d.DoubtsCovered || d.IsCovered(k)
	link, a := d.awaitedBy(entry).Link, &d.announcing
	if i := slices.Index(a.covered, link); i >= 0 { // Its horizon may be too near, and nothing tells when that moves.
		a.covered, a.notTill = slices.Delete(a.covered, i, i+1), d.Clock.Mono().Add(time.Second)
	}
	if b := &d.State.Breaks; !slices.Contains(b.Listed, link) {
		b.Listed = append(b.Listed, link)
		d.SaveState()
	}
}

// recallDoubts returns the job of noting every entry that an earlier process may have shown as unconfirmed.
func (d *Desk) recallDoubts() work.Job {
	listed := slices.Sorted(slices.Values(d.State.Breaks.Listed))
	if len(listed) == 0 {
		return work.InOrder()
	}
	// Nothing tells which routes a limit bound, once it has been lifted.
	lifted := slices.ContainsFunc(listed, func(id unit.LinkID) bool { return plan.IsLimit(id) && d.Router.Plan.Limit(id) == nil })
	return work.Scanning(d.Book.Scan, func(k book.Key, _ []byte, entry book.Entry) {
		for _, s := range d.Router.RouteOf(&entry).Shares {
			if _, found := slices.BinarySearch(listed, s.Link); found || lifted {
				d.Pacer.Spend(work.Lookup)
				d.Book.SetDoubted(k, true)
			}
		}
	})
}

// announceCover does a slice of giving an event to each of those that has been confirmed.
func (d *Desk) announceCover() {
	a := &d.announcing
	if a.job == nil && d.Clock.Trusted() && d.Clock.Mono() >= a.notTill {
		d.beginAnnouncement()
	}
	if a.job == nil || d.Backlogged() {
		return
	}
	if done := d.Pacer.Run(a.job); done {
		a.job, a.covered = nil, nil
	}
}

func (d *Desk) beginAnnouncement() {
	a, b := &d.announcing, &d.State.Breaks
	for _, link := range b.Listed {
		if s := d.Quota.Share(link); d.DoubtsCovered || !s.Scarce() && !s.MayBeForfeit() {
			a.covered = append(a.covered, link)
		}
	}
	if d.DoubtsCovered = false; a.covered == nil {
		return
	}
	a.job = work.InOrder(work.Scanning(d.Book.Scan, d.announce), func() bool {
		b.Listed = slices.DeleteFunc(b.Listed, func(link unit.LinkID) bool { return slices.Contains(a.covered, link) })
		d.SaveState()
		return true
	})
}

func (d *Desk) announce(k book.Key, _ []byte, entry book.Entry) {
	d.Pacer.Spend(work.Lookup)
	switch {
	case !d.Book.Doubted(k), entry.Expires <= d.Clock.Now():
	case !d.vouchesFor(k, &entry, charge.Shown):
		d.noteDoubt(k, &entry)
	default:
		c := d.choiceFrom(k, entry)
		was := c.Holding
		d.Restate(k, &c.Change, &was, entry, book.Event{Kind: call.Changed})
	}
}

package admit

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/routes"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// Whether a reservation is confirmed follows from the quota, and has no event of its own. But a reader who lists and then follows the
// events must not take it for unconfirmed for good. So the log says which overdrafts a listing has shown, until events have taken that back.

// noteOverdrafts is called for a route on which a listing shows an unconfirmed reservation.
func (d *Desk) noteOverdrafts(on *routes.Route) {
	for _, s := range on.Shares {
		afterBreak := s.CheckedIn() || d.Mode().InDoubt // Any start lacks its quota for a moment.
		if s.Overdrawn() && afterBreak {
			d.noteOverdraft(s)
		}
	}
}

func (d *Desk) noteOverdraft(s *quota.Share) {
	if b := &d.State.Breaks; !slices.Contains(b.Listed, s.Link) {
		b.Listed = append(b.Listed, s.Link)
		d.SaveState()
	}
}

// announceCover does a slice of giving an event to each reservation whose listed overdraft has ended.
func (d *Desk) announceCover() {
	if d.announcing == nil {
		d.announcing = d.announcement()
	}
	if d.announcing == nil || d.Backlogged() {
		return
	}
	if done := d.Pacer.Run(d.announcing); done {
		d.announcing = nil
	}
}

func (d *Desk) announcement() work.Job {
	b := &d.State.Breaks
	var covered []unit.LinkID
	for _, link := range b.Listed {
		if !d.Quota.Share(link).Overdrawn() {
			covered = append(covered, link)
		}
	}
	if covered == nil {
		return nil
	}
	slices.Sort(covered)
	isCovered := func(link unit.LinkID) bool { _, found := slices.BinarySearch(covered, link); return found }
	return work.InOrder(
		work.Scanning(d.Book.Scan, func(k book.Key, _ []byte, entry book.Entry) {
			shares := d.Router.RouteOf(&entry).Shares
			concerned := slices.ContainsFunc(shares, func(s *quota.Share) bool { return isCovered(s.Link) })
			switch overdrawn := slices.IndexFunc(shares, (*quota.Share).Overdrawn); {
			case !concerned, entry.Expires <= d.Clock.Now():
			case overdrawn >= 0: // The event is now owed for that share.
				d.noteOverdraft(shares[overdrawn])
			default:
				c := d.choiceFrom(k, entry)
				was := c.Holding
				d.Restate(k, &c.Change, &was, entry, call.Changed)
			}
		}),
		func() bool {
			b.Listed = slices.DeleteFunc(b.Listed, isCovered)
			d.SaveState()
			return true
		},
	)
}

package charge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/usage"
)

// This file keeps a refusal with the room that it is to free, whatever becomes of the reservation.

// Giver names what the holding of a reservation would give way with.
func (h *Holding) Giver(k book.Key) quota.Giver { return quota.GiverOf(k, h.Group.Key, h.Route.Rank) }

// recount tells the shares that a reservation lay on what it takes of them now, in case it has been refused there.
func (b *Books) recount(k book.Key, was, is *Holding) {
	for _, s := range was.shares() {
		if !s.Yields() {
			continue
		}
		takesRoomAlong := was.Group != is.Group && is.frees(s) > 0 && was.Group.charge(s, &Holding{}) < was.Rate
		if takesRoomAlong && b.Quota.Refused(s, was.Giver(k)) {
			b.Quota.Refuse(s, is.Giver(k), is.Rate)
		}
		if is.Group.Exists() {
			b.Quota.Recount(s, was.Giver(k), 0)
		} else {
			b.Quota.Recount(s, was.Giver(k), is.RateOn(s))
		}
	}
}

// keepRefusals comes before a trial changes a reservation, or ends it if c is nil. Once the sums have been taken back, whatever had been
// told to give way is so again. What only the change made is not, even if a later part was refused as it then stood.
func (t *Trial) keepRefusals(k book.Key, was *Holding, c *Change) {
	keeping := stored(&t.keeps, keepingRefusals{key: k, was: *was, change: c})
	for _, s := range was.shares() {
		if t.books.Quota.Refused(s, was.Giver(k)) {
			keeping.refused = append(keeping.refused, s)
		}
	}
	t.undoing = append(t.undoing, keeping)
}

type keepingRefusals struct {
	key     book.Key
	was     Holding
	change  *Change
	refused []*quota.Share
}

func (keeping *keepingRefusals) do(t *Trial) {
	b, k, was := t.books, keeping.key, &keeping.was
	if c := keeping.change; c != nil {
		tried := c.Holding
		if c.Entry.GroupLen > 0 { // It may have been the first member.
			tried.Group = group{usage.Group(book.GroupOf(c.Text, &c.Entry)), b.Usage}
		}
		b.recount(k, &tried, was)
	}
	for _, s := range keeping.refused {
		b.Quota.Refuse(s, was.Giver(k), was.Rate)
	}
	b.recount(k, was, was)
}

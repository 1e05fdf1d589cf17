package charge

import (
	"headroom/internal/core/book"
	"headroom/internal/core/edge/quota"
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

// refusedOn lists the shares on which a reservation has been refused.
func (b *Books) refusedOn(k book.Key, h *Holding) (shares []*quota.Share) {
	for _, s := range h.shares() {
		if b.Quota.Refused(s, h.Giver(k)) {
			shares = append(shares, s)
		}
	}
	return shares
}

package routes

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
)

// This file says what each move claims of the shares that it lacks.

// A move that has got nowhere for this long asks for more only of the links that it is short of.
const moveLull = 300 * time.Millisecond

// stayers is what a pass could not move.
type stayers struct {
	limited bool           // Limits may keep some off the new links, whatever room those have.
	others  usage.Load     // The rest take no more than this.
	streams *quota.Streams // A group counts once in that, with its highest rate.
}

// add counts one of the rest.
func (s *stayers) add(group usage.Group, rate unit.Kbps) {
	if group != (usage.Group{}) {
		if s.streams == nil {
			s.streams = &quota.Streams{}
		}
		rate = s.streams.Add(group, rate)
	}
	s.others = s.others.Plus(loadOf(group, rate))
}

// need is the part of a move's load that quota is of use to. Nothing is claimed for the rest, and nobody gives way.
func (m *Move) need() usage.Load {
	if m.stayed.limited {
		return m.load.Within(m.stayed.others)
	}
	return m.load
}

// room is the least quota that any of the shares that the move needs could give it now.
func (m *Move) room() unit.Kbps {
	room := quota.NoRate - 1
	for _, s := range m.gains {
		room = min(room, s.RoomToMove(m.Rank))
	}
	return room
}

// early reports whether it is too soon for a move to want a share. It does so once that share's steward has given it its turn,
// since others could take the room while it waits for another steward.
func (w *mover) early(now unit.Mono, m *Move, s *quota.Share) bool {
	return now < m.startAt && (!m.queued || now < w.quota.TurnAt(s, m.Rank))
}

// stakeOn says what a move claims and wants of a share.
func (m *Move) stakeOn(now unit.Mono, s *quota.Share, early, stuck bool) quota.Stake {
	need := m.need()
	whole := quota.Stake{Claim: need, Want: need, Made: true}
	switch {
	case need == usage.Load{}, m.Overdue && m.least == quota.NoRate: // Quota is not what it lacks.
		return quota.Stake{}
	case s.KeptFrom(m.Rank): // The steward serves wants whatever their class.
		return quota.Stake{Made: true}
	case early:
		return quota.Stake{Claim: need, Made: true}
	case m.awaited != nil && !m.keeps(s):
		return m.parkedStake(now, s)
	case !stuck:
		return whole
	case m.limitedWithin(now, s):
		return quota.Stake{}
	case !m.heldUpBy(now, s): // More of this link would only lie idle.
		part := need.UpTo(max(m.room(), m.least))
		return quota.Stake{Claim: part, Want: part, Made: true}
	case s.Hopeless(now, m.asksOf(s)) && !s.Full(): // Smaller requests must not be refused on a link with room.
		return quota.Stake{Latent: need, Want: need, Made: true}
	}
	return whole
}

// asksOf is the least that a share's steward has to find for the move.
func (m *Move) asksOf(s *quota.Share) unit.Kbps { return s.BeyondCushion(m.Rank, m.least) }

// heldUpBy reports whether a share is unlikely to give the move all that it needs soon.
func (m *Move) heldUpBy(now unit.Mono, s *quota.Share) bool {
	return s.Full() || s.RoomToMove(m.Rank) < m.least && (now.Sub(m.movedAt) > moveLull || s.Hopeless(now, m.asksOf(s)))
}

// limitedWithin reports whether a narrower limit on a share's link has no room for the move. What is
// left of the share is then a band of the more important classes, and the move must not hold any of it.
func (m *Move) limitedWithin(now unit.Mono, s *quota.Share) bool {
	return slices.ContainsFunc(m.gains, func(limit *quota.Share) bool {
		return limit.Of == s.Of && limit.Capacity < s.Capacity && limit.RoomToMove(m.Rank) < m.least && m.heldUpBy(now, limit)
	})
}

// waits reports whether a move is stranded for want of room that lesser classes might give it. It begins as soon as
// a steward says that the room is lacking, and does not stop for a little progress.
func (w *mover) waits(now unit.Mono, m *Move, stuck bool) bool {
	crowded := func(s *quota.Share) bool {
		return s.Reach(now, m.Rank) > 0 || s.RoomToMove(m.Rank) < m.least && (s.Full() || s.Hopeless(now, m.asksOf(s)))
	}
	return (stuck || m.hasWaited() || slices.ContainsFunc(m.gains, crowded)) && m.live > 0 && m.least != quota.NoRate && w.quota.HasClassAfter(m.Rank)
}

func (m *Move) hasWaited() bool { return len(m.stakes) > 0 && m.stakes[0].Waits }

// attainable is how much of a move would fit if lesser classes gave way on all of its shares. They should do so
// on none for the sake of what another will not let through.
func (m *Move) attainable(now unit.Mono) unit.Kbps {
	reach := quota.NoRate
	for _, s := range m.gains {
		reach = min(reach, s.Reach(now, m.Rank))
	}
	if reach < m.least {
		return 0
	}
	return reach
}

// Moved notes that a reservation has moved.
func (m *Move) Moved(now unit.Mono, k book.Key, group usage.Group, rate unit.Kbps) {
	m.movedAt = now
	m.heirs.settle(quota.GiverOf(k, group, m.Rank), group, rate)
}

// Bar puts a reservation back into the queue that no room would let move.
func (m *Move) Bar(k book.Key) {
	m.waiting.push(k)
	m.staying.limited = true
}

// Wait puts a reservation that could not move back into the queue. The room that is being made goes to the first there that fit it.
// It is given those of its limits that others could use up first.
func (m *Move) Wait(k book.Key, group usage.Group, rate unit.Kbps, limits []Allowance) {
	m.waiting.push(k)
	m.staying.add(group, rate)
	m.staying.limited = m.staying.limited || len(limits) > 0
	m.offerRoom(quota.GiverOf(k, group, m.Rank), group, rate, limits)
}

// AwaitsRoom reports whether lesser classes are giving way so that a stranded reservation of some rate can follow its path.
func (r *Route) AwaitsRoom(g quota.Giver, rate unit.Kbps) bool {
	m := r.Move
	return m != nil && m.reach >= rate && (m.share() == 0 || m.heirs.rates[g] >= rate)
}

// MayGetRoom reports whether the edge is still finding out if lesser classes will give way for a route's reservations.
func (rt *Router) MayGetRoom(now unit.Mono, r *Route) bool {
	m := r.Move
	if m == nil || !rt.Quota.HasClassAfter(m.Rank) || m.Overdue && !m.hasWaited() {
		return false
	}
	unanswered := slices.ContainsFunc(m.gains, func(s *quota.Share) bool { return s.ReachIsDue(now) })
	return unanswered || len(m.gains) > 0 && m.reach != m.attainable(now) || m.share() != m.heirs.of
}

// restake brings a move's claims up to date, and has their shares reviewed.
func (w *mover) restake(now unit.Mono, m *Move) {
	stuck := m.Overdue && slices.ContainsFunc(m.gains, func(s *quota.Share) bool { return m.heldUpBy(now, s) })
	waits := w.waits(now, m, stuck)
	if m.reach = 0; waits {
		m.reach = m.attainable(now)
	}
	if m.owed, m.owedTo = m.inheritance(); m.owed.Streams == 0 {
		m.owedTo = nil
	}
	for i, s := range m.gains {
		was, is := m.stakes[i], m.stakeOn(now, s, w.early(now, m, s), stuck)
		if waits {
			is.Made, is.Waits, is.Stranded, is.Streams = true, true, m.owed, m.owedTo
		}
		if !was.Made && !is.Made {
			continue
		}
		least := max(m.asksOf(s), 1)
		if m.awaited != nil && is.Want == (usage.Load{}) && is.Stranded.Streams == 0 { // The steward must not serve another move a part that only this one could use.
			least = quota.NoRate
		}
		w.quota.Restake(s, quota.Claimant{Rank: m.Rank, Round: w.round, Least: least, NotFlowing: w.books.NotFlowing(s)}, was, is)
		m.stakes[i] = is
	}
}

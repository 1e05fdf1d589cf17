package quota

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/usage"
	"headroom/internal/core/wire"
)

// This file refuses the renewals that a steward has asked to give way, and remembers which those are.
// It ends nothing and frees nothing, so safety rests on none of it, and none of it is logged.

const (
	// A census that has changed is sent this often while room is lacking, and otherwise less.
	censusGap, idleCensusGap = 100 * time.Millisecond, time.Second
	// refusalsLinger is how long refusals are remembered without a relief, since a new leader may ask for them again.
	refusalsLinger = 5 * time.Second
	// reliefGrace is how long a relief stands once its steward is silent, or has a new leader that has yet to give one.
	reliefGrace = 2 * time.Second
)

// Giver is what gives way as one: a reservation, or else a group's members of one class, since their stream ends only with the last.
type Giver struct {
	key   book.Key
	group usage.Group
	rank  int
}

// GiverOf returns the giver that a reservation belongs to.
func GiverOf(k book.Key, group usage.Group, rank int) Giver {
	if group != (usage.Group{}) {
		return Giver{group: group, rank: rank}
	}
	return Giver{key: k, rank: rank}
}

// yielding is a share's part in relieving its link.
type yielding struct {
	asked   *policy.Relief
	askedAt unit.Mono // The last one was still in force then.
	askedIn unit.Term // Only this term's leader withdraws it by saying nothing. Another may not have heard of the excess.
	hasCut  bool      // This relief or one before it had a cut, with no withdrawal since.

	recalled *policy.Cut // An earlier process was carrying it out. It is only told to the steward, since the excess may be over.

	movedIn unit.Kbps // The relief's reach has yet to fall by this,
	movedAt unit.Mono // of which the last came then.

	lapsesAt  unit.Mono // It is zero unless the relief is in doubt,
	doubtedIn unit.Term // as it has been since this term.
	outdated  bool      // It was worked out under another plan, so it lapses whatever the steward does.

	refused map[Giver]parting
	sums    [plan.MaxClasses]unit.Kbps
	pieces  [plan.MaxClasses]int // So many of the refused free anything.
	byLot   map[lot]unit.Kbps

	told   *policy.Census
	toldAt unit.Mono
}

// parting is what a share remembers of a giver that is to go.
type parting struct {
	frees     unit.Kbps
	elsewhere bool // Only another link needs its room, so this one counts it as going but does not refuse it.
}

// lot names the givers of a class that would each free the same amount.
type lot struct {
	rank int
	size unit.Kbps
}

func (y *yielding) set(g Giver, frees unit.Kbps) {
	was := y.refused[g]
	y.drop(g)
	y.refused[g] = parting{frees, was.elsewhere}
	y.sums[g.rank] += frees
	y.pieces[g.rank] += int(min(frees, 1))
	y.byLot[lot{g.rank, frees}] += frees
}

func (y *yielding) drop(g Giver) {
	l := lot{g.rank, y.refused[g].frees}
	delete(y.refused, g)
	y.sums[g.rank] -= l.size
	y.pieces[g.rank] -= int(min(l.size, 1))
	if y.byLot[l] -= l.size; y.byLot[l] == 0 {
		delete(y.byLot, l)
	}
}

func (s *Share) yielder() *yielding {
	if s.yielding == nil {
		s.yielding = &yielding{}
	}
	y := s.yielding
	if y.refused == nil {
		y.refused, y.byLot = map[Giver]parting{}, map[lot]unit.Kbps{}
	}
	return y
}

// relief returns what the steward asks. It is the zero Relief if that is nothing.
func (s *Share) relief() policy.Relief {
	if !s.Relieved() {
		return policy.Relief{}
	}
	return *s.yielding.asked
}

// Relieved reports whether the steward is following the classes on the share's link.
func (s *Share) Relieved() bool { return s.yielding != nil && s.yielding.asked != nil }

// RefusedEnough reports whether the steward follows the share's classes, and asks for no more refusals.
func (s *Share) RefusedEnough() bool { return s.Relieved() && s.yielding.asked.Cut == nil }

// GaveWay reports whether the steward has asked for refusals since it began to follow the share's classes.
func (s *Share) GaveWay() bool { return s.Relieved() && s.yielding.hasCut }

// KeptFrom reports whether the share's room is owed to the stranded reservations of a class before a rank.
func (s *Share) KeptFrom(rank int) bool {
	return s.Relieved() && s.yielding.asked.Kept > 0 && rank >= s.yielding.asked.Kept
}

// Reach is how much of a share the stranded of a class could get if all lesser classes gave way, as far as the steward has said.
// It is nothing once that word has lapsed.
func (s *Share) Reach(now unit.Mono, rank int) unit.Kbps {
	if reach := s.relief().Reach; rank < len(reach) && s.CheckedIn() && !s.yielding.lapsed(now) {
		return max(min(reach[rank], s.Capacity)-s.yielding.spentReach(now), 0) + s.cushionFor(rank)
	}
	return 0
}

// spentReach is what has only just moved onto the share. To claim it again would have the move's other links give way for it twice.
func (y *yielding) spentReach(now unit.Mono) unit.Kbps {
	if now.Sub(y.movedAt) > censusGap {
		return 0
	}
	return y.movedIn
}

// ReachIsDue reports whether the steward is in touch, and has yet to say how much the stranded could get.
func (s *Share) ReachIsDue(now unit.Mono) bool {
	return len(s.relief().Reach) == 0 && s.CheckedIn() && !s.account.end.Silent(now)
}

// HasClassAfter reports whether the plan has a lesser class than the one with a rank.
func (q *Accounts) HasClassAfter(rank int) bool { return rank+1 < len(q.plan.Classes) }

// Refusal returns the answer to whatever would keep a giver on the share for longer, if that has been refused, or else nil.
func (q *Accounts) Refusal(s *Share, g Giver) *call.Answer {
	if !s.relief().Excess || !q.Refused(s, g) || s.yielding.refused[g].elsewhere {
		return nil
	}
	return s.GivesWay(g.rank)
}

// Refused reports whether a giver's refusal is remembered, even if the room is no longer known to be lacking.
func (q *Accounts) Refused(s *Share, g Giver) bool {
	if !s.Yields() {
		return false
	}
	_, refused := s.yielder().refused[g]
	return refused
}

// OwedBy reports whether a class may take no more of the share, because it is over its capacity or kept for the stranded.
func (s *Share) OwedBy(rank int) bool { return s.draining || s.KeptFrom(rank) }

// GivesWay returns the answer to a request of some class that must leave the share's room to others.
func (s *Share) GivesWay(rank int) *call.Answer {
	if s.KeptFrom(rank) {
		return s.Rejection(call.Kept, RetryLater)
	}
	return s.Rejection(call.LinkFull, RetryLater)
}

// RefuseMember is GiveWay for a stream's new member. That has no tenure to mark, so a
// process which knows only that a link drains takes every stream that may give way for refused.
// A class that may not give way takes no new members while it alone is too much, or its streams would never end.
func (q *Accounts) RefuseMember(shares []*Share, g Giver, rate unit.Kbps) *call.Answer {
	for _, s := range shares {
		closed := s.draining && !s.Relieved()
		if g.rank < policy.FirstToGiveWay(len(q.plan.Classes)) {
			closed = s.draining && q.mayOverfill(s, g.rank)
		}
		if closed {
			return s.GivesWay(g.rank)
		}
	}
	return q.GiveWay(shares, g, rate)
}

// mayOverfill reports whether a class that never gives way may be too much for a draining share by itself.
// Without a cut, only a steward that is in touch can be taken to deny that.
func (q *Accounts) mayOverfill(s *Share, rank int) bool {
	if s.Relieved() && s.chosen() != nil {
		return s.chosen().Rank <= rank
	}
	inTouch := s.stated && s.account != nil && !s.account.end.Silent(q.clock.Mono())
	return !inTouch || q.sums.PartOf(q.sums.Link(s.Of.Link), rank, s.Rank).Rate > s.Capacity
}

// GiveWay decides whether a renewal at some rate is refused on any of its shares.
// It then counts toward all that its link lacks, and toward any other link on which its class is giving way or which may pardon others for it.
func (q *Accounts) GiveWay(shares []*Share, g Giver, rate unit.Kbps) (refusal *call.Answer) {
	refuses := func(s *Share) bool {
		r := s.relief()
		return q.Refusal(s, g) != nil && !q.pardoned(s, g, rate) || r.Excess && r.Cut != nil && r.Cut.Refuses(g.rank, q.frees(s, g, rate), q.useOf(s, g.rank))
	}
	i := slices.IndexFunc(shares, refuses)
	if i < 0 {
		i = q.reliesOnGoing(shares, g, rate)
	}
	if i < 0 || g.rank < policy.FirstToGiveWay(len(q.plan.Classes)) {
		q.takeBack(shares, g)
		return nil
	}
	links := []*Share{shares[i].Of}
	for _, s := range shares {
		if cut := s.relief().Cut; cut != nil && g.rank >= cut.Rank {
			links = append(links, s.Of)
		}
	}
	for _, s := range shares {
		if needed := s.relief().Excess && slices.Contains(links, s.Of); needed || q.mayPardonFor(s, g) {
			elsewhere := !needed && q.Refusal(s, g) == nil
			q.Refuse(s, g, rate)
			s.yielding.refused[g] = parting{s.yielding.refused[g].frees, elsewhere}
		}
	}
	return q.Refusal(shares[i], g)
}

// Refuse has a giver give way on a share. It takes a group's lesser members with the giver, or their stream would keep its room.
func (q *Accounts) Refuse(s *Share, g Giver, rate unit.Kbps) {
	y, last := s.yielder(), g.rank
	if g.group != (usage.Group{}) {
		last = max(len(q.plan.Classes)-1, g.rank)
	}
	for ; g.rank <= last; g.rank++ {
		y.set(g, q.frees(s, g, rate))
	}
	q.Touch(s)
}

// partOf returns what a giver's end would free of a share, and whether it lies there at all. A reservation by itself has some rate there.
func (q *Accounts) partOf(s *Share, g Giver, rate unit.Kbps) (frees unit.Kbps, flows bool) {
	if g.group != (usage.Group{}) {
		sums := q.renewable(s)
		return sums.GroupPartOf(g.group, sums.Link(s.Of.Link), g.rank, s.Rank)
	}
	return rate, rate > 0
}

func (q *Accounts) frees(s *Share, g Giver, rate unit.Kbps) unit.Kbps {
	frees, _ := q.partOf(s, g, rate)
	return frees
}

// Yields reports whether anything on the share has been refused.
func (s *Share) Yields() bool { return s.yielding != nil && len(s.yielding.refused) > 0 }

// Recount follows a change to a giver that lay on a share, once the sums have it. A reservation now has some rate there by itself, or none.
func (q *Accounts) Recount(s *Share, g Giver, rate unit.Kbps) {
	y, lasts := s.yielder(), false
	for g.rank = range max(len(q.plan.Classes), 1) { // What one class frees of a stream depends on the others.
		if _, refused := y.refused[g]; !refused {
			continue
		}
		frees, flows := q.partOf(s, g, rate)
		if lasts = lasts || flows; lasts {
			y.set(g, frees)
		} else {
			y.drop(g)
		}
	}
}

// formerCut is the cut that stands from an earlier leader, or nil. Its successor must go on from it, since a part has been carried out.
func (s *Share) formerCut() *policy.Cut {
	if !s.Relieved() || s.account == nil || s.yielding.askedIn == s.account.Term {
		return nil
	}
	return s.chosen()
}

// chosen is the last cut that a relieved share is known to have had, or nil.
func (s *Share) chosen() *policy.Cut { return cmp.Or(s.yielding.asked.Cut, s.yielding.recalled) }

func (q *Accounts) useOf(s *Share, rank int) policy.ClassUse {
	sums := q.renewable(s)
	part := sums.PartOf(sums.Link(s.Of.Link), rank, s.Rank)
	y, now, lots := s.yielder(), q.clock.Now(), min(policy.MostLots(s.sharers), len(part.Sizes))
	u, loose := policy.ClassUse{Used: part.Rate, Refused: y.sums[rank]}, part
	loose.Rate, loose.Pieces = loose.Rate-u.Refused, loose.Pieces-y.pieces[rank]
	for _, size := range part.Sizes[:lots] {
		stays := max(size.Rate*unit.Kbps(size.Count)-y.byLot[lot{rank, size.Rate}], 0)
		listed := policy.Lot{Size: size.Rate, Stays: stays, Renews: size.RenewedUntil > now, TTL: size.TTL}
		listed.Chosen = s.formerCut().Takes(rank, listed)
		listed.Joined = size.JoinedUntil > now
		u.Lots = append(u.Lots, listed)
		loose.Rate, loose.Pieces = loose.Rate-stays, loose.Pieces-int(stays/size.Rate)
	}
	for _, size := range part.Sizes[lots:] {
		loose.Unlisted = loose.Unlisted.With(size.Habit)
	}
	u.Grain, u.Renews = max(loose.Rate, 0)/unit.Kbps(max(loose.Pieces, 1)), loose.Unlisted.RenewedUntil > now
	u.Joined = loose.Unlisted.JoinedUntil > now
	if s.claims != nil {
		u.Stranded = max(s.claims.amount(s.claims.streams[rank].once(s.claims.stranded[rank]))-s.cushionFor(rank), 0)
	}
	return u
}

// census is nil unless the steward needs one.
func (q *Accounts) census(s *Share) *policy.Census {
	waits := s.claims != nil && s.claims.waiting > 0
	if !waits && !s.Relieved() {
		return nil
	}
	c := &policy.Census{Standby: s.cushionWanted, Waits: waits}
	for rank := range max(len(q.plan.Classes), 1) {
		u := q.useOf(s, rank)
		u.Least = q.leastRefused(s, rank)
		c.Classes = append(c.Classes, u)
	}
	return c
}

// takeCensus is census for a line that is about to be sent.
func (q *Accounts) takeCensus(now unit.Mono, s *Share) *policy.Census {
	c := q.census(s)
	if s.yielding != nil {
		s.yielding.told, s.yielding.toldAt = c, now
	}
	return c
}

// hearRelief ends none while the link drains. A line that then has no relief is from before its leader had counted.
func (q *Accounts) hearRelief(now unit.Mono, s *Share, r *policy.Relief, basis *wire.ReliefBasis) {
	if r != nil || s.Relieved() && s.yielding.askedIn == s.account.Term && !s.draining {
		s.yielder().ask(now, r, s.account.Term)
		q.checkBasis(s, basis)
	}
}

func (y *yielding) ask(now unit.Mono, r *policy.Relief, term unit.Term) {
	var fall unit.Kbps
	if y.asked != nil && r != nil {
		for rank := range min(len(y.asked.Reach), len(r.Reach)) {
			fall = max(fall, y.asked.Reach[rank]-r.Reach[rank])
		}
	}
	y.movedIn, y.hasCut = max(y.movedIn-fall, 0), r != nil && (y.hasCut || r.Cut != nil)
	y.asked, y.askedAt, y.askedIn, y.lapsesAt, y.recalled, y.outdated = r, now, term, 0, nil, false
}

func (y *yielding) lapsed(now unit.Mono) bool { return y.lapsesAt != 0 && now >= y.lapsesAt }

// ageRelief ends a relief that no leader has stood by for a while, since what it freed could reach nobody.
// A draining link is over its capacity whoever leads.
func (s *Share) ageRelief(now unit.Mono) {
	y, a := s.yielding, s.account
	switch {
	case y.outdated && y.lapsed(now):
		y.ask(now, nil, a.Term)
	case y.outdated:
	case y.askedIn == a.Term && !a.end.Silent(now):
		y.lapsesAt = 0
	case y.lapsesAt == 0 || y.doubtedIn != a.Term:
		y.lapsesAt, y.doubtedIn = now.Add(reliefGrace), a.Term
	case y.lapsed(now) && !s.draining:
		y.ask(now, nil, a.Term)
	}
}

// reviewRelief keeps the steward's census up to date, and returns when to look again.
func (q *Accounts) reviewRelief(now unit.Mono, s *Share) unit.Mono {
	if s.Relieved() {
		s.ageRelief(now)
	}
	census := q.census(s)
	y, gap := s.yielding, idleCensusGap
	if s.relief().Excess {
		gap = censusGap
	}
	switch {
	case y == nil:
		return unit.Never
	case census == nil && y.told == nil && now.Sub(y.askedAt) >= refusalsLinger:
		s.yielding = nil
		return unit.Never
	case census.Equal(y.told):
	case now < y.toldAt.Add(gap) && census.Claim() >= y.told.Claim(): // Others would go on giving way for a claim that has shrunk.
		return y.toldAt.Add(gap)
	default:
		s.mention(true)
	}
	if now < y.lapsesAt {
		return min(y.lapsesAt, now.Add(idleCensusGap))
	}
	return now.Add(idleCensusGap)
}

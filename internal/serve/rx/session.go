package rx

import (
	"slices"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/diameter"
)

const (
	// A session that is over is remembered for as long as its edge keeps the ids dead, so that a late request cannot open it.
	remembered = time.Minute
	// A debt is dropped this long after the reservations have expired. The peer was told to end the call before that.
	debtTime = 5 * time.Minute

	maxStrays   = 64
	repliesKept = 4
	// RFC 6733 lets a peer use an End-to-End Identifier again after this long.
	replyTime = 4 * time.Minute
)

// session is one call. The table's lock guards all but its key and its replies.
type session struct {
	key key
	state
	jobs    []func(*session) // The first is running.
	timer   *time.Timer
	located chan struct{} // A search waits on this for the edge to be known.

	replies []reply // Only the running job uses these.
}

// state is what the gateway knows of a session, and what it has still to do about it. All of its times but halved and booked are on the monotonic clock.
type state struct {
	edge     *edge
	legs     [directions]leg
	expires  time.Time // Its reservations last no longer, as far as this gateway knows. They may end sooner.
	booked   time.Time // This is the expiry that its edge has last shown since this start.
	recalled time.Time // This was its sure end before this start, if the machine has run since.
	cut      time.Time // If its lifetime was shortened, it is over by then.
	since    time.Time // This is when it was first seen. It is zero if that was before this start.
	halved   time.Time // Its edge released one direction then.
	touched  time.Time // This is when it last had a request, or ended.
	served   life      // This is of the connection on which this gateway last authorized it,
	request  requestID // for this request.
	granted  bool      // This gateway has authorized its latest revision, perhaps before this start.
	ended    bool

	doubts      []sighting // These were seen before a listing that showed another revision, so the edge may have lost them.
	strays      []tag      // These are of unanswered admits. The peer was told that those failed.
	doubt       doubt
	wrote       tag // This gateway last had the edge record this stamp.
	unwritten   *unwritten
	pass        *pass
	awaitsQuota time.Time // It has been stranded since then, for want of a steward's answer.
	hesitated   bool      // The last check held an abort back.

	owed debts
	due  time.Time // This is when to see to them.
}

// leg is what was last seen of one reservation.
type leg struct {
	sighting
	listing uint32 // This is the edge's count of listings at the time.
	live    bool
}

type debts struct {
	check   bool   // Something suggests that the reservations no longer stand, and the edge must say.
	abort   *abort // The peer must be told to end the call.
	release bool
}

func (s *state) holds() bool { return s.legs[up].live || s.legs[down].live }

func (s *state) isActive() bool { return (s.holds() || s.pass != nil) && !s.ended }

func (s *session) place(e *edge) {
	if s.edge == e {
		return
	}
	if s.edge != nil {
		delete(s.edge.sessions, s)
	}
	s.edge, s.legs, s.doubts, e.sessions[s] = e, [directions]leg{}, nil, struct{}{}
}

func (s *session) saw(d direction, r *v1.Reservation) {
	if !s.holds() {
		s.since = time.Now()
	}
	l, clock, ttl := &s.legs[d], s.edge.clock.hasMade(r), stampIn(r.GetGroup()).ttl
	if l.listing, l.live = s.edge.listings, true; r.GetRevision() > l.Revision {
		if l.sighting = sightingOf(d, r); d == up {
			s.cut, s.granted = time.Time{}, false
			if ttl > 0 {
				s.cut = time.Now().Add(ttl)
			}
		}
	}
	if cut := clock.when(changedAt(r).Add(call.RevisionGrain + ttl)); d == up && ttl > 0 && r.GetRevision() == l.Revision && (s.cut.IsZero() || cut.Before(s.cut)) {
		s.cut = cut
	}
	s.booked = r.GetExpiresAt().AsTime()
	s.lastsUntil(clock.when(s.booked))
	if s.located != nil {
		close(s.located)
		s.located = nil
	}
}

func (s *session) grantedAs(o outcome) {
	for d := range directions {
		s.saw(d, o.held[d])
	}
	s.granted = true
}

func (s *state) lastsUntil(t time.Time) {
	if t.After(s.expires) {
		s.expires = t
	}
}

func (s *state) suspect(after time.Duration) {
	if due := time.Now().Add(after); s.isActive() && (!s.owed.check || due.Before(s.due)) {
		s.owed.check, s.due = true, due
	}
}

// ends is when the session is over, unless it has been renewed unseen.
func (s *state) ends() time.Time {
	if !s.cut.IsZero() && s.cut.Before(s.expires) {
		return s.cut
	}
	return s.expires
}

// sureUntil is the end that may be promised to a peer without asking the edge. It is zero if there is none.
func (s *state) sureUntil() time.Time {
	if !s.isActive() {
		return time.Time{}
	}
	if s.booked.IsZero() {
		return s.recalled
	}
	if end := s.edge.clock.when(s.booked); end.Before(s.ends()) {
		return end
	}
	return s.ends()
}

// graveOf is zero unless the session may have been reserved, and its peer knows that it has ended.
func (t *table) graveOf(s *session) grave {
	if !s.ended || s.owed.abort != nil || s.expires.IsZero() {
		return grave{}
	}
	return grave{graveName(s.key, s.legs[up].Revision), t.uptimeAt(s.expires)}
}

func (s *state) canPay() bool {
	return s.owed.check || s.owed.abort != nil || s.owed.release && s.edge != nil
}

func (s *state) nextWake() time.Duration {
	switch {
	case s.canPay():
		return time.Until(s.due)
	case s.isActive():
		return max(time.Until(s.ends()), time.Until(s.due))
	default:
		return remembered
	}
}

func (s *state) canBeForgotten(crowded bool) bool {
	mayReturn := s.edge != nil && !s.edge.followed.Load() // An edge that is away may have lost the release.
	switch {
	case s.isActive(), time.Since(s.touched) < remembered:
		return false
	case s.owed == debts{} && len(s.strays) == 0 && !mayReturn:
		return true
	case crowded && !s.holds():
		return true // What may be left on a dead edge must not keep out the calls of the others.
	default:
		return time.Since(s.expires) > debtTime
	}
}

type reply struct {
	endToEnd uint32
	at       time.Time
	result   *result
}

// once gives a request that comes again its first answer, so that it cannot undo a later one.
func (s *session) once(endToEnd uint32, serve func() *result) *result {
	for _, old := range s.replies {
		if age := time.Since(old.at); old.endToEnd == endToEnd && age < replyTime {
			again := *old.result
			if again.lifetime > 0 {
				again.lifetime = max(again.lifetime-age.Truncate(time.Second), time.Second)
			}
			return &again
		}
	}
	r := serve()
	if r.code != diameter.TooBusy { // That invites the peer to send it again.
		s.replies = slices.Delete(s.replies, 0, max(0, len(s.replies)+1-repliesKept))
		s.replies = append(s.replies, reply{endToEnd, time.Now(), r})
	}
	return r
}

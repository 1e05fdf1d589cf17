package quota

import (
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// Share is this edge's part of one link, or of one class's limit on a link.
type Share struct {
	Link     unit.LinkID
	reuses   uint32   // The plan.Link's.
	account  *account // Nil while the plan does not list this edge on the link.
	granted  unit.Kbps
	returned unit.Kbps
	used     unit.Kbps
	cushion  unit.Kbps // This unused quota is kept for the more important classes.
	inherits bool      // It is a limit that was made while its link's quota covered all use. The ledger copies that quota, which stands in until a statement has its own.
	Capacity unit.Kbps
	sharers  int
	Leaving  bool      // No path uses the link any more.
	raisedIn plan.Rank // This plan last gave it more capacity.
	draining bool
	overfull bool // See wire.StatementLine.
	bar      wire.ClassBar
	removed  bool // The steward has said so, and the plan may not yet.
	Down     bool
	touched  bool    // It waits for a review.
	wanting  bool    // It has asked for quota for its cushion or its claims.
	claims   *claims // Nil unless reservations wait to move onto it.

	offPathUntil unit.Mono // See Accounts.NoteOffPath.

	excused  unit.Kbps // So much of the use is not covered, and is to have no quota.
	renewals *renewals // Nil unless some use is restored and has no quota.

	long *allowance // Nil unless its account has a short horizon.

	yielding *yielding // Nil unless the link has lately lacked room.

	Of            *Share    // This is the link's own share, which may be this one.
	nest          []*Share  // A link with limits lists its own share and then theirs, the widest first.
	Rank          int       // A limit binds the classes from this place in the plan on.
	Name, class   string    // A rejection names these.
	band          unit.Kbps // This is the edge's part of what this share allows and the next in the nest does not.
	cushionWanted unit.Kbps
	cushionShown  unit.Kbps // The policy has seen this cushion.

	gauge   policy.Estimator
	alarm   work.Alarm // Set for the next review.
	stated  bool       // A statement of this epoch has had its line.
	pending bool       // In its account's next report.
	urgent  bool       // That report wants an answer.
	told    unit.Kbps  // The last report gave this as its use.
	sent    unit.Kbps  // This much of returned has left in reports, or is known to the steward.
	carried unit.Kbps  // It had this quota under the steward's previous generation.
	fitted  unit.Kbps  // The link is not known to fit a capacity below this. It outlasts a refounding.
	spells  spells
	Refused view.Demand
}

func (s *Share) quota() unit.Kbps { return s.granted - s.returned }

// taken is the part of the quota that the policy may neither spend nor hand back.
func (s *Share) taken() unit.Kbps { return s.charged() + s.cushion }

func (s *Share) Slack() unit.Kbps { return max(0, s.quota()-s.taken()) }

// owesSlack reports whether all that is freed of the share goes to the steward, and not to other requests.
func (s *Share) owesSlack() bool { return s.draining || s.overfull }

// Covers is the fit test: it reports whether the quota would cover the use, if that changed by so much.
func (s *Share) Covers(more unit.Kbps) bool {
	return s.used+more <= s.quota() || s.inherits && more <= 0
}

// Overdrawn reports whether the reservations take more than the quota, as restored ones may.
func (s *Share) Overdrawn() bool { return !s.Covers(0) }

func (s *Share) overdraft() unit.Kbps {
	if !s.Overdrawn() {
		return 0
	}
	return s.used - s.quota()
}

func (s *Share) CheckedIn() bool { return s.account != nil && s.account.checkedIn }

// Bars returns the answer to a reservation that no amount of slack would let onto the share, or nil. One that grows asks for more time or a higher rate.
func (s *Share) Bars(now unit.Mono, expires unit.Time, grows func() bool) *call.Answer {
	switch {
	case s.Leaving && grows():
		return &call.Answer{Outcome: call.Frozen, Cause: "link " + s.Name + " is no longer on this edge's paths; the reservation stands until it expires"}
	case !s.Spendable():
		return s.Rejection(call.CatchingUp, RetrySoon)
	case s.Down && grows():
		return s.Rejection(call.LinkDown, RetryLater)
	case expires > s.Horizon() && s.account.horizonOnItsWay(now):
		return s.Rejection(call.QuotaOnItsWay, s.RefillTime())
	case expires > s.Horizon():
		return s.Rejection(call.CutOff, RetryLater)
	}
	return nil
}

// Horizon is the time by which whatever is admitted on a share that is spendable must expire.
func (s *Share) Horizon() unit.Time { return s.account.horizon }

// KeptBy reports whether a steward keeps the share's books.
func (s *Share) KeptBy(id unit.StewardID) bool {
	return s.account != nil && s.account.Group.Steward == id
}

// RefillTime is about how long it takes to fetch quota.
func (s *Share) RefillTime() time.Duration { return s.gauge.RetryAfter() }

// Rejection is the answer that blames the share.
func (s *Share) Rejection(reason call.Reason, retry time.Duration) *call.Answer {
	return &call.Answer{Outcome: call.Rejected, Reason: reason, Link: s.Name, Class: s.class, RetryAfter: retry}
}

// When to try again after a rejection that no refill will cure.
const (
	RetrySoon  = 100 * time.Millisecond
	RetryLater = time.Second
)

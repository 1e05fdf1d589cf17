package edge

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// This file keeps a delayed Reserve from an id whose Release was lost with a disk.

// mayBeReleased answers the repeat of a restored reservation's Reserve. A rejection would say that it holds nothing.
var mayBeReleased = call.Answer{Outcome: call.Unavailable, Cause: "the edge cannot know yet whether this id was released just before it lost its disk; Get shows what it has restored"}

// blindTo reports whether a Reserve may be a delayed one of that kind. One that names a revision carries a session on.
func (e *Edge) blindTo(r *call.Request) bool { return r.Revision == 0 && e.blindFor() > 0 }

// blindFor returns for how long such a Reserve may still be read.
func (e *Edge) blindFor() time.Duration {
	if e.leap.wasBlind {
		return max(e.recovery.Blind(), e.unreadFor())
	}
	return e.recovery.Blind()
}

// predatesLoss reports whether an earlier incarnation set an entry's terms. An operator may have kept it since.
func (e *Edge) predatesLoss(entry *book.Entry) bool {
	return entry.Restored || entry.Revised().Passed() <= unit.Time(e.recovery.Head().Incarnation)
}

func (e *Edge) blindRejection(on *route) *call.Answer {
	a := &call.Answer{Outcome: call.Rejected, Reason: call.CatchingUp, RetryAfter: e.blindFor()}
	if len(on.linkNames) > 0 {
		a.Link = on.linkNames[0]
	}
	return a
}

// judgeStrangers is called at each check-in. If no steward has heard of the edge before, only its
// backups can show that no other run followed its log, and it takes all of them.
func (q *quota) judgeStrangers() {
	witness := func(a *account) bool { return a.heard == nil || a.heard.Epoch != 0 || a.checkedIn }
	if q.recovery.FollowsAnswers() && !slices.ContainsFunc(q.accounts, witness) && !q.recoverer.shipper.AllWitnessed() {
		q.recovery.MayLackReleases()
	}
}

package edge

import (
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// This file puts a request to the policy of each of its links. Safety rests on one thing in it:
// decide never allows more than slack.

// need is what a request would take of one link.
type need struct {
	share     *share
	more      unit.Kbps // it takes nothing unless this is positive
	spare     unit.Kbps // the slack that this request may use
	verdict   policy.Fit
	contested bool // as in policy.Request
}

func (n *need) request(k book.Key) policy.Request {
	return policy.Request{ID: k[0], Rate: n.more, Standby: n.standby(), Contested: n.contested}
}

func (n *need) standby() unit.Kbps { return max(n.spare-n.share.slack(), 0) }

func (n *need) pastPromise() bool { return n.more > 0 && n.share.gauge.PastPromise(n.share.taken()) }

// decide says whether the link can take on the need.
func (n *need) decide(now unit.Mono, k book.Key) policy.Fit {
	if n.more <= 0 {
		return policy.Fits
	}
	v := policy.NoRoom
	n.share.gauge.Timed(now, n.share.account.end.Trip())
	if !n.share.draining {
		v = n.share.gauge.Decide(now, n.request(k), n.spare)
	}
	switch {
	case n.more <= n.spare:
		return v
	case n.share.used+n.more > n.share.capacity:
		return max(v, policy.NoRoom) // The edge's own reservations leave no room, whatever the steward last said.
	}
	return max(v, policy.Short)
}

// weighing is what a request would take of all of its links, and their answer.
type weighing struct {
	needs   []need
	verdict policy.Fit // the worst
	blame   int        // the need whose link a rejection names
}

// weigh decides every need.
func (w *weighing) weigh(now unit.Mono, k book.Key) {
	past := 0
	for i := range w.needs {
		if w.needs[i].pastPromise() {
			past++
		}
	}
	w.verdict, w.blame = policy.Fits, 0
	for i := range w.needs {
		n := &w.needs[i]
		n.contested = past > 1 || past == 1 && !n.pastPromise()
		n.verdict = n.decide(now, k)
		if n.verdict > w.verdict {
			w.verdict, w.blame = n.verdict, i
		}
	}
}

// refuse notes that the request is rejected, so that quota is fetched for its retry, and returns the answer.
// touch gets each share that then has news.
func (w *weighing) refuse(now unit.Mono, k book.Key, touch func(*share)) *call.Answer {
	reason, blame, retry := call.QuotaOnItsWay, w.blame, time.Duration(0)
	if w.verdict.Full() {
		reason = call.LinkFull
	}
	for i, n := range w.needs {
		switch {
		case n.verdict == policy.Fits:
		case n.share.account.end.Silent(now):
			reason, blame, retry = call.CutOff, i, max(retry, retryLater)
		default:
			retry = max(retry, n.share.gauge.RetryAfter())
		}
	}
	for _, n := range w.needs {
		worst := w.verdict
		if reason == call.CutOff && !n.share.account.end.Silent(now) {
			worst = max(worst, policy.NoRoom) // A link whose steward is silent stops the retry as surely as a full one.
		}
		if n.more > 0 {
			n.share.gauge.Rejected(now, n.request(k), n.verdict, worst, retry)
			touch(n.share)
		}
	}
	return w.needs[blame].share.rejection(reason, retry)
}

// miss notes that this option lacked slack and that a worse one was admitted. No retry will come,
// but the next caller should find slack of this size.
func (w *weighing) miss(now unit.Mono, k book.Key, touch func(*share)) {
	for _, n := range w.needs {
		if n.verdict == policy.Short {
			n.share.gauge.Missed(now, n.request(k))
			touch(n.share)
		}
	}
}

// cutOff reports whether the request lacks quota from a steward that does not answer.
func (w *weighing) cutOff(now unit.Mono) bool {
	for _, n := range w.needs {
		if n.verdict != policy.Fits && n.share.account.end.Silent(now) {
			return true
		}
	}
	return false
}

// addNeed notes that the request would take so much more of a share. It is of the class with some rank, and the claims of so many classes go first.
func (w *weighing) addNeed(s *share, more unit.Kbps, rank, ahead int) {
	if s.nest != nil {
		s.keepStandby()
	}
	standby := s.standbyFor(rank)
	if more <= standby {
		more = 0 // The policy's rationing does not apply to a reserved band.
	}
	spare := s.slack() + standby
	if s.claims != nil {
		spare = max(standby, spare-s.claims.before(ahead))
	}
	w.needs = append(w.needs, need{share: s, more: more, spare: spare})
}

// behindMoves rejects a request that lacks quota of a full link which stranded reservations wait for.
// Whatever comes of that link will go to them.
func (w *weighing) behindMoves(rank int) *call.Answer {
	for i := range w.needs {
		if n := &w.needs[i]; n.more > n.spare && n.more > 0 && n.share.claims.before(rank+1) > 0 && n.share.full() {
			return n.share.rejection(call.LinkFull, retryLater)
		}
	}
	return nil
}

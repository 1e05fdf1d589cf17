package quota

import (
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// This file puts a request to the policy of each of its links. Safety rests on one thing in it:
// decide never allows more than slack.

// Need is what a request would take of one link.
type Need struct {
	Share     *Share
	More      unit.Kbps // it takes nothing unless this is positive
	Spare     unit.Kbps // the slack that this request may use
	Verdict   policy.Fit
	barred    bool // the link has no room for it beside what has yet to move there
	contested bool // as in policy.Request
	swamped   bool // as in policy.Estimator
	decided   bool // Verdict is what decide has said of these very figures, in this step
}

func (n *Need) request(k book.Key) policy.Request {
	return policy.Request{ID: k[0], Rate: n.More, Cushion: n.Cushion(), Contested: n.contested}
}

func (n *Need) Cushion() unit.Kbps { return max(n.Spare-n.Share.Slack(), 0) }

func (n *Need) pastPromise() bool { return n.More > 0 && n.Share.gauge.PastPromise(n.Share.taken()) }

// decide says whether the link can take on the need.
func (n *Need) decide(now unit.Mono, k book.Key) policy.Fit {
	if n.More <= 0 {
		return policy.Fits
	}
	v := policy.NoRoom
	n.Share.gauge.Timed(now, n.Share.account.end.Trip())
	if !n.Share.owesSlack() {
		v = n.Share.gauge.Decide(now, n.request(k), n.Spare)
	}
	if v == policy.Fits {
		n.Share.spells.fit(now, n.More, n.Share.Full())
	}
	switch {
	case n.More <= n.Spare:
		return v
	case n.Share.used+n.More > n.Share.Capacity:
		return max(v, policy.NoRoom) // The edge's own reservations leave no room, whatever the steward last said.
	}
	return max(v, policy.Short)
}

// Weighing is what a request would take of all of its links, and their answer.
type Weighing struct {
	Needs   []Need
	Verdict policy.Fit // the worst
	blame   int        // the need whose link a rejection names
}

// weigh decides every need.
func (w *Weighing) weigh(now unit.Mono, k book.Key) {
	past := 0
	for i := range w.Needs {
		if w.Needs[i].pastPromise() {
			past++
		}
	}
	w.Verdict, w.blame = policy.Fits, 0
	for i := range w.Needs {
		n := &w.Needs[i]
		n.contested = past > 1 || past == 1 && !n.pastPromise()
		if !n.decided {
			n.Verdict = n.decide(now, k)
		}
		if n.Verdict > w.Verdict {
			w.Verdict, w.blame = n.Verdict, i
		}
	}
}

// findSwamped marks the needs that lack slack on a swamped link, and reports whether there are any.
func (w *Weighing) findSwamped(now unit.Mono, k book.Key) (found bool) {
	for i := range w.Needs {
		n := &w.Needs[i]
		n.swamped = n.More > n.Spare && n.Share.gauge.Swamped(now, n.request(k))
		found = found || n.swamped
	}
	return found
}

// Refuse notes that the request is rejected, so that quota is fetched for its retry, and returns the answer.
// touch gets each share that then has news.
func (w *Weighing) Refuse(now unit.Mono, k book.Key, touch func(*Share)) *call.Answer {
	reason, blame, retry, swamped := call.QuotaOnItsWay, w.blame, time.Duration(0), w.findSwamped(now, k)
	if w.Verdict.Full() {
		reason = call.LinkFull
	}
	for i, n := range w.Needs {
		switch {
		case n.Verdict == policy.Fits:
		case n.Share.account.end.Silent(now):
			reason, blame, retry = call.CutOff, i, max(retry, RetryLater)
		default:
			retry = max(retry, n.Share.gauge.RetryAfter())
		}
	}
	for _, n := range w.Needs {
		worst := w.Verdict
		if reason == call.CutOff && !n.Share.account.end.Silent(now) {
			worst = max(worst, policy.NoRoom) // A link whose steward is silent stops the retry as surely as a full one.
		}
		if n.More > 0 && (!swamped || n.swamped || n.Verdict.Full()) {
			n.Share.gauge.Rejected(now, n.request(k), n.Verdict, worst, retry)
			touch(n.Share)
		}
	}
	for _, n := range w.Needs {
		if n.Verdict.Full() {
			retry = max(retry, n.Share.spells.refuse(now, n.More, n.Share.Full()))
		}
	}
	return w.Needs[blame].Share.Rejection(reason, retry)
}

// Miss notes that this option lacked slack and that a worse one was admitted. No retry will come,
// but the next caller should find slack of this size.
func (w *Weighing) Miss(now unit.Mono, k book.Key, touch func(*Share)) {
	for _, n := range w.Needs {
		if n.Verdict == policy.Short {
			n.Share.gauge.Missed(now, n.request(k))
			touch(n.Share)
		}
	}
}

// CutOff reports whether the request lacks quota from a steward that does not answer.
func (w *Weighing) CutOff(now unit.Mono) bool {
	for _, n := range w.Needs {
		if n.Verdict != policy.Fits && n.Share.account.end.Silent(now) {
			return true
		}
	}
	return false
}

// Incurable returns the rejection by a link that has no room for the request or whose steward is silent, or nil.
func (w *Weighing) Incurable(now unit.Mono) *call.Answer {
	for _, n := range w.Needs {
		switch {
		case n.Verdict != policy.Fits && n.Share.account.end.Silent(now):
			return n.Share.Rejection(call.CutOff, RetryLater)
		case n.Verdict == policy.NoRoom:
			return n.Share.Rejection(call.LinkFull, RetryLater)
		}
	}
	return nil
}

// AddNeed notes that the request would take so much more of a share. It is of the class with some rank, and the claims of so many classes go first.
func (w *Weighing) AddNeed(s *Share, more unit.Kbps, rank, ahead int) {
	if s.nest != nil {
		s.KeepCushion()
	}
	cushion := s.cushionFor(rank)
	if more <= cushion {
		more = 0 // The policy's rationing does not apply to a reserved band.
	}
	spare := s.Slack() + cushion
	if s.claims != nil {
		spare = max(cushion, spare-s.keptForMoves(ahead))
	}
	w.Needs = append(w.Needs, Need{Share: s, More: more, Spare: spare, barred: s.bar.Stops(ahead - 1)})
}

// BehindMoves rejects a request for a link that is barred to it, or that is full while this edge's stranded reservations wait for it.
// Whatever comes of that link will go to the moves.
func (w *Weighing) BehindMoves(rank int) *call.Answer {
	for i := range w.Needs {
		if n := &w.Needs[i]; n.More > 0 && (n.barred || n.More > n.Spare && n.Share.claims.before(rank+1) > 0 && n.Share.Full()) {
			return n.Share.Rejection(call.LinkFull, RetryLater)
		}
	}
	return nil
}

// AwaitCover returns the rejection that makes a request wait, if it crosses a share that may get the quota which restored reservations wait for.
func (w *Weighing) AwaitCover(now unit.Mono, shares []*Share) *call.Answer {
	i := slices.IndexFunc(shares, func(s *Share) bool { return s.CheckedIn() && s.awaited() > 0 })
	if i < 0 || shares[i].Hopeless(now, shares[i].awaited()) || shares[i].account.end.Silent(now) {
		return nil
	}
	w.Needs = append(w.Needs[:0], Need{Share: shares[i], More: 1})
	return shares[i].Rejection(call.QuotaOnItsWay, shares[i].RefillTime())
}

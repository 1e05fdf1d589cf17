package admit

import (
	"iter"
	"slices"
	"time"

	"headroom/internal/core/book"
	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/fair"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// A request with a wait is decided like any other. If quota is on its way, the edge keeps the request
// instead of answering, and decides it afresh when that may have changed.
// A kept request holds no bandwidth and is not logged, so it is no different from a retry.

// maxKept bounds the requests that wait. Each part of an atomic batch counts. Past it, or past its tenant's share of it,
// a request gets its first decision.
const maxKept = 4096

// waits is the requests that wait.
type waits struct {
	clock     *clock.Clock
	pacer     *work.Pacer
	decide    func(r *call.Request, patient bool) *call.Answer
	conclude  func(call.Ticket, *call.Request, *call.Answer)
	plan      func() *plan.Plan
	overtaken func(*call.Request) bool
	patience  func(*call.Request) time.Duration

	tokensOf *plan.Plan // The requests have been held to this plan's tokens.
	seats    fair.Seats
	kept     []*keptRequest // in the order of arrival
	byID     map[ownID]int  // how many of them name each id
	lacking  []quota.Need   // of the latest rejection
	repeated call.Answer    // to the latest that was decided again
}

// ownID is one tenant's id.
type ownID struct {
	tenant unit.Tenant
	id     string
}

func idOf(r *call.Request) ownID { return ownID{r.Tenant, r.ID} }

// operations yields the parts of an atomic batch, or else the request itself.
func operations(r *call.Request) iter.Seq[*call.Request] {
	return func(yield func(*call.Request) bool) {
		if r.Op != call.Atomic {
			yield(r)
			return
		}
		for i := range r.Parts {
			if !yield(&r.Parts[i]) {
				return
			}
		}
	}
}

func names(r *call.Request, id ownID) bool {
	for o := range operations(r) {
		if idOf(o) == id {
			return true
		}
	}
	return false
}

func seatsFor(r *call.Request) int { return max(1, len(r.Parts)) }

func (ws *waits) hasRoom(r *call.Request) bool {
	return len(ws.kept) == 0 || ws.seats.Fit(r.Tenant, seatsFor(r), maxKept, ws.plan().HasTenants())
}

// count adds a request to those that wait if one is 1, and takes it away if that is -1.
func (ws *waits) count(r *call.Request, one int) {
	if ws.byID == nil {
		ws.byID = map[ownID]int{}
	}
	ws.seats.Add(r.Tenant, one*seatsFor(r))
	for o := range operations(r) {
		ws.byID[idOf(o)] += one
		if ws.byID[idOf(o)] == 0 {
			delete(ws.byID, idOf(o))
		}
	}
}

type keptRequest struct {
	ticket   call.Ticket
	request  call.Request
	deadline unit.Mono
	retryAt  unit.Mono
	lacking  []lack
	hopeless bool // It has been repeated once on the news that a link has no room.

	behind   *keptRequest // It is not decided before this one, which its batch or stream has earlier.
	answered bool
}

// lack is a share that had too little for a request.
type lack struct {
	share *quota.Share
	more  unit.Kbps
	slack unit.Kbps // The request is worth repeating once the share has this much.
}

// worthWaiting reports whether a later decision may be better than this answer.
func worthWaiting(a *call.Answer) bool {
	return a.Outcome == call.Rejected && a.Reason == call.QuotaOnItsWay
}

// willWait reports whether an answer is not its request's last.
func willWait(patient bool, a *call.Answer) bool { return patient && worthWaiting(a) }

// patience is how long a request may wait. It renews nothing meanwhile, so it gets its last decision before any id that it would renew expires.
func (d *Desk) patience(r *call.Request) time.Duration {
	const lead = time.Second
	wait := r.Wait
	for o := range operations(r) {
		if o.Op != call.Ensure && o.Op != call.Extend {
			continue
		}
		if entry, state := d.Find(keyOf(o)); state == book.Live && entry.Expires > d.Clock.Now() {
			left := entry.Expires.Sub(d.Clock.Now())
			wait = min(wait, left-min(lead, left/2))
		}
	}
	return wait
}

// keep makes a request wait.
func (ws *waits) keep(t call.Ticket, r *call.Request, a *call.Answer) {
	ws.noteLack(ws.addKept(t, r), a)
}

// keepBehind makes a request wait for its sender's last one with its id, if there is any. Past maxKept, those
// get their last decisions instead.
func (ws *waits) keepBehind(t call.Ticket, r *call.Request) bool {
	switch earlier := ws.lastBefore(idOf(r), r.Stream); {
	case earlier == nil:
		return false
	case !ws.hasRoom(r):
		ws.endAllWaits(idOf(r))
		return false
	default:
		w := ws.addKept(t, r)
		w.behind, w.retryAt = earlier, unit.Never
		return true
	}
}

// outrankedInStream reports whether a request's own stream has a higher sequence waiting, which it may neither end nor overtake.
func (ws *waits) outrankedInStream(r *call.Request) bool {
	return r.Stream != 0 && r.Sequence != 0 && ws.byID[idOf(r)] > 0 &&
		slices.ContainsFunc(ws.kept, func(w *keptRequest) bool { return w.request.Stream == r.Stream && outranks(&w.request, r) })
}

// lastBefore returns the last request that waits with the same id and stream, or nil.
func (ws *waits) lastBefore(id ownID, stream call.StreamID) *keptRequest {
	if ws.byID[id] == 0 {
		return nil
	}
	for _, earlier := range slices.Backward(ws.kept) {
		if earlier.request.Stream == stream && names(&earlier.request, id) {
			return earlier
		}
	}
	return nil
}

// endBefore decides what waits with a request's ids, ahead of it. A Release comes before the
// waits that it ends, so that they take nothing, unless they are its own stream's, whose order is promised.
// An atomic batch is kept behind nothing, since it might have to follow several.
func (ws *waits) endBefore(r *call.Request) {
	if len(ws.kept) == 0 {
		return
	}
	for o := range operations(r) {
		ordered := (o.Op == call.Release || r.Op == call.Atomic) && r.Stream != 0 && ws.lastBefore(idOf(o), r.Stream) != nil
		switch {
		case !ordered && !o.Op.Creates() && o.Op != call.Modify, ws.overtaken(o):
		case ordered:
			ws.endAllWaits(idOf(o))
		default:
			ws.endWaits(o)
		}
	}
}

// endAfter decides what waits with the ids that a request has released. Coming second, it finds them ended and takes nothing.
func (ws *waits) endAfter(r *call.Request, outcome call.Outcome) {
	if len(ws.kept) == 0 || r.Op == call.Atomic && outcome != call.OK {
		return
	}
	for o := range operations(r) {
		if o.Op == call.Release && !ws.overtaken(o) {
			ws.endWaits(o)
		}
	}
}

func (ws *waits) addKept(t call.Ticket, r *call.Request) *keptRequest {
	ws.noteRevocations()
	w := &keptRequest{ticket: t, request: r.Clone(), deadline: ws.clock.Mono().Add(ws.patience(r))}
	ws.count(&w.request, 1)
	ws.kept = append(ws.kept, w)
	return w
}

func (ws *waits) noteLack(w *keptRequest, a *call.Answer) {
	w.retryAt, w.lacking = min(w.deadline, ws.clock.Mono().Add(a.RetryAfter)), w.lacking[:0]
	for _, n := range ws.lacking {
		if n.Verdict != policy.Fits {
			w.lacking = append(w.lacking, lack{n.Share, n.More - n.Cushion(), n.Share.Slack() + max(n.More-n.Spare, 1)})
		}
	}
}

func (ws *waits) due(now unit.Mono, w *keptRequest) bool {
	switch {
	case w.request.Revoked:
		return true
	case w.behind != nil:
		return w.behind.answered
	case now >= w.retryAt:
		return true
	}
	covered := true
	for _, l := range w.lacking {
		if l.share.Slack() >= l.slack {
			continue
		}
		covered = false
		if !w.hopeless && l.share.Hopeless(now, l.more) {
			w.hopeless = true
			return true
		}
	}
	return covered
}

// repeatKept decides again the requests that are due, and returns when to look again.
func (ws *waits) repeatKept(now unit.Mono) unit.Mono {
	const prompt = 256 * work.Change // Callers wait for these, so many are decided even in a step without a slice.
	ws.noteRevocations()
	wake, turn := unit.Never, ws.pacer.LongTurn(prompt)
	ws.pacer.Spend(work.Cost(len(ws.kept)) * work.Glance / 4)
	ws.kept = slices.DeleteFunc(ws.kept, func(w *keptRequest) bool {
		if ws.due(now, w) && turn.Lasts() && ws.repeat(w, now < w.deadline) {
			return true
		}
		wake = min(wake, w.retryAt)
		return false
	})
	return wake
}

// repeat decides a kept request again, and reports whether that answered it.
func (ws *waits) repeat(w *keptRequest, patient bool) bool {
	r := &w.request
	ws.noteRevocations()
	ws.pacer.Spend(work.Change)
	a := &ws.repeated
	*a = *ws.decide(r, patient)
	w.behind = nil
	if willWait(patient, a) {
		ws.noteLack(w, a)
		return false
	}
	ws.count(r, -1)
	w.answered, a.Waited = true, true
	ws.conclude(w.ticket, r, a)
	return true
}

// endWaits gives all that waits with an operation's id its last decision, in order. An answer to a later change speaks for the earlier
// attempts too, so none of them may take effect after it. One with a higher sequence is the later, whenever it came. It goes on
// waiting, and so does whatever is kept behind it.
func (ws *waits) endWaits(later *call.Request) {
	ws.endWaitsBut(idOf(later), func(w *keptRequest) bool {
		return outranks(&w.request, later) || w.behind != nil && !w.behind.answered
	})
}

// endAllWaits is for an operation that is promised its place after them.
func (ws *waits) endAllWaits(id ownID) {
	ws.endWaitsBut(id, func(*keptRequest) bool { return false })
}

func (ws *waits) endWaitsBut(id ownID, spared func(*keptRequest) bool) {
	if ws.byID[id] == 0 {
		return
	}
	ws.kept = slices.DeleteFunc(ws.kept, func(w *keptRequest) bool {
		return names(&w.request, id) && !spared(w) && ws.repeat(w, false)
	})
}

// outranks reports whether a request has a higher sequence for an operation's id than that has, if it has one.
func outranks(r, other *call.Request) bool {
	for o := range operations(r) {
		if other.Sequence != 0 && o.Sequence > other.Sequence && idOf(o) == idOf(other) {
			return true
		}
	}
	return false
}

// dismiss gives every waiting request its last decision.
func (ws *waits) dismiss() {
	for _, w := range ws.kept {
		ws.repeat(w, false)
	}
	ws.kept = nil
}

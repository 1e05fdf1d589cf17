package admit

import (
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/clock"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// A request with a wait is decided like any other. If quota is on its way, the edge keeps the request
// instead of answering, and decides it afresh when that may have changed.
// A kept request holds no bandwidth and is not logged, so it is no different from a retry.

// maxKept bounds the requests that wait. Past it a request gets its first decision.
const maxKept = 4096

// waits is the requests that wait.
type waits struct {
	clock    *clock.Clock
	pacer    *work.Pacer
	decide   func(r *call.Request, patient bool) *call.Answer
	conclude func(call.Ticket, *call.Request, *call.Answer)

	kept    []*keptRequest // in the order of arrival
	byID    map[string]int // how many of them name each id
	lacking []quota.Need   // of the latest rejection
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

// keep makes a request wait.
func (ws *waits) keep(t call.Ticket, r *call.Request, a *call.Answer) {
	ws.noteLack(ws.addKept(t, r), a)
}

// keepBehind makes a request wait for its sender's last one with its id, if there is any. Past maxKept, those
// get their last decisions instead.
func (ws *waits) keepBehind(t call.Ticket, r *call.Request) bool {
	switch earlier := ws.lastBefore(r); {
	case earlier == nil:
		return false
	case len(ws.kept) >= maxKept:
		ws.endWaits(r.ID)
		return false
	default:
		w := ws.addKept(t, r)
		w.behind, w.retryAt = earlier, unit.Never
		return true
	}
}

// lastBefore returns the last request that waits with the same id and stream, or nil.
func (ws *waits) lastBefore(r *call.Request) *keptRequest {
	if ws.byID[r.ID] == 0 {
		return nil
	}
	for _, earlier := range slices.Backward(ws.kept) {
		if earlier.request.ID == r.ID && earlier.request.Stream == r.Stream {
			return earlier
		}
	}
	return nil
}

// endsWaitsFirst reports whether what waits with a request's id is decided before it. A Release comes before the
// waits that it ends, so that they take nothing, unless they are its own stream's, whose order is promised.
func (ws *waits) endsWaitsFirst(r *call.Request) bool {
	return r.Op == call.Reserve || r.Op == call.Modify || r.Op == call.Release && r.Stream != 0 && ws.lastBefore(r) != nil
}

func (ws *waits) addKept(t call.Ticket, r *call.Request) *keptRequest {
	w := &keptRequest{ticket: t, request: r.Clone(), deadline: ws.clock.Mono().Add(r.Wait)}
	if ws.byID == nil {
		ws.byID = map[string]int{}
	}
	ws.byID[w.request.ID]++
	ws.kept = append(ws.kept, w)
	return w
}

func (ws *waits) noteLack(w *keptRequest, a *call.Answer) {
	w.retryAt, w.lacking = min(w.deadline, ws.clock.Mono().Add(a.RetryAfter)), w.lacking[:0]
	for _, n := range ws.lacking {
		if n.Verdict != policy.Fits {
			w.lacking = append(w.lacking, lack{n.Share, n.More - n.Standby(), n.Share.Slack() + max(n.More-n.Spare, 1)})
		}
	}
}

func (ws *waits) due(now unit.Mono, w *keptRequest) bool {
	switch {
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
	ws.pacer.Spend(work.Change)
	a := *ws.decide(r, patient)
	w.behind = nil
	if patient && worthWaiting(&a) {
		ws.noteLack(w, &a)
		return false
	}
	ws.byID[r.ID]--
	if ws.byID[r.ID] == 0 {
		delete(ws.byID, r.ID)
	}
	w.answered, a.Waited = true, true
	ws.conclude(w.ticket, r, &a)
	return true
}

// endWaits gives all that waits with an id its last decision, in order. An answer to a later change
// speaks for the earlier attempts too, so none of them may take effect after it.
func (ws *waits) endWaits(id string) {
	if ws.byID[id] == 0 {
		return
	}
	ws.kept = slices.DeleteFunc(ws.kept, func(w *keptRequest) bool {
		return w.request.ID == id && ws.repeat(w, false)
	})
}

// dismiss gives every waiting request its last decision.
func (ws *waits) dismiss() {
	for _, w := range ws.kept {
		ws.repeat(w, false)
	}
	ws.kept = nil
}

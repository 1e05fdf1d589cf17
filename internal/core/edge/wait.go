package edge

import (
	"slices"

	"headroom/internal/core/call"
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
	kept    []*keptRequest // in the order of arrival
	byID    map[string]int // how many of them name each id
	lacking []need         // of the latest rejection
}

type keptRequest struct {
	ticket   call.Ticket
	request  call.Request
	deadline unit.Mono
	retryAt  unit.Mono
	lacking  []lack
	hopeless bool // It has been repeated once on the news that a link has no room.

	behind   *keptRequest // It is not decided before this one, which its batch has earlier.
	answered bool
}

// lack is a share that had too little for a request.
type lack struct {
	share *share
	more  unit.Kbps
	slack unit.Kbps // The request is worth repeating once the share has this much.
}

// worthWaiting reports whether a later decision may be better than this answer.
func worthWaiting(a *call.Answer) bool {
	return a.Outcome == call.Rejected && a.Reason == call.QuotaOnItsWay
}

// keep makes a request wait.
func (e *Edge) keep(t call.Ticket, r *call.Request, a *call.Answer) { e.noteLack(e.addKept(t, r), a) }

// keepBehind makes a request wait for the last one with its id, if there is any. Past maxKept, those
// get their last decisions instead.
func (e *Edge) keepBehind(t call.Ticket, r *call.Request) bool {
	if len(e.waits.kept) >= maxKept {
		e.endWaits(r.ID)
	}
	for _, earlier := range slices.Backward(e.waits.kept) {
		if earlier.request.ID == r.ID {
			w := e.addKept(t, r)
			w.behind, w.retryAt = earlier, unit.Never
			return true
		}
	}
	return false
}

func (e *Edge) addKept(t call.Ticket, r *call.Request) *keptRequest {
	w := &keptRequest{ticket: t, request: r.Clone(), deadline: e.clock.Mono().Add(r.Wait)}
	if e.waits.byID == nil {
		e.waits.byID = map[string]int{}
	}
	e.waits.byID[w.request.ID]++
	e.waits.kept = append(e.waits.kept, w)
	return w
}

func (e *Edge) noteLack(w *keptRequest, a *call.Answer) {
	w.retryAt, w.lacking = min(w.deadline, e.clock.Mono().Add(a.RetryAfter)), w.lacking[:0]
	for _, n := range e.waits.lacking {
		if n.verdict != policy.Fits {
			w.lacking = append(w.lacking, lack{n.share, n.more, n.share.slack() + max(n.more-n.spare, 1)})
		}
	}
}

func (e *Edge) due(now unit.Mono, w *keptRequest) bool {
	switch {
	case w.behind != nil:
		return w.behind.answered
	case now >= w.retryAt:
		return true
	}
	covered := true
	for _, l := range w.lacking {
		if l.share.slack() >= l.slack {
			continue
		}
		covered = false
		if !w.hopeless && l.share.hopeless(now, l.more) {
			w.hopeless = true
			return true
		}
	}
	return covered
}

// repeatKept decides again the requests that are due, and returns when to look again.
func (e *Edge) repeatKept(now unit.Mono) unit.Mono {
	const prompt = 256 * work.Change // Callers wait for these, so many are decided even in a step without a slice.
	wake, turn := unit.Never, e.pacer.LongTurn(prompt)
	e.pacer.Spend(work.Cost(len(e.waits.kept)) * work.Glance / 4)
	e.waits.kept = slices.DeleteFunc(e.waits.kept, func(w *keptRequest) bool {
		if e.due(now, w) && turn.Lasts() && e.repeat(w, now < w.deadline) {
			return true
		}
		wake = min(wake, w.retryAt)
		return false
	})
	return wake
}

// repeat decides a kept request again, and reports whether that answered it.
func (e *Edge) repeat(w *keptRequest, patient bool) bool {
	r := &w.request
	e.pacer.Spend(work.Change)
	a := *e.decide(r, patient)
	w.behind = nil
	if patient && worthWaiting(&a) {
		e.noteLack(w, &a)
		return false
	}
	e.waits.byID[r.ID]--
	if e.waits.byID[r.ID] == 0 {
		delete(e.waits.byID, r.ID)
	}
	w.answered, a.Waited = true, true
	e.conclude(w.ticket, r, &a)
	return true
}

// endWaits gives all that waits with an id its last decision, in order. An answer to a later change
// speaks for the earlier attempts too, so none of them may take effect after it.
func (e *Edge) endWaits(id string) {
	if e.waits.byID[id] == 0 {
		return
	}
	e.waits.kept = slices.DeleteFunc(e.waits.kept, func(w *keptRequest) bool {
		return w.request.ID == id && e.repeat(w, false)
	})
}

// dismissWaiting gives every waiting request its last decision.
func (e *Edge) dismissWaiting() {
	for _, w := range e.waits.kept {
		e.repeat(w, false)
	}
	e.waits.kept = nil
	e.readers.dismiss()
}

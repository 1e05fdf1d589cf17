package rx

import (
	"cmp"
	"context"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/diameter"
)

// A proxy that has restarted has forgotten its Session-Ids, but still knows each call. Its new session for one takes the place of the old,
// so that the call is not counted twice. The old one is found by a component with no rate, whose number stands for the call.

// callMark is the number of such a component, or zero.
type callMark uint32

// leastMark is far above the numbers of a call's streams.
const leastMark callMark = 1 << 28

func (m callMark) component() component {
	return component{number: uint32(m), rate: noRates, senders: unstated, receivers: unstated}
}

func (m callMark) isIn(group string) bool {
	return slices.ContainsFunc(breakdownIn(group).shares, func(s share) bool { return s.number == uint32(m) })
}

var callUnknown = refusal(diameter.UnknownSessionID, "the call is no longer reserved")

// predecessor is the session that a new one replaces. It is zero if there is none.
type predecessor struct {
	key    key
	terms  terms
	class  string
	passed *session // This gateway has let it through, and goes on asking for it.
}

// opening returns the terms of a new session. What a restarted proxy says of a call comes from a phone,
// so it counts only if that call is booked. In a trial, a call may have gone on without that.
func (a *authorization) opening(e *edge, p predecessor) (terms, *result) {
	w := a.wish
	if w.resumes && (p.terms[up].Group == "" || p.terms[down].Group == "") && (len(w.components) == 0 || !a.hasCallsOnTrial(e.id)) {
		return terms{}, callUnknown
	}
	if w.mark != 0 {
		marked := *w
		marked.components = append(slices.Clone(w.components), w.mark.component())
		w = &marked
	}
	return p.terms.after(w)
}

func (p predecessor) release() []*v1.Operation {
	if p.key == "" {
		return nil
	}
	return p.key.release(overNote)
}

// endPredecessor serves a request that only says that the call is over. It opens no session, so it needs no room.
func (a *authorization) endPredecessor(ctx context.Context, e *edge, p predecessor) *result {
	if p.key == "" {
		return callUnknown
	}
	a.retire(p)
	if o := e.apply(ctx, p.release()); !o.ok() {
		return e.refusalFor(o)
	}
	return sessionEnded
}

func (a *authorization) findPredecessor(ctx context.Context, e *edge, owner string) (p predecessor, _ *result) {
	if !a.wish.resumes || a.wish.mark == 0 {
		return p, nil
	}
	admission, err := e.fleet.Admission(e.id)
	peer, _ := a.session.key.split()
	for request, more := (&v1.ListRequest{Owner: owner, PageSize: pageSize}), true; more && err == nil; more = request.PageToken != "" {
		var page *v1.ListResponse
		page, err = admission.List(ctx, request)
		for _, r := range page.GetReservations() {
			k, d, ok := keyIn(r.Id)
			if of, _ := k.split(); ok && isOurs(page, r) && of == peer && k != a.session.key && (p.key == "" || p.key == k) && a.wish.mark.isIn(r.Group) {
				p.key, p.terms[d].Group, p.class = k, r.Group, r.Class
			}
		}
		request.PageToken = page.GetNextPageToken()
	}
	if err != nil {
		return p, e.refusalFor(outcome{err: err})
	}
	return a.withPass(e, owner, p), nil
}

// withPass prefers what this gateway has let through in a trial, since the edge has less of that call, or nothing.
func (a *authorization) withPass(e *edge, owner string, booked predecessor) predecessor {
	if !a.hasCallsOnTrial(e.id) {
		return booked
	}
	peer, _ := a.session.key.split()
	a.table.mu.Lock()
	defer a.table.mu.Unlock()
	for call := range e.sessions {
		if p := call.pass; p != nil && call != a.session && p.Owner == owner && a.wish.mark.isIn(p.Terms[up].Group) {
			if of, _ := call.key.split(); of == peer {
				return predecessor{cmp.Or(booked.key, call.key), p.Terms, p.Class, call}
			}
		}
	}
	return booked
}

// retire stops asking for a predecessor. What it has booked stays until its successor is admitted.
func (s *Server) retire(p predecessor) {
	if call := p.passed; call != nil {
		s.table.locked(func() {
			if call.pass = nil; !call.holds() {
				s.table.end(call, debts{})
			}
			s.table.schedule(call)
		})
		s.notebook.keep(call)
	}
}

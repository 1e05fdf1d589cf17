package server

import (
	"headroom/api"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

// maxCauseBytes keeps an error that quotes a long path within gRPC's limit on headers.
const maxCauseBytes = 1024

var failures = [call.Outcomes]reason.Reason{
	call.Invalid:     reason.InvalidRequest,
	call.Exists:      reason.IDInUse,
	call.Ended:       reason.IDEnded,
	call.Frozen:      reason.LinkLeft,
	call.NotFound:    reason.NotLive,
	call.MaybeLost:   reason.MaybeLost,
	call.Unavailable: reason.Unavailable,
	call.Overloaded:  reason.Overloaded,
	call.OutOfRange:  reason.EventsGone,
	call.Outdated:    reason.RevisionMoved,
	call.Denied:      reason.NotAllowed,
	call.Aborted:     reason.BatchFailed,
	call.NotLeader:   reason.NotLeader,
	call.Unsupported: reason.UpgradeUnfinished,
}

var reasons = [...]v1.Reason{
	call.LinkFull:       v1.Reason_REASON_LINK_FULL,
	call.QuotaOnItsWay:  v1.Reason_REASON_QUOTA_ON_ITS_WAY,
	call.CutOff:         v1.Reason_REASON_CUT_OFF,
	call.CatchingUp:     v1.Reason_REASON_CATCHING_UP,
	call.ClockSuspect:   v1.Reason_REASON_CLOCK_SUSPECT,
	call.LinkDown:       v1.Reason_REASON_LINK_DOWN,
	call.Kept:           v1.Reason_REASON_KEPT,
	call.OverLimit:      v1.Reason_REASON_OVER_LIMIT,
	call.RejectedBefore: v1.Reason_REASON_REJECTED_BEFORE,
}

var limitKinds = [...]v1.Limit{call.OwnerLimit: v1.Limit_LIMIT_OWNER, call.TenantLimit: v1.Limit_LIMIT_TENANT, call.EdgeLimit: v1.Limit_LIMIT_EDGE}

var gapKinds = [...]v1.GapKind{
	call.NotKept:       v1.GapKind_GAP_KIND_NOT_KEPT,
	call.LostTail:      v1.GapKind_GAP_KIND_LOST_TAIL,
	call.UnknownCursor: v1.GapKind_GAP_KIND_UNKNOWN_CURSOR,
	call.Flooded:       v1.GapKind_GAP_KIND_FLOODED,
}

var kinds = [...]v1.Kind{
	call.Admitted: v1.Kind_KIND_ADMITTED,
	call.Changed:  v1.Kind_KIND_CHANGED,
	call.Moved:    v1.Kind_KIND_MOVED,
	call.Stranded: v1.Kind_KIND_STRANDED,
	call.Released: v1.Kind_KIND_RELEASED,
	call.Expired:  v1.Kind_KIND_EXPIRED,
	call.Dropped:  v1.Kind_KIND_DROPPED,
}

// released is shared by every release, as it is only read.
var released = &v1.Result{Result: &v1.Result_Released{Released: &v1.ReleaseResponse{}}}

func failed(a *call.Answer) bool { return a.Outcome.Failed() }

func cause(a *call.Answer) string {
	if a.Outcome == call.NotLeader {
		return api.NotLeader
	}
	return strings.ToValidUTF8(a.Cause[:min(len(a.Cause), maxCauseBytes)], "\uFFFD")
}

// answerError is nil for the outcomes OK, Rejected and Overtaken.
func answerError(a *call.Answer) error {
	if !failed(a) {
		return nil
	}
	return reason.Error{Reason: whyFailed(a), Message: cause(a)}
}

func whyFailed(a *call.Answer) reason.Reason {
	if a.Overdue {
		return reason.Overdue
	}
	return failures[a.Outcome]
}

func errorMessage(a *call.Answer) *v1.Error {
	why := whyFailed(a)
	return &v1.Error{Code: uint32(why.Code()), Message: cause(a), Reason: why.String()}
}

// shown holds the messages that show a reservation, so that they take one allocation.
type shown struct {
	result      v1.Result
	admitted    v1.Result_Admitted
	reservation v1.Reservation
	expiry      timestamppb.Timestamp
	incarnation uint64
	left        durationpb.Duration
}

// show sets every field, so s may have shown another reservation before.
func (s *shown) show(r *call.Reservation, p *plan.Plan) *shown {
	expiry := r.Expires.Std()
	s.expiry.Seconds, s.expiry.Nanos = expiry.Unix(), int32(expiry.Nanosecond())
	m := &s.reservation
	m.Id, m.Path, m.Links, m.Kbps, m.ExpiresAt = r.ID, r.Path, r.Links, uint32(r.Rate), &s.expiry
	m.Class, m.Group, m.Owner, m.Unconfirmed, m.Stranded = r.Class, r.Group, r.Owner, r.Unconfirmed, r.Stranded
	m.Tenant, m.Revision, m.LinksKey = string(r.Tenant), uint64(r.Revision), linksKey(r, p)
	if m.Incarnation = nil; r.Incarnation != 0 {
		s.incarnation, m.Incarnation = uint64(r.Incarnation), &s.incarnation
	}
	s.admitted.Admitted, s.result.Result, s.result.Outdated, s.result.ExpiresIn = m, &s.admitted, nil, nil
	return s
}

func showDuration(in *durationpb.Duration, d time.Duration) *durationpb.Duration {
	in.Seconds, in.Nanos = int64(d/time.Second), int32(d%time.Second)
	return in
}

func reservation(r *call.Reservation, p *plan.Plan) *v1.Reservation {
	return &new(shown).show(r, p).reservation
}

// shownRejection holds the messages that show a rejection, so that they take one allocation.
type shownRejection struct {
	result    v1.Result
	rejected  v1.Result_Rejected
	rejection v1.Rejection
	retry     durationpb.Duration
}

func rejection(a *call.Answer) *v1.Rejection { return new(shownRejection).show(a) }

// show sets every field, so s may have shown another rejection before.
func (s *shownRejection) show(a *call.Answer) *v1.Rejection {
	s.rejection = v1.Rejection{Reason: reasons[a.Reason], Link: a.Link, Class: a.Class}
	r := &s.rejection
	if a.EarlierMayBeLive() {
		r.EarlierMayBeLive = new(true)
	}
	if a.Advisory {
		r.Advisory = new(true)
	}
	if a.Reason == call.OverLimit {
		r.Limit = new(limitKinds[a.Limit])
	}
	if a.EdgeTime != 0 {
		r.EdgeTime = timestamppb.New(a.EdgeTime.Std())
	}
	if neverFits := (a.Reason == call.LinkFull || a.Reason == call.OverLimit) && a.RetryAfter == 0; !neverFits {
		r.RetryAfter = showDuration(&s.retry, a.RetryAfter)
	}
	return r
}

// reply holds the messages of one response to a single call. It may have held another before.
type reply struct {
	shown
	refused shownRejection
	json    []byte

	reserve         v1.ReserveResponse
	reserveAdmitted v1.ReserveResponse_Admitted
	reserveRejected v1.ReserveResponse_Rejected
	extend          v1.ExtendResponse
	extendAdmitted  v1.ExtendResponse_Admitted
	ensure          v1.EnsureResponse
	ensureAdmitted  v1.EnsureResponse_Admitted
}

// responder shows an answer that is not an error.
type responder[A any] = func(*reply, *call.Answer) *A

func (r *reply) reservationOf(a *call.Answer) *v1.Reservation {
	return &r.show(&a.Reservation, a.Plan).reservation
}

func reserveResponse(r *reply, a *call.Answer) *v1.ReserveResponse {
	if a.Outcome == call.Rejected {
		r.reserveRejected.Rejected = r.refused.show(a)
		r.reserve = v1.ReserveResponse{Result: &r.reserveRejected}
	} else {
		r.reserveAdmitted.Admitted = r.reservationOf(a)
		r.reserve = v1.ReserveResponse{Result: &r.reserveAdmitted, ExpiresIn: showDuration(&r.left, a.Left)}
	}
	return &r.reserve
}

func extendResponse(r *reply, a *call.Answer) *v1.ExtendResponse {
	if a.Outcome == call.Rejected {
		return &v1.ExtendResponse{Result: &v1.ExtendResponse_Rejected{Rejected: r.refused.show(a)}}
	}
	r.extendAdmitted.Admitted, r.extend.Result = r.reservationOf(a), &r.extendAdmitted
	return &r.extend
}

func modifyResponse(r *reply, a *call.Answer) *v1.ModifyResponse {
	if a.Outcome == call.Rejected {
		return &v1.ModifyResponse{Result: &v1.ModifyResponse_Rejected{Rejected: r.refused.show(a)}}
	}
	return &v1.ModifyResponse{Result: &v1.ModifyResponse_Admitted{Admitted: r.reservationOf(a)}, Outdated: outdated(a)}
}

// outdated is nil for false, so a caller who names no revision sees no new field in JSON.
func outdated(a *call.Answer) *bool {
	if a.Stale {
		return new(true)
	}
	return nil
}

func releaseResponse(*reply, *call.Answer) *v1.ReleaseResponse { return released.GetReleased() }

func getResponse(r *reply, a *call.Answer) *v1.GetResponse {
	return &v1.GetResponse{Reservation: r.reservationOf(a)}
}

// pageMessages holds the messages of a page's list, and may have held another's before.
type pageMessages struct {
	items        []shownEvent
	reservations []*v1.Reservation
	events       []*v1.Event
}

func (m *pageMessages) take(n int) []shownEvent {
	if len(m.items) < n {
		m.items = make([]shownEvent, n)
	}
	return m.items[:n]
}

func (m *pageMessages) showEvents(events []call.Event, p *plan.Plan) []*v1.Event {
	items := m.take(len(events))
	m.events = m.events[:0]
	for i := range events {
		m.events = append(m.events, items[i].show(&events[i], p))
	}
	return m.events
}

func listResponse(m *pageMessages, a *call.Answer, oneTenant *bool) *v1.ListResponse {
	items := m.take(len(a.Page.Reservations))
	m.reservations = m.reservations[:0]
	for i := range items {
		m.reservations = append(m.reservations, &items[i].reservation.show(&a.Page.Reservations[i], a.Plan).reservation)
	}
	return &v1.ListResponse{Reservations: m.reservations, NextPageToken: pageToken(a.Page.Next), Incomplete: a.Page.Incomplete, EventCursor: a.Page.After.String(), OneTenant: oneTenant}
}

func listEventsResponse(m *pageMessages, a *call.Answer, oneTenant *bool) *v1.ListEventsResponse {
	page := &v1.ListEventsResponse{Events: m.showEvents(a.Page.Events, a.Plan), Next: a.Page.After.String(), CaughtUp: a.Page.CaughtUp, OneTenant: oneTenant}
	for _, gap := range a.Page.Gaps {
		page.Gaps = append(page.Gaps, &v1.Gap{Kind: gapKinds[gap.Kind], First: gap.First, Last: gap.Last, Tenant: gap.Tenant})
	}
	return page
}

// result is the answer to one operation of a batch.
func (b *batch) result(op call.Op, a *call.Answer) *v1.Result {
	switch {
	case failed(a):
		failure := errorMessage(a)
		if op == call.Get && a.Reservation.ID != "" {
			failure.Overdue = reservation(&a.Reservation, a.Plan)
		}
		return &v1.Result{Result: &v1.Result_Error{Error: failure}}
	case a.Outcome == call.Rejected, a.Outcome == call.Overtaken:
		return unadmitted(a)
	case op == call.Release:
		return released
	case op == call.Hint:
		return hinted
	case op == call.Get:
		return &v1.Result{Result: &v1.Result_Reservation{Reservation: reservation(&a.Reservation, a.Plan)}, ExpiresIn: durationpb.New(a.Left)}
	}
	s := b.takeShown().show(&a.Reservation, a.Plan)
	if s.result.Outdated = outdated(a); op == call.Ensure {
		s.result.ExpiresIn = showDuration(&s.left, a.Left)
	}
	return &s.result
}

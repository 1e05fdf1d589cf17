package server

import (
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

func ensureRequest(r *call.Request, m *v1.EnsureRequest) flaw {
	r.Op, r.ID, r.Path, r.Links, r.Rate = call.Ensure, m.GetId(), m.GetPath(), m.GetLinks(), unit.Kbps(m.GetKbps())
	r.Sequence, r.Class, r.Group, r.Owner = call.Sequence(m.GetSequence()), m.GetClass(), m.GetGroup(), m.GetOwner()
	nameTenant(r, m.GetTenant(), m.GetTenant() != "")
	if m.GetTtl() == nil {
		return `ttl is missing; give one such as "90s"`
	}
	r.TTL = m.Ttl.AsDuration()
	return withChoices(r, m.Options, m.Wait)
}

func ensureResponse(in *reply, a *call.Answer) *v1.EnsureResponse {
	if a.Outcome == call.OK {
		in.ensureAdmitted.Admitted = in.reservationOf(a)
		in.ensure.Result, in.ensure.ExpiresIn = &in.ensureAdmitted, showDuration(&in.left, a.Left)
		return &in.ensure
	}
	r := unadmitted(a)
	m := &v1.EnsureResponse{Outdated: r.Outdated, Sequence: r.Sequence, Standing: r.Standing, ExpiresIn: r.ExpiresIn}
	if rejected := r.GetRejected(); rejected != nil {
		m.Result = &v1.EnsureResponse_Rejected{Rejected: rejected}
	}
	return m
}

// unadmitted is the result of an operation that is Rejected or Overtaken.
func unadmitted(a *call.Answer) *v1.Result {
	s := new(shownRejection)
	r := &s.result
	if a.Outcome == call.Rejected {
		s.rejected.Rejected, r.Result = s.show(a), &s.rejected
	} else {
		r.Outdated, r.Sequence = new(true), new(uint64(a.Sequence))
	}
	if a.Standing != nil {
		r.Standing, r.ExpiresIn = reservation(a.Standing, a.Plan), durationpb.New(a.Left)
	}
	return r
}

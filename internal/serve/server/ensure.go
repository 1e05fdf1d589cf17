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

func ensureResponse(a *call.Answer) *v1.EnsureResponse {
	if a.Outcome == call.OK {
		s := new(shown).show(&a.Reservation, a.Plan)
		return &v1.EnsureResponse{Result: &v1.EnsureResponse_Admitted{Admitted: &s.reservation}, ExpiresIn: s.showLeft(a.Left)}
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
	r := new(v1.Result)
	if a.Outcome == call.Rejected {
		r.Result = &v1.Result_Rejected{Rejected: rejection(a)}
	} else {
		r.Outdated, r.Sequence = new(true), new(uint64(a.Sequence))
	}
	if a.Standing != nil {
		r.Standing, r.ExpiresIn = reservation(a.Standing, a.Plan), durationpb.New(a.Left)
	}
	return r
}

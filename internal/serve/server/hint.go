package server

import (
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// hinted is shared by every hint, as it is only read.
var hinted = &v1.Result{Result: &v1.Result_Hinted{Hinted: &v1.HintResponse{}}}

func hintRequest(r *call.Request, m *v1.HintRequest) flaw {
	r.Op, r.ID, r.Path, r.Links, r.Rate = call.Hint, m.GetId(), m.GetPath(), m.GetLinks(), unit.Kbps(m.GetKbps())
	r.Class, r.Group, r.Owner = m.GetClass(), m.GetGroup(), m.GetOwner()
	nameTenant(r, m.GetTenant(), m.GetTenant() != "")
	return sized(r)
}

func hintResponse(*reply, *call.Answer) *v1.HintResponse { return hinted.GetHinted() }

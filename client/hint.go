package client

import (
	"cmp"
	"context"

	v1 "headroom/api/headroomv1"
)

// Hint tells the edge that a Reserve or an Ensure of this id is likely within a second, so that it fetches the quota now. It reserves
// nothing. It makes one attempt, since a late hint is of no use, and its error need not stop that request.
func (c *Client) Hint(ctx context.Context, r *v1.HintRequest) error {
	_, err := share(ctx, c.shared, c.Admission.Hint, r, nil, func(own *v1.HintRequest) *v1.Operation {
		return &v1.Operation{Call: &v1.Operation_Hint{Hint: own}}
	}, (*v1.Result).GetHinted)
	return err
}

// hinted is what a Reserve and an Ensure have in common.
type hinted interface {
	*v1.ReserveRequest | *v1.EnsureRequest
	GetId() string
	GetPath() string
	GetLinks() []string
	GetKbps() uint32
	GetClass() string
	GetGroup() string
	GetOwner() string
	GetTenant() string
	GetOptions() []*v1.Option
}

// HintFor returns the hint for a Reserve or an Ensure, or for its best option if it has several.
func HintFor[R hinted](r R) *v1.HintRequest {
	h := &v1.HintRequest{
		Id: r.GetId(), Path: r.GetPath(), Links: r.GetLinks(), Kbps: r.GetKbps(),
		Class: r.GetClass(), Group: r.GetGroup(), Owner: r.GetOwner(), Tenant: r.GetTenant(),
	}
	if options := r.GetOptions(); len(options) > 0 {
		best := options[0]
		h.Kbps, h.Group = cmp.Or(best.GetKbps(), h.Kbps), cmp.Or(best.GetGroup(), h.Group)
		if best.GetPath() != "" || len(best.GetLinks()) > 0 {
			h.Path, h.Links = best.Path, best.Links
		}
	}
	return h
}

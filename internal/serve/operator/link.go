package operator

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// DescribeLink splits a leader's books for a link into the parts that operators see. It returns
// nil for a link that p does not have yet, or that has been removed and is empty.
func DescribeLink(p *plan.Plan, l view.Link) *v1.Link {
	if int(l.Link) >= len(p.Links) {
		return nil
	}
	planned, held := &p.Links[l.Link], l.Quota+l.Fenced
	if planned.Capacity == 0 && held == 0 {
		return nil
	}
	reserved := min(l.Reserved, l.Quota-l.Silent) // a report can be older than a return
	return &v1.Link{
		Id:           planned.Name,
		Steward:      p.Stewards[planned.Steward].Name,
		CapacityKbps: float64(planned.Capacity),
		ReservedKbps: float64(reserved),
		SlackKbps:    float64(l.Quota - l.Silent - reserved),
		PoolKbps:     float64(max(planned.Capacity-held, 0)),
		FrozenKbps:   float64(l.Silent + l.Fenced),
		ExcessKbps:   float64(max(held-planned.Capacity, 0)),
	}
}

// Fill is the share of a link, from 0 to 1, that new reservations cannot have.
func Fill(l *v1.Link) float64 {
	return (l.ReservedKbps + l.FrozenKbps) / max(l.CapacityKbps+l.ExcessKbps, 1)
}

// GetLink implements StatusService.
func (s *Service) GetLink(ctx context.Context, r *v1.GetLinkRequest) (*v1.GetLinkResponse, error) {
	p := s.node.Plan()
	id := slices.IndexFunc(p.Links, func(l plan.Link) bool { return l.Name == r.Id })
	if id < 0 {
		return nil, status.Errorf(codes.NotFound, "the cluster has no link %.128q", r.Id)
	}
	h, err := s.askLeader(ctx, question{Topic: topicLink, Steward: p.Links[id].Steward, Link: unit.LinkID(id)})
	if err != nil {
		return nil, err
	}
	if len(h.Books.Links) == 0 {
		return nil, status.Errorf(codes.Unavailable, "link %q is new, and its steward has not taken it up yet", r.Id)
	}
	books := h.Books.Links[0]
	out := &v1.GetLinkResponse{Link: DescribeLink(p, books), Leader: nodeName(p, h.from)}
	if out.Link == nil {
		return nil, status.Errorf(codes.NotFound, "link %q has been removed", r.Id)
	}
	for _, holder := range books.Holders {
		out.Holders = append(out.Holders, describeHolder(p, holder))
	}
	slices.SortStableFunc(out.Holders, func(a, b *v1.Holder) int { return cmp.Compare(b.QuotaKbps, a.QuotaKbps) })
	return out, nil
}

func describeHolder(p *plan.Plan, h view.Holder) *v1.Holder {
	out := &v1.Holder{QuotaKbps: float64(h.Quota), ReservedKbps: float64(min(h.Reserved, h.Quota)), Health: v1.Health_HEALTH_OK}
	if !h.Unowned {
		out.Edge = nodeName(p, h.Node)
	}
	switch {
	case h.Fence || h.Unowned:
		out.Health, out.ReturnsAt = v1.Health_HEALTH_FENCED, timestamp(h.Horizon)
	case h.Silent:
		out.Health, out.ReturnsAt = v1.Health_HEALTH_SILENT, timestamp(h.Horizon)
	}
	return out
}

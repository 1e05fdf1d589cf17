package cli

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"

	v1 "headroom/api/headroomv1"
)

// holdersTimeout is short, because a link with a dead holder waits for it.
const holdersTimeout = time.Second

// getLinkNow is GetLink with what is reserved brought up to date. A steward's figures may be 10 s old,
// so it would not show a reservation that was just made. They stand if the link has many holders, or
// if one does not answer.
func getLinkNow(c v1.StatusServiceClient, ctx context.Context, r *v1.GetLinkRequest, _ ...grpc.CallOption) (*v1.GetLinkResponse, error) { //nolint:revive // It has the form of a method expression.
	var l *v1.GetLinkResponse
	err := persist(ctx, probeTimeout, func() (err error) { // The steward may be in an election.
		l, err = c.GetLink(ctx, r)
		return err
	}, codes.Unavailable)
	if err != nil || len(l.Holders) > atOnce {
		return l, err
	}
	holders := slices.DeleteFunc(slices.Clone(l.Holders), func(h *v1.Holder) bool { return h.Health != v1.Health_HEALTH_OK })
	shares := make([]*v1.Share, len(holders))
	ctx, cancel := context.WithTimeout(ctx, holdersTimeout)
	defer cancel()
	var group errgroup.Group
	for i, h := range holders {
		group.Go(func() error {
			edge, err := c.GetEdge(ctx, &v1.GetEdgeRequest{Id: h.Edge})
			if at := slices.IndexFunc(edge.GetShares(), func(s *v1.Share) bool { return s.Link == r.Id && s.CheckedIn }); at >= 0 {
				shares[i] = edge.Shares[at]
			}
			return err
		})
	}
	if group.Wait() == nil && !slices.Contains(shares, nil) {
		recountLink(l, holders, shares)
	}
	return l, nil
}

// recountLink takes each holder's own word on how much of its quota is reserved.
func recountLink(l *v1.GetLinkResponse, holders []*v1.Holder, shares []*v1.Share) {
	held, reserved, byClass := l.Link.ReservedKbps+l.Link.SlackKbps, 0.0, map[string]float64{}
	for i, h := range holders {
		h.ReservedKbps = min(shares[i].ReservedKbps, h.QuotaKbps) // A grant may have come since the books were read.
		reserved += h.ReservedKbps
		for _, limit := range shares[i].Limits {
			byClass[limit.Class] += limit.ReservedKbps
		}
	}
	l.Link.ReservedKbps, l.Link.SlackKbps = reserved, held-reserved
	for _, limit := range l.Limits {
		limit.ReservedKbps = min(byClass[limit.Class], reserved)
	}
}

package client

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/call"
)

var (
	errReused   = reason.NotLive.New("the reservation has ended, and another has its id")
	errOutdated = reason.RevisionMoved.New("the reservation is not at this revision, although it has terms that were asked for; Get shows how it stands")
)

// Modify returns the changed reservation, or an error as Reserve does. It takes effect once at most, and never after a
// later Modify that this package has confirmed. For that it names a revision, and reads one first if the request has none.
//
// The error has codes.Aborted if the request's own revision is out of date, or if an attempt went unanswered and somebody
// else has changed the reservation. That attempt may have come before their change.
func (c *Client) Modify(ctx context.Context, r *v1.ModifyRequest) (*v1.Reservation, error) {
	if r.GetRevision() != 0 {
		return c.modifyAt(ctx, r)
	}
	from, err := c.getIn(ctx, r.GetTenant(), r.GetId())
	if err != nil {
		return nil, err
	}
	return c.modifyFrom(ctx, from, func(from *v1.Reservation) *v1.ModifyRequest { return startingAt(from, r) })
}

// getIn is Get for a tenant's id.
func (c *Client) getIn(ctx context.Context, tenant, id string) (*v1.Reservation, error) {
	answer, err := retry(ctx, c, func() (*v1.GetResponse, error) {
		return c.Admission.Get(ctx, &v1.GetRequest{Id: id, Tenant: tenant})
	})
	if err == nil && answer.Reservation == nil {
		err = status.Error(codes.Internal, "the edge's answer has no reservation")
	}
	return answer.GetReservation(), err
}

// modifyAt makes a change only at the revision that it names.
func (c *Client) modifyAt(ctx context.Context, r *v1.ModifyRequest) (*v1.Reservation, error) {
	answer, err := ask(ctx, c, new(attempts), c.Admission.Modify, r)
	if answer.GetOutdated() { // An unanswered attempt may have set the terms, but so may anybody who read that revision.
		return nil, errOutdated
	}
	return answer.GetAdmitted(), err
}

// modifyFrom makes a change that starts from a reservation as it was last seen, or else from how it turns out to stand.
func (c *Client) modifyFrom(ctx context.Context, from *v1.Reservation, change func(from *v1.Reservation) *v1.ModifyRequest) (*v1.Reservation, error) {
	var tried attempts
	for {
		request := change(from)
		answer, outcome := ask(ctx, c, &tried, c.Admission.Modify, request)
		// If every attempt was answered the terms are somebody else's, so no option was weighed and no late Modify shut out.
		// Otherwise they are the best option's, or the same request set them, maybe long ago. Weighing it again undoes nobody's change.
		if answer.GetOutdated() && (tried.unanswered == nil || len(request.Options) > 1) {
			from = answer.GetAdmitted()
			continue
		}
		if status.Code(outcome) != codes.Aborted {
			return answer.GetAdmitted(), outcome
		}
		switch now, err := c.getIn(ctx, request.Tenant, from.Id); {
		case err != nil:
			return nil, tried.failure(err)
		case !call.Revision(now.Revision).SameLife(call.Revision(from.Revision)):
			return nil, tried.failure(errReused)
		case tried.unanswered != nil && now.Revision > from.Revision:
			return nil, outcome
		default:
			from = now
		}
	}
}

// startingAt returns a copy of a request that names a reservation, its revision and the incarnation that showed it.
func startingAt(from *v1.Reservation, r *v1.ModifyRequest) *v1.ModifyRequest {
	r = proto.CloneOf(r)
	r.Tenant = cmp.Or(from.Tenant, r.Tenant)
	r.Id, r.Revision, r.Incarnation = from.Id, from.Revision, new(from.GetIncarnation())
	return r
}

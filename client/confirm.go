package client

import (
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
)

// This file holds what a session does between the edge's admit of its owner's Modify and its own answer to the owner.

var errUnconfirmed = status.Error(codes.Unavailable, "the edge has shown the terms, but the session could not make sure of them")

// afterAdmit is the error of a Modify that the edge had admitted before a further call failed.
func afterAdmit(err error) error { return (&attempts{unanswered: errUnconfirmed}).failure(err) }

// mayStillLand reports whether an earlier Modify of the owner's is open at a revision.
func (n *renewer) mayStillLand(s *Session, revision uint64) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	r := &s.renewal
	return revision != 0 && (revision == r.open.GetRevision() || slices.Contains(r.unseen, revision))
}

// modifyAgain repeats a Modify whose terms were met without a new revision, so that no earlier one can land after it.
func (s *Session) modifyAgain(ctx context.Context, latest terms, from *v1.Reservation, request *v1.ModifyRequest) (*v1.Reservation, error) {
	shown, err := s.client.modifyAt(ctx, latest.change(from, request))
	return shown, afterAdmit(err)
}

// lacksExtension reports whether the answer to a Modify has an earlier expiry than the edge had shown before that change.
func (n *renewer) lacksExtension(s *Session, shown *v1.Reservation) bool {
	own := n.termsOf(s)
	return s.Err() == nil && shown.Revision > own.Revision && shown.ExpiresAt.AsTime().Before(own.ExpiresAt.AsTime())
}

// renewModified renews, or reserves again, what a Modify has left with a restored expiry. The old terms are held until the session's
// own expiry, and the new ones only until that one, so the owner does not hear of them first, nor at all once it has passed.
func (s *Session) renewModified(ctx context.Context, modified *v1.Reservation) (*v1.Reservation, error) {
	renewed, err := decide(ctx, s.client, new(attempts), s.client.Admission.Extend, terms{modified}.extension(s.ttl))
	if status.Code(err) == codes.DataLoss && s.Err() == nil {
		renewed, err = s.client.Reserve(ctx, terms{modified}.reserveAgain(s.ttl))
	}
	switch {
	case err == nil && renewed.Revision >= modified.Revision:
		return renewed, nil
	case err != nil && s.client.renewer.hasExpired(s, modified):
		return nil, afterAdmit(err)
	}
	return modified, nil
}

// hasExpired reports whether the expiry that a reservation states may have passed.
func (n *renewer) hasExpired(s *Session, r *v1.Reservation) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	stated, _ := s.renewal.clock.When(r.ExpiresAt.AsTime())
	return n.timeTo(stated) <= 0
}

// stillHolds makes sure that the edge has not lost a Modify since it admitted it. The session may have asked for the older terms
// meanwhile, which would get a later revision. That can do nothing to a reservation that is live at the Modify's revision or after.
func (s *Session) stillHolds(ctx context.Context, modified *v1.Reservation) error {
	now, err := s.client.getIn(ctx, modified.Tenant, modified.Id)
	switch {
	case err != nil:
		return afterAdmit(err)
	case !(terms{modified}).metBy(now):
		return errUnconfirmed
	}
	return nil
}

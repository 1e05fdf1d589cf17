package client

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/host/stopwatch"
)

// This file has the calls of a SoftSession, which change or release only what is its own.

var errNoEdgeRenews = reason.Unavailable.New("its edge does not renew it, and the subscriber's new one has no room")

// look finds out whether the id is this box's own, with another holder. An Ensure that is outdated has the edge show that.
func (s *SoftSession) look(w *softWish, inUse error) error {
	sent := stopwatch.Now()
	answer, err := s.ensure(w, 1)
	old := answer.GetStanding()
	if old == nil {
		return err
	}
	if old.Owner != w.terms.Owner && !mayBeFor(old, s.former) {
		return inUse
	}
	s.asked, s.heldUntil = &v1.EnsureRequest{Class: old.Class, Owner: old.Owner, Tenant: w.terms.Tenant}, endOf(answer, sent)
	s.raiseSequence()
	return nil
}

// dropUnwished releases a reservation on which nothing flows, since each wish that fails would renew it.
func (s *SoftSession) dropUnwished() {
	if s.ours && s.unwished && !s.interrupted() {
		_ = s.clear(&softWish{until: stopwatch.Now().Add(s.timeout())}, false) // If that fails, it expires.
	}
}

// holds reports whether an answer has shown that the id is live, and this session's.
func (s *SoftSession) holds() bool { return stopwatch.Now().Before(s.heldUntil) }

// edgeFor returns the edge that holds the reservation, or else the one that serves the subscriber now.
func (s *SoftSession) edgeFor(held bool) v1.AdmissionServiceClient {
	if held {
		return s.client.by(route{edge: s.edge}).Admission
	}
	return s.client.Admission
}

func (s *SoftSession) request(wish *v1.EnsureRequest, sequence uint64) *v1.EnsureRequest {
	const usualWait = 200 * time.Millisecond
	r := proto.CloneOf(wish)
	r.Id, r.Sequence, r.Ttl, r.Wait = s.id, sequence, durationpb.New(s.options.TTL), durationpb.New(min(usualWait, s.timeout()/2))
	return r
}

func (s *SoftSession) ensure(w *softWish, sequence uint64) (answer *v1.EnsureResponse, err error) {
	s.ours, s.asked = true, w.terms
	r := s.request(w.terms, sequence)
	var header metadata.MD
	renews := s.status.Playing != nil && s.holds()
	atHolder := renews && !s.missed
	to := s.edgeFor(atHolder)
	s.ask(w, func(ctx context.Context) { answer, err = to.Ensure(ctx, r, grpc.Header(&header)) })
	if s.missed = atHolder && s.edge != "" && err != nil; err != nil {
		return nil, err
	}
	edge, passes := cmp.Or(header.Get(api.EdgeHeader)...), answer.GetAdmitted() != nil || answer.GetRejected().GetAdvisory()
	if moved := s.holds() && edge != s.edge && edge != "" && s.edge != ""; !moved || renews && passes {
		s.edge = edge
		return answer, nil
	}
	if renews {
		s.raiseSequence() // A repeat is not weighed again.
		return nil, errNoEdgeRenews
	}
	_ = s.clear(w, false) // The subscriber has moved, and what it has left behind may have been in the way. If this fails, that expires.
	s.heldUntil, w.moved = time.Time{}, true
	return s.ensure(w, s.sequence)
}

// clear releases the id to make way for a wish.
func (s *SoftSession) clear(w *softWish, overdue bool) (err error) {
	s.ask(w, func(ctx context.Context) { err = s.release(ctx, overdue) })
	s.unwished = false
	s.raiseSequence() // A late copy must not end what follows.
	return err
}

// ask makes a call, and gives that up if the wish ends first.
func (s *SoftSession) ask(w *softWish, call func(context.Context)) {
	ctx, cancel := context.WithTimeout(context.Background(), s.timeout())
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		call(ctx)
	}()
	s.sleep(w, w.until.Sub(stopwatch.Now()), answered)
	cancel()
	<-answered
}

func (s *SoftSession) sendRelease() error {
	ctx, cancel := context.WithTimeout(context.Background(), s.timeout())
	defer cancel()
	return s.release(ctx, false)
}

// release looks first, unless an answer has shown that the id is this session's or overdue.
func (s *SoftSession) release(ctx context.Context, overdue bool) error {
	held := s.holds()
	if !held && !overdue {
		if ours, err := s.mayBeOurs(ctx); !ours {
			return err
		}
	}
	_, err := s.edgeFor(held).Release(ctx, &v1.ReleaseRequest{Id: s.id, Sequence: s.sequence, Tenant: s.asked.Tenant})
	return err
}

// mayBeOurs reports whether a Release would end nothing but what an unanswered call has made.
func (s *SoftSession) mayBeOurs(ctx context.Context) (bool, error) {
	found, err := s.client.Admission.Get(ctx, &v1.GetRequest{Id: s.id, Tenant: s.asked.Tenant})
	if !mayBeFor(found.GetReservation(), s.asked) {
		return status.Code(err) == codes.NotFound || reason.Of(err) == reason.Overdue, err
	}
	// Only an Ensure tells whether Reserve has made it, by ID_IN_USE. With this sequence it changes nothing.
	answer, err := s.client.Admission.Ensure(ctx, s.request(s.asked, 1))
	return answer.GetOutdated(), err
}

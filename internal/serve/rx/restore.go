package rx

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

// This file gives an edge back what it has lost of a call with the tail of its log.

var notRestored = outcome{err: status.Error(codes.DataLoss, "it has lost the call or a change to it, and refuses that now"), culprit: -1}

// restore takes the outcome of reading a call's reservations, which were known as in s before that. It returns how they stand
// once they lack nothing that was known. They read as gone if the edge refuses.
func (s *state) restore(ctx context.Context, k key, o outcome) outcome {
	granted := s.legs[up].live && s.legs[down].live && !s.ended && s.strayAfter.IsZero()
	var operations []*v1.Operation
	switch {
	case granted && o.isGone():
		operations = both(func(d direction) *v1.Operation { return s.legs[d].reserveAgain(k.id(d)) })
	case granted && o.ok() && (s.legs[up].isAheadOf(o.held[up]) || s.legs[down].isAheadOf(o.held[down])):
		operations = k.modify(o, s.terms())
	default:
		return o
	}
	extend := both(func(d direction) *v1.Operation { return s.legs[d].extendAgain(k.id(d)) })
	o = s.edge.apply(ctx, append(operations, extend...))
	isOlder := func(d direction) bool { return supersedes(s.legs[d].group, o.held[d].GetGroup()) }
	if o.ok() && (isOlder(up) || isOlder(down)) && !o.expires().After(s.expires) { // Another gateway has just reserved it again, on older terms.
		o = s.edge.apply(ctx, k.modify(o, s.terms()))
	}
	if o.ok() || o.unsure || o.is(codes.Aborted, codes.ResourceExhausted) {
		return o
	}
	return notRestored
}

func (s *state) terms() (t terms) {
	for d, l := range s.legs {
		t[d].kbps, t[d].group = l.kbps, l.group
	}
	return t
}

// reserveAgain names the revision, so the edge admits nothing that has ended. The expiry is left to extendAgain, which needs no clock.
func (l *leg) reserveAgain(id string) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: &v1.ReserveRequest{
		Id: id, Revision: l.revision, Path: l.path, Kbps: l.kbps, Group: l.group, Class: l.class, Owner: l.owner,
		Ttl: durationpb.New(time.Second), Wait: durationpb.New(quotaWait),
	}}}
}

func (l *leg) extendAgain(id string) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: id, Until: &v1.ExtendRequest_ExpiresAt{ExpiresAt: timestamppb.New(l.expires)}}}}
}

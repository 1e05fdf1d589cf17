package rx

import (
	"context"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// This file finds out whether an edge has lost a change that the gateway has seen, even if later changes have covered the loss up.

var changeLost = outcome{err: status.Error(codes.DataLoss, "it has lost a change to the session"), culprit: -1}

// sighting is how one reservation once stood.
type sighting struct {
	Direction direction
	Revision  uint64
	Media     uint64 // This is a hash.
	Request   digest
	Kbps      kbps
}

func sightingOf(d direction, r *v1.Reservation) sighting {
	_, media := splitGroup(r.GetGroup())
	return sighting{d, r.GetRevision(), xxh3.HashString(media), stampIn(r.GetGroup()).last(), kbps(r.GetKbps())}
}

// isOf reports whether a reservation is the one that was seen, and not a later one with its id.
func (s sighting) isOf(r *v1.Reservation) bool {
	return call.Revision(s.Revision).SameLife(call.Revision(r.GetRevision()))
}

// read gets a session's reservations. They count as gone if they lack a change that was known before the question.
func (e *edge) read(ctx context.Context, lastTry time.Time, k key, known state) outcome {
	o := e.applyUntil(ctx, lastTry, both(k.get))
	if !o.ok() || known.edge != e {
		return o
	}
	for _, seen := range append([]sighting{known.legs[up].sighting, known.legs[down].sighting}, known.doubts...) {
		r := o.held[seen.Direction]
		switch {
		case seen.Revision == 0, seen.Revision == r.GetRevision():
		case !seen.isOf(r), seen.Revision > r.GetRevision():
			return changeLost
		case seen.Media == sightingOf(seen.Direction, r).Media, slices.Contains(stampIn(r.GetGroup()).applied, seen.Request):
		default:
			if asked := e.applyUntil(ctx, lastTry, k.vouch(seen)); asked.err != nil {
				return asked
			}
		}
	}
	return o
}

// vouch changes nothing, since its expiry is long past. It fails with data_loss if the edge has lost the revision.
func (k key) vouch(seen sighting) []*v1.Operation {
	return []*v1.Operation{{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{
		Id: k.id(seen.Direction), Revision: seen.Revision, Until: &v1.ExtendRequest_ExpiresAt{ExpiresAt: &timestamppb.Timestamp{Seconds: 1}},
	}}}}
}

package gateway

import (
	"context"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/host/stopwatch"
)

// A gateway keeps no state, so it cannot know that a viewer is new. It asks the edge to admit the viewer's own id only if that is
// unknown, and otherwise to show how it stands. That is right only if the id is never unknown while the viewer has another of its series,
// so whatever admits or extends one of those also leaves the first dead for a minute. See journal/ensure.md.

// longestClaimed is the longest ttl that this minute covers.
const longestClaimed = call.DeadTime - 2*gatePatience

// claim admits the viewer's own id, unless that is known with a sequence above some. It returns the result that tells which.
//
// An Ensure alone would be renewed by each later request, with a write to the disk. So the same step gives the id a higher sequence, which
// outdates them. That is the time, so that a claim which is still on its way from before the id was forgotten changes nothing either.
func (v *viewer) claim(ctx context.Context, above uint64) (*v1.Result, error) {
	ttl, wait := durationpb.New(v.ttl), v.wait()
	ensure := func(sequence uint64) *v1.Operation {
		r := &v1.EnsureRequest{Id: v.id, Sequence: sequence, Path: v.path, Kbps: v.kbps, Class: v.class, Owner: v.owner, Ttl: ttl, Wait: wait}
		return &v1.Operation{Call: &v1.Operation_Ensure{Ensure: r}}
	}
	both := &v1.BatchRequest{Atomic: true, Operations: []*v1.Operation{ensure(above + 1), ensure(max(above+2, uint64(time.Now().UnixMilli())))}}
	sent, answer := stopwatch.Now(), new(v1.BatchResponse)
	if err := v.edge.Invoke(ctx, v1.AdmissionService_Batch_FullMethodName, both, answer); err != nil {
		return nil, err
	}
	result := answer.Results[0]
	if answer.Results[1].GetRejected() != nil {
		result = answer.Results[1]
	}
	if admitted := result.GetAdmitted(); admitted != nil {
		v.granted(admitted, result.ExpiresIn.AsDuration(), sent)
	} else if result.Standing != nil {
		v.found(result.Standing, result.ExpiresIn, sent)
	}
	return result, nil
}

// tryClaim is try in one call for a viewer who is new, and for one who is booked under its own id.
func (v *viewer) tryClaim(ctx context.Context) error {
	v.elsewhere, v.overdue, v.undecided = nil, nil, false
	own, err := v.claim(ctx, 0)
	switch standing := own.GetStanding(); {
	case err != nil, own.GetAdmitted() != nil:
		return err
	case standing != nil && !v.isElsewhere(standing):
		return v.renew(ctx, standing)
	}
	live, err := v.findAmong(ctx, 0, v.ids())
	switch {
	case err != nil:
		return err
	case live != nil:
		return v.renew(ctx, live)
	case v.overdue != nil:
	case own.GetRejected() != nil:
		return rejectedError{own.GetRejected()}
	case own.GetOutdated() && own.Standing == nil:
		return v.comeBack(ctx, own.GetSequence())
	}
	return v.admitAfter(ctx, own)
}

// admitAfter is admit, unless the edge could not decide the claim. Another request's claim may then still have the viewer's own id.
func (v *viewer) admitAfter(ctx context.Context, claim *v1.Result) error {
	err := client.ResultError(claim)
	if v.undecided = reason.Of(err) == reason.Unavailable || reason.Of(err) == reason.NotLeader; v.undecided {
		return err
	}
	return v.admit(ctx)
}

// comeBack admits a viewer again under its own id, which has expired at some sequence.
func (v *viewer) comeBack(ctx context.Context, sequence uint64) error {
	v.returning = true
	switch result, err := v.claim(ctx, sequence); {
	case err != nil, result.GetAdmitted() != nil:
		return err
	case result.GetRejected() != nil:
		return rejectedError{result.GetRejected()}
	case result.GetOutdated():
		return errRaced
	default:
		return v.admitAfter(ctx, result)
	}
}

// anchor keeps the viewer's own id dead for a minute, before another of its series is admitted or extended. It names a revision that
// no new reservation has, so it leaves the id alone if that is live, and then that stays dead for a minute after its end.
func (v *viewer) anchor(ctx context.Context, other string) error {
	if other == v.id || v.ttl > longestClaimed {
		return nil
	}
	const nobodys = 2
	err := v.edge.Invoke(ctx, v1.AdmissionService_Release_FullMethodName, &v1.ReleaseRequest{Id: v.id, Revision: nobodys}, new(v1.ReleaseResponse))
	if refused(err) { // An edge with no memory for that admits nothing new, and so none of the claims either.
		return nil
	}
	return err
}

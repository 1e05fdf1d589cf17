package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// descent is the lower rate that a viewer is on its way to, or zero. No request has asked for more since the reservation's last revision.
// The last piece at the higher rate may take half a ttl to send, so that rate stands so long.
// Every gateway must know of it, so it is noted in the reservation, as the name of a group of one. See journal/bugs/the-gate-booked-the-latest-rate.md.
type descent uint32

const descentFormat = "gate: %d kbps for %x"

func descentOf(r *v1.Reservation) (d descent) {
	if _, err := fmt.Sscanf(r.Group, descentFormat, &d, new([]byte)); err != nil {
		return 0
	}
	return d
}

func (d descent) group(id string) *string {
	return new(fmt.Sprintf(descentFormat, d, sha256.Sum256([]byte(id))))
}

// descend is renew for a request below the booked rate.
func (v *viewer) descend(ctx context.Context, live *v1.Reservation) error {
	d, asked := descentOf(live), descent(v.kbps)
	due := time.Unix(0, int64(call.Revision(live.Revision).Passed())).Add(v.ttl / 2)
	switch {
	case d < asked:
		err := v.modify(ctx, live, live.Kbps, asked.group(live.Id))
		if refused(err) {
			if err = nil; d != 0 { // The old note would let the rate fall below this request's.
				err = v.modify(ctx, live, live.Kbps, new(""))
			}
		}
		if err != nil {
			return err
		}
		fallthrough
	case v.clock.until(due) > 0:
		return v.extendIfDue(ctx, live)
	}
	extended, err := v.extend(ctx, live) // Its answer gives the edge's time, which edgeClock may overstate.
	reached := v.foundAt.Add(-freedWithin)
	if expires := extended.GetExpiresAt().AsTime(); expires.After(live.ExpiresAt.AsTime()) {
		reached = expires.Add(-v.ttl)
	}
	if reached.Before(due) || err != nil && !refused(err) {
		return err
	}
	switch lowering := v.modify(ctx, live, uint32(d), new("")); {
	case refused(lowering):
		return err
	case lowering != nil, extended != nil:
		return lowering
	}
	return v.extendIfDue(ctx, live) // The lower rate may fit where the higher did not.
}

// refused reports a rejection or a want of memory. Either leaves the booked rate, which covers the request.
func refused(err error) bool {
	_, rejected := errors.AsType[rejectedError](err)
	return rejected || status.Code(err) == codes.ResourceExhausted
}

package gateway

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	v1 "headroom/api/headroomv1"
)

// descent is a viewer's way to a lower rate. The last piece at the higher one may take half a ttl to send, so that rate stands so long.
// Every gateway must know of it, so it is noted in the reservation, as the name of a group of one. See journal/bugs/the-gate-booked-the-latest-rate.md.
type descent struct {
	kbps uint32    // No request has asked for more since it began. It is zero if none has begun.
	at   time.Time // The rate may fall then, by the edge's clock.
}

const descentFormat = "gate: %d kbps from %d for %x"

func descentOf(r *v1.Reservation) (d descent) {
	var nanos int64
	if _, err := fmt.Sscanf(r.Group, descentFormat, &d.kbps, &nanos, new([]byte)); err != nil {
		return descent{}
	}
	d.at = time.Unix(0, nanos)
	return d
}

func (d descent) group(id string) *string {
	return new(fmt.Sprintf(descentFormat, d.kbps, d.at.UnixNano(), sha256.Sum256([]byte(id))))
}

// descend is renew for a request below the booked rate. The edge's rejections leave that rate, which covers the request.
func (v *viewer) descend(ctx context.Context, live *v1.Reservation) error {
	d := descentOf(live)
	switch {
	case d.kbps == 0:
	case d.kbps < v.kbps:
		d.kbps = v.kbps
		if err := v.modify(ctx, live, live.Kbps, d.group(live.Id)); err != nil {
			return err
		}
		fallthrough
	case v.clock.until(d.at) > 0:
		return v.extendIfDue(ctx, live)
	}
	extended, err := v.extend(ctx, live) // Its answer gives the edge's time, which edgeClock may overstate.
	if extended == nil || !extended.ExpiresAt.AsTime().After(live.ExpiresAt.AsTime()) {
		return err
	}
	switch now := extended.ExpiresAt.AsTime().Add(-v.ttl); {
	case d.kbps == 0:
		err = v.modify(ctx, live, live.Kbps, descent{v.kbps, now.Add(v.ttl / 2)}.group(live.Id))
	case !now.Before(d.at):
		err = v.modify(ctx, live, d.kbps, new(""))
	}
	if _, rejected := errors.AsType[rejectedError](err); rejected {
		return nil
	}
	return err
}

package e2e

import (
	"context"
	"math"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
)

// An edge whose log may lack releases admits no new id for a minute. A rejection in that minute shows nothing of its books.

// blindFor returns what is left of that minute, or zero. No other reason has a request that can never fit tried again later.
func (c *cluster) blindFor(edge string) time.Duration {
	if c.clients[edge] == nil { // The edge was added since the start.
		return 0
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), hung)
	defer cancel()
	answer, _ := c.clients[edge].Admission.Reserve(ctx, &v1.ReserveRequest{Id: "too-large", Path: "p", Kbps: math.MaxUint32, Ttl: durationpb.New(time.Second)})
	if left := answer.GetRejected().GetRetryAfter().AsDuration(); left > time.Second && answer.GetRejected().GetReason() == v1.Reason_REASON_CATCHING_UP {
		return left
	}
	return 0
}

// eventuallyAdmits is eventually for a new id, with that minute not counted.
func (c *cluster) eventuallyAdmits(edge string, reserve func() error) {
	c.t.Helper()
	var blind time.Duration
	eventually(c.t, func() error {
		err := reserve()
		if err == nil {
			return nil
		}
		if blind = c.blindFor(edge); blind > 0 {
			return nil
		}
		return err
	})
	if blind > 0 {
		time.Sleep(blind)
		eventually(c.t, reserve)
	}
}

package e2e

import (
	"context"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// An edge whose log may lack releases admits no new id for a minute. A rejection in that minute shows nothing of its books,
// and no other fault may cost one. So a test says which edges it has given cause, and any other that refuses so fails it.

// allowMinute lets each of some edges, which have lost their disks, refuse new ids for one minute.
func (c *cluster) allowMinute(edges ...string) { c.mayBeBlind = append(c.mayBeBlind, edges...) }

// blindFor returns what is left of that minute, or zero. No other reason has a request that can never fit tried again later.
func (c *cluster) blindFor(edge string) time.Duration {
	c.t.Helper()
	if c.clients[edge] == nil { // The edge was added since the start.
		return 0
	}
	answer, _ := c.reserve(edge, &v1.ReserveRequest{Id: "too-large", Kbps: math.MaxUint32})
	left := answer.GetRejected().GetRetryAfter().AsDuration()
	if left <= time.Second || answer.GetRejected().GetReason() != v1.Reason_REASON_CATCHING_UP {
		return 0
	}
	if !slices.Contains(c.mayBeBlind, edge) || left > call.DeadTime+time.Second {
		c.t.Fatalf("%s refuses new ids for %v, with no cause", edge, left)
	}
	return left
}

func (c *cluster) reserve(edge string, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), hung)
	defer cancel()
	r.Path, r.Ttl = "p", durationpb.New(30*time.Minute)
	return c.clients[edge].Admission.Reserve(ctx, r)
}

// lostSession is a revision with which a Reserve passes for that of a lost session. Such a one is weighed within the minute too.
func lostSession() uint64 { return uint64(call.FirstRevision(unit.TimeOf(time.Now()))) }

// outwait lets an edge's minute pass, if it is in one, and allows it no other.
func (c *cluster) outwait(edge string) {
	c.t.Helper()
	if left := c.blindFor(edge); left > 0 {
		time.Sleep(left)
		c.mayBeBlind = slices.DeleteFunc(c.mayBeBlind, func(allowed string) bool { return allowed == edge })
	}
}

// eventuallyAdmits is eventually for a new id, with a minute that was allowed not counted.
func (c *cluster) eventuallyAdmits(edge string, reserve func() error) {
	c.t.Helper()
	var err error
	eventually(c.t, func() error {
		if err = reserve(); err != nil && c.blindFor(edge) > 0 {
			return nil
		}
		return err
	})
	if err != nil {
		c.outwait(edge)
		c.eventuallyAdmits(edge, reserve)
	}
}

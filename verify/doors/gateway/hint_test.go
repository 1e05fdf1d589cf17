package gateway

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/verify/doors/rig"
)

// It asks for more than the edge keeps in hand. No Reserve of that size comes before the quota has, since a rejection would fetch it too.
func TestAHintedReserveIsAdmittedAtItsFirstTry(t *testing.T) {
	t.Parallel()
	cluster := rig.StartCluster(t, network)
	g, edge := cluster.StartGateway(), cluster.Client("e1")
	_, err := edge.Reserve(t.Context(), reserveOf("first"))
	rig.Check(t, err)
	c, r := rig.Connect(t, g.URL, client.Options{Subscriber: homeAt(1), Patience: -1}), reserveOf("large")
	r.Kbps, r.Wait = 90_000_000, durationpb.New(0)
	rig.Eventually(t, func() error {
		rig.Check(t, c.Hint(t.Context(), client.HintFor(r)))
		for began := time.Now(); time.Since(began) < time.Second; time.Sleep(10 * time.Millisecond) {
			view, err := edge.Status.GetEdge(t.Context(), &v1.GetEdgeRequest{})
			rig.Check(t, err)
			if !slices.ContainsFunc(view.Shares, func(s *v1.Share) bool { return s.Link != "thin" && s.QuotaKbps < float64(r.Kbps) }) {
				_, err := c.Reserve(t.Context(), r)
				return err
			}
		}
		return errors.New("the hint has fetched too little")
	})

	var callers errgroup.Group // So many calls share batches.
	for i := range 200 {
		callers.Go(func() error { return c.Hint(t.Context(), client.HintFor(reserveOf(fmt.Sprint("r", i)))) })
	}
	rig.Check(t, callers.Wait())
}

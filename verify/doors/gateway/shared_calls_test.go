package gateway

import (
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"headroom/client"
	"headroom/verify/doors/rig"
)

// The clients retry nothing, and ask for far more than an idle edge holds. So only the topology's wait gets them all admitted.
func TestConcurrentPlainCallsKeepTheirEdgeAndTheTopologysWait(t *testing.T) {
	t.Parallel()
	g := rig.StartCluster(t, network+"wait: 10s\n").StartGateway()
	for edge := 1; edge <= 2; edge++ {
		_, err := rig.Connect(t, g.URL, client.Options{Subscriber: homeAt(edge), Patience: rig.Hung}).Reserve(t.Context(), reserveOf("first"))
		rig.Check(t, err)
		c := rig.Connect(t, g.URL, client.Options{Subscriber: homeAt(edge), Patience: -1})
		var callers errgroup.Group
		for i := range 450 {
			callers.Go(func() error {
				r := reserveOf(fmt.Sprint("r", i))
				r.Kbps, r.Wait = 200_000, nil
				got, err := c.Reserve(t.Context(), r)
				return rig.Unless(err == nil && got.Id == r.Id && got.Links[0] == fmt.Sprint("up", edge), "%s at e%d gave %v, %v", r.Id, edge, got, err)
			})
		}
		rig.Check(t, callers.Wait())
	}
}

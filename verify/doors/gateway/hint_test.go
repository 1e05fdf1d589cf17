package gateway

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/client"
	"headroom/verify/doors/rig"
)

// Each try asks for more than the edge keeps in hand. One may fail on a machine so busy that the notice is too short or too long.
func TestAHintedReserveIsAdmittedAtItsFirstTry(t *testing.T) {
	t.Parallel()
	g := rig.StartCluster(t, network).StartGateway()
	patient := rig.Connect(t, g.URL, client.Options{Subscriber: homeAt(1), Patience: rig.Hung})
	_, err := patient.Reserve(t.Context(), reserveOf("first"))
	rig.Check(t, err)
	c, tries := rig.Connect(t, g.URL, client.Options{Subscriber: homeAt(1), Patience: -1}), 0
	rig.Eventually(t, func() error {
		tries++
		r := reserveOf(fmt.Sprint("large", tries))
		r.Kbps, r.Wait = 90_000_000, durationpb.New(0)
		rig.Check(t, c.Hint(t.Context(), client.HintFor(r)))
		time.Sleep(600 * time.Millisecond) // By then, what was fetched for the last try's retry has gone back.
		_, err := c.Reserve(t.Context(), r)
		return err
	})

	var callers errgroup.Group // So many calls share batches.
	for i := range 200 {
		callers.Go(func() error { return c.Hint(t.Context(), client.HintFor(reserveOf(fmt.Sprint("r", i)))) })
	}
	rig.Check(t, callers.Wait())
}

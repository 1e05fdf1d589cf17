package gateway

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/verify/doors/rig"
)

func TestAStreamStartsLowAtOnceAndItsRepeatRaisesIt(t *testing.T) {
	t.Parallel()
	const best, lowest = 90_000_000, 2000 // No edge keeps so much as the best in hand.
	g := rig.StartCluster(t, network).StartGateway()
	c := rig.Connect(t, g.URL, client.Options{Subscriber: homeAt(1), Patience: rig.Hung})
	_, err := c.Reserve(t.Context(), reserveOf("first"))
	rig.Check(t, err)
	wish := &v1.EnsureRequest{Id: "box", Sequence: 1, Path: reserveOf("").Path, Ttl: reserveOf("").Ttl, Options: []*v1.Option{{Kbps: best}, {Kbps: lowest}}}
	for _, step := range []struct {
		wait time.Duration
		kbps uint32
	}{{0, lowest}, {10 * time.Second, best}} {
		wish.Wait = durationpb.New(step.wait)
		answer, err := c.Admission.Ensure(t.Context(), wish)
		if rig.Check(t, err); answer.GetAdmitted().GetKbps() != step.kbps {
			t.Fatalf("with a wait of %v the answer is %v; want %d kbps", step.wait, answer, step.kbps)
		}
	}
}

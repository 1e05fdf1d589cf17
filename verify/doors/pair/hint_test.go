package pair

import (
	"fmt"
	"strings"
	"testing"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

func TestHintsFollowTheLeadAndAFloodOfThemHoldsNothing(t *testing.T) {
	n := start(t, topology)
	edge := n.eitherHalf()
	for _, half := range []string{n.paired(), other[n.paired()]} {
		n.leads(half)
		_, err := edge.Reserve(t.Context(), request("before-"+half))
		rig.Check(t, err)
		for round := range 10 {
			var flood v1.BatchRequest
			for i := range 500 {
				hint := client.HintFor(request(fmt.Sprint(round, "-", i)))
				hint.Kbps = 1 << (i % 32)
				flood.Operations = append(flood.Operations, &v1.Operation{Call: &v1.Operation_Hint{Hint: hint}})
			}
			_, err := edge.Admission.Batch(t.Context(), &flood)
			rig.Check(t, err)
		}
		large := request("large-" + half)
		large.Kbps = 45_000_000
		_, err = n.Client("e1").Reserve(t.Context(), large)
		rig.Check(t, err)
		rig.Eventually(t, func() error {
			metrics, err := get(t.Context(), n.url(half)+"/metrics")
			lapsed := strings.Contains(metrics, "\nheadroom_hints 0\n") && !strings.Contains(metrics, `headroom_hints_ended_total{outcome="lapsed"} 0`)
			return rig.Unless(lapsed, "the hints at %s have not lapsed (%v)", half, err)
		})
		n.Do(workload.Kill, half)
	}
}

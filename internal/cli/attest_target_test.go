package cli

import (
	"slices"
	"testing"

	v1 "headroom/api/headroomv1"
)

func TestAttestRefusesANameOfBothANodeAndASteward(t *testing.T) {
	cluster := &v1.GetClusterResponse{
		Stewards: []*v1.Steward{{Id: "core-s1", Waiting: []string{"e1"}}},
		Edges:    []*v1.EdgeSummary{{Id: "core-s1", AwaitedBackups: []string{"e1"}}, {Id: "e1"}},
	}
	for target, want := range map[string][]string{"core-s1": nil, "edge:core-s1": {"core-s1"}, "steward:core-s1": {"e1"}} {
		orders, err := new(admin).draftAttestations(cluster, target, false)
		var got []string
		for _, order := range orders {
			got = append(got, order.Edge)
		}
		if !slices.Equal(got, want) || (err != nil) != (want == nil) {
			t.Errorf("%s means %v, with %v", target, got, err)
		}
	}
}

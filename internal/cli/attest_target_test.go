package cli

import (
	"maps"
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

func TestAttestVouchesForNoMoreThanItWasTold(t *testing.T) {
	cluster := &v1.GetClusterResponse{
		Stewards: []*v1.Steward{{Id: "s", Waiting: []string{"both", "machine", "member"}}},
		Edges: []*v1.EdgeSummary{
			{Id: "both", Answers: true, AwaitedBackups: []string{"dark"}},
			{Id: "machine", Answers: true, StewardMachine: true},
			{Id: "member", Answers: true, Region: "moved"},
		},
	}
	const none, replicas, whole = v1.Disk_DISK_UNSPECIFIED, v1.Disk_DISK_REPLICAS_INTACT, v1.Disk_DISK_INTACT
	type words map[string]v1.Disk
	for _, c := range []struct {
		target string
		intact bool
		want   words
	}{
		{"both", false, words{"both": none}},
		{"member", false, words{}},
		{"all", true, words{"both": whole, "machine": whole, "member": whole}},
		{"machine", false, words{"machine": replicas}},
		{"region:moved", false, words{"member": replicas}},
		{"s", false, words{"both": replicas, "machine": replicas, "member": replicas}},
		{"both", true, words{"both": whole}},
		{"member", true, words{"member": whole}},
	} {
		orders, err := new(admin).draftAttestations(cluster, c.target, c.intact)
		got := words{}
		for _, order := range orders {
			got[order.Edge] = order.Disk
		}
		if err != nil || !maps.Equal(got, c.want) {
			t.Errorf("%s, with --disk-intact=%v, attests %v: %v", c.target, c.intact, got, err)
		}
	}
}

func TestAttestGivesUpBackupsOnlyForAnEdgeThatIsNamed(t *testing.T) {
	edge, steward := &v1.EdgeSummary{Id: "e1", Region: "north", Answers: true, AwaitedBackups: []string{"dark"}}, &v1.Steward{Id: "s"}
	cluster := &v1.GetClusterResponse{Stewards: []*v1.Steward{steward}, Edges: []*v1.EdgeSummary{edge}}
	for _, steward.Waiting = range [][]string{{edge.Id}, nil} {
		for _, target := range []string{"all", "region:north"} {
			if orders, err := new(admin).draftAttestations(cluster, target, false); err == nil || orders != nil {
				t.Errorf("while the members %v wait, %s gives the orders %v", steward.Waiting, target, orders)
			}
		}
		if orders, err := new(admin).draftAttestations(cluster, edge.Id, false); err != nil || len(orders) != 1 || orders[0].Disk != v1.Disk_DISK_UNSPECIFIED {
			t.Errorf("while the members %v wait, the edge's name gives %v, %v", steward.Waiting, orders, err)
		}
	}
}

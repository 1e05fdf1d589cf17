package rx

import (
	"testing"

	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
)

func TestThePreviousReleasesStatusShowsEachKindOfLoss(t *testing.T) {
	cluster := &v1.GetClusterResponse{
		Edges: []*v1.EdgeSummary{
			{Id: "freed", Forfeited: true}, {Id: "lapsed"}, {Id: "covered", QuotaKbps: 1},
			{Id: "fenced", Fenced: true}, {Id: "awaited", Awaited: true}, {Id: "answers", Answers: true}, {Id: "idle", Health: v1.Health_HEALTH_OK},
		},
		Links:     []*v1.Link{{Id: "cut", Down: true}, {Id: "sound"}},
		LinkCount: 2, MatchingLinks: 2,
	}
	want := &v1.GetLossesResponse{ForfeitedEdges: []string{"freed"}, LapsedEdges: []string{"lapsed"}, DownLinks: []string{"cut"}}
	if got := lossesIn(cluster); !proto.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	cluster.LinkCount, want.LapsedEdges = 3, nil
	if got := lossesIn(cluster); !proto.Equal(got, want) {
		t.Errorf("with a steward out of reach, got %v, want %v", got, want)
	}
}

package operator

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

const loneEdge = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\nedges:\n  - {id: e0, paths: {p: [a]}}\n"

// clusterOfOne returns its only node, which is in doubt for so long.
func clusterOfOne(doubt time.Duration) *fakeNode {
	p := placement.Found(must(topology.Parse("test", []byte(loneEdge))), "test")
	f := fleetOf(p)
	f.seatAll(p)
	now := unit.TimeOf(time.Now())
	f.nodes[0].edge = view.Edge{Ready: true, Clock: view.Clock{Now: now, Trusted: true}, DoubtUntil: now.Add(doubt), InDoubt: doubt > 0, Unwitnessed: doubt > 0}
	return f.nodes[0]
}

func TestAClusterOfOneGainsNoNodeWhileItIsInDoubt(t *testing.T) {
	const rerouted = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}, {id: b, capacity: 1Gbps}]\nedges: [{id: e0, paths: {p: [b], q: [a]}}]\n"
	synctest.Test(t, func(t *testing.T) {
		for _, c := range []struct {
			file  string
			doubt time.Duration
			want  codes.Code
		}{
			{loneEdge + "  - {id: e1, paths: {p: [a]}}\n", time.Hour, codes.FailedPrecondition},
			{loneEdge + "stewards: [{id: m0}]\n", time.Hour, codes.FailedPrecondition},
			{loneEdge + "  - {id: e1, paths: {p: [a]}}\n", 0, codes.OK},
			{rerouted, time.Hour, codes.FailedPrecondition},
			{rerouted, 0, codes.OK},
			{strings.Replace(loneEdge, "1Gbps", "2Gbps", 1), time.Hour, codes.OK},
		} {
			n := clusterOfOne(c.doubt)
			next, _, err := placement.Change(n.Plan(), must(topology.Parse("test", []byte(c.file))), unit.TimeOf(time.Now()))
			if err != nil {
				t.Fatal(err)
			}
			err = n.commit(t.Context(), question{Plan: next}, "admin")
			if status.Code(err) != c.want {
				t.Errorf("%+v: got %v", c, err)
			}
		}
	})
}

func TestStatusSaysThatAClusterOfOneInDoubtAdmitsNothingNew(t *testing.T) {
	for _, doubt := range []time.Duration{0, time.Hour} {
		n := clusterOfOne(doubt)
		edge := describeEdge(n.Plan(), &n.edge)
		if until := edge.NoNewIdsUntil; (until != nil) != (doubt > 0) || !until.AsTime().Equal(edge.DoubtUntil.AsTime()) {
			t.Errorf("with a doubt of %v, it admits no new ids until %v", doubt, until)
		}
		for _, fenced := range []bool{false, true} {
			known := []standing{{Condition: view.Condition{InDoubt: doubt > 0}, accounts: 1, fenced: fenced, unwitnessed: doubt > 0}}
			problems := describeCluster(n.Plan(), 0, nil, nil, known).Problems
			says := func(p *v1.Problem) bool {
				return p.Critical && strings.Contains(p.Text, "e0 admits nothing new") && strings.Contains(p.Remedy, "fence end e0'")
			}
			if slices.ContainsFunc(problems, says) != (doubt > 0) {
				t.Errorf("with a doubt of %v, the problems are %v", doubt, problems)
			}
		}
	}
}

package operator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/lineage"
	"headroom/internal/core/view"
)

func TestLossesNameOnlyEdgesThatHoldNothingAndSayHowOldTheyAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		f.seatAll(p)
		others, steward := outsiders(p), p.Links[0].Steward
		via, edge := f.nodes[others[0]], others[1]
		for _, c := range []struct {
			standing          view.Standing
			forfeits          []lineage.LastRun
			forfeited, lapsed bool
		}{
			{standing: view.Standing{}},
			{standing: view.Standing{Silent: true, Quota: 1}},
			{standing: view.Standing{Silent: true, Fenced: true}},
			{standing: view.Standing{Silent: true}, lapsed: true},
			{standing: view.Standing{Silent: true}, forfeits: []lineage.LastRun{{Node: edge}}, forfeited: true},
		} {
			c.standing.Node = edge
			f.seat(p.Stewards[steward].Founders[0], view.Steward{Steward: steward, Edges: []view.Standing{c.standing}, Forfeits: c.forfeits})
			for _, age := range []time.Duration{0, clusterMaxAge * 2 / 3} {
				got, name := must(via.GetLosses(t.Context(), &v1.GetLossesRequest{})), p.Nodes[edge].Name
				if slices.Contains(got.ForfeitedEdges, name) != c.forfeited || slices.Contains(got.LapsedEdges, name) != c.lapsed || got.Age.AsDuration() != age {
					t.Errorf("%+v, after %v: got %v", c, age, got)
				}
				time.Sleep(clusterMaxAge * 2 / 3)
			}
		}
	})
}

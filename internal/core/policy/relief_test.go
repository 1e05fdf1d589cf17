package policy

import (
	"math/rand/v2"
	"testing"

	"headroom/internal/core/unit"
)

// Reservations of one size come up for renewal once each, in any order, and the steward hears of it at any time.
func TestOneRoundOfRenewalsRefusesJustTheExcessFromTheLeastImportantClassUp(t *testing.T) {
	const size, classes = 1000, 3
	type reservation struct{ edge, rank int }
	for seed := range uint64(500) {
		rng, c := rand.New(rand.NewPCG(seed, 0)), Crowding{Classes: classes}
		var all []reservation
		var left, refused [classes]unit.Kbps
		for edge := range 1 + rng.IntN(30) {
			census := &Census{}
			for rank := range classes {
				count := rng.IntN(1 + 1<<rng.IntN(6))
				for range count {
					all, left[rank] = append(all, reservation{edge, rank}), left[rank]+size
				}
				census.Classes = append(census.Classes, ClassUse{Used: unit.Kbps(count) * size, Grain: size, Renews: true})
			}
			c.Edges = append(c.Edges, Holding{Census: census})
		}
		excess := unit.Kbps(rng.IntN(len(all)+1)) * size
		c.Capacity = unit.Kbps(len(all))*size - excess
		c.Relieve()
		for _, i := range rng.Perm(len(all)) {
			e, rank := c.Edges[all[i].edge], all[i].rank
			if u := &e.Census.Classes[rank]; e.Relief.Cut.Refuses(rank, size, *u) {
				u.Refused, refused[rank] = u.Refused+size, refused[rank]+size
			}
			if rng.IntN(4) == 0 {
				c.Relieve()
			}
		}
		if want := [classes]unit.Kbps{0, min(max(excess-left[2], 0), left[1]), min(excess, left[2])}; refused != want {
			t.Errorf("seed %d: %v were refused, want %v", seed, refused, want)
		}
	}
}

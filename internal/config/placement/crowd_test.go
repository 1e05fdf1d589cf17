package placement

import (
	"math/rand/v2"
	"testing"

	"headroom/internal/core/unit"
)

func TestACrowdChoosesAsWeighingEveryCandidateWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := 1; size < 60; size++ {
		anyNode := func() unit.NodeID { return unit.NodeID(random.IntN(size)) }
		kinds := make([]int, size)
		var candidates []unit.NodeID
		for id := range size - 1 {
			candidates = append(candidates, unit.NodeID(id))
		}
		c := newCrowd(candidates, func(id unit.NodeID) int { return kinds[id] })
		for range 200 {
			changed, taken := anyNode(), []unit.NodeID{anyNode(), anyNode()}
			kinds[changed] = random.IntN(8)
			c.update(changed)
			lot := func(id unit.NodeID) int { return mix(changed, id) % 4 }
			got, found := c.cheapest(taken, func(id unit.NodeID) cost { return cost{ties: ties{kinds[id] / 3}} }, lot)
			want, exists := cheapest(candidates, taken, func(id unit.NodeID) cost { return cost{ties: ties{kinds[id] / 3, lot(id)}} })
			if got != want || found != exists {
				t.Fatalf("of the kinds %v without %v it chose %d, %t; want %d, %t", kinds, taken, got, found, want, exists)
			}
		}
	}
}

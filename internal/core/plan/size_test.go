package plan

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"headroom/internal/core/unit"
)

func TestAStewardIsAsLargeAsCanOutliveAnyRegion(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		p, regions := new(Plan), make([]uint, 1+r.IntN(5))
		for i := range 1 + r.IntN(9) {
			region := r.IntN(len(regions))
			p.Nodes, regions[region] = append(p.Nodes, Node{Region: string(rune('a' + region))}), regions[region]|1<<i
		}
		want := 0
		for set := uint(1); set < 1<<len(p.Nodes); set++ {
			size, survives := bits.OnesCount(set), true
			for _, dark := range regions {
				survives = survives && 2*bits.OnesCount(set&^dark) > size
			}
			var voters []unit.NodeID
			for rest := set; rest != 0; rest &= rest - 1 {
				voters = append(voters, unit.NodeID(bits.TrailingZeros(rest)))
			}
			if p.Spread(voters) != survives {
				t.Fatalf("in the regions %b, Spread(%v) is not %t", regions, voters, survives)
			}
			if survives && size <= Members {
				want = max(want, size)
			}
		}
		if want == 0 {
			want = min(Members, len(p.Nodes))
		}
		if got := p.SizeAmong(p.Hosts()); got != want {
			t.Fatalf("the regions %b get %d voters, want %d", regions, got, want)
		}
	}
}

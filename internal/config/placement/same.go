package placement

import (
	"bytes"
	"errors"

	"headroom/internal/core/plan"
)

// SameTopology reports whether one file describes both plans. Compare cannot tell, since it says only what an operator needs to see.
// The paths that the cluster works out from an inventory do not count.
func SameTopology(a, b *plan.Plan) bool {
	var texts [2]bytes.Buffer
	write := func(p *plan.Plan, to *bytes.Buffer) error {
		t := Topology(p)
		for i := 0; p.HasInventory() && i < len(t.Edges); i++ {
			t.Edges[i].Paths = nil
		}
		return t.WriteJSON(to)
	}
	return bytes.Equal(a.Inventory, b.Inventory) && errors.Join(write(a, &texts[0]), write(b, &texts[1])) == nil && bytes.Equal(texts[0].Bytes(), texts[1].Bytes())
}

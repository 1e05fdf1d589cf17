package backup

import (
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestAFailedDiskHoldsLittleForAllItsCopiesTogether(t *testing.T) {
	const owners, self, shipment = 5, unit.NodeID(5), 128 << 10
	p := &plan.Plan{Stewards: make([]plan.Steward, 1), Nodes: make([]plan.Node, owners+1)}
	for id := range owners {
		p.Nodes[id].Backups = []unit.NodeID{self}
	}
	failed := new(pair) // It is never told to sync.
	k, err := NewKeeper(self, p, failed, nil)
	if err != nil {
		t.Fatal(err)
	}
	var end unit.Mark
	data := make([]byte, shipment)
	for pos := range unit.Position(100) {
		next := unit.Mark{Incarnation: 1, Run: 1, Pos: pos + 1}
		for id := range unit.NodeID(owners) {
			k.Store(id, &wire.Ship{Prev: end, Parts: []wire.Part{{End: next, Frame: disk.Frame{Data: data}}}})
		}
		end = next
	}
	if held := len(failed.copied) * shipment; held < 16<<20 || held > 25<<20 {
		t.Errorf("%d bytes wait for the disk", held)
	}
}

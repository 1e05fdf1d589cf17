package backup

import (
	"testing"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

func TestACopyThatIsBeingErasedIsNotSaidToBeWhole(t *testing.T) {
	p := newPair(t)
	first, second := unit.Mark{Incarnation: 1, Run: 1, Pos: 1}, unit.Mark{Incarnation: 1, Run: 1, Pos: 2}
	p.keeper.Store(owner, &wire.Ship{Parts: []wire.Part{{End: first, Frame: disk.Frame{Base: true, Trim: true}}, {End: second}}})
	p.keeper.Saved(copyLog, 1)
	p.keeper.SetPlan(planWith())
	p.keeper.Discard(owner, &wire.Discard{Has: second})
	p.keeper.SetPlan(planWith(keeper))
	for range 2 {
		p.keeper.Store(owner, &wire.Ship{Confirm: true})
		if r, _ := p.queue[len(p.queue)-1].(*wire.Receipt); r.SyncedWhole {
			t.Errorf("its receipt is %+v", r)
		}
		p.keeper.Saved(copyLog, 1)
	}
}

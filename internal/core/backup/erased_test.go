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

func TestOnlyAFormerCopyIsErasedForGood(t *testing.T) {
	for _, backups := range [][]unit.NodeID{nil, {keeper}} {
		p := newPair(t)
		p.append(disk.Frame{Base: true, Trim: true})
		p.run(OfferPeriod)
		p.keeper.SetPlan(planWith(backups...))
		p.keeper.erase(p.keeper.copies[owner])
		if f := p.copied[len(p.copied)-1]; f.Final != (backups == nil) {
			t.Errorf("with the backups %v, the erasure is %+v", backups, f)
		}
	}
}

package edge

import (
	"testing"

	"headroom/internal/core/wire"
)

func TestAWitnessIsReadWithOrWithoutItsBar(t *testing.T) {
	group, last := wire.Group{Steward: 1, Generation: 2}, wire.Witness{Promise: 3, Entry: wire.EntryID{Term: 4, Index: 5}}
	barred := witness{Group: group, Last: last, Bar: wire.Bar{Term: 2000, For: 6}}
	for want, stored := range map[witness]any{barred: barred, {Group: group, Last: last}: []any{group, last}} {
		var list witnesses
		if err := list.replayNote(wire.Marshal(stored)); err != nil || list.of(group) != want {
			t.Errorf("got %+v and %v, not %+v", list, err, want)
		}
	}
}

package backup

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/wire"
)

// The disk syncs only when it is asked to, and takes up to 100 ms for that.
func TestAStreamThatFillsItsKeeperWaitsOnlyForTheDisk(t *testing.T) {
	p := newPair(t)
	p.shipper.SetRoom(8 * maxUnsaved)
	p.append(disk.Frame{Base: true, Trim: true})
	p.run(time.Second)
	data := make([]byte, maxUnsaved/8)
	for range 40 {
		p.pos++
		p.shipper.Append(wire.Part{End: p.end(), Frame: disk.Frame{Data: slices.Clip(data)}})
	}
	for range 10 {
		p.run(100 * time.Millisecond)
		if unsynced := p.copied[p.synced:]; slices.ContainsFunc(unsynced, func(f disk.Frame) bool { return f.Prompt }) {
			p.keeper.Saved(copyLog, len(unsynced))
			p.synced = len(p.copied)
		}
	}
	if end, _ := EndOf(p.copied[len(p.copied)-1]); end != p.end() {
		t.Errorf("after a second the copy ends at %d of %d", end.Pos, p.pos)
	}
}

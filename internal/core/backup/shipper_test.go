package backup

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
)

// A stop whose disk has stalled ships frames that the next run lacks.
func TestALongerCopyOfAnEarlierRunDoesNotSecureAStop(t *testing.T) {
	w := backedUp(t, first)
	onDisk := w.end
	for range 100 {
		w.append(disk.Frame{})
	}
	w.run(3 * time.Second)
	w.end = unit.Mark{Incarnation: onDisk.Incarnation, Number: onDisk.Number, Run: onDisk.Run + 2}.At(position(onDisk))
	w.resume()
	w.append(disk.Frame{})
	w.shipper.Finish()
	if w.run(3 * time.Second); w.shipper.Secured() {
		t.Error("the stop is secured, although no backup has a frame of its run")
	}
}

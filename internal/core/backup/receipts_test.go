package backup

import (
	"testing"
	"time"

	"headroom/internal/core/disk"
)

// receiptsIn counts the first backup's receipts over some time, with a frame every so often unless that is zero.
func (w *world) receiptsIn(d, frameEvery time.Duration) (count int) {
	const step = 10 * time.Millisecond
	for passed := time.Duration(0); passed < d; passed += step {
		if frameEvery > 0 && passed%frameEvery == 0 {
			w.append(disk.Frame{})
		}
		heardAt := w.shipper.target(first).heardAt
		if w.run(step); w.shipper.target(first).heardAt != heardAt {
			count++
		}
	}
	return count
}

func TestASteadyStreamTakesAReceiptASecond(t *testing.T) {
	w := backedUp(t, first, second)
	if got := w.receiptsIn(10*time.Second, 20*time.Millisecond); got < 9 || got > 11 {
		t.Errorf("%d receipts came in 10 s", got)
	}
}

func TestTheLastShipmentOfASteadyStreamIsCheckedAsSoonAsAny(t *testing.T) {
	for length := time.Second; length < 2*time.Second; length += 130 * time.Millisecond {
		w := backedUp(t, first, second)
		w.receiptsIn(length, 20*time.Millisecond)
		w.dark[first] = true
		w.append(disk.Frame{})
		w.run(shipWithin)
		w.dark[first] = false
		if w.run(confirmPeriod + shipWithin); w.hosts[first].has() != w.end {
			t.Errorf("after a stream of %v, the lost shipment has not been repeated", length)
		}
	}
}

package quota

import (
	"headroom/internal/core/book"
	"headroom/internal/core/unit"
)

// MayStartAt notes that the request which is about to be weighed could start at a lower rate, and be raised.
func MayStartAt(shares []*Share, rate unit.Kbps) {
	for _, s := range shares {
		s.gauge.MayStartAt(rate)
	}
}

// StartLow is Miss for an option that a repeat will ask for again. The one that is admitted has the same route.
func (w *Weighing) StartLow(now unit.Mono, k book.Key, admitted *Weighing, touch func(*Share)) {
	for i, n := range w.Needs {
		if low := max(admitted.Needs[i].More, 0); n.More > low {
			n.Share.gauge.StartsLow(now, n.request(k), low, n.Verdict)
			touch(n.Share)
		}
	}
}

package quota

import (
	"slices"

	"headroom/internal/core/book"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// MayStartAt notes that the request which is about to be weighed could start at a lower rate, and be raised.
func MayStartAt(shares []*Share, rate unit.Kbps) {
	for _, s := range shares {
		s.gauge.MayStartAt(rate)
	}
}

// LeaveLowStarts has an option leave slack for others that start at a low rate, as its request can.
func (w *Weighing) LeaveLowStarts(low unit.Kbps) {
	for i := range w.Needs {
		if n := &w.Needs[i]; n.More > 0 && n.Cushion() == 0 {
			n.Spare = max(n.Spare-n.Share.gauge.KeptForLowStarts(low), 0)
		}
	}
}

// Scarce reports whether the request lacks quota of a link that has little to spare.
func (w *Weighing) Scarce() bool {
	return slices.ContainsFunc(w.Needs, func(n Need) bool { return n.Verdict == policy.Short && n.Share.gauge.Scarce() })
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

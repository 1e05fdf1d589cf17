package quota

import "headroom/internal/core/unit"

// MayStartAt notes that the request which is about to be weighed could start at a lower rate, and be raised.
func MayStartAt(shares []*Share, rate unit.Kbps) {
	for _, s := range shares {
		s.gauge.MayStartAt(rate)
	}
}

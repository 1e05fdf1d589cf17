package view

import (
	"math"
	"time"
)

// Refills is a histogram of the times from an edge's ask for quota to the grant that answers it. Its
// buckets are a fifth wide, so that a median can be set against the floor of two round trips and a sync.
type Refills struct {
	Within [RefillBuckets]uint32 `pb:"1"` // Each counts those up to its RefillBound, and above the one before. The last has all that are longer too.
	Sum    time.Duration         `pb:"2"`
}

// RefillBuckets reach from half a millisecond to two seconds.
const RefillBuckets = 49

const (
	quickestRefill = 500 * time.Microsecond
	perDoubling    = 4
)

// RefillBound is the longest time that a bucket counts.
func RefillBound(bucket int) time.Duration {
	return time.Duration(float64(quickestRefill) * math.Exp2(float64(bucket)/perDoubling)).Round(time.Microsecond)
}

// Note counts one refill.
func (r *Refills) Note(took time.Duration) {
	bucket := math.Ceil(perDoubling * math.Log2(float64(max(took, quickestRefill))/float64(quickestRefill)))
	r.Within[min(int(bucket), RefillBuckets-1)]++
	r.Sum += took
}

// Count is how many refills there were.
func (r *Refills) Count() (n uint64) {
	for _, within := range r.Within {
		n += uint64(within)
	}
	return n
}

// Quantile takes the refills in a bucket to be spread evenly over it. It is zero if there are none.
func (r *Refills) Quantile(q float64) time.Duration {
	left := q * float64(r.Count())
	for i, n := range r.Within {
		if n > 0 && left <= float64(n) {
			low := RefillBound(i - 1)
			return low + time.Duration(left/float64(n)*float64(RefillBound(i)-low))
		}
		left -= float64(n)
	}
	return 0
}

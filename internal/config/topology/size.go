package topology

import "math"

// See journal/steward-machines.md for the measurements behind these.
const (
	// MostEdgesHosting is the size past which a leading edge no longer answers within 5 ms.
	MostEdgesHosting = 100

	// UsualRate is what an edge is taken to get at the peak, unless the operator says.
	UsualRate ReserveRate = 250

	edgesPerStewardMachine = 25 // At the UsualRate.
	leastStewardMachines   = 5  // Each steward then has all of its members.
)

// ReserveRate is a number of reserves a second.
type ReserveRate float64

// StewardMachinesFor says how many steward machines of four cores a network of so many edges should have, if its mean edge
// has some rate. Their work grows far more slowly than the rate, and much of it does not fall with it. See journal/placing-links-by-load.md.
func StewardMachinesFor(edges int, each ReserveRate) int {
	if edges <= MostEdgesHosting {
		return 0
	}
	work := float64(edges) * max(0.5, math.Cbrt(float64(each/UsualRate)))
	return max(leastStewardMachines, int(math.Ceil(work/edgesPerStewardMachine)))
}

package topology

// See journal/steward-machines.md for the measurements behind these.
const (
	// MostEdgesHosting is the size past which a leading edge no longer answers within 5 ms.
	MostEdgesHosting = 100

	edgesPerStewardMachine = 25
	leastStewardMachines   = 5 // Each steward then has all of its members.
)

// StewardMachinesFor says how many steward machines of four cores a network of so many edges should have.
func StewardMachinesFor(edges int) int {
	if edges <= MostEdgesHosting {
		return 0
	}
	return max(leastStewardMachines, (edges+edgesPerStewardMachine-1)/edgesPerStewardMachine)
}

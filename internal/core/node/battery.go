package node

import (
	"time"

	"headroom/internal/core/unit"
)

// TrustsBattery reports whether the host is to call ReadBattery once in each clock.BatteryPeriod. A steward machine has no expiries to count.
func (n *Node) TrustsBattery() bool {
	self := &n.Plan().Nodes[n.self]
	return self.TrustRTC && !self.StewardMachine
}

// ReadBattery takes what the machine's battery clock showed exactly, at some moment since the monotonic clock read asked.
func (n *Node) ReadBattery(shows time.Duration, asked unit.Mono) {
	if n.TrustsBattery() {
		n.clock.ReadBattery(shows, asked)
	}
}

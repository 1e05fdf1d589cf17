// Package pair tests an edge with a standby on real processes: its commands, and every way in while the lead changes hands.
package pair

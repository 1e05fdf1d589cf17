package workload

import (
	"time"

	"headroom/internal/core/unit"
)

// Flow is the law from which a scenario draws the requests of one edge on one path.
type Flow struct {
	Edge unit.NodeID
	Path uint16
	Rate func(at time.Duration) float64 // requests a second

	Sizes  []SizeShare
	Spread float64 // a request is up to this share below its size

	Clump    float64                    // the mean number of requests in a clump, which is at least one
	ClumpGap func(rate float64) float64 // the mean seconds between them
}

// SizeShare is a size, and the share of a flow's requests that have it.
type SizeShare struct {
	Size  unit.Kbps
	Share float64
}

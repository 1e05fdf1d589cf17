package topology

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// PromisedFill is the share of a link that must be reserved before a request may be rejected.
const PromisedFill = 0.95

// DefaultLargestRequest is the request size that thinness is judged by, unless a caller knows better.
const DefaultLargestRequest = 25 * unit.Mbps

// requestsInHand is how many of the largest requests each sharer holds as slack: one to admit,
// and one to cover the time that a refill takes.
const requestsInHand = 2

// severeBelow parts the thin links that reject well before they are full from those that seldom do.
const severeBelow = 10

// ThinLink is a link whose last 5% is too small for every sharer to keep large requests in hand.
// Deciding locally, an edge may then reject a request while the link is under 95% reserved.
type ThinLink struct {
	Link    unit.LinkID
	Sharers int
	Fill    float64 // The promise holds up to this fill, which is at least 0 and under PromisedFill.
	Severe  bool    // It has less than severeBelow of the largest requests for each sharer.
}

// IsThin reports whether a link is thin for requests of up to the given size.
func IsThin(capacity unit.Kbps, sharers int, largest unit.Kbps) bool {
	return sharers > 1 && capacity < 20*inHand(sharers, largest)
}

// ThinLinks returns the links that are thin for requests of up to the given size, in file order.
func (t *Topology) ThinLinks(largest unit.Kbps) []ThinLink {
	var thin []ThinLink
	for i, sharers := range t.Sharers() {
		if capacity := t.Links[i].Capacity; IsThin(capacity, len(sharers), largest) {
			thin = append(thin, thinLink(i, capacity, len(sharers), largest))
		}
	}
	return thin
}

// ThinLimit is a class's limit on a link. It is shared as a link of its size would be, so it can be thin too.
type ThinLimit struct {
	ThinLink
	Class    string
	Capacity unit.Kbps
}

// ThinLimits is ThinLinks for the limits. It leaves out one that admits nothing, or that is no narrower than the one before.
func (t *Topology) ThinLimits(largest unit.Kbps) []ThinLimit {
	var thin []ThinLimit
	for i, sharers := range t.Sharers() {
		wider := t.Links[i].Capacity
		for rank, limit := range plan.LimitsOf(t.Classes, t.Links[i].UpTo, wider) {
			if 0 < limit && limit < wider && IsThin(limit, len(sharers), largest) {
				thin = append(thin, ThinLimit{thinLink(i, limit, len(sharers), largest), t.Classes[rank].Name, limit})
			}
			wider = limit
		}
	}
	return thin
}

func thinLink(link int, capacity unit.Kbps, sharers int, largest unit.Kbps) ThinLink {
	fill := float64(max(0, capacity-inHand(sharers, largest))) / float64(capacity)
	return ThinLink{Link: unit.LinkID(link), Sharers: sharers, Fill: fill, Severe: capacity < severeBelow*largest*unit.Kbps(sharers)}
}

func inHand(sharers int, largest unit.Kbps) unit.Kbps {
	return requestsInHand * largest * unit.Kbps(sharers)
}

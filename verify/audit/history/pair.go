package history

import (
	"slices"
	"time"
)

// Standby is the second node of an edge. The two are its halves, and a record has their answers as one edge's.
type Standby struct {
	ID string `json:"id"`
}

// StandbyOf is the id that an edge's standby is given.
func StandbyOf(edge string) string { return edge + "b" }

// Pair gives each of the edges a standby.
func (n Network) Pair(edges ...string) {
	for i, e := range n.Edges {
		if slices.Contains(edges, e.ID) {
			n.Edges[i].Standby = &Standby{StandbyOf(e.ID)}
		}
	}
}

// PairOf gives the edge that a node is a half of, or nothing.
func (n Network) PairOf(half string) string {
	for _, e := range n.Edges {
		if e.Standby != nil && (half == e.ID || half == e.Standby.ID) {
			return e.ID
		}
	}
	return ""
}

// Lead is a half's claim to lead, which rises with each takeover.
type Lead struct {
	Half       string
	Lead       uint64
	Sent, Done time.Duration
}

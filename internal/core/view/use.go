package view

import "headroom/internal/core/unit"

// Uses is a page of what an edge's routes carry.
type Uses struct {
	Routes []Use
	Next   int // The next page's cursor, or zero after the last.
	// Streams is what all of the edge's groups take together. A group is in the Streams of every route that
	// it takes, so on any one link the sum of those is capped by this.
	Streams unit.Kbps
}

// Use is the reservations of one class on one list of links. Restored ones are counted, but take nothing.
type Use struct {
	Path    string // Empty if their callers gave the links.
	Class   string // As their callers gave it.
	Links   []unit.LinkID
	Count   int
	Plain   unit.Kbps
	Streams unit.Kbps // Each group counts once.
}

package view

import "headroom/internal/core/unit"

// Uses is a page of what an edge's routes carry.
type Uses struct {
	Routes []Use `pb:"1"`
	Next   int   `pb:"2"` // The next page's cursor, or zero after the last.
	// Streams is what all of the edge's groups take together. A group is in the Streams of every route that
	// it takes, so on any one link the sum of those is capped by this.
	Streams unit.Kbps `pb:"3"`
	// WithinLimits says that no tenant or owner has more of a link than its limit.
	WithinLimits bool `pb:"4" since:"7"`
}

// Use is the reservations of one class on one list of links. Restored ones are counted, but take nothing.
type Use struct {
	Path    string        `pb:"1"` // Empty if their callers gave the links.
	Class   string        `pb:"2"` // As their callers gave it.
	Links   []unit.LinkID `pb:"3"`
	Count   int           `pb:"4"`
	Plain   unit.Kbps     `pb:"5"`
	Streams unit.Kbps     `pb:"6"` // Each group counts once.
}

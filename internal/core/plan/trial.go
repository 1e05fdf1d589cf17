package plan

import (
	"slices"

	"headroom/internal/core/unit"
)

// Trial says where the topology has enforce: false, so that rejections are only advice. No decision rests on it.
// It is for learning whether the model is right before any customer is refused, and is off unless asked for,
// since real links are not protected meanwhile. See journal/a-trial-mode.md.
type Trial struct {
	Everywhere bool     `pb:"1" since:"8" json:",omitempty"`
	Edges      []string `pb:"2" since:"8" json:",omitempty"` // Sorted.
	Classes    []string `pb:"3" since:"8" json:",omitempty"` // The most important comes first.
}

// IsZero reports whether every rejection is enforced.
func (t Trial) IsZero() bool { return !t.Everywhere && len(t.Edges) == 0 && len(t.Classes) == 0 }

// Names reports whether an edge has an enforce: false of its own.
func (t Trial) Names(edge string) bool {
	_, named := slices.BinarySearch(t.Edges, edge)
	return named
}

// Covers reports whether an edge's rejections in a class are only advice. The class must be as CountsAs gives it.
func (t Trial) Covers(edge, class string) bool {
	return t.Everywhere || t.Names(edge) || slices.Contains(t.Classes, class)
}

// Advises is Covers for a class as a request names it.
func (p *Plan) Advises(edge unit.NodeID, class string) bool {
	return !p.Trial.IsZero() && p.Trial.Covers(p.Nodes[edge].Name, p.CountsAs(class))
}

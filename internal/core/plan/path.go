package plan

import (
	"slices"
	"strings"

	"headroom/internal/core/unit"
)

// Current returns the links on which a path's reservations belong: its protection while only that is whole.
func (p *Path) Current(down func(unit.LinkID) bool) []unit.LinkID {
	if len(p.Protect) > 0 && slices.ContainsFunc(p.Links, down) && !slices.ContainsFunc(p.Protect, down) {
		return p.Protect
	}
	return p.Links
}

// FindPath looks a name up in a node's paths.
func FindPath(paths []Path, name string) (int, bool) {
	return slices.BinarySearchFunc(paths, name, func(p Path, name string) int { return strings.Compare(p.Name, name) })
}

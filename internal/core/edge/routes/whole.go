package routes

import (
	"encoding/binary"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// wholePaths finds a plan's paths by their links or their protection, so that no request takes longer for the number of paths.
type wholePaths struct {
	of    *plan.Plan
	names map[string][]string
}

// appendSet gives the same key whatever the order of the links.
func appendSet(key []byte, links []unit.LinkID) []byte {
	sorted := append(make([]unit.LinkID, 0, 16), links...)
	slices.Sort(sorted)
	for _, l := range sorted {
		key = binary.AppendUvarint(key, uint64(l))
	}
	return key
}

// PathsOver names the edge's paths whose links, or whose protection, are just these.
func (rt *Router) PathsOver(links []unit.LinkID) []string {
	w, key := &rt.whole, make([]byte, 0, 64)
	if w.of != rt.Plan {
		*w = wholePaths{of: rt.Plan, names: map[string][]string{}}
		for _, p := range rt.Plan.Nodes[rt.Self].Paths {
			rt.Pacer.Spend(work.Lookup)
			for _, way := range [][]unit.LinkID{p.Links, p.Protect} {
				if key = appendSet(key[:0], way); len(way) > 0 {
					w.names[string(key)] = append(w.names[string(key)], p.Name)
				}
			}
		}
	}
	return w.names[string(appendSet(key[:0], links))]
}

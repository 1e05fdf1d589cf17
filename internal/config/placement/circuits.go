package placement

import (
	"cmp"
	"slices"
	"strings"

	"headroom/internal/config/routing"
	"headroom/internal/core/plan"
)

// pairCircuits gives each circuit's unmatched links those that it had. A link is named for the node that it leads to,
// so renaming a node renames links, and an inventory has no `was` for that.
func (m *matching) pairCircuits(old, next plan.Inventory) {
	if old == nil || next == nil || len(m.byNew) == len(m.file) {
		return
	}
	was, errOld := routing.Unpack(old)
	is, errNext := routing.Unpack(next)
	if cmp.Or(errOld, errNext) != nil {
		return // A new inventory mends an old one, and routing refuses a new one that cannot be read.
	}
	had, listed := map[string][]string{}, map[string]bool{}
	for _, c := range was.Circuits {
		had[c.ID] = []string{routing.LinkName(c.ID, was.Sites[c.Ends[0]]), routing.LinkName(c.ID, was.Sites[c.Ends[1]])}
	}
	for _, c := range is.Circuits {
		listed[c.ID] = true
	}
	said := map[string]string{} // Only the file has the `was` lines.
	for _, l := range m.file {
		said[l.ID] = l.Was
	}
	for _, c := range is.Circuits {
		for _, end := range c.Ends {
			name := routing.LinkName(c.ID, is.Sites[end])
			former := strings.TrimSuffix(said[name], routing.LinkName("", is.Sites[end]))
			if listed[former] {
				continue // That name means two circuits, so checkRenames refuses the file.
			}
			for _, link := range slices.Concat(had[former], had[c.ID]) {
				m.pair(name, m.known, link)
			}
		}
	}
}

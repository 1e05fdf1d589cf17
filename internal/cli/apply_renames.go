package cli

import (
	"fmt"
	"maps"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// checkReplacements refuses to put a new link in the place of a removed one on which something may stay. If the two are one fibre,
// that room would be granted twice. --yes cannot settle it, since every removal of a link needs that.
func (p *proposal) checkReplacements(heirs map[unit.LinkID]unit.LinkID, w *whatIf) error {
	if len(heirs) == 0 {
		return nil
	}
	stays := maps.Clone(w.silentOn)
	for edge, use := range w.uses {
		for _, u := range use.Routes {
			_, follows := plan.FindPath(p.next.Nodes[edge].Paths, u.Path)
			for _, l := range u.Links {
				stays[l] = stays[l] || !follows
			}
		}
	}
	for _, l := range slices.Sorted(maps.Keys(heirs)) {
		if stays[l] || w.StrandedOn[l] || p.frozen[l] > 0 {
			return fmt.Errorf("link %s takes the place of %s, on which reservations may stay, and this file may mean either that it is renamed, or that they are two fibres; "+
				"to rename it, give %[1]s `was: %[2]s`; otherwise keep %[2]s among the links in this change, and remove it in the next", p.next.Links[heirs[l]].Name, p.old.Links[l].Name)
		}
	}
	return nil
}

package cli

import (
	"fmt"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

func lastClass(p *plan.Plan) string { return p.Classes[len(p.Classes)-1].Name }

// movesDefaultClass reports whether the last class would stay, with another behind it.
func (p *proposal) movesDefaultClass() bool {
	if len(p.old.Classes) == 0 {
		return false
	}
	place, stays := p.next.ClassNamed(lastClass(p.old))
	return stays && place < len(p.next.Classes)-1
}

// demotedByDefault warns if some live reservations may be of whichever class is last, and that would be another.
func (p *proposal) demotedByDefault(w *whatIf) string {
	if !p.movesDefaultClass() {
		return ""
	}
	ranksLast := func(u view.Use) bool {
		_, known := p.next.ClassNamed(u.Class)
		return u.Class == "" || !known
	}
	some := len(w.Unheard) > 0
	for _, use := range w.uses {
		some = some || slices.ContainsFunc(use.Routes, ranksLast)
	}
	if !some {
		return ""
	}
	return fmt.Sprintf("It demotes the live reservations that name no class from %s to %s. Those that do not fit its limits are refused renewals, and their sessions end.", lastClass(p.old), lastClass(p.next))
}

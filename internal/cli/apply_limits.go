package cli

import (
	"fmt"
	"slices"

	"headroom/internal/core/unit"
)

// newlyLimited lists the links that may hold reservations already, and would get a class limit that has no books yet.
func (p *proposal) newlyLimited() (links []unit.LinkID) {
	for _, l := range p.next.Limits {
		if p.old.Limit(l.ID) == nil && p.keepsBooks(l.Link) {
			links = append(links, l.Link)
		}
	}
	slices.Sort(links)
	return slices.Compact(links)
}

// blindLimits warns of the new limits that would stay charged with quota of any class, because no edge can say which it is.
func (p *proposal) blindLimits(unheard []string) []string {
	var names []string
	silent := map[string]bool{}
	for _, name := range unheard {
		silent[name] = true
	}
	for _, l := range p.newlyLimited() {
		mayBeFrozen := p.frozen[l] > 0 || slices.Contains(p.unheard, p.old.Links[l].Steward)
		if mayBeFrozen || slices.ContainsFunc(p.old.Links[l].Holders(), func(id unit.NodeID) bool { return silent[p.old.Nodes[id].Name] }) {
			names = append(names, p.next.Links[l].Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("It starts a new class limit on %s, where quota may be frozen or an edge did not answer. "+
		"All of that quota will count towards the limit, whatever its class, so sessions may find no room to renew, and end.", someOf(names))}
}

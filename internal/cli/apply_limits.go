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

// lowered lists the links that would stay, with less capacity or a lower limit.
func (p *proposal) lowered() (links []unit.LinkID) {
	for id, was := range p.old.Links {
		if is := p.next.Links[id].Capacity; is < was.Capacity {
			links = append(links, unit.LinkID(id))
		}
	}
	for _, l := range p.next.Limits {
		if was := p.old.Limit(l.ID); was != nil && l.Capacity < was.Capacity {
			links = append(links, l.Link)
		}
	}
	slices.Sort(links)
	return slices.DeleteFunc(slices.Compact(links), func(l unit.LinkID) bool { return p.next.Links[l].Capacity == 0 })
}

// mayBeFrozen names those of the links on which some quota is frozen, or nobody can say that none is.
func (p *proposal) mayBeFrozen(links []unit.LinkID, unheard []string) (names []string) {
	silent := map[string]bool{}
	for _, name := range unheard {
		silent[name] = true
	}
	for _, l := range links {
		unsure := p.frozen[l] > 0 || slices.Contains(p.unheard, p.old.Links[l].Steward)
		if unsure || slices.ContainsFunc(p.old.Links[l].Holders(), func(id unit.NodeID) bool { return silent[p.old.Nodes[id].Name] }) {
			names = append(names, p.next.Links[l].Name)
		}
	}
	return names
}

// crampedRenewals warns of the lowered links on which an edge in doubt may find no room beside its fence.
func (p *proposal) crampedRenewals(unheard []string) []string {
	names := p.mayBeFrozen(p.lowered(), unheard)
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("It lowers %s, where quota may be frozen or an edge did not answer. "+
		"Frozen quota does not shrink with its link, so the sessions of a fenced edge may find no room to renew, and end.", someOf(names))}
}

// blindLimits warns of the new limits that would stay charged with quota of any class, because no edge can say which it is.
func (p *proposal) blindLimits(unheard []string) []string {
	names := p.mayBeFrozen(p.newlyLimited(), unheard)
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("It starts a new class limit on %s, where quota may be frozen or an edge did not answer. "+
		"All of that quota will count towards the limit, whatever its class, so sessions may find no room to renew, and end.", someOf(names))}
}

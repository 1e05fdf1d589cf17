package server

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A links key has each link's number in the plan, which no rename changes, and how often that number had been reused.

const (
	linksKeySeparator = "."
	reusesMark        = "r"
)

// linksKey is nil for a reservation on a path, and if the plan does not have its links, as for an old event.
func linksKey(r *call.Reservation, p *plan.Plan) *string {
	if len(r.LinkIDs) == 0 {
		return nil
	}
	parts := make([]string, len(r.LinkIDs))
	for i, id := range r.LinkIDs {
		if int(id) >= len(p.Links) || !hasHadName(&p.Links[id], r.Links[i]) {
			return nil
		}
		parts[i] = fmt.Sprintf("%d%s%d", id, reusesMark, p.Links[id].Reuses)
	}
	return new(strings.Join(parts, linksKeySeparator))
}

func hasHadName(l *plan.Link, name string) bool {
	return name != "" && (name == l.Name || name == l.Was || name == l.FirstName || slices.Contains(l.Between, name))
}

// withLinksKey adds a key, which may be empty, to a request that has its links.
func withLinksKey(r *call.Request, key string) flaw {
	const foreign = "linksKey is not one that came with these links"
	if key == "" {
		return ""
	}
	if len(r.Links) > call.MaxLinks || strings.Count(key, linksKeySeparator)+1 != len(r.Links) {
		return foreign
	}
	for text := range strings.SplitSeq(key, linksKeySeparator) {
		idText, reusesText, _ := strings.Cut(text, reusesMark)
		id, badID := strconv.ParseUint(idText, 10, 31)
		reuses, badReuses := strconv.ParseUint(reusesText, 10, 32)
		if badID != nil || badReuses != nil {
			return foreign
		}
		r.LinksKey = append(r.LinksKey, call.LinkRef{ID: unit.LinkID(id), Reuses: uint32(reuses)})
	}
	return ""
}

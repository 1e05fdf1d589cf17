package cli

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// checkDropped refuses to carry a plan that would lose count of live reservations. An edge that was put back can have
// admitted on a link of which the newer plan no longer has it as a holder, and a refounding fences only holders.
func (r *refounding) checkDropped(seen, newer *plan.Plan, unreachable []string) error {
	var holding []string
	dropped := placement.DroppedShares(seen, newer)
	for _, edge := range slices.Sorted(maps.Keys(dropped)) {
		name, links := seen.Nodes[edge].Name, dropped[edge]
		r.dropped = append(r.dropped, edgeOnLinks(seen, edge, links))
		if slices.Contains(unreachable, name) {
			continue
		}
		use, err := r.useOf(seen, edge)
		if status.Code(err) == codes.FailedPrecondition { // Its start may be waiting for this refounding, so it counts as silent.
			continue
		}
		if err != nil {
			return fmt.Errorf("cannot tell whether the newer one would lose count of reservations of %s, so try again or stop that edge: %w", name, plainError(err))
		}
		held := slices.DeleteFunc(links, func(l unit.LinkID) bool {
			return !slices.ContainsFunc(use.Routes, func(u view.Use) bool { return slices.Contains(u.Links, l) })
		})
		if len(held) > 0 {
			holding = append(holding, edgeOnLinks(seen, edge, held))
		}
	}
	if len(holding) == 0 {
		return nil
	}
	return fmt.Errorf("the newer one has retired the edge or removed the link, and so cannot fence the live reservations of %s; "+
		"let them expire, or stop their traffic and then those edges, and run this again; "+
		"or to go on from the older one, give --api and no --dir", someOf(holding))
}

func edgeOnLinks(p *plan.Plan, edge unit.NodeID, links []unit.LinkID) string {
	names := make([]string, len(links))
	for i, l := range links {
		names[i] = p.Links[l].Name
	}
	return fmt.Sprintf("%s (on %s)", p.Nodes[edge].Name, someOf(names))
}

// droppedClause has the operator attest what checkDropped cannot see: an edge may be silent, or have forgotten its admits.
func (r *refounding) droppedClause() string {
	if len(r.dropped) == 0 {
		return ""
	}
	return ";\n  - nothing is in use that these edges admitted on these links, where the newer topology cannot fence them:\n    " + strings.Join(r.dropped, "\n    ")
}

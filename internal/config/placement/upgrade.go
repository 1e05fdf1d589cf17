package placement

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// Before feature version 9 a detour ends once its edge has the plan, so only that edge knows where its stranded reservations are booked.
// The upgrade puts those routes back into the plan, for a leader that cannot hear the edge.

// Upgrade returns the plan that raises a cluster's feature version. The release before must still be able to read it.
func Upgrade(old *plan.Plan, to plan.Features) *plan.Plan {
	return Amend(old, func(next *plan.Plan) {
		keepDetours(next)
		next.Features = to
	})
}

// KeepStranded gives an upgrade a detour for each edge that may have bookings on a route which its path has left.
// read fetches some stewards' books with their holders, and next must not be shared yet.
func KeepStranded(old, next *plan.Plan, uses map[unit.NodeID]view.Uses, read func([]unit.StewardID) (Books, error)) error {
	usual := old
	if len(old.Outages) > 0 {
		var err error
		if usual, err = routeAround(old, nil, old.RoutedAt); err != nil {
			return err
		}
	}
	// Which route a protected path takes, and who has a fence, is known only once the books are read.
	possible := *next
	if possible.Detours = leftBehind(old, next, usual, uses, nil); len(possible.Detours) == 0 {
		return nil
	}
	books, err := read(StewardsOfDetours(&possible))
	if err != nil {
		return err
	}
	books.replaceDetours(old, next, slices.Clone(old.Detours), leftBehind(old, next, usual, uses, books.links(old)))
	return CheckSize(next)
}

// leftBehind takes the plan without its outages for usual. An edge cannot say where what it has forgotten lies, so a fence there counts too.
func leftBehind(old, next, usual *plan.Plan, uses map[unit.NodeID]view.Uses, links map[unit.LinkID]*view.Link) (made []plan.Detour) {
	unread, down := func(l unit.LinkID) bool { return links[l] == nil }, func(l unit.LinkID) bool { return links[l] != nil && links[l].Down }
	for node := range unit.NodeID(len(old.Nodes)) {
		var former []plan.FormerPath
		for _, d := range old.DetoursOf(node) { // The edge may have booked more there since it answered.
			if !d.ByProtection {
				former = append(former, d.Paths...)
			}
		}
		paths := old.Nodes[node].Paths
		for _, u := range uses[node].Routes {
			i, stays := plan.FindPath(paths, u.Path)
			inPlace := stays && !slices.ContainsFunc(deciding(paths[i]), unread) && slices.Equal(u.Links, paths[i].Current(down))
			if u.Path != "" && !inPlace {
				former = append(former, old.WhollyBooked(u.Path, u.Links))
			}
		}
		mayBeFenced := func(l unit.LinkID) bool {
			return unread(l) || slices.ContainsFunc(links[l].Holders, func(h view.Holder) bool { return h.Node == node && h.Fence })
		}
		for _, was := range usual.Nodes[node].Paths {
			i, stays := plan.FindPath(paths, was.Name)
			if stays && !slices.Equal(was.Links, paths[i].Links) && slices.ContainsFunc(was.Links, mayBeFenced) {
				former = append(former, old.WhollyBooked(was.Name, was.Links))
			}
		}
		if len(former) > 0 {
			made = append(made, plan.Detour{Node: node, Since: next.Rank(), Paths: latestOfEach(former)})
		}
	}
	return made
}

package placement

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"headroom/internal/config/routing"
	"headroom/internal/core/plan"
)

// EachFailure shows visit what one more outage would make of a plan's paths, capacities and limits, for each circuit, duct and node
// that has none in force. The plans are only for rehearsing, since their sharers are not brought up to date. visit is called concurrently.
func EachFailure(p *plan.Plan, visit func(failure plan.Outage, next *plan.Plan)) error {
	if p.Inventory == nil {
		return ErrNoInventory
	}
	shared, err := newDraft(p).newRouter()
	if err != nil {
		return err
	}
	down := downAt(p.Outages, shared.parts, p.RoutedAt)
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	for name := range shared.parts {
		if slices.Contains(down, name) {
			continue
		}
		all.Go(func() error {
			routed, err := routing.RouteWhatFits(shared.inv, append(slices.Clip(down), name))
			if err != nil {
				return err
			}
			r := *shared
			r.draft = newDraft(p)
			r.take(r.routesOf(routed))
			if !slices.EqualFunc(p.Links, r.next.Links, func(was, is plan.Link) bool { return was.Capacity == is.Capacity }) {
				r.next.DeriveLimits(p)
			}
			visit(plan.Outage{Name: name}, r.next)
			return nil
		})
	}
	return all.Wait()
}

package edge

import (
	"headroom/internal/core/view"
	"headroom/internal/core/work"
)

// uses returns a page of what the edge's routes carry, from a cursor that is zero at first.
func (e *Edge) uses(cursor int) view.Uses {
	const pageSize = 1000
	routes := e.routes.byNumber[min(max(cursor, 0), len(e.routes.byNumber)):]
	page := view.Uses{Streams: e.usage.Streams()}
	if len(routes) > pageSize {
		routes, page.Next = routes[:pageSize], max(cursor, 0)+pageSize
	}
	for _, r := range routes {
		if r != nil && r.live > 0 {
			e.pacer.Spend(work.Lookup)
			load := r.span.Load()
			page.Routes = append(page.Routes, view.Use{Path: r.Path, Class: r.Class, Links: r.Links, Count: r.live, Plain: load.Plain, Streams: load.Streams})
		}
	}
	return page
}

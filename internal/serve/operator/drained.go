package operator

import (
	"context"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func removed(l plan.Link) bool { return l.Capacity == 0 && !l.Forgotten() }

// describeBooks adds what a change of topology needs to know of the stewards' books: the removed links whose
// numbers may go to other links, and the links that are down.
func (s *Service) describeBooks(ctx context.Context, p *plan.Plan, out *v1.GetPlanResponse) {
	for id, h := range s.gather(ctx, p) {
		if h.err != nil || h.Books.Generation != p.Stewards[id].Generation {
			out.UnheardStewards = append(out.UnheardStewards, uint32(id))
			continue
		}
		out.DrainedLinks = append(out.DrainedLinks, drainedIn(p, h.Books)...)
		for _, l := range h.Books.Links {
			if l.Down {
				out.DownLinks = append(out.DownLinks, uint32(l.Link))
			}
		}
	}
}

// drainedIn lists the removed links of which a leader's books hold nothing. The leader follows p, in
// which they have no capacity, so nothing of them can be held until a later plan says otherwise.
func drainedIn(p *plan.Plan, books *view.Steward) (links []uint32) {
	// A refounded steward does not know what the edges that it awaits may hold.
	if books.Plan != p.Version || len(books.Awaited) > 0 {
		return nil
	}
	// An edge that is down has yet to record what expired on the link, and would give those events the next link's name.
	// One with an older plan would book the next link as this one.
	inTouch := map[unit.NodeID]bool{}
	for _, e := range books.Edges {
		inTouch[e.Node] = !e.Silent && e.Condition.Plan == p.Rank()
	}
	away := func(id unit.NodeID) bool { return !inTouch[id] && p.Nodes[id].State != plan.Retired }
	for _, l := range books.Links {
		if int(l.Link) >= len(p.Links) {
			continue
		}
		if link := &p.Links[l.Link]; removed(*link) && l.Quota+l.Fenced == 0 && !slices.ContainsFunc(link.Holders(), away) {
			links = append(links, uint32(l.Link))
		}
	}
	return links
}

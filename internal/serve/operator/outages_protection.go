package operator

import (
	"context"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// An edge that is in touch hears of a link's state within a round trip. One that has not after hearingTime gets a detour.
const hearingTime, hearingPoll = 300 * time.Millisecond, 25 * time.Millisecond

// followProtections keeps room on the other route of the protected paths over some links, for the edges that do not hear of their new states.
func (s *Service) followProtections(ctx context.Context, p *plan.Plan, links []unit.LinkID) error {
	stewards := placement.StewardsOfProtections(p, links)
	for until := time.Now().Add(hearingTime); len(stewards) > 0; time.Sleep(hearingPoll) {
		switch books := s.holdersAt(ctx, chargesPatience, p, stewards); {
		case len(books.Unheard()) == 0 && len(p.Detours) == 0:
			return nil
		case len(books.Unheard()) == 0 || time.Now().After(until):
			return s.settleBy(ctx, p, books)
		}
	}
	return nil
}

// unheardLinks lists those whose latest state some edge has yet to hear of.
func unheardLinks(stewards []heard) []unit.LinkID {
	var books placement.Books
	for _, h := range stewards {
		books = append(books, h.Books)
	}
	return books.Unheard()
}

func linksNamed(p *plan.Plan, names []string) (links []unit.LinkID) {
	for _, name := range names {
		if id, known := placement.LinkNamed(p, name); known {
			links = append(links, id)
		}
	}
	return links
}

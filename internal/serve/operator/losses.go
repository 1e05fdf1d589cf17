package operator

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// losses is one look at the stewards' books, which any number of callers share.
type losses struct {
	begun                        time.Time
	forfeited, lapsed, downLinks []string
}

// GetLosses implements that call of DirectoryService.
func (s *Service) GetLosses(ctx context.Context, _ *v1.GetLossesRequest) (*v1.GetLossesResponse, error) {
	if p := s.node.Plan(); p.MachinesOnly && !p.Nodes[s.node.Self()].StewardMachine {
		return nil, reason.Refused.New("only a steward machine can ask the stewards")
	}
	arrived := time.Now()
	l := s.losses.get(time.Time{}, func() *losses { return s.findLosses(context.WithoutCancel(ctx)) })
	return &v1.GetLossesResponse{
		ForfeitedEdges: l.forfeited, LapsedEdges: l.lapsed, DownLinks: l.downLinks, Age: durationpb.New(max(0, arrived.Sub(l.begun))),
	}, nil
}

func (s *Service) findLosses(ctx context.Context) *losses {
	ctx, cancel := context.WithTimeout(ctx, lookTime)
	defer cancel()
	p, l := s.node.Plan(), &losses{begun: time.Now()}
	stewards, allHeard := s.gather(ctx, p), true
	isDraining := func(id unit.NodeID) bool { return p.Nodes[id].State == plan.Draining }
	s.Pause()
	for _, h := range stewards {
		if h.Books == nil {
			allHeard = false
			continue
		}
		for _, link := range h.Books.Links {
			if (link.Down || p.IsOut(link.Link)) && int(link.Link) < len(p.Links) && slices.ContainsFunc(p.Links[link.Link].Former, isDraining) {
				l.downLinks = append(l.downLinks, p.Links[link.Link].Name)
			}
		}
	}
	edges := standingsOf(p, stewards)
	for _, id := range p.Unretired() {
		switch e := &edges[id]; {
		case !e.holdsNothing():
		case e.forfeited:
			l.forfeited = append(l.forfeited, p.Nodes[id].Name)
		case e.silent && allHeard:
			l.lapsed = append(l.lapsed, p.Nodes[id].Name)
		}
	}
	return l
}

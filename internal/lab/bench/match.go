package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
)

// checkLinks refuses an edge whose links are not the workload's. The judge takes capacities from
// the workload, so a larger link would look overbooked, and a smaller one would seem to reject falsely.
// Links in checked are left to whoever put them there.
func (b *Bench) checkLinks(ctx context.Context, e *edge, state *v1.GetEdgeResponse, checked *sync.Map) error {
	t := b.cfg.Workload.Topology
	unmatched := map[string]*v1.Share{}
	for _, s := range state.Shares {
		unmatched[s.Link] = s
	}
	var links []topology.Link
	for _, p := range t.Node(e.id).Paths {
		for _, l := range slices.Concat(p.Links, p.Protect) {
			if unmatched[t.Links[l].ID] == nil {
				return fmt.Errorf("the workload's path %s crosses link %s, which this edge does not share in the cluster", p.Name, t.Links[l].ID)
			}
			links = append(links, t.Links[l])
		}
	}
	for _, l := range links {
		delete(unmatched, l.ID)
	}
	for _, s := range state.Shares {
		// An edge goes on listing a link that it has left, but holds none of it.
		if unmatched[s.Link] != nil && s.QuotaKbps > 0 {
			return fmt.Errorf("it shares link %s in the cluster, but not in the workload", s.Link)
		}
	}
	for _, l := range links {
		if _, done := checked.LoadOrStore(l.ID, nil); done {
			continue
		}
		if err := e.checkCapacity(ctx, l); err != nil {
			return err
		}
	}
	return nil
}

func (e *edge) checkCapacity(ctx context.Context, l topology.Link) error {
	for deadline := time.Now().Add(patience); ; {
		books, err := e.client.Status.GetLink(ctx, &v1.GetLinkRequest{Id: l.ID})
		switch has := unit.Kbps(books.GetLink().GetCapacityKbps()); {
		case err == nil && has == l.Capacity:
			return nil
		case err == nil:
			return fmt.Errorf("link %s has %s in the cluster and %s in the workload; give the options that the cluster was founded for",
				l.ID, topology.FormatCapacity(has), topology.FormatCapacity(l.Capacity))
		case status.Code(err) != codes.Unavailable || time.Now().After(deadline) || !sleep(ctx, repeatAfter):
			return fmt.Errorf("cannot read the capacity of link %s: %s", l.ID, status.Convert(err).Message())
		}
	}
}

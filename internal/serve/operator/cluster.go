package operator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// clusterMaxAge keeps any number of open pages down to one round of questions a second.
const clusterMaxAge = 900 * time.Millisecond

// GetCluster implements StatusService.
func (s *Service) GetCluster(ctx context.Context, r *v1.GetClusterRequest) (*v1.GetClusterResponse, error) {
	all := s.cluster.get(clusterMaxAge, func() *v1.GetClusterResponse {
		p := s.node.Plan()
		// Others share the result, so this caller's leaving must not spoil it.
		return describeCluster(p, s.node.Self(), s.gather(context.WithoutCancel(ctx), p))
	})
	if r.Links == 0 || int64(r.Links) >= int64(len(all.Links)) {
		return all, nil
	}
	return &v1.GetClusterResponse{
		Cluster: all.Cluster, SeenFrom: all.SeenFrom, GatheredAt: all.GatheredAt, PlanVersion: all.PlanVersion,
		Stewards: all.Stewards, Edges: all.Edges, Links: all.Links[:r.Links], LinkCount: all.LinkCount, Rejects: all.Rejects,
	}, nil
}

func describeCluster(p *plan.Plan, self unit.NodeID, stewards []heard) *v1.GetClusterResponse {
	out := &v1.GetClusterResponse{
		Cluster:     p.Cluster,
		SeenFrom:    nodeName(p, self),
		GatheredAt:  timestamppb.Now(),
		PlanVersion: uint32(p.Version),
	}
	for i := range p.Links {
		if p.Links[i].Capacity > 0 {
			out.LinkCount++
		}
	}
	standings := make([]standing, len(p.Nodes))
	for i, h := range stewards {
		steward := &v1.Steward{Id: p.Stewards[i].Name}
		out.Stewards = append(out.Stewards, steward)
		if h.Books == nil {
			continue
		}
		steward.Leader, steward.PlanVersion = nodeName(p, h.from), uint32(h.Books.Plan)
		steward.Voters, steward.Learners = nodeNames(p, h.Books.Voters), nodeNames(p, h.Books.Learners)
		for _, l := range h.Books.Links {
			if link := DescribeLink(p, l); link != nil {
				out.Links = append(out.Links, link)
			}
		}
		for _, e := range h.Books.Edges {
			if int(e.Node) < len(standings) {
				standings[e.Node].add(e)
			}
		}
	}
	slices.SortFunc(out.Links, func(a, b *v1.Link) int {
		return cmp.Or(cmp.Compare(Fill(b), Fill(a)), cmp.Compare(a.Id, b.Id))
	})

	var total view.Rejects
	for _, id := range p.Unretired() {
		out.Edges = append(out.Edges, standings[id].describe(&p.Nodes[id]))
		for reason, n := range standings[id].Rejects {
			total[reason] += n
		}
	}
	out.Rejects = describeRejects(total)
	return out
}

// standing is an edge's accounts taken together.
type standing struct {
	view.Standing
	known bool
}

func (s *standing) add(e view.Standing) {
	s.known = true
	s.Quota += e.Quota
	s.Horizon = max(s.Horizon, e.Horizon)
	s.Fenced = s.Fenced || e.Fenced
	s.Silent = s.Silent || e.Silent
	// Each steward is told the edge's whole counts, at its own times.
	for reason, n := range e.Rejects {
		s.Rejects[reason] = max(s.Rejects[reason], n)
	}
}

func (s *standing) describe(n *plan.Node) *v1.EdgeSummary {
	out := &v1.EdgeSummary{
		Id: n.Name, Region: n.Region, QuotaKbps: float64(s.Quota), Fenced: s.Fenced,
		Horizon: timestamp(s.Horizon), Rejects: describeRejects(s.Rejects),
	}
	switch {
	case n.State == plan.Draining:
		out.Health = v1.Health_HEALTH_DRAINING
	case s.Silent:
		out.Health = v1.Health_HEALTH_SILENT
	case s.Fenced:
		out.Health = v1.Health_HEALTH_FENCED
	case s.known:
		out.Health = v1.Health_HEALTH_OK
	}
	return out
}

func describeRejects(r view.Rejects) *v1.Rejects {
	return &v1.Rejects{
		LinkFull:      float64(r[call.LinkFull]),
		QuotaOnItsWay: float64(r[call.QuotaOnItsWay]),
		CutOff:        float64(r[call.CutOff]),
		CatchingUp:    float64(r[call.CatchingUp]),
		ClockSuspect:  float64(r[call.ClockSuspect]),
	}
}

// timestamp leaves the zero time unset.
func timestamp(t unit.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(t.Std())
}

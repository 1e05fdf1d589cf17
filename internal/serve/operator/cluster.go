package operator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

const (
	// clusterMaxAge keeps any number of open pages down to one round of questions a second.
	clusterMaxAge = 900 * time.Millisecond
	mostRefused   = 30
)

// GetCluster implements StatusService.
func (s *Service) GetCluster(ctx context.Context, r *v1.GetClusterRequest) (*v1.GetClusterResponse, error) {
	maxAge := clusterMaxAge
	if r.Fresh {
		maxAge = 0
	}
	all := s.cluster.get(maxAge, func() *v1.GetClusterResponse {
		// Others share the result, so this caller's leaving must not spoil it.
		ctx, p := context.WithoutCancel(ctx), s.node.Plan()
		stewards := s.gather(ctx, p)
		edges := standingsOf(p, stewards)
		s.askUnheard(ctx, p, edges)
		return describeCluster(p, s.node.Self(), stewards, edges)
	})
	if r.Links == 0 || int64(r.Links) >= int64(len(all.Links)) {
		return all, nil
	}
	return &v1.GetClusterResponse{
		Cluster: all.Cluster, SeenFrom: all.SeenFrom, GatheredAt: all.GatheredAt, PlanVersion: all.PlanVersion,
		Stewards: all.Stewards, Edges: all.Edges, Links: all.Links[:r.Links], LinkCount: all.LinkCount, Rejects: all.Rejects,
		MostRefused: all.MostRefused, Problems: all.Problems, FeatureVersion: all.FeatureVersion, LongestFreeze: all.LongestFreeze,
	}, nil
}

func describeCluster(p *plan.Plan, self unit.NodeID, stewards []heard, edges []standing) *v1.GetClusterResponse {
	out := &v1.GetClusterResponse{
		Cluster:        p.Cluster,
		SeenFrom:       nodeName(p, self),
		GatheredAt:     timestamppb.Now(),
		PlanVersion:    uint32(p.Version),
		FeatureVersion: uint32(p.FeatureVersion()),
		LongestFreeze:  durationpb.New(p.MaxTTL + p.Lease),
	}
	for i := range p.Links {
		if p.Links[i].Capacity > 0 {
			out.LinkCount++
		}
	}
	for i, h := range stewards {
		out.Stewards = append(out.Stewards, describeSteward(p, unit.StewardID(i), h))
		if h.Books != nil {
			out.Links = append(out.Links, DescribeLinks(p, h.Books)...)
		}
	}
	slices.SortFunc(out.Links, func(a, b *v1.Link) int {
		return cmp.Or(cmp.Compare(Fill(b), Fill(a)), cmp.Compare(a.Id, b.Id))
	})
	refusing := slices.DeleteFunc(slices.Clone(out.Links), func(l *v1.Link) bool { return l.RefusedKbps == 0 })
	slices.SortStableFunc(refusing, func(a, b *v1.Link) int { return cmp.Compare(b.RefusedKbps, a.RefusedKbps) })
	out.MostRefused = refusing[:min(len(refusing), mostRefused)]

	var total view.Rejects
	for _, id := range p.Unretired() {
		out.Edges = append(out.Edges, edges[id].describe(p, id, out.GatheredAt.AsTime()))
		for reason, n := range edges[id].Rejects {
			total[reason] += n
		}
	}
	out.Rejects = describeRejects(total)
	out.Problems = append(findProblems(out), doubtProblems(p, edges)...)
	return out
}

// describeSteward says, of a steward without a leader, what has become of each member.
func describeSteward(p *plan.Plan, id unit.StewardID, h heard) *v1.Steward {
	out := &v1.Steward{Id: p.Stewards[id].Name}
	if h.Books != nil {
		out.Leader, out.PlanVersion = nodeName(p, h.from), uint32(h.Books.Plan)
		out.Voters, out.Learners = nodeNames(p, h.Books.Voters), nodeNames(p, h.Books.Learners)
		return out
	}
	voters, newest := p.Stewards[id].Founders, replica{}
	replicas := map[unit.NodeID]*replica{}
	for _, other := range h.others {
		r := other.Replica
		if r != nil && r.Generation != p.Stewards[id].Generation {
			r = nil
		}
		if replicas[other.from] = r; r != nil && len(r.Voters) > 0 && (newest.Voters == nil || r.after(&newest)) {
			voters, newest = r.Voters, *r
		}
	}
	var dark, waiting, lost []unit.NodeID
	for _, member := range voters {
		switch r, answered := replicas[member]; {
		case !answered && int(member) < len(p.Nodes) && p.Nodes[member].State == plan.Retired:
			lost = append(lost, member)
		case !answered:
			dark = append(dark, member)
		case r == nil:
			lost = append(lost, member)
		case r.Waiting:
			waiting = append(waiting, member)
		}
	}
	out.Voters, out.Dark, out.Waiting, out.Lost = nodeNames(p, voters), nodeNames(p, dark), nodeNames(p, waiting), nodeNames(p, lost)
	return out
}

func describeRejects(r view.Rejects) *v1.Rejects {
	return &v1.Rejects{
		LinkFull:      float64(r[call.LinkFull]),
		QuotaOnItsWay: float64(r[call.QuotaOnItsWay]),
		CutOff:        float64(r[call.CutOff]),
		CatchingUp:    float64(r[call.CatchingUp]),
		ClockSuspect:  float64(r[call.ClockSuspect]),
		LinkDown:      float64(r[call.LinkDown]),
	}
}

func describeLabels(labels []plan.Label) map[string]string {
	if len(labels) == 0 {
		return nil
	}
	out := make(map[string]string, len(labels))
	for _, l := range labels {
		out[l.Key] = l.Value
	}
	return out
}

// timestamp leaves the zero time unset.
func timestamp(t unit.Time) *timestamppb.Timestamp {
	if t == 0 {
		return nil
	}
	return timestamppb.New(t.Std())
}

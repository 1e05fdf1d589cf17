package operator

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// GetEdge implements StatusService.
func (s *Service) GetEdge(ctx context.Context, r *v1.GetEdgeRequest) (*v1.GetEdgeResponse, error) {
	p, id := s.node.Plan(), s.node.Self()
	if r.Id != "" {
		var err error
		if id, err = s.findLeadingHalf(ctx, p, r.Id); err != nil {
			return nil, err
		}
	}
	answer, err := s.askWithin(ctx, askTimeout, id, question{Topic: topicEdge})
	if err != nil {
		return nil, err
	}
	out := describeEdge(p, answer.Edge)
	out.Version, out.Labels = answer.Release, describeLabels(p.Nodes[id].Labels)
	out.StewardMachine, out.SyncsOnce = p.Nodes[id].StewardMachine, p.Nodes[id].SyncsOnce()
	return out, nil
}

func describeEdge(p *plan.Plan, e *view.Edge) *v1.GetEdgeResponse {
	out := &v1.GetEdgeResponse{
		Id:                 nodeName(p, e.Node),
		PlanVersion:        uint32(e.Plan),
		Ready:              e.Ready,
		Waiting:            e.Waiting,
		ClockTrusted:       e.Clock.Trusted,
		ClockSuspect:       e.ClockSuspect(),
		Overdue:            describeOverdue(e.Overdue),
		ClockOffset:        durationpb.New(e.Clock.Offset),
		DiskStalled:        DiskFails(e),
		CopySizeNeeded:     float64(e.CopySizeNeeded),
		LogFull:            e.OutgrowsCopies,
		Reservations:       uint32(e.Live),
		Restored:           uint32(e.Unconfirmed),
		Admits:             float64(e.Admits),
		Rejects:            describeRejects(e.Rejects),
		PowerLoss:          describePowerLoss(e.DiskTrusted),
		WhyPowerLossFences: e.DiskTrustWhy,
		KeepsMark:          e.BootMark,
		Proof:              string(e.Verdict),
		Verdict:            e.Start,
		Start:              startName(e),
		RestoredTo:         timestamp(e.RestoredTo),
		DatesWantedUntil:   timestamp(e.DatesWantedUntil),
		AwaitedBackups:     nodeNames(p, e.Awaited),
		AwaitedHome:        awaitedHome(p, e),
		WhyItAdmitsNothing: WhyItAdmitsNothing(p, e),
		Alone:              e.Stage == view.Alone,
		SpendsUntil:        timestamp(e.SpendsUntil),
		Paths:              uint32(e.Paths),
		FencedPaths:        uint32(e.FencedPaths),
		Pair:               describePair(p, e),
		Stranded:           uint32(e.Stranded),
		StrandedKbps:       float64(e.StrandedRate),
	}
	if e.Clock.Measured {
		out.ClockDriftPpm = new(int32(e.Clock.GainPPM))
	}
	if e.Unwitnessed {
		out.NoNewIdsUntil = timestamp(e.DoubtUntil)
	}
	if e.InDoubt {
		out.DoubtUntil = timestamp(e.DoubtUntil)
	}
	for _, a := range e.Accounts {
		limits := describeClassShares(p, a.Limits)
		for _, share := range a.Links {
			if int(share.Link) >= len(p.Links) {
				continue
			}
			link := &p.Links[share.Link]
			if link.Forgotten() || link.Capacity == 0 && share.Quota+share.Used+share.Fenced == 0 {
				continue
			}
			out.Shares = append(out.Shares, &v1.Share{
				Link: link.Name, Steward: p.Stewards[link.Steward].Name,
				QuotaKbps: float64(share.Quota), ReservedKbps: float64(share.Used), Full: share.Full,
				CheckedIn: a.CheckedIn, CutOff: a.CutOff, Fenced: a.Fenced, Horizon: timestamp(a.Horizon), ShortHorizon: timestamp(a.Soon),
				Down: share.Down, FencedKbps: float64(share.Fenced), Limits: limits[share.Link],
			})
		}
	}
	describeFences(out, e.Fences, e.Clock.Now)
	for _, b := range e.Backups {
		out.Backups = append(out.Backups, &v1.Backup{Edge: nodeName(p, b.Node), CaughtUp: b.CaughtUp})
	}
	return out
}

// describeClassShares sorts an edge's shares of class limits by their links.
func describeClassShares(p *plan.Plan, shares []view.Share) map[unit.LinkID][]*v1.ClassShare {
	shares = slices.DeleteFunc(slices.Clone(shares), func(s view.Share) bool { return p.Limit(s.Link) == nil })
	slices.SortFunc(shares, func(a, b view.Share) int { return cmp.Compare(p.Limit(a.Link).Class, p.Limit(b.Link).Class) })
	byLink := map[unit.LinkID][]*v1.ClassShare{}
	for _, s := range shares {
		l := p.Limit(s.Link)
		byLink[l.Link] = append(byLink[l.Link], &v1.ClassShare{
			Class: p.Classes[l.Class].Name, QuotaKbps: float64(s.Quota), ReservedKbps: float64(s.Used), Full: s.Full,
		})
	}
	return byLink
}

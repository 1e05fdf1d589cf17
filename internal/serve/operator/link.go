package operator

import (
	"cmp"
	"context"
	"slices"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// DescribeLinks splits a leader's books for each link into the parts that operators see. It leaves out
// a link that p does not have yet, or that has been removed and is empty.
func DescribeLinks(p *plan.Plan, books *view.Steward) (links []*v1.Link) {
	refused := map[unit.LinkID]unit.Kbps{}
	for _, e := range books.Edges {
		if e.Silent {
			continue // What it last said is getting old.
		}
		for _, r := range e.Condition.Refused {
			refused[r.Link] += r.Rate
		}
	}
	draining, full := map[unit.LinkID][]string{}, map[unit.LinkID][]string{}
	for _, c := range DescribeClasses(p, books) {
		if c.Held > c.Limit {
			draining[c.Link] = append(draining[c.Link], c.Class)
		}
		if c.Limit > 0 && float64(c.Reserved+c.Frozen) >= topology.PromisedFill*float64(c.Limit) {
			full[c.Link] = append(full[c.Link], c.Class)
		}
	}
	if books.Plan < p.Version {
		for _, l := range unbookedLimits(p, books) {
			draining[l.Link] = append(draining[l.Link], p.Classes[l.Class].Name)
		}
	}
	for _, l := range books.Links {
		if link := describeLink(p, books, l); link != nil {
			link.RefusedKbps, link.DrainingClasses, link.FullClasses = float64(refused[l.Link]), draining[l.Link], full[l.Link]
			links = append(links, link)
		}
	}
	return links
}

// ClassBooks is what a class and all later ones hold of one link.
type ClassBooks struct {
	Link                          unit.LinkID
	Class                         string
	Limit, Held, Reserved, Frozen unit.Kbps
}

// DescribeClasses lists a leader's books for each class limit that p has.
func DescribeClasses(p *plan.Plan, books *view.Steward) (classes []ClassBooks) {
	for _, b := range books.Limits {
		if l := p.Limit(b.Link); l != nil {
			classes = append(classes, ClassBooks{
				Link: l.Link, Class: p.Classes[l.Class].Name, Limit: l.Capacity,
				Held: mayBeHeld(p, books, b, l.Capacity), Reserved: min(b.Reserved, b.Quota-b.Silent), Frozen: b.Silent + b.Fenced,
			})
		}
	}
	return classes
}

// unbookedLimits lists the limits in p that a steward has yet to take up, so that nothing binds their classes.
func unbookedLimits(p *plan.Plan, books *view.Steward) []plan.Limit {
	booked := make(map[unit.LinkID]bool, len(books.Limits))
	for _, b := range books.Limits {
		booked[b.Link] = true
	}
	return slices.DeleteFunc(slices.Clone(p.Limits), func(l plan.Limit) bool { return booked[l.ID] })
}

// mayBeHeld is how much of a link or a limit is held. It is above the planned capacity unless the books show
// that it fits and will go on fitting, since an operator may then reduce the real link.
func mayBeHeld(p *plan.Plan, books *view.Steward, l view.Link, planned unit.Kbps) unit.Kbps {
	held := l.Quota + l.Fenced
	switch {
	case l.Capacity > planned: // The steward has yet to hear of the lower capacity, and still grants up to the old one.
		return max(held, l.Capacity)
	case l.Unknown > 0:
		return max(held, planned+1)
	case books.Plan+1 < p.Version: // It may yet adopt a plan in between, with any capacity at all.
		return max(held, planned+1)
	}
	return held
}

func describeLink(p *plan.Plan, books *view.Steward, l view.Link) *v1.Link {
	if int(l.Link) >= len(p.Links) {
		return nil
	}
	planned := &p.Links[l.Link]
	held := mayBeHeld(p, books, l, planned.Capacity)
	if planned.Capacity == 0 && held == 0 {
		return nil
	}
	reserved := min(l.Reserved, l.Quota-l.Silent) // A report can be older than a return.
	// What a steward may grant until it hears of the plan counts as slack: it returns by itself.
	frozen := l.Silent + l.Fenced
	if l.Unknown > 0 {
		frozen = l.Silent + held - l.Quota
	}
	pool := max(planned.Capacity-held, 0)
	detoured := min(l.Detoured, pool)
	return &v1.Link{
		Id:           planned.Name,
		Steward:      p.Stewards[planned.Steward].Name,
		CapacityKbps: float64(planned.Capacity),
		ReservedKbps: float64(reserved),
		SlackKbps:    float64(held - frozen - reserved),
		PoolKbps:     float64(pool - detoured),
		FrozenKbps:   float64(frozen + detoured),
		ExcessKbps:   float64(max(held-planned.Capacity, 0)),
		Unknown:      l.Unknown > 0,
		Down:         l.Down || planned.Out,
		Out:          planned.Out,
		Labels:       describeLabels(planned.Labels),
	}
}

// Fill is the share of a link that new reservations cannot have. It is above 1 while the link drains.
func Fill(l *v1.Link) float64 {
	return (l.ReservedKbps + l.FrozenKbps) / max(l.CapacityKbps, 1)
}

// GetLink implements StatusService.
func (s *Service) GetLink(ctx context.Context, r *v1.GetLinkRequest) (*v1.GetLinkResponse, error) {
	p := s.node.Plan()
	id, err := findLink(p, r.Id)
	if err != nil {
		return nil, err
	}
	h, err := s.askLeader(ctx, p, question{Topic: topicLink, Steward: p.Links[id].Steward, Link: id})
	if err != nil {
		return nil, err
	}
	if len(h.Books.Links) == 0 {
		return nil, reason.Unavailable.Errorf("link %q is new, and its steward has not taken it up yet", r.Id)
	}
	described := DescribeLinks(p, h.Books)
	if len(described) == 0 {
		return nil, reason.UnknownName.Errorf("link %q has been removed", r.Id)
	}
	out := &v1.GetLinkResponse{Link: described[0], Leader: nodeName(p, h.from), Limits: describeLimits(p, id, h.Books.Limits)}
	for _, holder := range slices.Concat(h.Books.Links[0].Holders, h.Books.Links[0].Detours) {
		out.Holders = append(out.Holders, describeHolder(p, holder))
	}
	slices.SortStableFunc(out.Holders, func(a, b *v1.Holder) int { return cmp.Compare(b.QuotaKbps, a.QuotaKbps) })
	return out, nil
}

func findLink(p *plan.Plan, name string) (unit.LinkID, error) {
	if id, ok := placement.LinkNamed(p, name); ok {
		return id, nil
	}
	if i := slices.IndexFunc(p.Links, func(l plan.Link) bool { return l.Was == name && name != "" && l.Capacity > 0 }); i >= 0 {
		return 0, reason.UnknownName.Errorf("link %q has been renamed to %q", name, p.Links[i].Name)
	}
	return 0, reason.UnknownName.Errorf("the cluster has no link %.128q", name)
}

func describeLimits(p *plan.Plan, link unit.LinkID, books []view.Link) (limits []*v1.ClassLimit) {
	for _, b := range books {
		if l := p.Limit(b.Link); l != nil && l.Link == link {
			limits = append(limits, &v1.ClassLimit{Class: p.Classes[l.Class].Name, LimitKbps: float64(l.Capacity), ReservedKbps: float64(b.Reserved)})
		}
	}
	slices.SortFunc(limits, func(a, b *v1.ClassLimit) int { return cmp.Compare(b.LimitKbps, a.LimitKbps) })
	return limits
}

func describeHolder(p *plan.Plan, h view.Holder) *v1.Holder {
	out := &v1.Holder{QuotaKbps: float64(h.Quota), ReservedKbps: float64(min(h.Reserved, h.Quota)), Health: v1.Health_HEALTH_OK}
	out.Edge, out.Unknown = nodeName(p, h.Node), h.Unowned
	switch {
	case h.Fence:
		out.Health, out.ReturnsAt = v1.Health_HEALTH_FENCED, timestamp(h.Horizon)
	case h.Silent:
		out.Health, out.ReturnsAt = v1.Health_HEALTH_SILENT, timestamp(h.Horizon)
	}
	if out.ReturnsAt != nil {
		out.BriefKbps, out.BriefReturnsAt = float64(h.Brief), timestamp(h.Soon)
	}
	return out
}

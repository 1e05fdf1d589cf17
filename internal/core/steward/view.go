package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// View describes the committed ledger, with what a leader has heard beside it.
func (s *Steward) View(holders bool) view.Steward {
	l := s.committed
	v := view.Steward{
		Steward: s.group.ID(), Generation: s.group.Generation(), Leading: s.Leading(), Applied: l.Applied,
		Plan: l.Plan.Version, Stopwatch: l.Stopwatch, Links: make([]view.Link, len(l.Links)),
	}
	if l.Ordered != nil {
		v.Ordered = l.Ordered.Rank
	}
	links := make(map[unit.LinkID]*view.Link, len(l.Links))
	for i, k := range l.Links {
		v.Links[i] = view.Link{
			Link: k.ID, Capacity: k.Capacity, Quota: k.Quota, Fenced: k.Frozen(), Unknown: k.Unknown, Pool: k.Pool(),
			Down: l.State(k.ID).DownIn(s.site.Plan),
		}
		if s.leader != nil {
			v.Links[i].Detoured, v.Links[i].Unheard = s.leader.detours.copied.on(k)+s.leader.detours.fenced.on(k), s.leader.unheard(l.State(k.ID))
		}
		if s.site.Plan.Allows(plan.GrowthFeatures) {
			v.Links[i].DeclaredAt, v.Links[i].Reuses = l.State(k.ID).At, l.State(k.ID).Reuses
		}
		links[k.ID] = &v.Links[i]
	}
	v.Forfeits = l.Forfeits()
	for _, a := range l.Accounts {
		v.Edges = append(v.Edges, s.viewAccount(a, links, holders))
	}
	for _, f := range l.Fences {
		if f.Name == wire.BeforeRefounding {
			v.Awaited = append(v.Awaited, f.Node)
		}
		if holders {
			viewFence(f, links)
		}
	}
	if holders && s.leader != nil {
		s.leader.viewDetours(links)
	}
	n := len(l.Links) - len(l.Limits())
	v.Links, v.Limits = v.Links[:n:n], v.Links[n:]
	return v
}

func (l *leader) viewDetours(links map[unit.LinkID]*view.Link) {
	for _, s := range l.roster {
		show := func(sums unclassed, as view.Holder) {
			for id, kbps := range sums.byEdge[s.node] {
				if as.Quota = kbps; links[id] != nil {
					links[id].Detours = append(links[id].Detours, as)
				}
			}
		}
		show(l.detours.copied, view.Holder{Node: s.node, Silent: true})
		show(l.detours.fenced, view.Holder{Node: s.node, Fence: true})
	}
}

func viewFence(f *ledger.Fence, links map[unit.LinkID]*view.Link) {
	for _, t := range f.Totals {
		h := view.Holder{Node: f.Node, Quota: t.Quota(), Fence: true, Incarnation: f.Name, Horizon: f.Deadline.Horizon}
		viewBrief(&h, &f.Charge, t.Link)
		if h.Quota == wire.Unknown {
			h.Quota, h.Unowned = 0, true
		}
		if t.Quota() > 0 {
			links[t.Link].Holders = append(links[t.Link].Holders, h)
		}
	}
}

func viewBrief(h *view.Holder, c *ledger.Charge, link unit.LinkID) {
	if brief := h.Quota - c.Lasting(link); brief > 0 {
		h.Brief, h.Soon = brief, c.Soon.Horizon
	}
}

func (s *Steward) viewAccount(a *ledger.Account, links map[unit.LinkID]*view.Link, holders bool) view.Standing {
	v := view.Standing{Node: a.Node, Epoch: a.Epoch, Heard: a.Mark, Horizon: a.Deadline.Horizon, Soon: a.ShrinksAt(), Fenced: slices.ContainsFunc(s.committed.FencesOf(a.Node), func(f *ledger.Fence) bool { return f.Name != wire.BeforeRefounding && !f.Stray })}
	var talk *session
	if s.leader != nil {
		talk, v.Leased = s.leader.sessions[a.Node], s.leader.leased(a.Node)
	}
	if talk != nil {
		v.Silent, v.Condition = !talk.inTouch, talk.condition
		if s.site.Plan.Allows(plan.MendedFeatures) {
			v.Settled = talk.count.Settled()
		}
		if talk.heardAt != 0 {
			v.SilentFor = s.site.Clock.Mono().Sub(talk.heardAt)
		}
	}
	v.Closed = s.committed.OfferOf(a.Node) != nil
	for _, t := range a.Totals {
		h, k := view.Holder{Node: a.Node, Quota: t.Quota(), Silent: v.Silent, Horizon: v.Horizon}, links[t.Link]
		if !plan.IsLimit(t.Link) {
			v.Quota += h.Quota
		}
		if v.Silent {
			k.Silent += h.Quota
		} else if talk != nil && s.leader.allocations[t.Link] != nil && s.leader.allocations[t.Link].holders[a.Node] != nil {
			h.Reserved = min(s.leader.allocations[t.Link].holders[a.Node].used, h.Quota)
			k.Reserved += h.Reserved
		}
		if holders && h.Quota > 0 {
			viewBrief(&h, &a.Charge, t.Link)
			k.Holders = append(k.Holders, h)
		}
	}
	return v
}

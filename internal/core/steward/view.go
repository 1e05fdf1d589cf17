package steward

import (
	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// View describes the committed ledger, with what a leader has heard beside it.
func (s *Steward) View(holders bool) view.Steward {
	l := s.committed
	v := view.Steward{
		Steward: s.group.ID(), Generation: s.group.Generation(), Leading: s.Leading(), Applied: l.Applied,
		Plan: l.Plan.Version, Stopwatch: l.Stopwatch, Links: make([]view.Link, len(l.Links)),
	}
	if l.Ordered != nil {
		v.Ordered = l.Ordered.Rank()
	}
	links := make(map[unit.LinkID]*view.Link, len(l.Links))
	for i, k := range l.Links {
		v.Links[i] = view.Link{Link: k.ID, Capacity: k.Capacity, Quota: k.Quota, Fenced: k.Fenced + k.Unowned, Pool: k.Pool(), Down: l.State(k.ID).DownIn(s.site.Plan)}
		links[k.ID] = &v.Links[i]
		if holders && len(k.Awaited) > 0 {
			v.Links[i].Holders = []view.Holder{{Quota: k.Unowned, Fence: true, Unowned: true, Horizon: l.Unowned.Horizon}}
		}
	}
	v.Awaited = l.Awaited()
	for _, a := range l.Accounts {
		v.Edges = append(v.Edges, s.viewAccount(a, links, holders))
	}
	for _, f := range l.Fences {
		for _, t := range f.Totals {
			if k := links[t.Link]; holders {
				k.Holders = append(k.Holders, view.Holder{Node: f.Node, Quota: t.Quota(), Fence: true, Horizon: f.Deadline.Horizon})
			}
		}
	}
	n := len(l.Links) - len(l.Limits) // The ids of limits are the highest.
	v.Links, v.Limits = v.Links[:n:n], v.Links[n:]
	return v
}

func (s *Steward) viewAccount(a *ledger.Account, links map[unit.LinkID]*view.Link, holders bool) view.Standing {
	v := view.Standing{Node: a.Node, Epoch: a.Epoch, Heard: a.Mark, Horizon: a.Deadline.Horizon, Fenced: s.committed.HasFence(a.Node)}
	var talk *session
	if s.leader != nil {
		talk = s.leader.sessions[a.Node]
	}
	if talk != nil {
		v.Silent, v.Condition = !talk.inTouch, talk.condition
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
			k.Holders = append(k.Holders, h)
		}
	}
	return v
}

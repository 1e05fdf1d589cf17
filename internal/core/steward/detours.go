package steward

import (
	"maps"
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// This file keeps room for the traffic of edges that have not heard of a reroute. The plan says how much that can be.
// A leader withholds it until it has itself heard that the edge follows that plan, so a new leader errs on the safe side.

// detours is what a leader withholds.
type detours struct {
	byEdge   map[unit.NodeID]map[unit.LinkID]unit.Kbps
	byLink   map[unit.LinkID]unit.Kbps // The sum over the edges.
	reported []*session                // These have reported since the last deal, and may have said that they follow the plan.
}

func newDetours() detours {
	return detours{byEdge: map[unit.NodeID]map[unit.LinkID]unit.Kbps{}, byLink: map[unit.LinkID]unit.Kbps{}}
}

func (d *detours) noteReport(s *session) {
	if len(d.byEdge[s.node]) > 0 && !slices.Contains(d.reported, s) {
		d.reported = append(d.reported, s)
	}
}

// reviewReported comes before a deal, so that an edge's own detour does not stand in the way of its moves.
func (l *leader) reviewReported() {
	for _, s := range l.detours.reported {
		l.reviewDetours(s)
	}
	l.detours.reported = l.detours.reported[:0]
}

// eachDetour brings what is withheld up to a new plan.
func (a *adoption) eachDetour() work.Job {
	return work.InOrder(
		work.Each(a.plan.Detours, func(d plan.Detour) { a.weighDetours(d.Node) }),
		work.Each(a.roster, a.reviewDetours),
	)
}

// reviewDetours lets go of what is no longer needed for an edge.
func (l *leader) reviewDetours(s *session) {
	if len(l.detours.byEdge[s.node]) > 0 {
		l.weighDetours(s.node)
	}
}

func (l *leader) weighDetours(node unit.NodeID) {
	var follows plan.Rank
	if s := l.sessions[node]; s != nil {
		follows = s.condition.Plan
	}
	for _, d := range l.plan.DetoursOf(node) {
		l.site.Pacer.Spend(work.Glance)
		if d.Since.After(follows) {
			l.site.Pacer.Spend(work.Cost(len(d.Paths)) * 4 * work.Lookup)
		}
	}
	kept := l.plan.Uncounted(node, follows)
	maps.DeleteFunc(kept, func(link unit.LinkID, _ unit.Kbps) bool { return l.plan.Links[link].Steward != l.name.Steward })
	if len(kept) > 0 || l.sessions[node] != nil {
		l.withhold(l.session(node), kept)
	}
}

func (l *leader) withhold(s *session, kept map[unit.LinkID]unit.Kbps) {
	before := l.detours.byEdge[s.node]
	if maps.Equal(kept, before) {
		return
	}
	links := slices.AppendSeq(slices.Collect(maps.Keys(kept)), maps.Keys(before))
	slices.Sort(links)
	for _, link := range slices.Compact(links) {
		if l.detours.byLink[link] += kept[link] - before[link]; l.detours.byLink[link] == 0 {
			delete(l.detours.byLink, link)
		}
		l.redealIfKnown(link)
	}
	l.site.Pacer.Spend(work.Cost(len(l.ahead.Limits())) * work.Glance)
	for _, limit := range l.ahead.Limits() {
		if kept[limit.Of] != before[limit.Of] {
			l.redealIfKnown(limit.ID)
		}
	}
	if l.detours.byEdge[s.node] = kept; len(kept) == 0 {
		delete(l.detours.byEdge, s.node)
	}
}

func (l *leader) redealIfKnown(id unit.LinkID) {
	if t := l.allocations[id]; t != nil {
		l.redeal(t)
	}
}

// on is what is withheld of a link or of one of its limits. Nobody knows the classes of that traffic, so it counts against them all.
func (d *detours) on(link *ledger.Link) unit.Kbps { return d.byLink[link.Of] }

// frozen is what is dealt to nobody of a link: its fences, and the room for detours.
func (l *leader) frozen(link *ledger.Link) unit.Kbps {
	return link.Frozen() + min(l.detours.on(link), max(link.Capacity-link.Frozen(), 0))
}

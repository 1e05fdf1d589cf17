package placement

import (
	"cmp"
	"fmt"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Deal says which stewards are to deal a link, each to an equal block of its edges. The id after the plan's last stands for a new steward.
type Deal struct {
	Link     unit.LinkID
	Stewards []unit.StewardID
}

// Redeal returns the plan in which some links are dealt by other stewards.
func (s Survey) Redeal(old *plan.Plan, now unit.Time, deals ...Deal) (*plan.Plan, error) {
	if err := old.Require(plan.FrontDoorFeatures, "moving links"); err != nil {
		return nil, err
	}
	d := newDraft(old)
	d.survey = s
	for _, deal := range deals {
		if slices.Contains(deal.Stewards, unit.StewardID(len(d.next.Stewards))) {
			d.addSteward("")
		}
		d.deal(deal)
	}
	d.seatStewards()
	d.foundStewards(now)
	return d.next, nil
}

// deal keeps each region's edges together, since they share their other stewards too, and so their connections.
func (d *draft) deal(deal Deal) {
	link := &d.next.Links[deal.Link]
	edges := slices.SortedStableFunc(slices.Values(link.Sharers), func(a, b unit.NodeID) int {
		return cmp.Compare(d.next.Nodes[a].Region, d.next.Nodes[b].Region)
	})
	blocks := map[unit.StewardID][]unit.NodeID{}
	for i, id := range deal.Stewards {
		blocks[id] = slices.Sorted(slices.Values(edges[i*len(edges)/len(deal.Stewards) : (i+1)*len(edges)/len(deal.Stewards)]))
		if !link.KeptBy(id) {
			link.Blocks = append(slices.Clip(link.Blocks), plan.Block{Steward: id})
		}
	}
	d.setBlocks(link, func(b plan.Block) []unit.NodeID { return blocks[b.Steward] })
}

// trimBlocks takes the edges out of a link's blocks that no longer share it. The root deals to any new ones.
func (d *draft) trimBlocks(link *plan.Link) {
	d.setBlocks(link, func(b plan.Block) []unit.NodeID {
		return keep(b.Sharers, func(id unit.NodeID) bool { return among(link.Sharers, id) })
	})
}

func (d *draft) setBlocks(link *plan.Link, sharers func(plan.Block) []unit.NodeID) {
	link.Blocks = slices.Clone(link.Blocks)
	for i, was := range link.Blocks {
		b := &link.Blocks[i]
		b.Sharers = sharers(was)
		b.Former = keep(slices.Sorted(slices.Values(slices.Concat(was.Sharers, was.Former))), func(id unit.NodeID) bool {
			return !among(b.Sharers, id) && (among(link.Sharers, id) || among(link.Former, id))
		})
	}
}

func among(sorted []unit.NodeID, id unit.NodeID) bool {
	_, found := slices.BinarySearch(sorted, id)
	return found
}

// Dealers lists the stewards that deal a link to any edge, with the root first if it is one of them.
func Dealers(link *plan.Link) (dealers []unit.StewardID) {
	left := len(link.Sharers)
	for _, b := range link.Blocks {
		if left -= len(b.Sharers); len(b.Sharers) > 0 {
			dealers = append(dealers, b.Steward)
		}
	}
	if left > 0 || dealers == nil {
		dealers = slices.Insert(dealers, 0, link.Steward)
	}
	return dealers
}

// dealers describes a link that has moved or been split.
func (d *Diff) dealers(next *plan.Plan, was, is plan.Link) {
	names := func(l *plan.Link) string {
		return joined(Dealers(l), func(id unit.StewardID) string { return next.Stewards[id].Name })
	}
	if len(is.Blocks) > 0 && sameLink(was, is) && names(&was) != names(&is) {
		d.add(Alter, "link", is.Name, fmt.Sprintf("dealt by %s -> %s", names(&was), names(&is)))
	}
}

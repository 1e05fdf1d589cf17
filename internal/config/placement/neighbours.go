package placement

import (
	"cmp"
	"slices"
	"strings"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Backups is how many other nodes keep a copy of each edge's log, in a cluster that has as many.
const Backups = 2

const (
	peers = 4
	// mostChosen is how many nodes may pick one node for the sake of its region. Without it a region
	// of one would keep a backup for the whole rest of the cluster.
	mostChosen = 6
)

// assignNeighbours replaces backups and peers that are leaving, and gives new nodes theirs. Backups are
// in other regions, so that they witness a region whose disks are all put back together. Half of the
// peers are in the node's own region, so that it still knows the time when that region is cut off.
func (d *draft) assignNeighbours() {
	nodes, active := d.next.Nodes, activeNodes(d.next)
	isActive := func(id unit.NodeID) bool { return nodes[id].State == plan.Active }
	for id := range nodes {
		nodes[id].Backups = keep(nodes[id].Backups, func(b unit.NodeID) bool { return isActive(b) && !nodes[id].StewardMachine })
	}
	d.dropIdleBackups(active)
	d.complete(active, backupsOf, 0, func(n *plan.Node) *[]unit.NodeID { return &n.Backups })
	d.moveBackupsOut(active)
	d.noteFormerBackups()

	// A ring through all nodes makes the peer graph connected. The other peers, being scattered,
	// make its diameter logarithmic.
	ring := slices.Clone(active)
	slices.SortStableFunc(ring, func(a, b unit.NodeID) int { return strings.Compare(nodes[a].Region, nodes[b].Region) })
	successor := map[unit.NodeID][]unit.NodeID{}
	for i, id := range ring {
		successor[id] = []unit.NodeID{ring[(i+1)%len(ring)]}
	}
	for i := range nodes {
		n, self := &nodes[i], unit.NodeID(i)
		var list []unit.NodeID
		for _, id := range slices.Concat(n.Backups, successor[self], d.next.Halves(self)[1:], n.Peers) {
			if isActive(id) && id != self && len(list) < peersOf(n) && !slices.Contains(list, id) {
				list = append(list, id)
			}
		}
		n.Peers = list
	}
	d.complete(active, peersOf, peers/2, func(n *plan.Node) *[]unit.NodeID { return &n.Peers })
}

// dropIdleBackups makes room for a backup that runs, where a running node has none and could have.
func (d *draft) dropIdleBackups(active []unit.NodeID) {
	running := keep(active, d.runs)
	for i := range d.next.Nodes {
		n, self := &d.next.Nodes[i], unit.NodeID(i)
		another := slices.ContainsFunc(running, func(id unit.NodeID) bool { return id != self })
		if another && d.runs(self) && len(n.Backups) == Backups && !slices.ContainsFunc(n.Backups, d.runs) {
			n.Backups = slices.Clip(n.Backups[:Backups-1])
		}
	}
}

// backupsOf is how many backups a node should have. A steward machine has no log to copy, and a standby's is its edge's.
func backupsOf(n *plan.Node) int { return Backups * one(n.IsEdge()) }

// peersOf is how many peers are chosen for a node. A standby is given its edge's.
func peersOf(n *plan.Node) int { return peers * one(!n.IsStandby()) }

// neighbourKind is all that matters of a node to one that does not know it yet.
type neighbourKind struct {
	region, chosen int
	runs, silent   bool
	hasChosen      bool // It cannot choose back the node that chooses it.
}

// regionNumbers gives each node a number for its region, which is quicker to compare.
func (d *draft) regionNumbers() []int {
	region, numbers := make([]int, len(d.next.Nodes)), map[string]int{}
	for id, n := range d.next.Nodes {
		region[id] = cmp.Or(numbers[n.Region], len(numbers)+1)
		numbers[n.Region] = region[id]
	}
	return region
}

// moveBackupsOut replaces backups in a node's own region, which it was given when there was no other. The node
// keeps one that runs. The second then moves at a later change.
func (d *draft) moveBackupsOut(active []unit.NodeID) {
	nodes := d.next.Nodes
	chosen := make([]int, len(nodes))
	for _, n := range nodes {
		for _, id := range n.Backups {
			chosen[id]++
		}
	}
	region := d.regionNumbers()
	candidates := newCrowd(active, func(id unit.NodeID) neighbourKind {
		return neighbourKind{region: region[id], chosen: chosen[id], runs: d.runs(id), silent: d.isSilent(id)}
	})
	for _, self := range active {
		n := &nodes[self]
		// A silent backup goes first, or the one that runs could not go at all.
		for _, old := range slices.SortedStableFunc(slices.Values(n.Backups), func(a, b unit.NodeID) int { return one(d.runs(a)) - one(d.runs(b)) }) {
			if nodes[old].Region != n.Region {
				continue
			}
			rest := keep(n.Backups, func(id unit.NodeID) bool { return id != old })
			served := slices.ContainsFunc(rest, d.runs)
			fits := func(id unit.NodeID) bool {
				return region[id] != region[self] && chosen[id] < mostChosen && (d.runs(id) || served && !d.isSilent(id))
			}
			id, found := candidates.cheapest(rest, func(id unit.NodeID) cost {
				repeated := slices.ContainsFunc(rest, func(other unit.NodeID) bool { return region[other] == region[id] })
				return cost{ties: ties{one(!fits(id)), one(!d.runs(id)), one(repeated), chosen[id]}}
			}, func(id unit.NodeID) int { return mix(self, id) })
			if found && fits(id) {
				n.Backups = slices.Concat(rest, []unit.NodeID{id})
				chosen[old]--
				chosen[id]++
				candidates.update(old)
				candidates.update(id)
			}
		}
	}
}

// hasBackupOutside reports whether a node's log would outlive its region.
func hasBackupOutside(p *plan.Plan, n plan.Node) bool {
	return slices.ContainsFunc(n.Backups, func(id unit.NodeID) bool { return p.Nodes[id].Region != n.Region })
}

// complete fills a list of every node that is not retired, with so many from its own region and the
// rest from as many others as it can. It takes the nodes that are on the fewest such lists.
func (d *draft) complete(active []unit.NodeID, size func(*plan.Node) int, fromOwnRegion int, listOf func(*plan.Node) *[]unit.NodeID) {
	nodes := d.next.Nodes
	region := d.regionNumbers()
	choosers := make([][]unit.NodeID, len(nodes))
	for id := range nodes {
		for _, other := range *listOf(&nodes[id]) {
			choosers[other] = append(choosers[other], unit.NodeID(id))
		}
	}
	// Two nodes that choose each other share one connection. That leaves an edge room for the steward machines'.
	mutual := d.next.HasStewardMachines()
	for length := range max(Backups, peers) {
		hasChosen := func(id unit.NodeID) bool { return len(*listOf(&nodes[id])) > length || size(&nodes[id]) == 0 }
		candidates := newCrowd(active, func(id unit.NodeID) neighbourKind {
			return neighbourKind{region[id], len(choosers[id]), d.runs(id), d.isSilent(id), mutual && hasChosen(id)}
		})
		for i := range nodes {
			list, self := listOf(&nodes[i]), unit.NodeID(i)
			if nodes[i].State == plan.Retired || len(*list) > length || length >= size(&nodes[i]) {
				continue
			}
			inside := len(keep(*list, func(id unit.NodeID) bool { return region[id] == region[self] }))
			wantInside := inside < fromOwnRegion
			unserved := !slices.ContainsFunc(*list, d.runs)
			var known []unit.NodeID // These have chosen this node, and so cost it less than the rest of their kinds.
			if mutual {
				known = keep(choosers[self], func(id unit.NodeID) bool { return nodes[id].State == plan.Active })
			}
			id, found := pickNeighbour(candidates, self, *list, known, func(id unit.NodeID) cost {
				misplaced := (region[id] == region[self]) != wantInside
				repeated := slices.ContainsFunc(*list, func(other unit.NodeID) bool { return region[other] == region[id] })
				stranger, chosen := mutual && !slices.Contains(known, id), len(choosers[id])
				// Nodes that do not run may have taken every place on those that do. One that runs then takes a further place.
				exposed := unserved && d.runs(self) && !d.runs(id)
				return cost{ties: ties{2*one(exposed) + one(chosen >= mostChosen), one(d.isSilent(id)), one(unserved && !d.runs(id)),
					one(misplaced), one(repeated), one(stranger), one(stranger && hasChosen(id)), chosen}}
			})
			if found {
				*list, choosers[id] = append(*list, id), append(choosers[id], self)
				candidates.update(self)
				candidates.update(id)
			}
		}
	}
}

// pickNeighbour weighs the known nodes one by one, against the best of all the others.
func pickNeighbour(candidates *crowd[neighbourKind], self unit.NodeID, has, known []unit.NodeID, costOf func(unit.NodeID) cost) (unit.NodeID, bool) {
	taken, finalists := append([]unit.NodeID{self}, has...), slices.Clone(known)
	lotOf := func(id unit.NodeID) int { return mix(self, id) }
	if id, found := candidates.cheapest(slices.Concat(taken, known), costOf, lotOf); found {
		finalists = append(finalists, id)
	}
	slices.SortFunc(finalists, func(a, b unit.NodeID) int { return cmp.Or(cmp.Compare(lotOf(a), lotOf(b)), cmp.Compare(a, b)) })
	return cheapest(finalists, taken, costOf)
}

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
		for _, id := range slices.Concat(n.Backups, successor[self], n.Peers) {
			if isActive(id) && id != self && len(list) < peers && !slices.Contains(list, id) {
				list = append(list, id)
			}
		}
		n.Peers = list
	}
	d.complete(active, func(*plan.Node) int { return peers }, peers/2, func(n *plan.Node) *[]unit.NodeID { return &n.Peers })
}

// backupsOf is how many backups a node should have. A steward machine has no log to copy.
func backupsOf(n *plan.Node) int {
	if n.StewardMachine {
		return 0
	}
	return Backups
}

// moveBackupsOut replaces backups in a node's own region, which it was given when there was no other. A former backup
// gets no new records, so the node keeps one that runs. The second then moves at a later change.
func (d *draft) moveBackupsOut(active []unit.NodeID) {
	nodes := d.next.Nodes
	chosen := make([]int, len(nodes))
	for _, n := range nodes {
		for _, id := range n.Backups {
			chosen[id]++
		}
	}
	for _, self := range active {
		n := &nodes[self]
		// A silent backup goes first, or the one that runs could not go at all.
		for _, old := range slices.SortedStableFunc(slices.Values(n.Backups), func(a, b unit.NodeID) int { return one(d.runs(a)) - one(d.runs(b)) }) {
			if nodes[old].Region != n.Region {
				continue
			}
			rest := keep(n.Backups, func(id unit.NodeID) bool { return id != old })
			served := slices.ContainsFunc(rest, d.runs)
			fit := keep(active, func(id unit.NodeID) bool {
				return nodes[id].Region != n.Region && chosen[id] < mostChosen && (d.runs(id) || served && !d.isSilent(id))
			})
			id, found := cheapest(fit, rest, func(id unit.NodeID) cost {
				repeated := slices.ContainsFunc(rest, func(other unit.NodeID) bool { return nodes[other].Region == nodes[id].Region })
				return cost{ties: ties{one(!d.runs(id)), one(repeated), chosen[id], mix(self, id)}}
			})
			if found {
				n.Backups = slices.Concat(rest, []unit.NodeID{id})
				chosen[old]--
				chosen[id]++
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
	chosen := make([]int, len(nodes))
	region := make([]int, len(nodes))
	numbers := map[string]int{}
	for id := range nodes {
		for _, other := range *listOf(&nodes[id]) {
			chosen[other]++
		}
		region[id] = cmp.Or(numbers[nodes[id].Region], len(numbers)+1)
		numbers[nodes[id].Region] = region[id]
	}
	// Two nodes that choose each other share one connection. That leaves an edge room for the steward machines'.
	mutual := d.next.HasStewardMachines()
	for length := range max(Backups, peers) {
		for i := range nodes {
			list, self := listOf(&nodes[i]), unit.NodeID(i)
			if nodes[i].State == plan.Retired || len(*list) > length || length >= size(&nodes[i]) {
				continue
			}
			inside := len(keep(*list, func(id unit.NodeID) bool { return region[id] == region[self] }))
			wantInside := inside < fromOwnRegion
			unserved := !slices.ContainsFunc(*list, d.runs)
			id, found := cheapest(active, append([]unit.NodeID{self}, *list...), func(id unit.NodeID) cost {
				misplaced := (region[id] == region[self]) != wantInside
				repeated := slices.ContainsFunc(*list, func(other unit.NodeID) bool { return region[other] == region[id] })
				stranger := mutual && !slices.Contains(*listOf(&nodes[id]), self)
				cannotReturn := stranger && (len(*listOf(&nodes[id])) > length || size(&nodes[id]) == 0)
				return cost{ties: ties{one(chosen[id] >= mostChosen), one(d.isSilent(id)), one(unserved && !d.runs(id)),
					one(misplaced), one(repeated), one(stranger), one(cannotReturn), chosen[id], mix(self, id)}}
			})
			if found {
				*list = append(*list, id)
				chosen[id]++
			}
		}
	}
}

package placement

import (
	"fmt"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// followStandbys pairs each edge with the standby that the topology gives it. Every node has its id by now.
func (d *draft) followStandbys(t *topology.Topology, ids map[string]unit.NodeID) error {
	standsBy := map[unit.NodeID]bool{}
	for _, e := range t.Edges {
		if e.Standby == nil {
			continue
		}
		if err := d.next.Require(plan.GrowthFeatures, "a standby"); err != nil {
			return err
		}
		edge, standby := ids[e.ID], ids[e.Standby.ID]
		switch former, has := d.old.Partner(edge); {
		case int(standby) < len(d.old.Nodes) && d.old.EdgeOf(standby) != edge:
			return fmt.Errorf("%s cannot become the standby of %s; give that standby another id, or retire %s first", d.described(standby), e.ID, e.Standby.ID)
		case has && former != standby:
			return fmt.Errorf("%s still has the standby %s, and can have only one; apply the topology with neither, run 'headroom retire %[2]s', and then add %s. "+
				"To replace only the machine, keep the id and change the addresses", e.ID, d.old.Nodes[former].Name, e.Standby.ID)
		}
		d.next.Nodes[edge].Standby, d.next.Nodes[standby].StandbyOf, standsBy[standby] = &standby, &edge, true
	}
	for i, n := range d.next.Nodes {
		if id := unit.NodeID(i); n.IsStandby() && n.State == plan.Active && !standsBy[id] {
			return fmt.Errorf("%s cannot become a node of its own; give the new one another id, or retire %s first", d.described(id), n.Name)
		}
	}
	return nil
}

func (d *draft) described(id unit.NodeID) string {
	n := &d.old.Nodes[id]
	if n.IsStandby() {
		return fmt.Sprintf("%s's standby %s", d.old.Nodes[*n.StandbyOf].Name, n.Name)
	}
	return n.Kind() + " " + n.Name
}

// sharePeers gives each standby its edge's peers, with the edge in its own place.
func (d *draft) sharePeers() {
	for _, id := range d.next.Unretired() {
		if edge := d.next.EdgeOf(id); edge != id {
			others := keep(d.next.Nodes[edge].Peers, func(peer unit.NodeID) bool { return peer != id })
			d.next.Nodes[id].Peers = append([]unit.NodeID{edge}, others[:min(len(others), peers-1)]...)
		}
	}
}

// standbyEntry is an edge's standby as a topology has it, or nil.
func standbyEntry(p *plan.Plan, edge unit.NodeID) *topology.Edge {
	if !p.WantsPair(edge) {
		return nil
	}
	n := &p.Nodes[*p.Nodes[edge].Standby]
	return &topology.Edge{ID: n.Name, Peer: n.PeerAddr, API: n.APIAddr}
}

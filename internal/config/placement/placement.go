// Package placement makes a cluster's plan from a topology, and the plan's later versions.
// It decides which steward keeps each link, which nodes found each steward, and who backs up
// and watches whom. The same inputs always give the same plan, and no plan passed in is modified.
package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"headroom/internal/config/topology"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Found returns the first plan of a new cluster, with nodes and links numbered in file order.
func Found(t *topology.Topology, cluster string) *plan.Plan {
	d := newDraft(&plan.Plan{Cluster: cluster, Features: plan.SupportedFeatures})
	if err := d.follow(t); err != nil {
		panic(err) // Only a rename can fail, and a new cluster has nothing to rename.
	}
	d.next.MachinesOnly = true
	d.place(plan.FirstFounding)
	if err := d.reroute(); err != nil {
		panic(err) // The topology is what routing made of that very inventory.
	}
	return d.next
}

// Change is Survey.Change for a cluster whose every node runs.
func Change(old *plan.Plan, t *topology.Topology, now unit.Time, drained ...unit.LinkID) (*plan.Plan, Diff, error) {
	return Survey{Drained: drained}.Change(old, t, now)
}

// Change returns the plan that follows old when the topology becomes t, and what differs.
// If nothing does, it returns old itself. An edge to which t gives no address keeps the one it has.
func (s Survey) Change(old *plan.Plan, t *topology.Topology, now unit.Time) (*plan.Plan, Diff, error) {
	d := newDraft(old)
	d.survey = s
	if err := d.follow(t); err != nil {
		return nil, nil, err
	}
	d.forget(s.Drained)
	if stay := activeNodes(d.next); int(stay[0]) >= len(old.Nodes) {
		return nil, nil, errors.New("no present edge is in the new topology; add the new edges first, and remove the old ones once those run")
	}
	if err := cmp.Or(d.checkTenants(t), d.checkAddresses()); err != nil {
		return nil, nil, err
	}
	d.place(now)
	if err := d.reroute(); err != nil {
		return nil, nil, err
	}
	diff := Compare(old, d.next)
	if len(diff) == 0 || t.Inventory == nil && diff.onlyForgetsInventory() {
		return old, nil, nil
	}
	if err := d.checkInventory(); err != nil {
		return nil, nil, err
	}
	return d.next, diff, nil
}

// maxPlanBytes leaves room in a message for what surrounds a plan.
const maxPlanBytes = wire.MaxBytes - 2<<20

// CheckSize refuses a plan that nodes could not send each other.
func CheckSize(p *plan.Plan) error {
	switch size := len(codec.Marshal(p)); {
	case len(p.Links) > plan.MaxListed:
		return fmt.Errorf("with the removed links that are still draining, the cluster would have %d links, and the limit is %d; add the new ones once those have drained", len(p.Links), plan.MaxListed)
	case len(p.Limits) > plan.MaxListed:
		return fmt.Errorf("the classes put %d limits on links, and there can be at most %d", len(p.Limits), plan.MaxListed)
	case size > maxPlanBytes:
		return fmt.Errorf("the topology takes %d MiB as edges store it, and the limit is %d MiB; it needs fewer paths or labels, or shorter names", size>>20, maxPlanBytes>>20)
	}
	return nil
}

// Drain returns the plan that Change gives when an edge is taken out of the topology.
// If the edge is already leaving, it returns old itself.
func (s Survey) Drain(old *plan.Plan, node unit.NodeID, now unit.Time) (*plan.Plan, error) {
	n := old.Nodes[node]
	if n.State != plan.Active {
		return old, nil
	}
	t := Topology(old)
	named := func(e topology.Edge) bool { return e.ID == n.Name }
	t.Edges, t.Stewards = slices.DeleteFunc(t.Edges, named), slices.DeleteFunc(t.Stewards, named)
	for i := range t.Edges {
		if e := &t.Edges[i]; e.Standby != nil && named(*e.Standby) {
			e.Standby = nil
		}
	}
	if len(t.Edges) == 0 {
		return nil, fmt.Errorf("%s is the cluster's last edge", n.Name)
	}
	next, _, err := s.Change(old, t, now)
	return next, err
}

// Retire returns the plan in which a draining edge has left for good. The caller must first see
// that it holds no quota and no replica. If the edge is already retired, Retire returns old itself.
func Retire(old *plan.Plan, node unit.NodeID, unawaitedExports ...string) (*plan.Plan, error) {
	switch n := old.Nodes[node]; {
	case n.State == plan.Retired:
		return old, nil
	case n.State == plan.Active:
		return nil, fmt.Errorf("%s must be drained before it is retired", n.Name)
	case n.Standby != nil:
		return nil, fmt.Errorf("%s can be retired only after its standby %s", n.Name, old.Nodes[*n.Standby].Name)
	}
	next := newDraft(old).next
	n := &next.Nodes[node]
	n.State, n.Backups, n.FormerBackups, n.Peers, n.Forfeits = plan.Retired, nil, nil, nil, nil
	next.Nodes[next.EdgeOf(node)].Standby = nil
	if n.IsEdge() {
		n.Unawaited, n.AwaitedOthers = unawaitedExports, true
	}
	for i := range next.Links {
		next.Links[i].Former = keep(next.Links[i].Former, func(id unit.NodeID) bool { return id != node })
	}
	return next, nil
}

// Carry returns what a refounding goes on from, if the nodes in reach have old and only the cluster's folder has the newer plan.
// Those nodes may have been put back and have admitted under old's limits until now, whatever date newer has for those to lapse.
func Carry(old, newer *plan.Plan) *plan.Plan {
	from := *newer
	from.Version = max(newer.Version, old.Version+1) // Its history may have begun from an older version.
	if newer.ReachEnds != old.ReachEnds || newer.ReachEnds == 0 {
		from.Reach, from.ReachEnds = max(newer.Reach, old.Reach, old.MaxTTL+old.Lease), 0
	}
	return &from
}

// DroppedShares lists, by edge, the links on which old lets it hold quota and newer knows of nothing that it could hold,
// because the edge has been retired or the link forgotten. Newer must follow old.
func DroppedShares(old, newer *plan.Plan) map[unit.NodeID][]unit.LinkID {
	dropped := map[unit.NodeID][]unit.LinkID{}
	for id, was := range old.Links {
		is := &newer.Links[id]
		holders := is.Holders()
		for _, edge := range was.Holders() {
			if old.Nodes[edge].State != plan.Retired && (is.Reuses != was.Reuses || !slices.Contains(holders, edge)) {
				dropped[edge] = append(dropped[edge], unit.LinkID(id))
			}
		}
	}
	return dropped
}

// Refound returns the plan that starts a steward's next generation, on nodes other than the dead ones.
func Refound(old *plan.Plan, steward unit.StewardID, dead []unit.NodeID, now unit.Time) (*plan.Plan, error) {
	return refound(old, steward, dead, now, nil)
}

// RefoundCarrying refounds the Arbiter from what Carry gives. The nodes in reach believe only old's machines, so if the newer
// plan is draining all of those, they host it until their successors have joined.
func RefoundCarrying(old, newer *plan.Plan, dead []unit.NodeID, now unit.Time) (*plan.Plan, error) {
	leaving := keep(old.Hosts(), func(id unit.NodeID) bool {
		return int(id) < len(newer.Nodes) && newer.Nodes[id].StewardMachine && newer.Nodes[id].State == plan.Draining
	})
	return refound(Carry(old, newer), plan.Arbiter, dead, now, leaving)
}

func refound(old *plan.Plan, steward unit.StewardID, dead []unit.NodeID, now unit.Time, spareMachines []unit.NodeID) (*plan.Plan, error) {
	next := newDraft(old).next
	s := &next.Stewards[steward]
	s.Founders = nil // so that they do not count as load
	runs := func(id unit.NodeID) bool { return !slices.Contains(dead, id) }
	alive := keep(next.Hosts(), runs)
	if len(alive) == 0 && next.MachinesOnly {
		alive = keep(spareMachines, runs)
	}
	if len(alive) == 0 && next.MachinesOnly {
		return nil, errors.New("no steward machine answers; start one, from a folder that 'headroom cert issue' makes if its disk is lost")
	}
	if len(alive) == 0 { // The edges then host it until a steward machine has joined.
		alive = keep(activeNodes(next), runs)
	}
	if len(alive) == 0 {
		return nil, errors.New("no node is left to found the steward on; start one that is not draining, from a folder that 'headroom cert issue' makes if its disk is lost")
	}
	s.Founders = newHosts(next, alive).founders(s)
	s.Absent = slices.DeleteFunc(next.Unretired(), runs)
	s.FoundedAt = max(now, s.FoundedAt+1)
	// A count would repeat one that lost or put-back disks have taken with them, and an old copy of that history could outrank this one.
	s.Generation = max(s.Generation+1, unit.Generation(s.FoundedAt.Std().Unix()))
	return next, nil
}

// Topology returns the network that a plan describes, without what has been removed from it.
func Topology(p *plan.Plan) *topology.Topology {
	t := &topology.Topology{MaxTTL: p.MaxTTL, Lease: p.Lease, ShortTTL: p.ShortTTL, Wait: p.Wait, CopySize: p.CopyBytes, Classes: p.Classes, Tenants: p.Tenants, OwnerLimit: p.OwnerLimit, Trial: p.Trial, Inventory: p.Inventory}
	indexes := make([]unit.LinkID, len(p.Links))
	for id, l := range p.Links {
		if l.Capacity > 0 {
			indexes[id] = unit.LinkID(len(t.Links))
			t.Links = append(t.Links, topology.Link{ID: l.Name, Capacity: l.Capacity, UpTo: l.UpTo, Labels: l.Labels})
		}
	}
	for _, id := range activeNodes(p) {
		n := p.Nodes[id]
		e := topology.Edge{
			ID: n.Name, Region: n.Region, Peer: n.PeerAddr, API: n.APIAddr,
			TrustDisk: n.TrustDisk, TrustRTC: stated(n.TrustRTC), TrustSync: stated(n.TrustSync), Steward: n.Steward, Labels: n.Labels, Subscribers: n.Subscribers,
			Standby: standbyEntry(p, id),
		}
		for _, path := range n.Paths {
			e.Paths = append(e.Paths, topology.Path{Name: path.Name, Links: renumber(path.Links, indexes), Protect: renumber(path.Protect, indexes)})
		}
		if n.StewardMachine {
			t.Stewards = append(t.Stewards, e)
		} else {
			t.Edges = append(t.Edges, e)
		}
	}
	t.TrustDisk = takeShared(t, func(e *topology.Edge) *plan.Trust { return &e.TrustDisk })
	t.TrustRTC = takeShared(t, func(e *topology.Edge) *plan.Trust { return &e.TrustRTC })
	t.TrustSync = takeShared(t, func(e *topology.Edge) *plan.Trust { return &e.TrustSync })
	return t
}

// takeShared takes a setting off the nodes if all have the same. It is then written once, so that edges added to the file get it too.
func takeShared(t *topology.Topology, of func(*topology.Edge) *plan.Trust) plan.Trust {
	shared := *of(&t.Edges[0])
	if slices.ContainsFunc(t.Nodes(), func(e topology.Edge) bool { return *of(&e) != shared }) {
		return plan.TrustUnset
	}
	for i := range len(t.Edges) + len(t.Stewards) {
		*of(t.Node(unit.NodeID(i))) = plan.TrustUnset
	}
	return shared
}

// stated is a node's trust_rtc or trust_sync as a file would have it.
func stated(trusted bool) plan.Trust {
	if trusted {
		return plan.TrustAlways
	}
	return plan.TrustUnset
}

// NodeNamed finds a node. Retired nodes' names may be used again, so it returns the latest.
func NodeNamed(p *plan.Plan, name string) (unit.NodeID, bool) {
	for id, n := range slices.Backward(p.Nodes) {
		if n.Name == name {
			return unit.NodeID(id), true
		}
	}
	return 0, false
}

// activeNodes leaves out the standbys, which keep nothing for any node but their own edge.
func activeNodes(p *plan.Plan) []unit.NodeID {
	var ids []unit.NodeID
	for id, n := range p.Nodes {
		if n.State == plan.Active && !n.IsStandby() {
			ids = append(ids, unit.NodeID(id))
		}
	}
	return ids
}

func renumber(links, to []unit.LinkID) []unit.LinkID {
	out := slices.Clone(links)
	for i, l := range links {
		out[i] = to[l]
	}
	return out
}

// keep filters into a new slice, since the old one may belong to a shared plan.
func keep(ids []unit.NodeID, wanted func(unit.NodeID) bool) []unit.NodeID {
	var out []unit.NodeID
	for _, id := range ids {
		if wanted(id) {
			out = append(out, id)
		}
	}
	return out
}

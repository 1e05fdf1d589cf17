package placement

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// draft is a plan's next version while it is made. Its nodes, links and stewards are copies, but
// the slices inside them are still old's: they are replaced, never written to.
type draft struct {
	old, next *plan.Plan
	survey    Survey
}

func newDraft(old *plan.Plan) *draft {
	next := *old
	next.Version++
	next.Author, next.History = "", old.History.Last(plan.MostDeeds-1)
	next.Reach = max(old.Reach, old.MaxTTL+old.Lease)
	next.Nodes = slices.Clone(old.Nodes)
	next.Links = slices.Clone(old.Links)
	next.Stewards = slices.Clone(old.Stewards)
	return &draft{old: old, next: &next}
}

// follow copies what the operator decides.
func (d *draft) follow(t *topology.Topology) error {
	d.next.MaxTTL, d.next.Lease, d.next.Wait, d.next.CopyBytes = t.MaxTTL, t.Lease, t.Wait, t.CopySize
	if t.MaxTTL+t.Lease != d.old.MaxTTL+d.old.Lease {
		d.next.ReachEnds = 0
	}
	if d.next.ShortTTL = t.ShortTTL; t.ShortTTL > 0 && !d.next.Allows(plan.GrowthFeatures) {
		return d.next.Require(plan.GrowthFeatures, "short_ttl")
	}
	if d.next.Trial = t.Trial; !t.Trial.IsZero() && !d.next.Allows(plan.GrowthFeatures) {
		return d.next.Require(plan.GrowthFeatures, "enforce: false")
	}
	d.next.Classes, d.next.Tenants, d.next.OwnerLimit = t.Classes, t.Tenants, t.OwnerLimit
	d.rememberTenants()
	d.next.Inventory = t.Inventory
	linkIDs, err := d.followLinks(t)
	if err != nil {
		return err
	}
	if err := d.followNodes(t, linkIDs); err != nil {
		return err
	}
	d.limitDrainingTrust()
	if was := d.old.LongestLease(); was > d.next.LongestLease() {
		d.next.EarlierLease = was
	}
	d.findSharers()
	return nil
}

// place decides the rest, for whatever lacks it.
func (d *draft) place(now unit.Time) {
	d.next.MachinesOnly = d.next.MachinesOnly && d.next.HasStewardMachines()
	d.assignStewards()
	d.reuseNumbers()
	d.next.AssignHomes()
	d.next.DeriveLimits(d.old)
	d.seatStewards()
	d.foundStewards(now)
	d.assignNeighbours()
	d.sharePeers()
}

func (d *draft) followNodes(t *topology.Topology, linkIDs []unit.LinkID) error {
	known := map[string]unit.NodeID{}
	for id := range d.next.Nodes {
		if n := &d.next.Nodes[id]; n.State != plan.Retired {
			known[n.Name] = unit.NodeID(id)
			n.State, n.Paths, n.Subscribers = plan.Draining, nil, nil
		}
	}
	for i, e := range t.Nodes() {
		machine := t.IsStewardMachine(i)
		id, ok := known[e.ID]
		if !ok {
			id = unit.NodeID(len(d.next.Nodes))
			known[e.ID] = id
			d.next.Nodes = append(d.next.Nodes, plan.Node{Name: e.ID, StewardMachine: machine})
		}
		n := &d.next.Nodes[id]
		if n.StewardMachine != machine && !n.IsStandby() && i < len(t.Edges)+len(t.Stewards) {
			return fmt.Errorf("%s %s cannot move between edges and stewards; give the new one another id, or retire the old one first", n.Kind(), n.Name)
		}
		if ok && d.old.Nodes[id].State == plan.Draining {
			n.Returns++
		}
		n.State, n.Region, n.Subscribers = plan.Active, e.Region, e.Subscribers
		moveNode(n, cmp.Or(e.Peer, n.PeerAddr), cmp.Or(e.API, n.APIAddr))
		n.TrustDisk, n.Steward, n.Labels = cmp.Or(e.TrustDisk, t.TrustDisk), e.Steward, e.Labels
		if n.TrustRTC = cmp.Or(e.TrustRTC, t.TrustRTC) == plan.TrustAlways; n.TrustRTC && !d.next.Allows(plan.GrowthFeatures) {
			return d.next.Require(plan.GrowthFeatures, "trust_rtc")
		}
		if n.TrustSync = cmp.Or(e.TrustSync, t.TrustSync) == plan.TrustAlways; n.TrustSync && !d.next.Allows(plan.GrowthFeatures) {
			return d.next.Require(plan.GrowthFeatures, "trust_sync")
		}
		for _, p := range e.Paths {
			n.Paths = append(n.Paths, plan.Path{Name: p.Name, Links: renumber(p.Links, linkIDs), Protect: renumber(p.Protect, linkIDs)})
		}
	}
	return d.followStandbys(t, known)
}

func (d *draft) findSharers() {
	sharers := make([][]unit.NodeID, len(d.next.Links))
	for id, n := range d.next.Nodes {
		for _, p := range n.Paths {
			for _, l := range slices.Concat(p.Links, p.Protect, p.LinksAhead()) {
				sharers[l] = append(sharers[l], unit.NodeID(id))
			}
		}
	}
	for id := range d.next.Links {
		l := &d.next.Links[id]
		ever := slices.Concat(l.Sharers, l.Former)
		slices.Sort(ever)
		l.Sharers = slices.Compact(sharers[id])
		l.Former = keep(ever, func(n unit.NodeID) bool {
			_, shares := slices.BinarySearch(l.Sharers, n)
			return !shares
		})
	}
}

// checkAddresses finds the clashes that the file alone does not show: with an address that an edge
// kept, and with an edge that is still draining.
func (d *draft) checkAddresses() error {
	names, addresses := map[string]string{}, map[string]string{}
	for _, n := range d.next.Nodes {
		if n.State == plan.Retired {
			continue
		}
		if other, taken := names[strings.ToLower(n.Name)]; taken {
			return fmt.Errorf("%s %s differs only in letter case from %s, which is not retired", n.Kind(), n.Name, other)
		}
		if other, taken := addresses[n.PeerAddr]; taken && n.PeerAddr != "" {
			return fmt.Errorf("%s %s has the peer address %s of %s, which is not retired", n.Kind(), n.Name, n.PeerAddr, other)
		}
		names[strings.ToLower(n.Name)], addresses[n.PeerAddr] = n.Name, n.Name
	}
	return nil
}

package record

import (
	"cmp"

	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// HeaderOf starts the record of a workload. The caller adds what happens when it is run.
func HeaderOf(w *workload.Workload) Header {
	h := Header{Name: w.Name, Network: NetworkOf(w.Topology, w.Largest), Terms: w.Terms, Duration: w.Duration}
	if f := w.Focus; f != nil {
		h.Focus, h.HotEdge = w.Topology.Links[f.Link].ID, w.Topology.Edges[f.Edge].ID
	}
	return h
}

// NetworkOf describes a topology whose largest request is known, which decides what is thin.
func NetworkOf(t *topology.Topology, largest unit.Kbps) Network {
	n := Network{MaxTTL: t.MaxTTL, Lease: t.Lease}
	for _, c := range t.Classes {
		n.Classes = append(n.Classes, c.Name)
	}
	for _, l := range t.Links {
		alone := plan.Plan{Classes: t.Classes, Links: []plan.Link{{Capacity: l.Capacity, UpTo: l.UpTo}}}
		n.Links = append(n.Links, Link{Name: l.ID, Capacity: l.Capacity, UpTo: alone.ClassLimits(0)})
	}
	for _, thin := range t.ThinLinks(largest) {
		n.Links[thin.Link].Thin = true
	}
	for i, e := range t.Nodes() {
		trusted := cmp.Or(e.TrustDisk, t.TrustDisk) == plan.TrustAlways
		n.Edges = append(n.Edges, Edge{Name: e.ID, Region: e.Region, FirstPath: PathID(len(n.Paths)), TrustDisk: trusted, StewardMachine: t.IsStewardMachine(i)})
		for _, p := range e.Paths {
			n.Paths = append(n.Paths, Path{Edge: unit.NodeID(i), Name: p.Name, Links: p.Links, Protect: p.Protect})
		}
	}
	standby := unit.NodeID(len(t.Edges) + len(t.Stewards))
	for i, e := range t.Edges {
		if e.Standby != nil {
			n.Edges[i].Partner, n.Edges[standby].Partner = new(standby), new(unit.NodeID(i))
			standby++
		}
	}
	return n
}

// Request returns a row of the trace as a request that has not been sent.
func (n *Network) Request(row workload.Row) Request {
	hold := row.Hold
	if hold == workload.Never {
		hold = Never
	}
	r := NewRequest(row.At, n.Edges[row.Edge].FirstPath+PathID(row.Path), row.Rate, row.TTL, hold)
	r.Terms = row.Terms
	return r
}

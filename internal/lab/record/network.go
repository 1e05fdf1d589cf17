package record

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Network is the topology of a run. Edges and links are numbered in the topology's order.
type Network struct {
	MaxTTL, Lease time.Duration
	Classes       []string `json:",omitempty"` // most important first
	Links         []Link
	Edges         []Edge // the steward machines last
	Paths         []Path // of all edges, each edge's together
}

// Link is one shared resource.
type Link struct {
	Name     string
	Capacity unit.Kbps
	Thin     bool
	UpTo     []unit.Kbps `json:",omitempty"` // by class: what it and all after it may hold together
}

// Edge is one access node, or a standby or steward machine, which has no paths but suffers faults and is sampled as an edge is.
type Edge struct {
	Name, Region string
	FirstPath    PathID // its n-th path is FirstPath+n
	TrustDisk    bool   `json:",omitempty"` // the topology says that a loss of power costs it nothing

	StewardMachine bool         `json:",omitempty"`
	Partner        *unit.NodeID `json:",omitempty"` // an edge's standby, which comes after it, or a standby's edge
}

// EdgeOf returns the edge that a standby stands by for, and any other node as it is.
func (n *Network) EdgeOf(id unit.NodeID) unit.NodeID {
	if other := n.Edges[id].Partner; other != nil {
		return min(id, *other)
	}
	return id
}

// PathID is an index into a network's paths.
type PathID uint32

// Path is a named route from one edge.
type Path struct {
	Edge    unit.NodeID
	Name    string
	Links   []unit.LinkID
	Protect []unit.LinkID `json:",omitempty"` // what stands in for Links while one of them is down
}

// Crosses reports whether either of the path's routes has a link.
func (p *Path) Crosses(l unit.LinkID) bool {
	return slices.Contains(p.Links, l) || slices.Contains(p.Protect, l)
}

// NoLink stands where no link is known.
const NoLink = ^unit.LinkID(0)

// FindPath looks one edge's path up by name.
func (n *Network) FindPath(e unit.NodeID, name string) (PathID, bool) {
	for p := n.Edges[e].FirstPath; int(p) < len(n.Paths) && n.Paths[p].Edge == e; p++ {
		if n.Paths[p].Name == name {
			return p, true
		}
	}
	return 0, false
}

// FindLink looks a link up by name.
func (n *Network) FindLink(name string) (unit.LinkID, bool) {
	i := slices.IndexFunc(n.Links, func(l Link) bool { return l.Name == name })
	return unit.LinkID(i), i >= 0
}

// FindEdge looks an edge up by name.
func (n *Network) FindEdge(name string) (unit.NodeID, bool) {
	i := slices.IndexFunc(n.Edges, func(e Edge) bool { return e.Name == name })
	return unit.NodeID(i), i >= 0
}

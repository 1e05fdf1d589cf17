package record

import (
	"slices"
	"time"

	"headroom/internal/core/unit"
)

// Network is the topology of a run. Edges and links are numbered in the topology's order.
type Network struct {
	MaxTTL, Lease time.Duration
	Links         []Link
	Edges         []Edge
	Paths         []Path // of all edges, each edge's together
}

// Link is one shared resource.
type Link struct {
	Name     string
	Capacity unit.Kbps
	Thin     bool
}

// Edge is one access node.
type Edge struct {
	Name, Region string
	FirstPath    PathID // its n-th path is FirstPath+n
}

// PathID is an index into a network's paths.
type PathID uint32

// Path is a named route from one edge.
type Path struct {
	Edge  unit.NodeID
	Name  string
	Links []unit.LinkID
}

// NoLink stands where no link is known.
const NoLink = ^unit.LinkID(0)

// LinkOnPath finds the link that a rejection names, or gives NoLink.
func (n *Network) LinkOnPath(p PathID, name string) unit.LinkID {
	for _, l := range n.Paths[p].Links {
		if n.Links[l].Name == name {
			return l
		}
	}
	return NoLink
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

// Package topology reads, checks and writes the file in which an operator describes a network:
// its links, its edges and their paths. Package placement turns one into a cluster's plan.
package topology

import (
	"slices"
	"strings"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Limits on a topology.
const (
	MaxFileBytes   = 32 << 20
	MaxValues      = 4_500_000 // keys and values in a file, counted by the marks that separate them
	MaxEntryValues = 200_000   // the same, of one link or edge in YAML
	MaxEdges       = 10_000
	MaxStewards    = 1_000 // machines
	MaxLinks       = 100_000
	MaxPaths       = 10_000 // of one edge
	MaxPathLinks   = call.MaxLinks
	MaxHops        = 2_000_000 // the lengths of all paths, added up
	MaxEdgeIDBytes = 63
	MaxNameBytes   = call.MaxNameBytes // of a link, a path or a region
	MaxLabels      = 32                // of one link or edge
	MaxLabelBytes  = 256               // of a label's key, and of its value
	MaxPrefixes    = 10_000            // of one edge's subscribers
	MaxAllPrefixes = 250_000
	MaxCapacity    = call.MaxRate
	MinCopySize    = 1 << 20
	MaxCopySize    = 1 << 40
	MinDuration    = time.Second
	MaxDuration    = plan.MaxDuration
)

// Defaults for keys that a file leaves out.
const (
	DefaultLease  = 10 * time.Minute
	DefaultRegion = "default"
)

// Topology is a network, with links and edges in file order. The plan of a new cluster numbers
// them the same way, so an index here is that plan's unit.LinkID or unit.NodeID. The steward
// machines are numbered after the edges, and the standbys after those.
type Topology struct {
	MaxTTL    time.Duration
	Lease     time.Duration
	ShortTTL  time.Duration // It is zero if the file gives none.
	TrustDisk plan.Trust    // It applies to the edges that have no setting of their own.
	TrustRTC  plan.Trust    // So does this,
	TrustSync plan.Trust    // and this.
	Classes   []plan.Class  // The most important comes first.
	Links     []Link
	Edges     []Edge

	Wait     time.Duration // For a Reserve or Modify that gives none.
	CopySize int           // The most bytes that an edge's log may have, or zero for the default.
	Stewards []Edge        // The steward machines, which have no Paths and no Steward.

	Tenants    []plan.Tenant // Sorted by id.
	OwnerLimit unit.Kbps     // Zero for none.

	Trial plan.Trial // It has each enforce: false: of the whole, the edges and the classes.

	Inventory plan.Inventory // It is set if the links and paths come from one that the cluster is to keep.
}

// Nodes returns the edges, then the steward machines, and then the standbys.
func (t *Topology) Nodes() []Edge { return slices.Concat(t.Edges, t.Stewards, t.Standbys()) }

// Node returns the node with this index in Nodes. For a standby that is a copy.
func (t *Topology) Node(id unit.NodeID) *Edge {
	switch machine := int(id) - len(t.Edges); {
	case machine < 0:
		return &t.Edges[id]
	case machine < len(t.Stewards):
		return &t.Stewards[machine]
	default:
		return &t.Standbys()[machine-len(t.Stewards)]
	}
}

// IsStewardMachine reports whether an index in Nodes is that of one.
func (t *Topology) IsStewardMachine(index int) bool {
	return index >= len(t.Edges) && index < len(t.Edges)+len(t.Stewards)
}

// Standbys returns the edges' standbys, each with the region and the trust of its edge.
func (t *Topology) Standbys() (standbys []Edge) {
	for i := range t.Edges {
		if e := &t.Edges[i]; e.Standby != nil {
			standbys = append(standbys, Edge{
				ID: e.Standby.ID, Peer: e.Standby.Peer, API: e.Standby.API,
				Region: e.Region, TrustDisk: e.TrustDisk, TrustRTC: e.TrustRTC, TrustSync: e.TrustSync,
			})
		}
	}
	return standbys
}

// Link is one shared resource.
type Link struct {
	ID       string
	Capacity unit.Kbps
	Was      string       // The link's id before a rename, or empty.
	UpTo     []plan.Class // The link's own limits, in the order of the classes.
	Labels   []plan.Label // Sorted by key.
}

// Edge is one access node, or in Topology.Stewards one steward machine.
type Edge struct {
	ID     string
	Region string // never empty
	Peer   string // host:port, or empty
	API    string // host:port, or empty
	Paths  []Path // sorted by name

	TrustDisk plan.Trust
	TrustRTC  plan.Trust
	TrustSync plan.Trust
	Steward   plan.Preference
	Labels    []plan.Label // Sorted by key.

	Subscribers plan.Prefixes
	Standby     *Edge // It has only an ID, a Peer and an API.
}

// Path is a named route from an edge.
type Path struct {
	Name    string
	Links   []unit.LinkID // indexes into Topology.Links
	Protect []unit.LinkID // Reservations move here while one of Links is down. It may be empty.
}

// SortPaths puts an edge's paths in the order that Edge.Paths requires.
func SortPaths(paths []Path) {
	slices.SortFunc(paths, func(a, b Path) int { return strings.Compare(a.Name, b.Name) })
}

// Sharers returns, for each link, the edges that have a path or a protection path over it, sorted.
func (t *Topology) Sharers() [][]unit.NodeID {
	sharers := make([][]unit.NodeID, len(t.Links))
	for i, e := range t.Edges {
		id := unit.NodeID(i)
		for _, p := range e.Paths {
			for _, l := range slices.Concat(p.Links, p.Protect) {
				if s := sharers[l]; len(s) == 0 || s[len(s)-1] != id {
					sharers[l] = append(s, id)
				}
			}
		}
	}
	return sharers
}

// Regions returns the names of the regions, in order of first appearance.
func (t *Topology) Regions() []string {
	var names []string
	seen := map[string]bool{}
	for _, e := range t.Nodes() {
		if !seen[e.Region] {
			seen[e.Region] = true
			names = append(names, e.Region)
		}
	}
	return names
}

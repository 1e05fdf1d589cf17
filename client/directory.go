package client

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
)

// ErrNoEdge says that the directory has no edge with some id, or none for some subscriber. It has codes.FailedPrecondition.
var ErrNoEdge = reason.UnknownEdge.New("the topology has no edge")

// Node is an edge, its standby or a steward machine, as one Directory has it. It must not be modified.
type Node struct {
	ID             string
	URL            string // It serves the API there.
	Subscribers    []netip.Prefix
	StewardMachine bool
	Draining       bool  // It has been removed from the topology, and may still hold reservations.
	Revocations    int   // Its keys have been revoked so often.
	Standby        *Node // It may be nil.

	cluster        string // It is set only for a half that the other has named. Whoever answers there must be of this cluster.
	onTrial        bool
	classesOnTrial []string

	hearsay bool // Only an edge says that it is at this URL. No Directory has such a node.
}

// Halves lists the nodes that may lead an edge: its own, and then any standby.
func (n *Node) Halves() []*Node {
	if n.Standby == nil {
		return []*Node{n}
	}
	return []*Node{n, n.Standby}
}

// Directory says which edge serves which subscribers, in one version of the topology. It never changes.
type Directory struct {
	cluster             string
	generation, version uint32
	maxTTL              time.Duration
	classes             []string
	classesOnTrial      []string
	abandoned           []*v1.AbandonedEdge
	listsAbandoned      bool
	servesEnsure        bool

	edges     []*Node
	speakers  []*Node
	byID      map[string]*Node
	byStandby map[string]*Node // It has the edges by their standbys' ids.
	byPrefix  map[netip.Prefix]*Node
	lengths   map[int][]int // The lengths of the prefixes, longest first, by the length of their addresses.
	replaced  chan struct{}
}

// NewDirectory indexes what DirectoryService has answered. A Fleet does that by itself.
func NewDirectory(m *v1.Directory) (*Directory, error) {
	d := &Directory{
		cluster: m.Cluster, generation: m.Generation, version: m.Version, maxTTL: m.MaxTtl.AsDuration(), classes: m.Classes,
		abandoned: m.AbandonedEdges, listsAbandoned: m.ListsAbandonedEdges, servesEnsure: m.ServesEnsure, classesOnTrial: m.ClassesOnTrial,
		byID: map[string]*Node{}, byStandby: map[string]*Node{}, byPrefix: map[netip.Prefix]*Node{}, lengths: map[int][]int{}, replaced: make(chan struct{}),
	}
	for _, listed := range m.Nodes {
		n, err := newNode(listed)
		if err != nil {
			return nil, fmt.Errorf("the directory's entry for %q: %w", listed.Id, err)
		}
		n.onTrial, n.classesOnTrial = listed.OnTrial, classesOnTrial(m.Classes, m.ClassesOnTrial)
		d.byID[n.ID] = n
		if n.Standby != nil {
			d.byStandby[n.Standby.ID] = n
		}
		if !n.StewardMachine {
			d.edges = append(d.edges, n)
		}
		if n.StewardMachine || !m.MachinesOnly {
			d.speakers = append(d.speakers, n)
		}
		for _, p := range n.Subscribers {
			d.byPrefix[p] = n
			if family := p.Addr().BitLen(); !slices.Contains(d.lengths[family], p.Bits()) {
				d.lengths[family] = append(d.lengths[family], p.Bits())
			}
		}
	}
	if len(d.speakers) == 0 {
		return nil, errors.New("the directory lists no node that could be asked for the next")
	}
	slices.SortFunc(d.edges, func(a, b *Node) int { return cmp.Compare(a.ID, b.ID) })
	for _, lengths := range d.lengths {
		slices.Sort(lengths)
		slices.Reverse(lengths)
	}
	return d, nil
}

func newNode(m *v1.DirectoryNode) (*Node, error) {
	u, err := ParseAddress(m.Url)
	if err != nil {
		return nil, err
	}
	n := &Node{ID: m.Id, URL: u.String(), StewardMachine: m.StewardMachine, Draining: m.Draining, Revocations: int(m.Revocations)}
	for _, text := range m.Subscribers {
		p, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, err
		}
		n.Subscribers = append(n.Subscribers, p.Masked())
	}
	if m.Standby != nil {
		n.Standby, err = newNode(m.Standby)
	}
	return n, err
}

// Cluster is the cluster's identity.
func (d *Directory) Cluster() string { return d.cluster }

// ServesEnsure reports whether the cluster has finished its upgrade to a release that has Ensure.
func (d *Directory) ServesEnsure() bool { return d.servesEnsure }

// Version is that of the topology.
func (d *Directory) Version() uint32 { return d.version }

// Generation outranks the version. It rises when the first steward is refounded.
func (d *Directory) Generation() uint32 { return d.generation }

// MaxTTL is the longest ttl that the cluster grants.
func (d *Directory) MaxTTL() time.Duration { return d.maxTTL }

// Classes names the cluster's classes, the most important first. The list must not be modified.
func (d *Directory) Classes() []string { return d.classes }

// Edges lists the edges in the order of their ids, with those that are draining. The list must not be modified.
func (d *Directory) Edges() []*Node { return d.edges }

// Abandoned lists the edges that may have been retired without waiting for some export. The list must not be modified.
func (d *Directory) Abandoned() (_ []*v1.AbandonedEdge, known bool) {
	return d.abandoned, d.listsAbandoned
}

// Speakers lists the nodes that may speak for the whole cluster: the steward machines once all stewards
// are on those, and otherwise every node. The list must not be modified.
func (d *Directory) Speakers() []*Node { return d.speakers }

// Replaced is closed once the Fleet that gave this directory has a newer one.
func (d *Directory) Replaced() <-chan struct{} { return d.replaced }

// Node finds an edge or a steward machine by its id, or an edge by its standby's. The error is an ErrNoEdge.
func (d *Directory) Node(id string) (*Node, error) {
	if n := cmp.Or(d.byID[id], d.byStandby[id]); n != nil {
		return n, nil
	}
	return nil, remarkedError{ErrNoEdge, fmt.Sprintf(" %.128q", id)}
}

// EdgeOf finds the edge with the longest prefix of a subscriber's address. The error is an ErrNoEdge.
func (d *Directory) EdgeOf(subscriber netip.Addr) (*Node, error) {
	subscriber = subscriber.Unmap()
	for _, length := range d.lengths[subscriber.BitLen()] {
		if n := d.byPrefix[netip.PrefixFrom(subscriber, length).Masked()]; n != nil {
			return n, nil
		}
	}
	return nil, unknownSubscriberError{subscriber}
}

func (d *Directory) isOlderThan(o *Directory) bool {
	return cmp.Or(cmp.Compare(d.generation, o.generation), cmp.Compare(d.version, o.version)) < 0
}

package client

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
)

// Message returns what NewDirectory makes this directory of. A program can save that for FleetOptions.Known at its next start.
func (d *Directory) Message() *v1.Directory {
	m := &v1.Directory{
		Cluster: d.cluster, Generation: d.generation, Version: d.version, MaxTtl: durationpb.New(d.maxTTL), ServesEnsure: d.servesEnsure, ClassesOnTrial: slices.Clone(d.classesOnTrial),
		Classes: slices.Clone(d.classes), MachinesOnly: len(d.speakers) < len(d.byID), AbandonedEdges: slices.Clone(d.abandoned), ListsAbandonedEdges: d.listsAbandoned,
	}
	for _, id := range slices.Sorted(maps.Keys(d.byID)) {
		m.Nodes = append(m.Nodes, d.byID[id].message())
	}
	return m
}

func (n *Node) message() *v1.DirectoryNode {
	listed := &v1.DirectoryNode{Id: n.ID, Url: n.URL, StewardMachine: n.StewardMachine, Draining: n.Draining, Revocations: uint32(n.Revocations), OnTrial: n.onTrial}
	for _, p := range n.Subscribers {
		listed.Subscribers = append(listed.Subscribers, p.String())
	}
	if n.Standby != nil {
		listed.Standby = n.Standby.message()
	}
	return listed
}

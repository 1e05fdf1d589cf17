// Package directory turns a plan into what callers need to find an edge, and serves that.
package directory

import (
	"context"
	"net"
	"net/url"
	"sync"

	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Service is DirectoryService at one node.
type Service struct {
	Plan  func() *plan.Plan
	Pause func() // It lets admissions go first, between two slices of work.

	mu     sync.Mutex
	latest *v1.Directory
}

// GetDirectory answers from the node's own plan. Callers share the directory, so it must not be modified.
func (s *Service) GetDirectory(_ context.Context, have *v1.GetDirectoryRequest) (*v1.GetDirectoryResponse, error) {
	p := s.Plan()
	answer := &v1.GetDirectoryResponse{Cluster: p.Cluster}
	own := plan.Rank{Arbiter: p.Rank().Arbiter, Version: p.Version} // A directory does not say which versions were signed.
	if !own.After(rankOf(have)) {
		return answer, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if rankOf(s.latest) != own {
		s.latest = inSlices(p, s.Pause)
	}
	answer.Directory = s.latest
	return answer, nil
}

// ranked is a message that names a directory.
type ranked interface {
	GetGeneration() uint32
	GetVersion() uint32
}

// rankOf is a directory's place among the others. It cannot be compared with a plan's own rank.
func rankOf(d ranked) plan.Rank {
	return plan.Rank{Arbiter: unit.Generation(d.GetGeneration()), Version: plan.Version(d.GetVersion())}
}

// Of returns a plan's directory.
func Of(p *plan.Plan) *v1.Directory { return inSlices(p, func() {}) }

func inSlices(p *plan.Plan, pause func()) *v1.Directory {
	const nodesInSlice = 64 // About 0.1 ms.
	d := &v1.Directory{
		Cluster: p.Cluster, Generation: uint32(p.Rank().Arbiter), Version: uint32(p.Version),
		MachinesOnly: p.MachinesOnly, MaxTtl: durationpb.New(p.MaxTTL), ListsAbandonedEdges: true, ServesEnsure: p.Allows(plan.GrowthFeatures),
		ClassesOnTrial: p.Trial.Classes,
	}
	for _, c := range p.Classes {
		d.Classes = append(d.Classes, c.Name)
	}
	for _, id := range p.Unretired() {
		n := &p.Nodes[id]
		if n.IsStandby() { // A caller that knows no standbys would take it for an edge.
			continue
		}
		listed := Address(p, id)
		if n.Standby != nil {
			listed.Standby = Address(p, *n.Standby)
		}
		for prefix := range n.Subscribers.All() {
			listed.Subscribers = append(listed.Subscribers, prefix.String())
		}
		if d.Nodes = append(d.Nodes, listed); len(d.Nodes)%nodesInSlice == 0 {
			pause()
		}
	}
	for id := range p.Nodes {
		if n := &p.Nodes[id]; len(unawaited(n)) > 0 {
			d.AbandonedEdges = append(d.AbandonedEdges, &v1.AbandonedEdge{Id: n.Name, Number: uint32(id), Exports: unawaited(n)})
		}
	}
	return d
}

// unawaited names the exports that a node's retirement may not have waited for.
func unawaited(n *plan.Node) []string {
	if n.State == plan.Retired && n.IsEdge() && !n.AwaitedOthers {
		return []string{api.FurtherExports}
	}
	return n.Unawaited
}

// Address is a node's entry without its subscribers and its standby.
func Address(p *plan.Plan, id unit.NodeID) *v1.DirectoryNode {
	n := &p.Nodes[id]
	return &v1.DirectoryNode{
		Id: n.Name, Url: URL(n), StewardMachine: n.StewardMachine, Draining: n.State == plan.Draining, Revocations: uint32(p.Keys.RevocationsOf(id)),
		OnTrial: p.Trial.Covers(p.Nodes[p.EdgeOf(id)].Name, ""),
	}
}

// URL is where a node serves the API.
func URL(n *plan.Node) string {
	u := url.URL{Scheme: "https", Host: n.APIAddr}
	if host, _, _ := net.SplitHostPort(n.APIAddr); api.IsLoopback(host) {
		u.Scheme = "http"
	}
	return u.String()
}

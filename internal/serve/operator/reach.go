package operator

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

const (
	// reachSample nodes stand for a larger cluster.
	reachSample = 25
	// A sample that is split more evenly than this many against the rest cannot tell which side is the larger.
	clearMinority = 9
)

// reach is how much of the cluster one node hears. From the smaller side of a partition the rest looks
// dead, and the remedies for dead machines would then overbook links.
type reach struct {
	asked     int
	unreached []*v1.Address
}

func (r reach) isCutOff() bool { return r.asked > 0 && 2*len(r.unreached) >= r.asked }

// measureReach asks a sample of the nodes, and all of them if that leaves the answer open.
func (s *Service) measureReach(ctx context.Context, p *plan.Plan, nodes []unit.NodeID) reach {
	r := s.reachOf(ctx, p, crossSection(p, nodes))
	if r.asked < len(nodes) && min(len(r.unreached), r.asked-len(r.unreached)) > clearMinority {
		return s.reachOf(ctx, p, nodes)
	}
	return r
}

// crossSection takes one node from each of reachSample equal stretches, so that each region has its share. The place
// within a stretch varies, because a topology may list racks or sites in turn.
func crossSection(p *plan.Plan, nodes []unit.NodeID) []unit.NodeID {
	nodes = slices.Clone(nodes)
	slices.SortStableFunc(nodes, func(a, b unit.NodeID) int { return cmp.Compare(p.Nodes[a].Region, p.Nodes[b].Region) })
	picked := make([]unit.NodeID, min(len(nodes), reachSample))
	for i := range picked {
		stretch := nodes[i*len(nodes)/len(picked) : (i+1)*len(nodes)/len(picked)]
		picked[i] = stretch[i%len(stretch)]
	}
	return picked
}

func (s *Service) reachOf(ctx context.Context, p *plan.Plan, nodes []unit.NodeID) reach {
	ctx, cancel := context.WithTimeout(ctx, timeToAsk(len(nodes)))
	defer cancel()
	missing := make([]*v1.Address, len(nodes))
	var group sync.WaitGroup
	for i, id := range nodes {
		group.Go(func() {
			if _, err := s.ask(ctx, id, question{Topic: topicLeader, Steward: plan.Arbiter}); err != nil {
				missing[i] = addressOf(p, id)
			}
		})
	}
	group.Wait()
	return reach{len(missing), slices.DeleteFunc(missing, func(a *v1.Address) bool { return a == nil })}
}

func addressOf(p *plan.Plan, id unit.NodeID) *v1.Address {
	n, scheme := &p.Nodes[id], "https://"
	if host, _, _ := net.SplitHostPort(n.APIAddr); api.IsLoopback(host) {
		scheme = "http://"
	}
	return &v1.Address{Id: n.Name, Url: scheme + n.APIAddr}
}

// elsewhere lists the nodes from which to look instead of a cut-off one, with the steward machines first.
func (o overview) elsewhere() (nodes []*v1.Address) {
	for _, r := range []reach{o.machines, o.reach} {
		for _, n := range r.unreached {
			if r.isCutOff() && !slices.ContainsFunc(nodes, func(listed *v1.Address) bool { return listed.Id == n.Id }) {
				nodes = append(nodes, n)
			}
		}
	}
	return nodes
}

func (o overview) cutOffProblem() *v1.Problem {
	r, kind := o.reach, "nodes"
	if !r.isCutOff() {
		r, kind = o.machines, "steward machines"
	}
	var leaderless []string
	for _, s := range o.Stewards {
		if s.Leader == "" {
			leaderless = append(leaderless, s.Id)
		}
	}
	stewards := "Every steward has a leader in its reach."
	if len(leaderless) > 0 {
		stewards = "It cannot tell whether these stewards have a leader: " + placement.SomeOf(leaderless) + "."
	}
	return &v1.Problem{
		Text: fmt.Sprintf("%s is cut off: %d of the %d %s that it asked do not answer it. They may be healthy, so this view says nothing of them. %s",
			o.SeenFrom, len(r.unreached), r.asked, kind, stewards),
		Remedy: fmt.Sprintf("Look from one of them, as with 'headroom status --edge %s', and mend the network. If they are down, power them up. "+
			"If they are gone for good, see \"Answer a fault\" in docs/operating.md.", o.elsewhere()[0].Id),
		Critical: true,
	}
}

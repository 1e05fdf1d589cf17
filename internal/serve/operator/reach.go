package operator

import (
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

// reachSample nodes stand for a larger cluster.
const reachSample = 25

// reach is how much of the cluster one node hears. From the smaller side of a partition the rest looks
// dead, and the remedies for dead machines would then overbook links.
type reach struct {
	asked     int
	unreached []*v1.Address
}

func (r reach) isCutOff() bool { return r.asked > 0 && 2*len(r.unreached) >= r.asked }

// measureReach asks nodes at even steps, since neighbours in the plan tend to be neighbours in the network.
func (s *Service) measureReach(ctx context.Context, p *plan.Plan, nodes []unit.NodeID) reach {
	ctx, cancel := context.WithTimeout(ctx, unheardTimeout)
	defer cancel()
	missing := make([]*v1.Address, min(len(nodes), reachSample))
	var group sync.WaitGroup
	for i := range missing {
		id := nodes[i*len(nodes)/len(missing)]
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

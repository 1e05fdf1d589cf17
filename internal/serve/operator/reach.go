package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"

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

// measureReach goes by a sample of the nodes, and by as many as it can ask if that leaves the answer open.
func (f *search) measureReach(ctx context.Context, nodes []unit.NodeID) reach {
	r := f.reachOf(ctx, crossSection(f.p, nodes))
	if r.asked < len(nodes) && min(len(r.unreached), r.asked-len(r.unreached)) > clearMinority {
		if wider := f.reachOf(ctx, mixed(nodes)); wider.asked > r.asked {
			return wider
		}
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

// reachOf stops at the first node that it cannot afford to ask. Any later ones were asked for being silent, and are no fair sample.
func (f *search) reachOf(ctx context.Context, nodes []unit.NodeID) (r reach) {
	f.budget = max(f.budget, reachSample)
	f.hearOut(ctx, nodes)
	if end := slices.IndexFunc(nodes, func(id unit.NodeID) bool { return f.presence[id] < answered }); end >= 0 {
		nodes = nodes[:end]
	}
	for _, id := range slices.Sorted(slices.Values(nodes)) {
		r.asked++
		if word := f.words[id]; f.presence[id] == mute && !word.isOtherRelease() {
			address := addressOf(f.p, id)
			address.Refuses = errors.Is(word.err, syscall.ECONNREFUSED)
			r.unreached = append(r.unreached, address)
		}
	}
	return r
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
			"If they are gone for good, see %s.", o.elsewhere()[0].Id, noLeaderPage),
		Critical: true, AllNamed: ifCutShort(leaderless),
	}
}

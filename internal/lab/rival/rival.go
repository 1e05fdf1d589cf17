// Package rival holds other ways of sharing links among edges, to measure the shipped one against.
//
// A rival runs in the simulator in place of the node, on the same traces, network and judge.
// It keeps nothing on disk and survives no fault, so it never waits for a sync: the comparison
// leans its way.
package rival

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"headroom/internal/core/env"
	"headroom/internal/core/plan"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// Config is what a cluster of rivals is made from.
type Config struct {
	Plan     *plan.Plan
	Workload *workload.Workload // only the instant floor and the seer look ahead in it
	Commit   time.Duration      // how long a steward takes to commit a grant
}

// Open starts one node of a cluster.
type Open func(self unit.NodeID, r *rand.Rand, e env.Env) *Node

// sharing gives a node its way of getting quota.
type sharing func(n *Node) mover

var rivals = []struct {
	name    string
	prepare func(Config) (sharing, error)
}{
	{"static", plainly(newStatic)},
	{"token", plainly(newToken)},
	{"pairwise", plainly(calm.newPairwise)},
	{"pairwise-eager", plainly(eager.newPairwise)},
	{"floor", prepareFloor},
	{"seer", prepareSeer},
	{"bands", stewarded(func(*policy.Activity) estimator { return new(bandEstimator) }, func() allocator { return new(bandAllocator) })},
	{"model", stewarded(func(a *policy.Activity) estimator { return &policy.Estimator{Edge: a} }, func() allocator { return new(policy.Allocator) })},
	{"unheld", stewarded(func(a *policy.Activity) estimator { return &unheld{policy.Estimator{Edge: a}} }, func() allocator { return new(policy.Allocator) })},
}

func plainly(s sharing) func(Config) (sharing, error) {
	return func(Config) (sharing, error) { return s, nil }
}

// Names lists the rivals.
func Names() []string {
	names := make([]string, len(rivals))
	for i, r := range rivals {
		names[i] = r.name
	}
	return names
}

// New prepares one cluster of the named rival.
func New(name string, c Config) (Open, error) {
	for _, r := range rivals {
		if r.name != name {
			continue
		}
		share, err := r.prepare(c)
		if err != nil {
			return nil, err
		}
		return func(self unit.NodeID, r *rand.Rand, e env.Env) *Node {
			n := newNode(self, c.Plan, r, e)
			n.mover = share(n)
			return n
		}, nil
	}
	return nil, fmt.Errorf("no rival is named %q; there are %s", name, strings.Join(Names(), ", "))
}

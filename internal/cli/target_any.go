package cli

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// anyEdge is oneEdge if an edge is named. Otherwise it tries several at once, and prefers a steward machine, or else
// an edge that is in touch with its stewards.
func (t *target) anyEdge(ctx context.Context) (*connection, error) {
	if t.api != "" || t.edge != "" && t.moving == nil {
		return t.oneEdge()
	}
	folder, err := t.folder()
	if err != nil {
		return nil, err
	}
	nodes, err := t.candidates(folder)
	if err != nil {
		return nil, err
	}
	machines := slices.DeleteFunc(slices.Clone(nodes), func(n *plan.Node) bool { return !n.StewardMachine })
	edges := slices.DeleteFunc(nodes, func(n *plan.Node) bool { return n.StewardMachine })
	if len(machines) == 0 {
		return t.pick(ctx, edges)
	}
	c, err := t.pick(ctx, machines)
	switch onlyCallersToken := t.credential == "" && t.credentialName == nodedir.ClientFile; {
	case err == nil, len(edges) == 0:
		return c, err
	case folder.Plan.MachinesOnly && !onlyCallersToken:
		return nil, fmt.Errorf("this token goes only to a steward machine, or to an edge that you name with --edge, in case an edge is stolen; start a machine, on a new folder if need be: %w", err)
	}
	return t.pick(ctx, edges)
}

func (t *target) pick(ctx context.Context, nodes []*plan.Node) (*connection, error) {
	if far := t.farFromFailures(nodes); len(far) > 0 {
		if c, err := t.firstOf(ctx, far[:min(len(far), probedEdges)]); err == nil {
			return c, nil
		}
	}
	if others := slices.DeleteFunc(slices.Clone(nodes), t.hasFailed); len(others) > 0 {
		nodes = others
	}
	return t.firstOf(ctx, nodes)
}

func (t *target) hasFailed(n *plan.Node) bool { return slices.Contains(t.failed, n.Name) }

// farFromFailures lists the nodes of other regions than those that have failed, since a whole region may be cut off.
func (t *target) farFromFailures(nodes []*plan.Node) []*plan.Node {
	if len(t.failed) == 0 {
		return nil
	}
	troubled := map[string]bool{}
	for _, n := range nodes {
		troubled[n.Region] = troubled[n.Region] || t.hasFailed(n)
	}
	return slices.DeleteFunc(slices.Clone(nodes), func(n *plan.Node) bool { return troubled[n.Region] })
}

func (t *target) firstOf(ctx context.Context, nodes []*plan.Node) (*connection, error) {
	var last error
	// Each round is four times the last, so that a fleet that is mostly dark costs a few rounds.
	for size, left := probedEdges, nodes; len(left) > 0; size = min(4*size, mostProbed) {
		group := left[:min(size, len(left))]
		left = left[len(group):]
		var best probed
		best, last = t.probe(ctx, group)
		switch code := status.Code(last); {
		case last == nil && best.refused && t.hasSpareFor(best.name, best.address):
			t.credentialName = nodedir.AdminFile
			return t.firstOf(ctx, nodes)
		case last == nil:
			return t.dial(best.name, best.address)
		case code != codes.Unavailable && code != codes.DeadlineExceeded:
			return nil, plainError(last)
		}
	}
	if isLocal(nodes[0]) {
		return nil, silenceError{fmt.Errorf("no %s of the cluster in %s answers; 'headroom up' with the same --dir starts it. If that is running already, use 'headroom fault restart all'", nodes[0].Kind(), t.dir)}
	}
	return nil, silenceError{fmt.Errorf("no %s of the cluster in %s can be reached; for example: %w. If they are off, start them. If they have moved, apply their new addresses, and until then give --api", nodes[0].Kind(), t.dir, plainError(last))}
}

// silenceError says that none of the nodes that were asked has answered.
type silenceError struct{ error }

// awaitStart gives nodes that have just been started the time to open their ports. The command's own connection explains any failure.
func (t *target) awaitStart(ctx context.Context) {
	_ = persist(ctx, adminPatience, func() error {
		c, err := t.anyEdge(ctx)
		if _, silent := errors.AsType[silenceError](err); silent {
			return status.Error(codes.Unavailable, err.Error())
		} else if err != nil {
			return err
		}
		return c.Close()
	}, codes.Unavailable)
}

func isLocal(n *plan.Node) bool { return nodedir.IsLoopback(n.APIAddr) }

// candidates lists the edges that anyEdge may pick, in random order.
func (t *target) candidates(folder *nodedir.Cluster) ([]*plan.Node, error) {
	if t.edge != "" {
		n, err := t.namedEdge(folder)
		return []*plan.Node{n}, err
	}
	var nodes []*plan.Node
	for _, id := range folder.Plan.Unretired() {
		nodes = append(nodes, &folder.Plan.Nodes[id])
	}
	if len(nodes) > 1 {
		nodes = slices.DeleteFunc(nodes, func(n *plan.Node) bool { return n.Name == t.avoid })
	}
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes, nil
}

// probed is what came of asking for an edge at one address.
type probed struct {
	name, address string
	edge          *v1.GetEdgeResponse
	refused       bool // The edge does not take the token.
	err           error
}

func (t *target) probe(ctx context.Context, nodes []*plan.Node) (probed, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var asked []probed
	for _, n := range nodes {
		for _, address := range t.addressesOf(n) {
			asked = append(asked, probed{name: n.Name, address: address})
		}
	}
	outcomes := make(chan probed, len(asked))
	for _, o := range asked {
		c, err := t.dial(o.name, o.address)
		if err != nil {
			return probed{}, err
		}
		go func() {
			defer c.Close()
			ctx, cancel := probeContext(ctx, o.address)
			defer cancel()
			o.edge, o.err = c.edgeOnceStarted(ctx)
			if refusesToken(o.err) { // The edge is up, and the command's own call may be one that the token is good for.
				o.edge, o.refused, o.err = &v1.GetEdgeResponse{}, true, nil
			}
			outcomes <- o
		}()
	}
	var best probed
	for range asked {
		o := <-outcomes
		if o.edge.GetReady() && (o.edge.StewardMachine || len(o.edge.Shares) > 0) && !slices.ContainsFunc(o.edge.Shares, (*v1.Share).GetCutOff) {
			return o, nil
		}
		if best.edge == nil {
			best = o
		}
	}
	return best, best.err
}

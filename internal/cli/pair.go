package cli

import (
	"context"
	"fmt"
	"io"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/host/nodedir"
)

// rivalsGrace is how long a command waits for the other half, once one has said that it leads.
const rivalsGrace = 100 * time.Millisecond

// leadingHalf returns an edge's standby if that has the higher claim to lead, or alone answers. It returns any other node as it is.
func (t *target) leadingHalf(p *plan.Plan, n *plan.Node) *plan.Node {
	if n.Standby == nil {
		return n
	}
	halves := []*plan.Node{n, &p.Nodes[*n.Standby]}
	ctx, cancel := probeContext(context.Background(), halves[0].APIAddr, halves[1].APIAddr)
	defer cancel()
	type word struct {
		half *plan.Node
		*v1.GetLeadResponse
	}
	words := make(chan word, len(halves))
	for _, half := range halves {
		to := *t // Dialling may change it.
		go func() { words <- word{half, to.askLead(ctx, half)} }()
	}
	best := word{half: n}
	for range halves {
		w := <-words
		if w.GetLead() > best.GetLead() || w.GetLeadResponse != nil && best.GetLead() == 0 && (best.GetLeadResponse == nil || w.half == n) {
			best = w
		}
		if w.GetLead() > 0 { // A leader that is cut off may not know that the other has taken over.
			time.AfterFunc(rivalsGrace, cancel)
		}
	}
	return best.half
}

// askLead returns nil for any failure, which the command's own call then explains.
func (t *target) askLead(ctx context.Context, n *plan.Node) *v1.GetLeadResponse {
	c, err := t.dialWithSpare(n.Name, n.APIAddr)
	if err != nil {
		return nil
	}
	defer c.Close()
	answer, _ := c.Directory.GetLead(ctx, &v1.GetLeadRequest{})
	if answer.GetNode().GetId() != n.Name {
		return nil
	}
	return answer
}

// arePair goes by the cluster's folder, and is false without one.
func arePair(dir, name, other string) bool {
	folder, err := nodedir.OpenCluster(dir)
	if err != nil {
		return false
	}
	id, known := folder.NodeNamed(name)
	partner, has := folder.Plan.Partner(id)
	return known && has && folder.Plan.Nodes[partner].Name == other
}

// standsBy reports whether a node is the half of a pair that does not lead, while the other does.
func standsBy(e *v1.GetEdgeResponse) bool {
	return e.Pair.GetLeader() != "" && e.Pair.Leader != e.Id
}

func otherHalf(p *v1.Pair, half string) string {
	if half == p.Edge {
		return p.Standby
	}
	return p.Edge
}

// pairInWords is for an edge's row in a table.
func pairInWords(p *v1.Pair) string {
	switch {
	case p.GetLeader() == "":
		return ""
	case p.Paired:
		return fmt.Sprintf("; %s leads, paired with %s", p.Leader, otherHalf(p, p.Leader))
	}
	return fmt.Sprintf("; %s leads without %s", p.Leader, otherHalf(p, p.Leader))
}

func printPair(w io.Writer, p *v1.Pair) {
	switch {
	case p == nil:
	case p.Leader == "":
		fmt.Fprintf(w, "It knows of no leader among %s and its standby %s.\n", p.Edge, p.Standby)
	case p.Paired:
		fmt.Fprintf(w, "%s is paired with its standby %s. %s leads, and the other can take over if it reaches most of the edge's home steward.\n", p.Edge, p.Standby, p.Leader)
	default:
		fmt.Fprintf(w, "%s is not paired with its standby %s. %s leads, and the other cannot take over: %s.\n", p.Edge, p.Standby, p.Leader, printable(p.WhyUnpaired))
	}
}

// takeoverAdvice returns a line if no standby of a topology could outlive its edge's machine, or nothing.
func takeoverAdvice(t *topology.Topology) string {
	if len(t.Stewards) > 0 || len(t.Edges) >= 3 || len(t.Standbys()) == 0 {
		return ""
	}
	return "A standby takes over only while its edge's home steward has a majority, which needs three edges, or steward machines.\n"
}

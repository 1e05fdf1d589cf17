package operator

import (
	"slices"

	"headroom/api/reason"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// A cluster of one that is fenced only renews, since its ledger may lack grants.

// vetAlone keeps such a cluster to its one node, since another would believe the ledger and be granted what it has forgotten.
// It also keeps its paths where they are, since no reservation could follow one.
func (s *Service) vetAlone(current, next *plan.Plan) error {
	var own view.Edge
	s.node.Do(func(c Core) { own = c.Edge() })
	if !own.Unwitnessed && !current.Alone(s.node.Self()) {
		return nil
	}
	if mayBreak := own.Stage == view.Restoring; !mayBreak && !own.Unwitnessed {
		return nil
	}
	refusal := func(subject, change string) error {
		name := nodeName(current, own.Node)
		return reason.Refused.Errorf("%q cannot be %s while %q, the only node, is fenced, since its books may lack reservations; "+
			"'headroom status %s' says when the fence ends, and how to end it sooner", subject, change, name, topology.ShellWord(name))
	}
	for i := range next.Nodes {
		if n := &next.Nodes[i]; n.State == plan.Active && (i >= len(current.Nodes) || current.Nodes[i].State != plan.Active) {
			return refusal(n.Name, "added")
		}
	}
	before := current.Nodes[own.Node].Paths
	for _, p := range next.Nodes[own.Node].Paths {
		if i, ok := plan.FindPath(before, p.Name); ok && slices.ContainsFunc(p.Links, func(l unit.LinkID) bool { return !slices.Contains(before[i].Links, l) }) {
			return refusal(p.Name, "rerouted")
		}
	}
	return nil
}

// costOfBeingAlone is a sentence to add to the cost of a doubt, or nothing.
func costOfBeingAlone(p *plan.Plan, edges []standing) string {
	for i := range edges {
		if edges[i].unwitnessed && !p.Alone(unit.NodeID(i)) {
			return " No other node had joined the stewards of " + p.Nodes[i].Name + ", so until its fence ends it only renews, and they check in no other edge."
		}
		if edges[i].InDoubt && p.Nodes[i].State == plan.Active && p.Alone(unit.NodeID(i)) {
			return " As a cluster of one, " + p.Nodes[i].Name + " admits nothing new until its fence ends, and only renews."
		}
	}
	return ""
}

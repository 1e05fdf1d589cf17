package replica

import (
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A steward machine takes no plan from one edge, but must not go on as if a plan that an edge names did not exist: its disk may have
// gone back, and that plan may list the only witness, or have refounded a steward, whose edges then answer no probe.
//
// So its replicas wait while other machines, or a jury of edges, may yet give the plan. The Arbiter does not wait for the one
// that is next in its own log, since that shows no loss, and a leader of the Arbiter is what would give it.

// waitForJury is how long edges may take to offer a whole plan that no machine would give.
const waitForJury = 30 * time.Second

// EdgeNamed says that a node without authority claims to have a plan.
func (h *Host) EdgeNamed(theirs plan.Rank) {
	if theirs.After(h.edgesPlan) {
		h.edgesPlan = theirs
	}
}

// awaitsJury reports whether an edge has named a plan that the probe misses. One edge's word may be false, so the wait ends.
func (p *probe) awaitsJury() bool {
	h := p.g.host
	return h.plan.MachinesOnly && h.edgesPlan.After(h.plan.Rank()) && h.now.Sub(h.plannedAt) < waitForJury && p.missesPlan()
}

// source is the node with authority that last named a later plan than this one's. It can give that plan by itself.
type source struct {
	node    unit.NodeID
	has     plan.Rank
	heardAt unit.Mono
}

// AuthorityNamed says that a node with authority has a plan.
func (h *Host) AuthorityNamed(node unit.NodeID, theirs plan.Rank) {
	if theirs.After(h.plan.Rank()) && (!h.sourceAnswers() || !h.source.has.After(theirs)) {
		h.source = source{node, theirs, h.now}
	}
}

func (h *Host) sourceAnswers() bool {
	return h.source.has.After(h.plan.Rank()) && h.now.Sub(h.source.heardAt) < waitForWitnesses
}

// awaitsSource reports whether such a node has a plan that the probe misses, and still answers pings.
// If that plan has refounded the steward, the node answers nothing else.
func (p *probe) awaitsSource() bool { return p.g.host.sourceAnswers() && p.missesPlan() }

// missesPlan reports whether peers have named a later plan, for which this group's log does not account.
func (p *probe) missesPlan() bool {
	g, h := p.g, p.g.host
	switch {
	case !h.heardPlan.After(h.plan.Rank()):
		return false
	case g.ID() != plan.Arbiter, !h.heardPlan.Succeeds(h.plan.Rank()):
		return true
	case compareLogs(p.log, g.store.log.last()) > 0:
		return false // Only a member with that log can get this one's vote, and it judges for itself.
	}
	return !g.machine.Orders(h.heardPlan, proposals(g.store.log.after(g.applied)))
}

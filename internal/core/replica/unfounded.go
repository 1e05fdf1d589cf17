package replica

import (
	"slices"

	"headroom/internal/core/wire"
)

// Each of three founders needs an answer from both others, and one whose disk is full never gets as far as a replica. So its node says that.
// This is worth less than a notice that the replica is gone, since the founder may yet start, and must then hear from one that knows the prober.
//
// The invariant is that it helps only a process that has founded its own replica first, and that makes a majority with those
// which have saved its incarnation.

// cannotFound reports whether a message is for a founder that cannot start: the disk has stalled
// over this node's bid, or over a plan while the node knows no such steward.
func (h *Host) cannotFound(r wire.Route) bool {
	id := r.Steward
	if r.To != wire.NewReplicaID(h.Self, founderNumber) || r.Generation != 0 {
		return false
	}
	if i, ok := h.find(id); ok {
		return h.slots[i].bids() && h.slots[i].stalled()
	}
	if int(id) < len(h.plan.Stewards) || h.UnsavedPlan == nil {
		return false
	}
	since, unsaved := h.UnsavedPlan()
	return unsaved && h.nodeTime().Sub(since) > stallAfter
}

// declinedBy takes such an answer. The founder is asked again, like one that is silent.
func (p *probe) declinedBy(m *wire.RaftUnfounded) {
	if m.Nonce == p.nonce && !slices.Contains(p.unfounded, m.Route.From) {
		p.unfounded = append(p.unfounded, m.Route.From)
		p.judge()
	}
}

// lacksOnlyUnfounded reports whether a founding has a majority, and no disk is known to have run any of the rest.
func (p *probe) lacksOnlyUnfounded() bool {
	g := p.g
	if len(p.unfounded) == 0 || !g.empty() || !g.slot.foundedFirst() || p.floor().Log.Index > foundingIndex {
		return false
	}
	mayRun := func(id wire.ReplicaID) bool {
		return !slices.Contains(p.unfounded, id) || incarnationOf(g.store.recovery.Incarnations, id) != 0
	}
	rest := slices.DeleteFunc(slices.Clone(g.roster.Voters), func(id wire.ReplicaID) bool { return id == g.id || slices.Contains(p.live, id) })
	return len(g.roster.Voters)-len(rest) >= majority(len(g.roster.Voters)) && !slices.ContainsFunc(rest, mayRun)
}

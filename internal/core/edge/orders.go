package edge

import (
	"errors"

	"headroom/internal/core/disk"
	"headroom/internal/core/edge/quota"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// This file takes an operator's word. Each order sets one fact.

// DeclarePutBack takes an operator's word that the disk was put back.
func (r *Runner) DeclarePutBack() {
	if !r.RunEnded() {
		r.refute(start.PutBack)
	}
}

// MayAttestDisk refuses AttestDisk for a copy, while its original could go on alone with the same quota.
func (r *Runner) MayAttestDisk(original disk.Fate) error {
	if r.starting == nil {
		return nil
	}
	return original.Allows(quota.LeaseLeft(r.starting.CopiedAccounts(), r.clock, r.plan))
}

// AttestDisk takes an operator's word that the disk is bound, and reports whether a start had yet to judge it.
func (r *Runner) AttestDisk() bool { return r.starting != nil && r.starting.Attest() }

// GiveUp takes an operator's word to do without a backup, and reports whether a start was waiting for it.
func (r *Runner) GiveUp(backup unit.NodeID) bool {
	return r.starting != nil && r.starting.GiveUp(backup)
}

// EndFences has the stewards make quota of some fences, or with no names of all that are not view.Fence.Earlier. The operator attests
// that those incarnations' machines have been powered off or rebooted since, and that nothing is in use but what the edge lists,
// with the listed rate, group, links and expiry.
func (r *Runner) EndFences(shown unit.IncarnationID, names []unit.IncarnationID, old disk.Fate) error {
	if v := r.progress(); r.edge == nil || v.Obstacle != view.NoObstacle {
		return errors.New("the edge is waiting for " + v.Waiting)
	}
	return r.edge.endFences(shown, names, old)
}

func (e *Edge) endFences(shown unit.IncarnationID, names []unit.IncarnationID, old disk.Fate) error {
	switch {
	case shown != e.state.Lineage.Head().Incarnation:
		return errors.New("the edge has started in doubt again since it was shown; look at it again")
	case e.state.Plan.After(e.plan.Rank()):
		return errors.New("the edge is waiting for the cluster's current plan, without which it cannot list every restored reservation")
	case e.quota.FencesUnheard():
		return errors.New("the edge has yet to hear from every steward what is fenced")
	}
	return e.quota.EndFences(names, old)
}

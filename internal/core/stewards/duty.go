package stewards

import (
	"slices"

	"headroom/internal/core/clock"
	"headroom/internal/core/replica"
	"headroom/internal/core/unit"
)

// duty is what decides whether this node should lead stewards.
type duty struct {
	openedAt unit.Mono
	started  unit.Time
}

// Started is a time by which the process had begun. It is zero until the clock is trusted.
func (r *Role) Started() unit.Time { return r.duty.started }

// HandedOver reports whether the node leads no steward that another could lead.
func (r *Role) HandedOver() bool {
	return !slices.ContainsFunc(r.Groups(), func(g *replica.Group) bool {
		leader, known := g.Leader()
		return known && leader == r.Self && len(g.Voters()) > 1
	})
}

// WeighDuty judges the node's fitness to lead. It is told whether the node is stopping, and whether its other logs wait too long for the disk.
func (r *Role) WeighDuty(stopping, stalled bool) {
	d, c, fitness := &r.duty, r.site.Clock, replica.Fit
	switch {
	case stopping || c.Disputed():
		fitness = replica.Unfit
	case !c.Trusted(), r.site.Plan.Outline: // It could check nobody in, renew no horizon and reclaim nothing.
		fitness = replica.Unready
	}
	r.SetStalled(stalled || r.Stalled())
	r.SetFitness(fitness)
	if d.started == 0 && c.Trusted() {
		d.started = c.Now().Add(c.Lag() + clock.Accuracy - c.Mono().Sub(d.openedAt))
		r.SetStarted(d.started)
	}
}

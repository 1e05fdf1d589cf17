package node

import (
	"slices"

	"headroom/internal/core/clock"
	"headroom/internal/core/replica"
	"headroom/internal/core/unit"
)

// duty is what decides whether this node should lead stewards.
type duty struct {
	openedAt unit.Mono
	started  unit.Time // The process began no later. It is zero until the clock is trusted.
	fitness  replica.Fitness
	stopping bool
}

// handedOver reports whether the node leads no steward that another could lead.
func (n *Node) handedOver() bool {
	return !slices.ContainsFunc(n.host.Groups(), func(g *replica.Group) bool {
		leader, known := g.Leader()
		return known && leader == n.self && len(g.Voters()) > 1
	})
}

// Saturated reports whether this is a steward machine whose last Flush left work undone.
func (n *Node) Saturated() bool { return n.pacer.Dedicated && n.pacer.Behind() }

func (n *Node) updateDuty() {
	d, fitness := &n.duty, replica.Fit
	switch {
	case d.stopping || n.clock.Disputed():
		fitness = replica.Unfit
	case !n.clock.Trusted(), n.Plan().Outline: // It could check nobody in, renew no horizon and reclaim nothing.
		fitness = replica.Unready
	}
	n.host.SetStalled(n.Stalled())
	if fitness != d.fitness {
		d.fitness = fitness
		n.host.SetFitness(fitness)
	}
	if c := n.clock; d.started == 0 && c.Trusted() {
		d.started = c.Now().Add(c.Lag() + clock.Accuracy - c.Mono().Sub(d.openedAt))
		n.host.SetStarted(d.started)
	}
	n.noteWitnesses()
}

func unwitnessed(g *replica.Group) bool { return stewardOf(g).Unwitnessed() }

// noteWitnesses tells the edge whether some ledger may have gone back with it, unseen.
func (n *Node) noteWitnesses() {
	n.edge.SetUnwitnessed(slices.ContainsFunc(n.host.Groups(), unwitnessed))
}

package replay

import (
	"cmp"
	"slices"

	"headroom/internal/config/placement"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/world"
)

// balance does what 'headroom balance' does, over and over until the run ends. Like that, it changes nothing unless every steward has a leader.
func (p *player) balance() {
	first, _ := p.readLoads()
	p.After(p.options.Balance, func() {
		if p.now() >= p.rec.Duration {
			return
		}
		defer p.balance()
		second, arbiter := p.readLoads()
		if slices.ContainsFunc(second, func(l view.Load) bool { return l.Term == 0 }) {
			return
		}
		n, loads := arbiter.Process.(*node.Node), placement.LoadsBetween(first, second)
		if p.plan = n.Plan(); len(loads) < len(p.plan.Stewards) {
			return
		}
		next, _, err := placement.Survey{Silent: placement.AbsentLeaders(p.plan, loads)}.Balance(p.plan, loads, p.Time())
		if p.err = cmp.Or(p.err, err); err == nil && next != p.plan {
			arbiter.Do(func() { p.proposeBalanced(n, next) })
		}
	})
}

func (p *player) proposeBalanced(arbiter *node.Node, next *plan.Plan) {
	if refused := arbiter.ProposePlan(next); refused == nil && p.options.Balanced != nil {
		p.options.Balanced(next)
	}
}

// readLoads asks every steward's leader. It also returns the Arbiter's, or nil.
func (p *player) readLoads() (loads []view.Load, arbiter *world.Machine) {
	loads = make([]view.Load, len(p.plan.Stewards))
	for _, m := range p.Machines {
		n, shipped := m.Process.(*node.Node)
		if !shipped {
			continue
		}
		for _, id := range n.Hosted() {
			if v, _ := n.Steward(id, false); v.Leading && id < unit.StewardID(len(loads)) {
				if loads[id] = v.Load; id == plan.Arbiter {
					arbiter = m
				}
			}
		}
	}
	return loads, arbiter
}

package node

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// keepOffer is long enough for a plan to spread. Its encoding then gives its memory back.
const keepOffer = 10 * time.Second

// offered is the message with the plan that this node last saved or sent.
type offered struct {
	message *wire.NewPlan
	usedAt  unit.Mono
}

// offer returns the message that carries a plan, already encoded.
func (n *Node) offer(p *plan.Plan) *wire.NewPlan {
	o := &n.plans.offered
	if o.usedAt = n.clock.Mono(); o.message == nil || o.message.Plan != p {
		o.message = &wire.NewPlan{Plan: p}
		o.message.Encoded()
	}
	return o.message
}

// hearPlan saves a peer's plan in the peer's own encoding.
func (n *Node) hearPlan(m *wire.NewPlan) {
	if m.Plan == nil {
		return
	}
	before := n.plans.offered
	n.plans.offered.message = m
	if n.savePlan(m.Plan); !slices.Contains(n.plans.saving, m.Plan) {
		n.plans.offered = before
	}
}

func (n *Node) forgetOffer() {
	if n.clock.Mono().Sub(n.plans.offered.usedAt) > keepOffer {
		n.plans.offered.message = nil
	}
}

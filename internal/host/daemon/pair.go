package daemon

import (
	"context"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/node"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/serve/server"
)

const (
	// longestHold is how long into a takeover requests are held back. By then a steward is away, and the edge must go on without it.
	longestHold = time.Second
	// linger is how long a leader that has handed over goes on refusing calls. A refusal says that the call had
	// no effect, which a closed connection does not, so callers can follow the lead without an error.
	linger = 500 * time.Millisecond
	// successorPatience is how long it first waits for the other half to lead. Callers keep trying it until then, and give up after so long.
	successorPatience = 2 * time.Second
)

// pairing is what a driver keeps for an edge with a standby. The driver's lock guards it.
type pairing struct {
	lead       server.Lead
	claim      server.Claim  // This is what lead was last told,
	partner    unit.NodeID   // and the plan then named this other half,
	hasPartner bool          // or none.
	holdUntil  unit.Mono     // It is zero unless the node is taking over.
	held       []heldRequest // The API's limits on its load bound these.
}

type heldRequest struct {
	call.Request
	waiter
}

// holds reports whether a request must wait, for the takeover or behind those that did.
func (d *driver) holds() bool { return d.now.Mono < d.pair.holdUntil || len(d.pair.held) > 0 }

// takeHeld gives the node a step's worth of the requests whose wait is over.
func (d *driver) takeHeld() {
	p := &d.pair
	for range stepRequests {
		if len(p.held) == 0 {
			p.held = nil
		}
		if p.held == nil || d.now.Mono < p.holdUntil {
			return
		}
		d.take(&p.held[0].Request, p.held[0].waiter)
		p.held = p.held[1:]
	}
}

// followPair notes what a step has made of the node's part, and returns when held requests are due.
func (d *driver) followPair() unit.Mono {
	p := &d.pair
	if run, _ := d.node.Lead(); run != p.claim.Run {
		p.claim = server.Claim{Run: run, HandedOver: run != 0 && d.node.Edge().Verdict == view.ClosedLog}
		p.lead.Set(p.claim)
	}
	switch {
	case !d.node.TakingOver():
		p.holdUntil = 0
	case p.holdUntil == 0:
		p.holdUntil = d.now.Mono.Add(longestHold)
	}
	if len(p.held) == 0 {
		return unit.Never
	}
	return max(p.holdUntil, d.now.Mono)
}

// setPartner tells the callers that watch the lead of a plan with another half.
func (p *pairing) setPartner(next *plan.Plan, self unit.NodeID) {
	if partner, has := next.Partner(self); has != p.hasPartner || partner != p.partner {
		p.partner, p.hasPartner = partner, has
		p.lead.Set(p.claim)
	}
}

// handOver closes the run. A leader whose standby takes over goes on refusing calls until a while after that.
func (d *driver) handOver(deadline time.Time) {
	relieved := false
	d.closeRun(func(n *node.Node) {
		_, paired := n.Lead()
		n.Stop()
		relieved = paired && !n.LeavesLogOpen()
	}, deadline)
	if relieved {
		ctx, cancel := context.WithTimeout(context.Background(), min(successorPatience, time.Until(deadline)-linger-drainPatience))
		defer cancel()
		d.api.AwaitSuccessor(ctx)
		time.Sleep(min(linger, time.Until(deadline)))
	}
}

// hasStarted counts a half that stands by only once it could take over.
func hasStarted(n *node.Node) (started bool, waiting string) {
	e := n.Edge()
	if e.StandsBy() {
		return e.Pair.Paired, "the other half to pair with it"
	}
	return e.Ready, e.Waiting
}

// refuseHeld is for a driver that closes.
func (p *pairing) refuseHeld() {
	for i := range p.held {
		p.held[i].to.Answer(p.held[i].index, &call.Answer{Outcome: call.NotLeader})
	}
	p.held = nil
}

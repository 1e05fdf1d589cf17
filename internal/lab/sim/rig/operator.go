package rig

import (
	"context"
	"errors"
	"slices"
	"strconv"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
	"headroom/internal/serve/operator"
)

// The operator here goes through the shipped operators' service, and acts on what that shows and on nothing else.

// console is one machine's process as the service sees it. The simulator carries no calls between services.
// A question to the other half of a pair may outlive the call, on a goroutine of its own, so the plan is kept here.
type console struct {
	m    *world.Machine
	plan *plan.Plan
}

func (c console) Self() unit.NodeID                       { return c.m.ID }
func (c console) Plan() *plan.Plan                        { return c.plan }
func (c console) Do(f func(operator.Core))                { f(NodeOn(c.m)) }
func (c console) SuggestAddresses(map[unit.NodeID]string) {}

func (c console) Call(context.Context, unit.NodeID, []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func serviceOn(m *world.Machine) (*operator.Service, context.Context) {
	everyone := func(string) plan.Token { return plan.Token{Name: "operator", Role: plan.RoleAdmin} }
	return operator.NewService(console{m, NodeOn(m).Plan()}, everyone), operator.WithToken(context.Background(), "admin")
}

// Status is what 'headroom status EDGE' shows, or nil if the edge does not answer.
func (c *Cluster) Status(id unit.NodeID) *v1.GetEdgeResponse {
	m := c.Machines[id]
	if !m.Running() {
		return nil
	}
	service, ctx := serviceOn(m)
	shown, _ := service.GetEdge(ctx, &v1.GetEdgeRequest{}) // An error leaves it nil.
	return shown
}

// ShowsFence reports whether 'headroom fence end' would offer to end a fence of the edge.
func (c *Cluster) ShowsFence(id unit.NodeID) bool {
	edge := c.Status(c.Serving(id).ID)
	return edge.GetReady() && len(edge.Fences) > 0
}

// EndFences is EndChosenFences for every fence that the edge has, with --never-again.
func (c *Cluster) EndFences(id unit.NodeID, then func(error)) {
	c.EndChosenFences(id, operator.FenceChoice{Every: true, NeverAgain: true}, then)
}

// EndChosenFences does as an operator who attests truthfully to what 'fence end' asks. The edge's old machines lose power,
// and all that was admitted under the fences which it marks as ending is stopped, except what the edge has.
func (c *Cluster) EndChosenFences(id unit.NodeID, choice operator.FenceChoice, then func(error)) {
	m := c.Serving(id)
	shown := c.Status(m.ID)
	if shown == nil {
		then(errors.New("the edge does not answer"))
		return
	}
	order := choice.Order(shown)
	if order == nil {
		then(errors.New("none of the edge's fences is chosen"))
		return
	}
	m.Do(func() {
		if m.Replaced() {
			then(errors.New("the edge has moved"))
			return
		}
		if c.PowerOffOriginals(id); choice.NeverAgain {
			c.scrapOriginals(id)
		}
		c.PermitFenceEnd(c.Plan().EdgeOf(id), incarnations(order.Fences))
		err := GiveOrder(m, order)
		if c.Logf("an operator ends the fences %v of %v's %d: %v", order.Fences, m, len(shown.Fences), err); err == nil {
			c.Check.Attested(m, incarnations(order.Fences))
		}
		then(err)
	})
}

// GiveOrder hands an order to end fences to a machine's service. It must be called within a step of the machine.
func GiveOrder(m *world.Machine, order *v1.EndFencesRequest) error {
	service, ctx := serviceOn(m)
	_, err := service.EndFences(ctx, order)
	return err
}

// incarnations reads the names of fences. That of a refounding is no number, and stands for zero.
func incarnations(fences []string) (names []unit.IncarnationID) {
	for _, fence := range fences {
		name, _ := strconv.ParseUint(fence, 16, 64)
		names = append(names, unit.IncarnationID(name))
	}
	return names
}

// Promise asks those of some nodes that are running for a plan's generation of the Arbiter, as the service does before it
// refounds that steward. It reports whether the order may go on.
func (c *Cluster) Promise(next *plan.Plan, nodes []unit.NodeID) bool {
	var promises operator.Promises
	for _, id := range nodes {
		if m := c.Machines[id]; m.Running() {
			promises.Note(c.Plan(), id, NodeOn(m).PromiseGeneration(next.Rank().Arbiter))
			m.Do(func() {}) // The step saves it.
		}
	}
	return promises.Suffice()
}

// OrderFounders shows a plan to the founders of each steward that it refounds, as the service does before it proposes one.
// It reports whether most of them are running.
func (c *Cluster) OrderFounders(next *plan.Plan) bool {
	for _, st := range next.Refounded(c.Plan()) {
		if 2*c.Order(next, st.Founders) <= len(st.Founders) {
			return false
		}
	}
	return true
}

// Order shows a plan to those of some nodes that are running, and counts them.
func (c *Cluster) Order(next *plan.Plan, nodes []unit.NodeID) (reached int) {
	for _, id := range nodes {
		if m := c.Machines[id]; m.Running() {
			m.Do(func() { NodeOn(m).TakeOrder(next) })
			reached++
		}
	}
	return reached
}

// Forfeit is ForfeitDisks with no wait for a lease. A story that starts the edge again must let it reach its home.
func (c *Cluster) Forfeit(id unit.NodeID, done func()) { c.ForfeitDisks(id, disk.NeverAgain, done) }

// ForfeitDisks has every steward's leader free the quota of an edge, for as long as all its machines are dark.
func (c *Cluster) ForfeitDisks(id unit.NodeID, old disk.Fate, done func()) {
	c.PowerOffOriginals(id)
	id, dead := c.Plan().EdgeOf(id), c.Halves(id)
	for s := range unit.StewardID(len(c.Plan().Stewards)) {
		leader, v, _ := c.Leader(s)
		for _, standing := range v.Edges {
			if standing.Node != id {
				continue
			}
			m := c.Machines[leader]
			m.Do(func() {
				if slices.Equal(dead, c.Halves(id)) && !slices.ContainsFunc(dead, (*world.Machine).Booted) && NodeOn(m).Forfeit(s, id, standing.Epoch, old) == nil {
					c.Logf("an operator has s%d free the quota of n%d", s, id)
					c.Check.Forfeited(id)
					done()
				}
			})
		}
	}
}

package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/stewards"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Why a proposed plan was not taken.
var (
	ErrNotLeader = errors.New("this node does not lead the steward that orders changes")
	ErrStalePlan = errors.New("another change came first")
	ErrNotSigned = errors.New("the change needs a signature")
	ErrBusy      = errors.New("the steward that orders changes has not finished with an earlier proposal; it needs most of its members, with working disks")
	ErrNoTime    = errors.New("the steward that orders changes has been refounded, and takes none until a peer confirms its leader's clock; start more edges, or mend their clocks")
)

const (
	tellPeriod = time.Second // One peer is sent the plan at most this often.

	// A peer that is still behind after this long is sent the whole plan, although the changes should have done.
	changePatience = 2 * time.Second
	// An edge leaves a large plan's stragglers to the steward machines for this long, since encoding it
	// would keep its requests waiting. A straggler pings one of those at its start, and in each warmPeriod.
	edgePatience = 2 * warmPeriod
)

// spreading is the state of bringing peers up to date.
type spreading struct {
	behind   map[unit.NodeID]straggler
	remindAt unit.Mono
	fetches  plan.Rank // A peer with this plan asks the steward machines for the next, and believes no edge that it has not asked.
}

// straggler is a peer that has an older plan.
type straggler struct {
	lacks         plan.Rank // It has lacked this since then, whatever it has gained meanwhile.
	since, toldAt unit.Mono
}

// Plan returns the current plan.
func (n *Node) Plan() *plan.Plan { return n.plan }

// WholePlan returns the current plan with every node's paths. On an edge that keeps only an outline, it
// returns nil until the rest has been read from disk, which then takes one long step.
func (n *Node) WholePlan() *plan.Plan { return n.plans.Whole() }

// SetRescuer lets the node take plans under the key of a rescue, once an operator has put that into its folder.
func (n *Node) SetRescuer(key func() (plan.PublicKey, bool)) { n.plans.SetRescuer(key) }

// ProposePlan asks that next follow the current plan. It has, once Plan returns it; a racing
// proposal may win instead. Only the Arbiter's leader can be asked, except for a plan that
// refounds the Arbiter, which has nobody left to order it.
func (n *Node) ProposePlan(next *plan.Plan) error {
	p, err := planlog.Propose(n.Plan(), next)
	if err != nil {
		return err
	}
	return n.Propose(p)
}

// Propose is ProposePlan for a caller that has prepared the plan outside the node's step.
func (n *Node) Propose(p *planlog.Proposal) error {
	current, next := n.Plan(), p.Next
	if p.Old.Rank() != current.Rank() {
		return ErrStalePlan
	}
	if err := n.plans.CheckSeal(p.Whole); err != nil && n.plans.Newest().Rank() != current.Rank() {
		return ErrStalePlan
	} else if err != nil {
		return fmt.Errorf("%w: %w", ErrNotSigned, err)
	}
	n.plans.Expect(p)
	if next.Rank().Arbiter > current.Rank().Arbiter && current.HasAuthority(n.self) {
		n.savePlan(p.Order)
		return nil
	}
	g := n.host.Group(plan.Arbiter)
	if g == nil || !stewards.On(g).Leading() || g.Generation() != current.Rank().Arbiter {
		return ErrNotLeader
	}
	switch arbiter := stewards.On(g); {
	case next.Version != current.Version+1 || next.Rank().Arbiter != g.Generation():
		return ErrStalePlan
	case arbiter.Order(p.Order):
		return nil
	case arbiter.View(false).Plan == 0 && !n.clock.Trusted():
		return ErrNoTime
	}
	return ErrBusy
}

func (n *Node) comparePlans(peer unit.NodeID, theirs plan.Rank, pinged bool) {
	n.hearOfPlan(peer, theirs)
	n.wantPlan(theirs)
	p, now := n.Plan(), n.clock.Mono()
	if !p.Rank().After(theirs) {
		delete(n.spreading.behind, peer)
		return
	}
	if !pinged && theirs == n.spreading.fetches && !p.HasAuthority(n.self) && p.EdgeOf(peer) != p.EdgeOf(n.self) {
		return
	}
	s, known := n.spreading.behind[peer]
	if known && now.Sub(s.toldAt) < tellPeriod {
		return
	}
	if !known || !s.lacks.After(theirs) {
		s = straggler{lacks: p.Rank(), since: now}
	}
	s.toldAt = now
	n.spreading.behind[peer] = s

	changes, waited := n.plans.ChangesFrom(theirs), now.Sub(s.since)
	cheap := n.plans.Cheap() || p.Nodes[n.self].StewardMachine || !p.HasStewardMachines()
	if waited >= edgePatience || cheap && (changes == nil || waited >= changePatience) {
		if whole := n.plans.Offer(); whole != nil {
			changes = []*wire.NewPlan{whole}
		}
	}
	for _, m := range changes {
		n.env.Send(peer, m)
	}
}

// remind compares plans with the draining nodes that have this one as a peer, and returns when to
// do so again. Nobody else pings them, and the peers of their old plan may be as far behind as they are.
func (n *Node) remind() unit.Mono {
	if now := n.clock.Mono(); now >= n.spreading.remindAt {
		n.spreading.remindAt = unit.Never
		nodes := n.Plan().Nodes
		for id := range nodes {
			if nodes[id].State == plan.Draining && slices.Contains(nodes[id].Peers, n.self) {
				n.ping(unit.NodeID(id), &wire.Ping{})
				n.spreading.remindAt = now.Add(tellPeriod)
			}
		}
	}
	return n.spreading.remindAt
}

// savePlan writes a plan that has been decided here, if it is the newest so far.
func (n *Node) savePlan(order *wire.Order) {
	old := n.plans.Newest()
	if m := n.plans.Obey(order); m != nil {
		n.bidFarewell(old, m)
	}
}

func (n *Node) hearPlan(m *wire.NewPlan) {
	old := n.plans.Newest()
	if n.plans.Hear(m) {
		n.bidFarewell(old, m)
	}
}

// bidFarewell sends a plan to the nodes that it retires, from each of their peers. That must happen
// before the plan is adopted, because nobody talks to a retired node. One that misses it stays draining.
func (n *Node) bidFarewell(old *plan.Plan, m *wire.NewPlan) {
	for i := range old.Nodes {
		id, was := unit.NodeID(i), &old.Nodes[i]
		responsible := slices.Contains(was.Peers, n.self) || was.State == plan.Draining && n.ordersPlans()
		if was.State == plan.Retired || !responsible || !m.Retires(id) {
			continue
		}
		// It may have missed earlier changes too, and has no later chance.
		if p := n.plans.Newest(); m.Change != nil && n.plans.Cheap() && !p.Outline {
			n.env.Send(id, &wire.NewPlan{Plan: p})
		} else {
			n.env.Send(id, m)
		}
	}
}

// adoptPlan begins to adopt the plan that has become current. The edge may take several steps over a large one.
func (n *Node) adoptPlan() {
	if n.edge == nil {
		n.follow(n.plans.Current())
		return
	}
	n.edge.SetPlan(n.plans.Current())
	n.tellStewards()
	n.follow(n.edge.Adopt())
}

// follow has every other part follow a plan, once the edge does.
func (n *Node) follow(p *plan.Plan) {
	if p == n.plan {
		return
	}
	if old := n.plan; old != nil && old.MachinesOnly {
		n.spreading.fetches = old.Rank()
	}
	n.plan, n.post.plan = p, p
	n.keeper.SetPlan(p)
	n.shelf.SetPlan(p)
	n.host.SetPlan(p)
	// A retired node has no peers, but is no cluster of one, which may trust its wall clock alone.
	if self := &p.Nodes[n.self]; self.State != plan.Retired {
		n.setClockPeers(p) // This pings them all, and so spreads the plan.
	}
	n.tellMachines()
	clear(n.spreading.behind)
	n.spreading.remindAt, n.warmAt = 0, min(n.warmAt, n.clock.Mono().Add(warmPeriod))
	n.env.Note("adopted a plan", "version", p.Version, "by", p.Author)
}

// setClockPeers lets the members of this node's home, which a start needs anyway, and of the arbiter stand in for its peers.
// Whoever confirms the time is also believed that the plan is current, so each must have the authority for that.
func (n *Node) setClockPeers(p *plan.Plan) {
	members := p.Stewards[plan.Arbiter].Likely()
	if home, has := p.Home(p.EdgeOf(n.self)); has {
		members = slices.Concat(p.Stewards[home].Likely(), p.Stewards[home].Founders, members)
	}
	n.clock.SetPeers(p.Nodes[n.self].Peers)
	n.clock.SetStandIns(slices.DeleteFunc(slices.Clone(members), func(id unit.NodeID) bool {
		return id == n.self || p.Nodes[id].State == plan.Retired || !p.HasAuthority(id)
	}))
}

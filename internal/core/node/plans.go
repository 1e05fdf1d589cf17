package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Why a proposed plan was not taken.
var (
	ErrNotLeader = errors.New("this node does not lead the steward that orders changes")
	ErrStalePlan = errors.New("another change came first")
	ErrBusy      = errors.New("the steward that orders changes has not finished with an earlier proposal; it needs most of its members, with working disks")
	ErrNoTime    = errors.New("the steward that orders changes has been refounded, and takes none until a peer confirms its leader's clock; start more edges, or mend their clocks")
)

const (
	planFormat = 1
	tellPeriod = time.Second // One peer is sent the plan at most this often.
)

var planLog = disk.LogID{Kind: disk.Plan}

// plans is the state of spreading and saving plans.
type plans struct {
	saving   []*plan.Plan
	toldAt   map[unit.NodeID]unit.Mono
	refused  plan.Rank // The node has said why it refuses this plan, and need not say so each second.
	remindAt unit.Mono
	offered  offered
}

func newestPlan(first *plan.Plan, stored disk.Contents) (*plan.Plan, error) {
	if len(stored.Frames) == 0 {
		return first, first.Supported()
	}
	data := stored.Frames[len(stored.Frames)-1].Data
	if len(data) == 0 || data[0] != planFormat {
		return nil, fmt.Errorf("the stored plan is not of format %d", planFormat)
	}
	p := new(plan.Plan)
	if err := wire.Unmarshal(data[1:], p); err != nil {
		return nil, fmt.Errorf("the stored plan: %w", err)
	}
	if p.Cluster != first.Cluster {
		return nil, errors.New("the data folder belongs to another cluster")
	}
	if !p.Rank().After(first.Rank()) {
		p = first
	}
	return p, p.Supported()
}

// Plan returns the current plan.
func (n *Node) Plan() *plan.Plan { return n.site.Plan }

// ProposePlan asks that next follow the current plan. It has, once Plan returns it; a racing
// proposal may win instead. Only the Arbiter's leader can be asked, except for a plan that
// refounds the Arbiter, which has nobody left to order it.
func (n *Node) ProposePlan(next *plan.Plan) error {
	current := n.Plan()
	if err := next.Follows(current); err != nil {
		return err
	}
	if next.Rank().Arbiter > current.Rank().Arbiter {
		n.savePlan(next)
		return nil
	}
	g := n.host.Group(plan.Arbiter)
	if g == nil || !stewardOf(g).Leading() || g.Generation() != current.Rank().Arbiter {
		return ErrNotLeader
	}
	switch arbiter := stewardOf(g); {
	case next.Version != current.Version+1 || next.Rank().Arbiter != g.Generation():
		return ErrStalePlan
	case arbiter.Order(next):
		return nil
	case arbiter.View(false).Plan == 0 && !n.clock.Trusted():
		return ErrNoTime
	}
	return ErrBusy
}

func (n *Node) comparePlans(peer unit.NodeID, theirs plan.Rank) {
	now := n.clock.Mono()
	if at, told := n.plans.toldAt[peer]; n.Plan().Rank().After(theirs) && (!told || now.Sub(at) >= tellPeriod) {
		n.plans.toldAt[peer] = now
		n.env.Send(peer, n.offer(n.Plan()))
	}
}

// remind compares plans with the draining nodes that have this one as a peer, and returns when to
// do so again. Nobody else pings them, and the peers of their old plan may be as far behind as they are.
func (n *Node) remind() unit.Mono {
	if now := n.clock.Mono(); now >= n.plans.remindAt {
		n.plans.remindAt = unit.Never
		for id, other := range n.Plan().Nodes {
			if other.State == plan.Draining && slices.Contains(other.Peers, n.self) {
				n.ping(unit.NodeID(id), &wire.Ping{})
				n.plans.remindAt = now.Add(tellPeriod)
			}
		}
	}
	return n.plans.remindAt
}

// savePlan writes a plan if it is the newest so far. It is adopted once it is saved, since the
// edge's log will refer to its links.
func (n *Node) savePlan(p *plan.Plan) {
	newest := n.Plan()
	if k := len(n.plans.saving); k > 0 {
		newest = n.plans.saving[k-1]
	}
	if len(p.Stewards) == 0 || !p.Rank().After(newest.Rank()) || p.Rank() == n.plans.refused {
		return
	}
	if err := p.Follows(newest); err != nil {
		n.plans.refused = p.Rank()
		n.env.Note("refused a plan", "version", p.Version, "error", err)
		return
	}
	n.bidFarewell(newest, p)
	n.plans.saving = append(n.plans.saving, p)
	n.env.Write(planLog, disk.Frame{Base: true, Trim: true, Data: append([]byte{planFormat}, n.offer(p).Encoded()...)})
}

// bidFarewell sends a plan to the nodes that it retires, from each of their peers. That must happen
// before the plan is adopted, because nobody talks to a retired node. One that misses it stays draining.
func (n *Node) bidFarewell(old, next *plan.Plan) {
	for id, was := range old.Nodes {
		if was.State != plan.Retired && next.Nodes[id].State == plan.Retired && slices.Contains(was.Peers, n.self) {
			n.env.Send(unit.NodeID(id), n.offer(next))
		}
	}
}

func (n *Node) planSaved(frames int) {
	p := n.plans.saving[frames-1]
	n.plans.saving = n.plans.saving[frames:]
	n.site.Plan, n.post.plan = p, p
	n.edge.SetPlan(p)
	n.keeper.SetPlan(p)
	n.host.SetPlan(p)
	// A retired node has no peers, but is no cluster of one, which may trust its wall clock alone.
	if self := &p.Nodes[n.self]; self.State != plan.Retired {
		n.clock.SetPeers(self.Peers) // This pings them all, and so spreads the plan.
	}
	clear(n.plans.toldAt)
	n.plans.remindAt, n.warmAt = 0, 0
	n.env.Note("adopted a plan", "version", p.Version, "by", p.Author)
}

package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/stewards"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// forSteward hands an edge's message to the steward if it leads here, and else says where the leader is.
func (n *Node) forSteward(from unit.NodeID, name wire.Group, m wire.Message) {
	leader, known := n.leaderOf(name)
	if g := n.host.Group(name.Steward); g != nil && g.Generation() == name.Generation {
		if s := stewards.On(g); s.Leading() {
			s.Receive(from, m)
			return
		}
		leader, known = g.Leader()
	}
	if known && leader != n.self {
		n.env.Send(from, &wire.Redirect{Group: name, Leader: leader})
	}
}

// fromLeader hands a steward's message to the edge, unless its term is or may be barred. A void ledger's warning has no term.
func (n *Node) fromLeader(from unit.NodeID, name wire.Group, term unit.Term, m wire.Message) {
	switch {
	case term != 0 && n.host.Bars(from, name, term):
	case term != 0 && n.host.Inquires(from, name, m):
		if statement, ok := m.(*wire.Statement); ok && n.edge != nil {
			n.edge.PutOff(statement)
		}
	default:
		if listed, ok := m.(*wire.BackupsListed); ok && listed.Commit != (wire.Commit{}) {
			n.host.Witness(listed.Commit) // A home that forgot the list would have a start pass over a copy.
		}
		if paired, ok := m.(*wire.Paired); ok {
			n.host.Witness(paired.Commit) // One that forgot this would let a machine continue that has been left behind.
		}
		n.toEdge(from, m)
	}
}

// awaitedBars says why the node ignores a steward's only member, as the end of a sentence, or nothing.
func (n *Node) awaitedBars() string {
	id, silent := n.host.Inquiring()
	if len(silent) == 0 {
		return ""
	}
	p, names := n.Plan(), make([]string, len(silent))
	for i, node := range silent {
		names[i] = p.Nodes[node].Name
	}
	return fmt.Sprintf("; steward %s has only one member, so other edges must first say that it is no replaced machine, and these have not answered: %s; "+
		"start or reconnect them, or take them out of the topology", p.Stewards[id].Name, strings.Join(names, ", "))
}

// hearBid hands a founder's bid to the Arbiter if it leads here. A member passes it on to its leader, which the founder may not know.
func (n *Node) hearBid(from unit.NodeID, m *wire.FounderBid) {
	g := n.host.Group(plan.Arbiter)
	if g == nil || g.Generation() != m.Arbiter {
		return
	}
	if leader, led := g.Leader(); stewards.On(g).Leading() {
		stewards.On(g).Receive(from, m)
	} else if led && leader != n.self && from == m.Founder.Node {
		n.env.Send(leader, m)
	}
}

// warmPeriod is shorter than the time for which the transport keeps an idle connection.
const warmPeriod = 10 * time.Second

// keepWarm pings the machines that would take over this edge's stewards, and returns when to do so again.
// A new leader must speak to all of its edges at once, and has no time for a handshake with each. The pings
// also compare plans, so that an edge which is far behind gets the whole plan from a steward machine.
//
// They also sight two machines' stopwatches, which may run through a blackout of all the edges. One is the first
// member of the edge's home, since that is whom a starting edge pings.
func (n *Node) keepWarm() unit.Mono {
	now := n.clock.Mono()
	if now < n.warmAt {
		return n.warmAt
	}
	n.warmAt = unit.Never
	if n.Plan().HasStewardMachines() {
		const sighted = 2
		machines := n.nextLeaders()
		if home, has := n.Plan().Home(n.Plan().EdgeOf(n.self)); has && !n.Plan().Nodes[n.self].StewardMachine && n.Plan().Allows(plan.GrowthFeatures) {
			first := n.Plan().Stewards[home].Likely()[0]
			machines = slices.DeleteFunc(slices.Clone(machines), func(id unit.NodeID) bool { return id == first })
			machines = slices.Insert(machines, 0, first)
		}
		for i, id := range machines {
			if i < sighted {
				n.ping(id, n.clock.Question())
			} else {
				n.ping(id, &wire.Ping{})
			}
		}
		n.warmAt = now.Add(warmPeriod)
	}
	return n.warmAt
}

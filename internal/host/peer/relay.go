package peer

import (
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A new leader needs over a millisecond to connect with each of its edges, which cannot admit or refill
// meanwhile. So while an edge and a wide steward's leader have no connection, a copy of each message goes
// by way of one of the steward's founders. That shares the first handshakes among five machines.
// To the protocol it is only a network that repeats and reorders.

// wideSteward is the number of edges above which a detour is quicker than the leader's queue.
const wideSteward = 40

// routes is a plan, and what follows from it.
type routes struct {
	*plan.Plan
	wide []bool // by steward
}

func newRoutes(p *plan.Plan) *routes {
	edges := make([]map[unit.NodeID]bool, len(p.Stewards))
	r := &routes{p, make([]bool, len(p.Stewards))}
	for i := range edges {
		edges[i] = map[unit.NodeID]bool{}
	}
	for _, l := range p.Links {
		for _, id := range l.Sharers {
			if !r.wide[l.Steward] {
				edges[l.Steward][id] = true
				r.wide[l.Steward] = len(edges[l.Steward]) > wideSteward
			}
		}
	}
	return r
}

// relayOf returns the one node that may pass a message on. Nobody else's word for its sender is taken.
func (r *routes) relayOf(m wire.AccountMessage, from, to unit.NodeID) (unit.NodeID, bool) {
	g, fromEdge := m.Account()
	if int(g.Steward) >= len(r.Stewards) || !r.wide[g.Steward] || r.Stewards[g.Steward].Generation != g.Generation {
		return 0, false
	}
	edge, leader := to, from
	if fromEdge {
		edge, leader = from, to
	}
	relay := r.Stewards[g.Steward].Usher(edge, leader)
	return relay, relay != from && relay != to && from != to
}

// detour sends a copy of a message through its relay if that may be quicker, and reports whether it did.
func (l *link) detour(m wire.Message) bool {
	t := l.t
	about, ok := m.(wire.AccountMessage)
	if !ok || l.connections() > 0 || l.raft.Load() || t.isNeighbour(l.peer) {
		return false
	}
	_, fromEdge := about.Account()
	if fromEdge {
		l.own.Store(true)
	}
	relay, ok := t.plan.Load().relayOf(about, t.identity.Node(), l.peer)
	if !ok {
		return false
	}
	if fromEdge {
		t.link(relay).own.Store(true)
	}
	t.Send(relay, &wire.Relayed{Onward: true, Far: l.peer, Body: wire.Append(nil, m)})
	return true
}

// receiveRelayed passes a message on, or delivers it.
func (l *link) receiveRelayed(r *wire.Relayed) {
	t := l.t
	routes, self := t.plan.Load(), t.identity.Node()
	from, by, to := r.Far, l.peer, self
	if r.Onward {
		from, by, to = l.peer, self, r.Far
	}
	decoded, err := wire.Decode(r.Body)
	m, ok := decoded.(wire.AccountMessage)
	if err != nil || !ok || int(r.Far) >= len(routes.Nodes) || !t.canReach(r.Far) {
		return
	}
	switch relay, ok := routes.relayOf(m, from, to); {
	case !ok || relay != by: // as when the two have different plans
	case r.Onward:
		t.Send(to, &wire.Relayed{Far: from, Body: r.Body})
	default:
		t.link(from).dropCopies()
		t.handler.Receive(from, []wire.Message{m})
	}
}

// dropCopies forgets what waits for a connection if it has all gone by a detour, which is now seen
// to work. The dial goes on.
func (l *link) dropCopies() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.conns) == 0 && !l.out.sole {
		l.out = outbox{}
	}
}

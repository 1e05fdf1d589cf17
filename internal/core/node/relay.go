package node

import (
	"slices"

	"headroom/internal/core/relay"
	"headroom/internal/core/replica"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file brings an edge's messages to its steward's leader.

func (n *Node) openRelay(c Config) {
	n.edge.SetRelayWidth(c.RelayWidth)
	n.relay = relay.New(relay.Config{
		Self: n.self, Env: n.env, Width: c.RelayWidth, Now: n.clock.Mono, Plan: n.Plan,
		Voters: func(id unit.StewardID) []unit.NodeID {
			if g := n.host.Group(id); g != nil {
				return g.Voters()
			}
			return nil
		},
	})
}

// replicaOf returns this node's replica of one generation of a steward, or nil.
func (n *Node) replicaOf(name wire.Group) *replica.Group {
	if g := n.host.Group(name.Steward); g != nil && g.Generation() == name.Generation {
		return g
	}
	return nil
}

// forSteward hands an edge's message to the steward if it leads here. A voter of a steward that
// relays passes the message on, and any other node says where the leader is.
func (n *Node) forSteward(from unit.NodeID, name wire.Group, m wire.Message) {
	leader, known := n.edge.Leader(name)
	g := n.replicaOf(name)
	if g != nil {
		if s := stewardOf(g); s.Leading() {
			n.relay.Arrived(name.Steward, from, n.self)
			s.Receive(from, m)
			return
		}
		leader, known = g.Leader()
	}
	switch {
	case !known || leader == n.self:
	case g != nil && n.relay.Active(name.Steward) && slices.Contains(g.Voters(), n.self):
		n.relay.Forward(from, leader, m)
	default:
		n.env.Send(from, &wire.Redirect{Group: name, Leader: leader})
	}
}

// receiveRelayed takes a batch from another voter. No message is relayed twice, so none can go round.
func (n *Node) receiveRelayed(from unit.NodeID, batch *wire.Relayed) {
	g := n.replicaOf(batch.Group)
	if g == nil || !slices.Contains(g.Voters(), from) {
		return
	}
	if !stewardOf(g).Leading() {
		n.relay.Follow(batch)
	}
	for i := range batch.Items {
		edge := batch.Items[i].Edge
		m, fromEdge := batch.Items[i].Unwrap()
		if _, group, ok := wire.RelayItem(edge, m); !ok || group != batch.Group || int(edge) >= len(n.Plan().Nodes) {
			continue
		}
		if s := stewardOf(g); !fromEdge {
			n.env.Send(edge, m)
		} else if s.Leading() {
			n.relay.Arrived(batch.Group.Steward, edge, from)
			s.Receive(edge, m)
		}
	}
}

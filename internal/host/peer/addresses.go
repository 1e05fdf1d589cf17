package peer

import (
	"maps"
	"net"
	"slices"
	"time"

	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// A new plan needs a Raft commit, and that needs nodes that can reach each other. When every address
// has changed, the plan's own addresses cannot provide that. So an operator's change of addresses
// first goes round as a suggestion, which nodes dial beside the plan's addresses.
//
// A suggestion needs no agreement and is never saved, because a wrong one is harmless: the plan's
// address is still dialled, and the handshake refuses whoever is not the node that was meant.

// suggestionLife is how long suggested addresses are dialled. The plan that holds them commits within seconds.
const suggestionLife = 10 * time.Minute

type suggestions struct {
	Moved []suggestion `pb:"1"`
}

type suggestion struct {
	Node    unit.NodeID `pb:"1"`
	Address string      `pb:"2"`
}

// SentTypes lists what the transport itself encodes, for the schema.
func SentTypes() []any { return []any{new(suggestions)} }

// addressBook says where to dial each node. It is never modified once it is shared.
type addressBook struct {
	nodes       []plan.Node
	suggested   map[unit.NodeID]string
	suggestedAt time.Time
	replaced    chan struct{} // The channel is closed when another book takes this one's place.
}

// of lists the addresses at which a node may be listening.
func (b *addressBook) of(id unit.NodeID) []string {
	if int(id) >= len(b.nodes) {
		return nil
	}
	planned := b.nodes[id].PeerAddr
	suggested, ok := b.suggested[id]
	if !ok || time.Since(b.suggestedAt) > suggestionLife {
		return []string{planned}
	}
	// A node that has not heard of its new port still listens on the old one.
	host, _, _ := net.SplitHostPort(suggested)
	_, oldPort, _ := net.SplitHostPort(planned)
	addresses := []string{planned, suggested, net.JoinHostPort(host, oldPort)}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// changeAddresses replaces the address book. Dials to addresses that are out of date then start again.
func (t *Transport) changeAddresses(change func(*addressBook)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	old := t.addresses.Load()
	next := *old
	next.replaced = make(chan struct{})
	change(&next)
	t.addresses.Store(&next)
	close(old.replaced)
}

// SuggestAddresses has every node that can be reached try these peer addresses beside its plan's.
// Like any message it may be lost, so the caller repeats it until the new plan is committed.
func (t *Transport) SuggestAddresses(addresses map[unit.NodeID]string) {
	p := t.plan.Load()
	moved := maps.Clone(addresses)
	maps.DeleteFunc(moved, func(id unit.NodeID, address string) bool {
		return int(id) >= len(p.Nodes) || p.Nodes[id].PeerAddr == address
	})
	if len(moved) == 0 {
		return
	}
	t.takeSuggestion(moved)
	var list suggestions
	for node, address := range moved {
		list.Moved = append(list.Moved, suggestion{Node: node, Address: address})
	}
	table := parcel{class: classCall, body: codec.Append([]byte{byte(kindAddresses)}, &list), shared: true}
	for _, id := range p.Unretired() {
		if id != t.identity.Node() && t.canReach(id) {
			t.link(id).send(table)
		}
	}
}

func (t *Transport) receiveAddresses(from unit.NodeID, table []byte) error {
	if !t.plan.Load().HasAuthority(from) { // It could have every node dial what it likes, and start each dial again for ever.
		return nil
	}
	var list suggestions
	if codec.Unmarshal(table, &list) != nil {
		return errBadFrame
	}
	moved := map[unit.NodeID]string{}
	for _, s := range list.Moved {
		moved[s.Node] = s.Address
	}
	t.takeSuggestion(moved)
	return nil
}

func (t *Transport) takeSuggestion(moved map[unit.NodeID]string) {
	if !maps.Equal(moved, t.addresses.Load().suggested) {
		t.log.Info("trying suggested addresses beside the plan's", "nodes", len(moved))
	}
	t.changeAddresses(func(b *addressBook) { b.suggested, b.suggestedAt = moved, time.Now() })
}

package node

import (
	"errors"

	"headroom/internal/core/steward"
	"headroom/internal/core/stewards"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// ErrNotLinkLeader means that another node must be asked, or this one a little later.
var ErrNotLinkLeader = errors.New("this node does not lead the link's steward")

// led returns a steward if this node leads it, or else nil.
func (n *Node) led(id unit.StewardID) *steward.Steward {
	if g := n.host.Group(id); g != nil && stewards.On(g).Leading() {
		return stewards.On(g)
	}
	return nil
}

func (n *Node) ledFor(link unit.LinkID) *steward.Steward {
	if links := n.Plan().Links; int(link) < len(links) {
		return n.led(links[link].Steward)
	}
	return nil
}

// Confirm proposes an entry whose commit shows that this node still leads a steward.
func (n *Node) Confirm(id unit.StewardID) (steward.Confirmation, error) {
	if s := n.led(id); s != nil {
		return s.Confirm(), nil
	}
	return nil, ErrNotStewardLeader
}

// LinkState returns the latest word on a link, committed or not. Only the leader of the link's steward can be asked.
func (n *Node) LinkState(link unit.LinkID) (wire.LinkState, error) {
	if s := n.ledFor(link); s != nil {
		return s.LinkState(link), nil
	}
	return wire.LinkState{}, ErrNotLinkLeader
}

// SetLinkDown declares a link cut, or mended. Only the leader of the link's steward can be asked.
// The change is committed once a later Confirm is.
func (n *Node) SetLinkDown(link unit.LinkID, down bool) error {
	if s := n.ledFor(link); s != nil && s.SetLinkDown(link, down) {
		return nil
	}
	return ErrNotLinkLeader
}

// LinkStates returns what this node's replica of a steward, if it has one, has committed of its links' states.
func (n *Node) LinkStates(id unit.StewardID) []wire.LinkState {
	if g := n.host.Group(id); g != nil {
		return stewards.On(g).LinkStates()
	}
	return nil
}

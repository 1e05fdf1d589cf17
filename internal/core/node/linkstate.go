package node

import (
	"errors"

	"headroom/internal/core/unit"
)

// ErrNotLinkLeader means that another node must be asked, or this one a little later.
var ErrNotLinkLeader = errors.New("this node does not lead the link's steward")

// SetLinkDown declares a link cut, or mended. Only the leader of the link's steward can be asked.
// The change is committed once that steward's view shows it.
func (n *Node) SetLinkDown(link unit.LinkID, down bool) error {
	if links := n.Plan().Links; int(link) < len(links) {
		if g := n.host.Group(links[link].Steward); g != nil && stewardOf(g).Leading() && stewardOf(g).SetLinkDown(link, down) {
			return nil
		}
	}
	return ErrNotLinkLeader
}

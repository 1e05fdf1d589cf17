package node

// SetWallDisputed says whether the host has learnt, without any message, that a peer disagrees with the wall clock.
func (n *Node) SetWallDisputed(disputed bool) { n.clock.SetWallDisputed(disputed) }

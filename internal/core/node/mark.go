package node

// SetMarked takes the news that the boot mark has been lost, or written again.
func (n *Node) SetMarked(kept bool) { n.marked = kept }

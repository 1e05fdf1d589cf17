package client

import "slices"

// OnTrial reports whether the edge's rejections in a class are only advice. The empty class is the last.
func (n *Node) OnTrial(class string) bool {
	return n.onTrial || slices.Contains(n.classesOnTrial, class)
}

// classesOnTrial includes the empty name if that stands for one of them.
func classesOnTrial(all, onTrial []string) []string {
	if len(all) > 0 && slices.Contains(onTrial, all[len(all)-1]) {
		return append(slices.Clip(onTrial), "")
	}
	return onTrial
}

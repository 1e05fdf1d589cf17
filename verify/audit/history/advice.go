package history

import "slices"

// Advises reports whether an edge's rejections in a class are only advice.
func (n Network) Advises(edge, class string) bool {
	if class == "" {
		class = Ordinary
	}
	return slices.Contains(n.OnTrial, "all") || slices.Contains(n.OnTrial, edge) || n.UpTo != 0 && slices.Contains(n.OnTrial, class)
}

// enforce is the value of that key for the whole, an edge or a class. It is nil for a file that leaves it out.
func (n Network) enforce(name string) *bool {
	if slices.Contains(n.OnTrial, name) {
		return new(false)
	}
	return nil
}

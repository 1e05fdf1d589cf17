package workload

import "strings"

// index finds a name's position in a list: as it is spelled, or else in another letter case
// if that is not ambiguous.
type index struct {
	exact  map[string]int
	folded map[string]int // negative where two names differ only by case
}

func newIndex(names []string) index {
	x := index{exact: make(map[string]int, len(names)), folded: make(map[string]int, len(names))}
	for i, name := range names {
		x.exact[name] = i
		lower := strings.ToLower(name)
		if _, taken := x.folded[lower]; taken {
			x.folded[lower] = -1
		} else {
			x.folded[lower] = i
		}
	}
	return x
}

func (x index) find(name string) (int, bool) {
	if i, ok := x.exact[name]; ok {
		return i, true
	}
	i, ok := x.folded[strings.ToLower(name)]
	return i, ok && i >= 0
}

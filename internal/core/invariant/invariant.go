// Package invariant stops a node whose state breaks a rule that safety rests on. A node that
// stops loses nothing that it has acknowledged, while one that goes on may overbook a link.
package invariant

// BrokenError is the value that Check panics with. The daemon exits on it, and the simulator
// reports it as a failed run.
type BrokenError struct{ Rule string }

func (v BrokenError) Error() string { return "broken invariant: " + v.Rule }

// Check panics with a BrokenError unless the rule holds. It is cheap enough for the request path.
func Check(holds bool, rule string) {
	if !holds {
		panic(BrokenError{rule})
	}
}

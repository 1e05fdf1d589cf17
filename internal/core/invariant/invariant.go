// Package invariant stops a node whose state breaks a rule that safety rests on. A node that
// stops loses nothing that it has acknowledged, while one that goes on may overbook a link.
package invariant

// Violation is the value that Check panics with. The daemon exits on it, and the simulator
// reports it as a failed run.
type Violation struct{ Rule string }

func (v Violation) Error() string { return "broken invariant: " + v.Rule }

// Check panics with a Violation unless the rule holds. It is cheap enough for the request path.
func Check(holds bool, rule string) {
	if !holds {
		panic(Violation{rule})
	}
}

package export

import "testing"

func TestOneRunFailsForARetirementThatAnOlderNodeSaysNothingOf(t *testing.T) {
	r := newTrial(t)
	r.olderNodes = true
	r.check(r.run(&fakeEdge{}, &fakeEdge{last: 1}))
	r.fails(r.run(&fakeEdge{}), "were gone")
	r.expect(`last ones" edge=e1`)
	r.check(r.run(&fakeEdge{}))
}

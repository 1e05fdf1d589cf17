package export

import "testing"

// Until then the directory names no abandoned edge.
func TestKnownIssueOnceSucceedsWithoutAnEdgeThatWasAbandonedBeforeFinishUpgrade(t *testing.T) {
	r, retired := newTrial(t), &fakeEdge{last: 1}
	r.check(r.run(&fakeEdge{}, retired))
	retired.last++
	r.check(r.run(&fakeEdge{}))
	r.expect("edge=e1 last_sequence=1")
}

package export

import (
	"log/slog"
	"testing"

	v1 "headroom/api/headroomv1"
)

// Until then the directory names no abandoned edge.
func TestKnownIssueOnceSucceedsWithoutAnEdgeThatWasAbandonedBeforeFinishUpgrade(t *testing.T) {
	r, retired := newTrial(t), &fakeEdge{last: 1}
	r.check(r.run(&fakeEdge{}, retired))
	retired.last++
	r.check(r.run(&fakeEdge{}))
	r.expect("edge=e1 last_sequence=1")
}

func TestKnownIssueATargetIsNotToldOfEventsThatWereUndone(t *testing.T) {
	r := newTrial(t)
	state := &State{stored: storedState{Edges: map[string]place{}}}
	x := &exporter{Config: Config{Target: newLines(&r.out), State: state, Log: slog.New(slog.NewTextHandler(&r.told, nil))}}
	tail := &v1.Gap{Kind: v1.GapKind_GAP_KIND_LOST_TAIL, First: 5, Last: 99}
	r.check(newFollower(x, "c", "e", place{Sequence: 7}).pass(t.Context(), &v1.ListEventsResponse{Gaps: []*v1.Gap{tail}}))
	r.expect("may have lost the tail")
}

package replay_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/sim/replay"
)

// At its usual length the scenario ends while those edges refuse new ids, and so says nothing of what they would admit.
func TestEdgesThatLostTheirDisksAdmitBesideTheirFencesAfterAMinute(t *testing.T) {
	t.Parallel()
	w, err := scenario.New("faults", scenario.Options{Edges: 6, Rate: 60, Duration: 11 * time.Minute, Hold: 10 * time.Second, Seed: 7})
	if err != nil {
		t.Fatal(err)
	}
	rec := play(t, w, replay.Options{Refill: replay.DefaultRefill, ReadBack: true, Seed: 1})
	res := judge.Judge(rec)
	if !res.Pass {
		t.Errorf("the judge found %+v", res.Violations)
	}
	losses := 0
	for i, lost := range rec.Events {
		if lost.Action != record.Wipe && lost.Action != record.Restore {
			continue
		}
		losses++
		edge, admitted, weighed := lost.Edges[0], record.Never, record.Never
		start := rec.Events[i+slices.IndexFunc(rec.Events[i:], func(e record.Event) bool { return e.Action == record.Restart })].At
		for _, r := range rec.Requests {
			path := rec.Network.Paths[r.Path]
			if path.Edge != edge || r.Sent < start {
				continue
			}
			admitted = min(admitted, r.Admitted)
			// Most of its paths cross a link that its fence fills. A refusal for the minute names a path's first link, and not that one.
			if r.Sent > start+call.DeadTime && (r.First == call.OK || r.First == call.Rejected && r.Link != path.Links[0]) {
				weighed = min(weighed, r.Sent)
			}
		}
		if admitted < start+call.DeadTime || admitted == record.Never || weighed > start+call.DeadTime+2*time.Second {
			t.Errorf("%s started at %v, first looked for room at %v, and first admitted at %v", lost.Target, start, weighed, admitted)
		}
		if res.PerEdge[edge].False == 0 {
			t.Errorf("what %s refused meanwhile is not among the false rejects", lost.Target)
		}
	}
	if last := rec.LinkSamples[len(rec.LinkSamples)-1]; losses != 2 || last.Fenced == 0 {
		t.Errorf("%d disks were lost, and %d kbps were fenced at the end", losses, last.Fenced)
	}
}

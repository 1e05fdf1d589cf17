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

func TestEdgesThatLostTheirDisksAdmitBesideTheirFencesWithinTheDeadMinute(t *testing.T) {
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
		edge, admitted := lost.Edges[0], record.Never
		start := rec.Events[i+slices.IndexFunc(rec.Events[i:], func(e record.Event) bool { return e.Action == record.Restart })].At
		for _, r := range rec.Requests {
			if rec.Network.Paths[r.Path].Edge == edge && r.Sent >= start {
				admitted = min(admitted, r.Admitted)
			}
		}
		if admitted >= start+call.DeadTime { // Most of its paths cross a link that its fence fills.
			t.Errorf("%s started at %v, and first admitted at %v", lost.Target, start, admitted)
		}
		if res.PerEdge[edge].False == 0 {
			t.Errorf("what %s refused meanwhile is not among the false rejects", lost.Target)
		}
	}
	if last := rec.LinkSamples[len(rec.LinkSamples)-1]; losses != 2 || last.Fenced == 0 {
		t.Errorf("%d disks were lost, and %d kbps were fenced at the end", losses, last.Fenced)
	}
}

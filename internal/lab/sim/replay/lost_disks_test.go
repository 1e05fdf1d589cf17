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
	"headroom/internal/lab/workload"
)

func TestEdgesThatLostTheirDisksAdmitBesideTheirFencesWithinTheDeadMinute(t *testing.T) {
	t.Parallel()
	w, err := scenario.New("faults", scenario.Options{Edges: 6, Rate: 60, Duration: 11 * time.Minute, Hold: 10 * time.Second, Seed: 7})
	if err != nil {
		t.Fatal(err)
	}
	w.Focus = &workload.Focus{Edge: 1, Link: 1} // The books of the link that holds up the second edge are then sampled.
	rec := play(t, w, replay.Options{Refill: replay.DefaultRefill, ReadBack: true, Seed: 1})
	res := judge.Judge(rec)
	if !res.Pass {
		t.Errorf("the judge found %+v", res.Violations)
	}
	losses, prompt := 0, 0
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
		if admitted < start+call.DeadTime {
			prompt++
			continue
		}
		// Most of its paths cross a link on which its restored reservations wait for room beside its fence. Nothing else may hold it up.
		for _, r := range rec.Requests {
			waits := rec.Network.Paths[r.Path].Edge == edge && r.Sent >= start+5*time.Second && r.Sent < start+call.DeadTime
			if waits && (admitted == record.Never || !mostlyFenced(rec, &r)) {
				t.Fatalf("%s started at %v, first admitted at %v, and refused %+v", lost.Target, start, admitted, r)
			}
		}
		if res.PerEdge[edge].False == 0 {
			t.Errorf("what %s refused meanwhile is not among the false rejects", lost.Target)
		}
	}
	if prompt == 0 {
		t.Error("no edge admitted within the minute")
	}
	if last := rec.LinkSamples[len(rec.LinkSamples)-1]; losses != 2 || last.Fenced == 0 {
		t.Errorf("%d disks were lost, and %d kbps were fenced at the end", losses, last.Fenced)
	}
}

// mostlyFenced reports whether a request was refused for a link of which a fence then held over half, so that the same use cannot fit beside it.
func mostlyFenced(rec *record.Record, r *record.Request) bool {
	return r.Reason == call.CatchingUp && slices.ContainsFunc(rec.LinkSamples, func(s record.LinkSample) bool {
		return s.Link == r.Link && (s.At-r.Sent).Abs() <= time.Second && s.Fenced > rec.Network.Links[s.Link].Capacity/2
	})
}

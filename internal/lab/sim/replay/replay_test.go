package replay_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/lab/judge"
	"headroom/internal/lab/record"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/sim/replay"
	"headroom/internal/lab/workload"
)

func small(t *testing.T, name string, length time.Duration) *workload.Workload {
	t.Helper()
	w, err := scenario.New(name, scenario.Options{Rate: 300, Duration: length, Hold: 10 * time.Second, Seed: 7})
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func play(t *testing.T, w *workload.Workload, o replay.Options) *record.Record {
	t.Helper()
	rec, err := replay.Run(t.Context(), w, o)
	if err != nil {
		t.Fatal(err)
	}
	return rec
}

func TestEveryPolicyPassesTheJudge(t *testing.T) {
	for _, policy := range replay.Policies() {
		t.Run(policy, func(t *testing.T) {
			t.Parallel()
			rec := play(t, small(t, "stadium", 5*time.Second), replay.Options{Policy: policy, Refill: replay.DefaultRefill, ReadBack: true})
			res := judge.Judge(rec)
			// A static split moves no quota and places too little, which the judge will not call a pass.
			unsafe := slices.ContainsFunc(res.Violations, func(v judge.Violation) bool { return v.Kind == judge.Overbooked || v.Kind == judge.Lost })
			if unsafe || !res.Pass && policy != "static" || res.Safety.LiveReads == 0 {
				t.Errorf("%d live reservations were read back, and the judge found %+v", res.Safety.LiveReads, res.Violations)
			}
		})
	}
}

func TestFaultsAreAppliedAndTheRunReplaysExactly(t *testing.T) {
	t.Parallel()
	w, options := small(t, "faults", 30*time.Second), replay.Options{Refill: replay.DefaultRefill, ReadBack: true, Seed: 1}
	rec := play(t, w, options)
	if !reflect.DeepEqual(rec, play(t, w, options)) {
		t.Error("the same seed gave another record")
	}
	if options.Seed++; reflect.DeepEqual(rec.Requests, play(t, w, options).Requests) {
		t.Error("another seed gave the same record")
	}
	if res := judge.Judge(rec); !res.Pass || len(rec.Events) != len(w.EventsAndRepairs()) || len(rec.LinkSamples) == 0 || res.Counters == nil {
		t.Errorf("%d of %d events were applied, the link was sampled %d times, and the judge found %+v",
			len(rec.Events), len(w.Events), len(rec.LinkSamples), res.Violations)
	}
	for what, happened := range map[string]func(record.Request) bool{
		"silence from a killed edge":      func(r record.Request) bool { return r.First == record.Silent },
		"a late answer from a paused one": func(r record.Request) bool { return r.First != record.Silent && r.Answered-r.Sent > time.Second },
		"a wiped one catching up":         func(r record.Request) bool { return r.Reason == call.CatchingUp },
	} {
		if !slices.ContainsFunc(rec.Requests, happened) {
			t.Errorf("no client saw %s", what)
		}
	}
}

func TestEveryOutageIsOverOnceItsFenceIsEnded(t *testing.T) {
	t.Parallel()
	rec := play(t, small(t, "outages", 30*time.Second), replay.Options{Refill: replay.DefaultRefill, ReadBack: true})
	res := judge.Judge(rec)
	if last := rec.LinkSamples[len(rec.LinkSamples)-1]; !res.Pass || last.Fenced > 0 || slices.ContainsFunc(rec.Reads, func(r record.Read) bool { return r.Unconfirmed }) {
		t.Errorf("something is still in doubt, or the judge found %+v", res.Violations)
	}
	if !slices.ContainsFunc(rec.LinkSamples, func(s record.LinkSample) bool { return s.Fenced > 0 }) {
		t.Error("nothing was ever fenced")
	}
}

func TestAnEveningUsesEveryFeature(t *testing.T) {
	t.Parallel()
	options := replay.Options{Refill: replay.DefaultRefill, ReadBack: true, Retries: record.RetryKeep, Wait: 200 * time.Millisecond}
	res := judge.Judge(play(t, small(t, "primetime", 30*time.Second), options))
	if !res.Pass || res.Cuts[0].Moved == 0 || res.Cuts[0].Stranded == 0 || res.Renewals.Granted == 0 || res.Fallbacks.Taken.N == 0 || res.Safety.EventsOf == 0 {
		t.Errorf("got %+v, %+v, %+v and %+v", res.Violations, res.Cuts, res.Renewals, res.Fallbacks)
	}
	if f := res.FalseRejects; f.AfterRetry.All.N >= f.Whole.All.N || res.Retries.Latency.Max < judge.Millis(replay.DefaultRefill/time.Millisecond) {
		t.Errorf("waiting gained nothing: %+v, %+v", f, res.Retries)
	}
}

func TestAnEdgeThatIsLeftDeadIsStillReadBack(t *testing.T) {
	w := small(t, "steady", 3*time.Second)
	w.Events = []workload.Event{{At: time.Second, Action: workload.Kill, Target: w.Topology.Edges[0].ID, Edges: []unit.NodeID{0}}}
	res := judge.Judge(play(t, w, replay.Options{Refill: replay.DefaultRefill, ReadBack: true}))
	if !res.Pass || res.Safety.Unreached > 0 {
		t.Errorf("%d reservations were not read back, and the judge found %+v", res.Safety.Unreached, res.Violations)
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	for name, c := range map[string]struct {
		scenario string
		options  replay.Options
	}{
		"no refill":           {"steady", replay.Options{}},
		"an unknown policy":   {"steady", replay.Options{Refill: time.Millisecond, Policy: "magic"}},
		"a rival with faults": {"faults", replay.Options{Refill: time.Millisecond, Policy: "token"}},
	} {
		if _, err := replay.Run(t.Context(), small(t, c.scenario, 30*time.Second), c.options); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

// BenchmarkEvening is the simulator's own speed, at full size but for a short while.
func BenchmarkEvening(b *testing.B) {
	w, err := scenario.New("evening", scenario.Options{Edges: 400, Duration: 10 * time.Second, Hold: 10 * time.Second})
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		if _, err := replay.Run(b.Context(), w, replay.Options{Refill: replay.DefaultRefill, ReadBack: true}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(w.Size.Rows()), "rows")
}

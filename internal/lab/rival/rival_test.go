package rival_test

import (
	"testing"
	"time"

	"headroom/internal/lab/judge"
	"headroom/internal/lab/rival"
	"headroom/internal/lab/scenario"
	"headroom/internal/lab/sim/replay"
)

// A rival that is broken would make any policy look good, so each must be safe and beat a static split.
func TestRivalsAreSafeAndWorthBeating(t *testing.T) {
	w, err := scenario.New("shift", scenario.Options{Edges: 12, Hold: 20 * time.Second, Duration: 10 * time.Second, Seed: 1})
	if err != nil {
		t.Fatal(err)
	}
	wrong := map[string]int64{}
	for _, name := range rival.Names() {
		rec, err := replay.Run(t.Context(), w, replay.Options{Policy: name, Refill: replay.DefaultRefill, ReadBack: true})
		if err != nil {
			t.Fatal(err)
		}
		res := judge.Judge(rec)
		wrong[name] = res.FalseRejects.Whole.All.N
		if res.Safety.PeakFill > 1 {
			t.Errorf("%s overbooked %s", name, res.Safety.PeakLink)
		}
		if name == "static" {
			continue
		}
		if !res.Pass || res.Ideal.Carried < 0.97 || wrong[name] > wrong["static"]/10 {
			t.Errorf("%s: violations %v, carried %.3f, false rejects %v", name, res.Violations, res.Ideal.Carried, wrong)
		}
	}
	for name, theirs := range wrong {
		most := theirs - 1
		switch name {
		case "seer":
			most = 2 * theirs // it knows the trace and never waits
		case "unheld":
			most = theirs * 3 / 2 // the same policy, at the retries' expense
		}
		if name != "model" && wrong["model"] > most {
			t.Errorf("the shipped policy has fallen behind %s: %v", name, wrong)
		}
	}
}

func TestAnUnknownNameIsRefused(t *testing.T) {
	if _, err := rival.New("oracle", rival.Config{}); err == nil {
		t.Error("no error")
	}
}

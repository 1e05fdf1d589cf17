package policy

import (
	"testing"

	"headroom/internal/core/unit"
)

func TestALinkThatStandsStillIsNotKnownToBePastThePromisedFill(t *testing.T) {
	e := Estimator{Edge: new(Activity)}
	e.Advised(0, StandStill, 0)
	if e.SurelyPast(0, unit.Mbps, unit.Mbps) {
		t.Error("it is taken to be past")
	}
}

func TestAnUnlikelyHintCostsAScarceLinkNoMessage(t *testing.T) {
	const slack = 20 * unit.Mbps
	for _, perSecond := range []float64{0, 30} {
		for _, scarce := range []bool{false, true} {
			e := Estimator{Edge: new(Activity)}
			e.Signal(0, 0)
			e.Advised(0, Advice{Low: slack / 2, Keep: slack, High: 2 * slack, TooLarge: unit.Gbps, Scarce: scarce}, 0)
			h := e.Hint(slack)
			h.Expect(perSecond)
			asks, tells := e.Review(1, 0, slack).Send != Silent, len(e.Signal(1, 0).Hints) > 0
			if want := perSecond > 0 || !scarce; asks != want || tells != want {
				t.Errorf("at %v a second, with scarce=%t, asking is %t and telling is %t", perSecond, scarce, asks, tells)
			}
		}
	}
}

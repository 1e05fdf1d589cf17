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

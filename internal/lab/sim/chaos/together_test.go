package chaos

import (
	"math/rand/v2"
	"slices"
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

func TestOnlyWhatHappensWithinOneHorizonHasMet(t *testing.T) {
	trial := &trial{rand: rand.New(rand.NewPCG(1, 1))}
	trial.Cluster = rig.New(trial.drawTopology(plan.SupportedFeatures), world.Config{})
	reach := trial.Plan().MaxTTL + trial.Plan().Lease
	for _, k := range []kind{ttlLowered, refounded, partitioned} {
		trial.saw(k)
		trial.Run(reach * 2 / 3)
	}
	u := trial.happenings.met.Unmet()
	if len(u.Pairs) != u.OfPairs-2 || !slices.Contains(u.Pairs, "max_ttl lowered + partition") || len(u.Triples) != u.OfTriples {
		t.Errorf("%d of %d pairs and %d of %d triples are unmet", len(u.Pairs), u.OfPairs, len(u.Triples), u.OfTriples)
	}
}

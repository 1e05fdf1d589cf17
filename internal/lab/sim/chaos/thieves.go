package chaos

import (
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/lab/sim/rig"
)

const (
	forgedPlans    = "forged plans offered"
	adminsReplaced = "admins replaced"
)

// tryKeys goes with a change of plan. Admins come and go, and a thief who has any node's key offers plans of its own.
func (t *trial) tryKeys() {
	earlier := t.Plan()
	if !earlier.WantsSeal() {
		return
	}
	t.later(t.between(time.Millisecond, 3*time.Second), func() { t.forgePlan(earlier) })
	if t.chance(0.3) {
		t.later(t.between(100*time.Millisecond, 2*time.Second), func() {
			t.counts[adminsReplaced]++
			t.propose(placement.Amend(t.Plan(), rig.ReplaceAdmin))
		})
	}
}

func (t *trial) forgePlan(earlier *plan.Plan) {
	m, from, kind := t.anyMachine(), t.anyMachine().ID, t.rand.IntN(rig.Forgeries)
	m.Do(func() {
		n := rig.NodeOn(m)
		own := n.Plan()
		if !own.WantsSeal() || own.Outline {
			return
		}
		offers := rig.Forge(own, kind)
		if own.Seal != earlier.Seal && own.Rank().After(earlier.Rank()) {
			offers = append(offers, rig.Replay(own, earlier)...)
		}
		t.Logf("n%d offers %v a forged plan of kind %d", from, m, kind)
		for _, offer := range offers {
			t.counts[forgedPlans]++
			n.Receive(from, offer)
		}
	})
}

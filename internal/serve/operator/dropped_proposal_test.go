package operator

import (
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
)

// The clock is synctest's.
func TestAProposalIsWaitedForUnlessAnElectionHasDroppedIt(t *testing.T) {
	for name, c := range map[string]struct {
		elections  bool
		leaderless bool
		ordered    bool
		adoptAfter time.Duration
		want       codes.Code
	}{
		"an election drops it":           {elections: true, want: codes.Unavailable},
		"the new leader commits it":      {elections: true, adoptAfter: lookEvery, want: codes.OK},
		"it is committed, and not saved": {elections: true, ordered: true, adoptAfter: changeTimeout / 2, want: codes.OK},
		"the leader is only slow":        {adoptAfter: changeTimeout / 2, want: codes.OK},
		"its successor is not heard yet": {elections: true, leaderless: true, adoptAfter: changeTimeout / 2, want: codes.OK},
	} {
		atDesk(t, func(d *desk) {
			next := placement.Amend(d.plan, func(p *plan.Plan) { p.Lease *= 2 })
			d.arbiter.proposed = func() {
				books := d.arbiter.stewards[plan.Arbiter]
				if books.HasLeader = !c.leaderless; c.elections {
					books.Term++
				}
				if c.ordered {
					books.Ordered = next.Rank()
				}
				if d.arbiter.stewards[plan.Arbiter] = books; c.adoptAfter > 0 {
					time.AfterFunc(c.adoptAfter, func() { d.arbiter.plan.Store(next) })
				}
			}
			began := time.Now()
			if d.expect(name, c.want, d.propose(next)); time.Since(began) >= changeTimeout {
				d.Errorf("%s: the wait has used up the command's patience", name)
			}
		})
	}
}

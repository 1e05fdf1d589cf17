package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	"headroom/internal/config/placement"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// retirement is a fleet with a drained keeper, in which every edge has a backup that has caught up.
type retirement struct {
	keeper, owner *fakeNode
	expect        func(code codes.Code, cause string)
}

func newRetirement(t *testing.T) retirement {
	t.Helper()
	f, p := newFleet(t)
	others := outsiders(p)
	p = must(placement.Survey{}.Drain(p, others[1], 2))
	p = must(placement.Survey{}.Drain(p, others[2], 3)) // A draining edge still needs its log.
	for _, n := range f.nodes {
		n.plan.Store(p)
		n.edge = view.Edge{Plan: p.Version, Backups: []view.Backup{{CaughtUp: true}}}
	}
	f.seatAll(p)
	retired := must(placement.Retire(p, others[1]))
	return retirement{f.nodes[others[1]], f.nodes[others[2]], func(code codes.Code, cause string) {
		t.Helper()
		propose(t, f.nodes[others[0]], "admin", retired, code, cause)
	}}
}

func (r retirement) expectWaitFor(d time.Duration) {
	for start := time.Now(); time.Since(start) < d; {
		time.Sleep(time.Second)
		r.expect(codes.FailedPrecondition, "may keep the last copy")
	}
}

func TestASilentKeeperIsRetiredAtOnceOnlyIfEveryLogIsElsewhere(t *testing.T) {
	for name, spoil := range map[string]func(owner *fakeNode){
		"the owner is dead":             func(n *fakeNode) { n.dead = true },
		"its backups are behind":        func(n *fakeNode) { n.edge.Backups = []view.Backup{{}} },
		"it has yet to read the keeper": func(n *fakeNode) { n.edge.Unread = []unit.NodeID{outsiders(n.plan.Load())[1]} },
		"it speaks of former backups":   func(n *fakeNode) { n.edge.Plan-- },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := newRetirement(t)
				r.keeper.dead = true
				sound := r.owner.edge
				spoil(r.owner)
				r.expect(codes.FailedPrecondition, "may keep the last copy")
				r.owner.dead, r.owner.edge = false, sound
				r.expect(codes.OK, "")
			})
		})
	}
}

func TestAKeeperIsGivenUpOnlyAfterAnUnbrokenSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const almost = copyPatience - silenceGap/2
		r := newRetirement(t)
		r.keeper.edge.FormerCopies = []unit.NodeID{r.owner.id}
		r.keeper.dead, r.owner.dead = true, true
		r.expectWaitFor(almost)

		r.keeper.dead = false
		r.expect(codes.FailedPrecondition, "keeps a copy")
		r.keeper.dead = true
		r.expectWaitFor(almost)

		time.Sleep(copyPatience) // Nobody asks, so it may have been running.
		r.expectWaitFor(almost)
		time.Sleep(silenceGap / 2)
		r.expect(codes.OK, "")
	})
}

func TestAKeeperIsNotRetiredBeforeItKnowsOfItsDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRetirement(t)
		r.keeper.edge.Plan = 1
		r.expect(codes.FailedPrecondition, "has not taken up")
	})
}

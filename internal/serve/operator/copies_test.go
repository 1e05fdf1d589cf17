package operator

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// retirement is a fleet with a drained keeper, in which every edge has a backup that has caught up.
type retirement struct {
	keeper, owner *fakeNode
	expect        func(code codes.Code, cause string)
	attest        func() error
}

func newRetirement(t *testing.T) retirement {
	t.Helper()
	f, p := newFleet(t)
	others := outsiders(p)
	p = must(placement.Survey{}.Drain(p, others[1], 2))
	p = must(placement.Survey{}.Drain(p, others[2], 3)) // A draining edge still needs its log.
	p.Nodes[others[2]].FormerBackups = append(p.Nodes[others[2]].FormerBackups, others[1])
	for _, n := range f.nodes {
		n.plan.Store(p)
		n.edge = view.Edge{Plan: p.Version, Backups: []view.Backup{{CaughtUp: true}}}
	}
	f.seatAll(p)
	f.seat(p.Stewards[0].Founders[0], view.Steward{Edges: []view.Standing{{Node: others[2], Quota: 1}}})
	retired := must(placement.Retire(p, others[1]))
	return retirement{f.nodes[others[1]], f.nodes[others[2]], func(code codes.Code, cause string) {
		t.Helper()
		propose(t, f.nodes[others[0]], "admin", retired, code, cause)
	}, func() error {
		return failure(f.nodes[others[0]].ProposePlan(WithToken(t.Context(), "admin"), &v1.ProposePlanRequest{Plan: wire.Marshal(retired), DiskLost: true}))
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

func TestNoSilenceGivesAKeeperUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRetirement(t)
		r.keeper.edge.FormerCopies = []unit.NodeID{r.owner.id}
		r.keeper.dead, r.owner.dead = true, true
		r.expectWaitFor(5 * time.Minute)

		r.keeper.dead = false
		r.expect(codes.FailedPrecondition, "keeps a copy")
		if status.Code(r.attest()) != codes.FailedPrecondition {
			t.Error("a keeper that answers is retired on the word that its disk is lost")
		}
		r.keeper.dead = true
		if err := r.attest(); err != nil {
			t.Error(err)
		}
	})
}

func TestASilentKeeperWaitsOnlyForOwnersWithSomethingLive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRetirement(t)
		r.keeper.dead, r.owner.dead = true, true
		r.expect(codes.FailedPrecondition, "may keep the last copy")
		r.owner.fleet.seatAll(r.owner.Plan())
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

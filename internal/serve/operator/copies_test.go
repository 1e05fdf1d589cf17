package operator

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// retirement is a fleet with a drained keeper, in which every edge has a backup that has caught up.
type retirement struct {
	keeper, owner *fakeNode
	expect        func(code codes.Code, cause string)
	attest        func() error
}

// A history edits what the plan says of the keeper's past.
type history func(p *plan.Plan, keeper, owner unit.NodeID)

func onRecord(p *plan.Plan, keeper, owner unit.NodeID) {
	p.Nodes[owner].FormerBackups = append(p.Nodes[owner].FormerBackups, keeper)
}

func neverABackup(p *plan.Plan, keeper, _ unit.NodeID) {
	for i := range p.Nodes {
		n := &p.Nodes[i]
		isKeeper := func(id unit.NodeID) bool { return id == keeper }
		n.Backups, n.FormerBackups = slices.DeleteFunc(slices.Clone(n.Backups), isKeeper), slices.DeleteFunc(slices.Clone(n.FormerBackups), isKeeper)
	}
}

func newRetirement(t *testing.T) retirement { return retirementAfter(t, onRecord) }

func retirementAfter(t *testing.T, past history) retirement {
	t.Helper()
	f, p := newFleet(t)
	others := outsiders(p)
	p = must(placement.Survey{}.Drain(p, others[1], 2))
	p = must(placement.Survey{}.Drain(p, others[2], 3)) // A draining edge still needs its log.
	past(p, others[1], others[2])
	for _, n := range f.nodes {
		n.plan.Store(p)
		n.edge = view.Edge{Plan: p.Version, Stage: view.Serving, Backups: []view.Backup{{CaughtUp: true}}}
	}
	f.seatAll(p)
	f.seat(p.Stewards[0].Founders[0], view.Steward{Edges: []view.Standing{{Node: others[2], Quota: 1}}})
	retired := must(placement.Retire(p, others[1]))
	return retirement{f.nodes[others[1]], f.nodes[others[2]], func(code codes.Code, cause string) {
		t.Helper()
		propose(t, f.nodes[others[0]], "admin", retired, code, cause)
	}, func() error {
		return failure(f.nodes[others[0]].ProposePlan(WithToken(t.Context(), "admin"), &v1.ProposePlanRequest{Change: f.changeTo(retired), DiskLost: true}))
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
		"it has yet to read the keeper": func(n *fakeNode) { n.edge.Stage = view.Restoring },
		"it waits for its other half":   func(n *fakeNode) { n.edge.Stage, n.edge.Backups, n.edge.Pair = view.StandingBy, nil, &view.Pair{} },
		"it may have been deposed":      func(n *fakeNode) { n.edge.Pair = &view.Pair{} },
		"it has been replaced":          func(n *fakeNode) { n.edge.Stage, n.edge.Backups = view.Superseded, nil },
		"its log has had no verdict":    func(n *fakeNode) { n.edge.Stage, n.edge.Backups = view.Alone, nil },
		"it is fetching older events":   func(n *fakeNode) { n.edge.EventsAwaited = n.Plan().Keepers(n.id) },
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

func TestANodeThatWasNeverABackupWaitsForNoEdge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := retirementAfter(t, neverABackup)
		r.keeper.dead, r.owner.dead = true, true
		r.expect(codes.OK, "")
	})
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

func TestASilentKeeperWaitsForEveryOwnerThatHasEverRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRetirement(t)
		r.keeper.dead, r.owner.dead = true, true
		r.expect(codes.FailedPrecondition, "may keep the last copy")
		r.owner.fleet.seat(r.owner.Plan().Stewards[0].Founders[0], view.Steward{Edges: []view.Standing{{Node: r.owner.id}}})
		r.expect(codes.FailedPrecondition, "may keep the last copy") // It holds no quota, but may have unread events.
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

func TestAKeeperIsRetiredWithTheOnlyCopyOnceItsOwnerLacksNothing(t *testing.T) {
	leftAlone := func(p *plan.Plan, keeper, owner unit.NodeID) {
		onRecord(p, keeper, owner)
		p.Nodes[owner].Backups = nil
	}
	synctest.Test(t, func(t *testing.T) {
		r := retirementAfter(t, leftAlone)
		r.keeper.edge.FormerCopies, r.owner.edge.Backups = []unit.NodeID{r.owner.id}, nil
		r.owner.dead = true
		r.expect(codes.FailedPrecondition, "keeps a copy")
		r.owner.dead, r.owner.edge.Stage = false, view.Restoring
		r.expect(codes.FailedPrecondition, "keeps a copy")
		r.owner.edge.Stage = view.Serving
		r.expect(codes.OK, "")
	})
}

package operator

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

// desk is an admin who gives orders through a node that leads nothing. The steward is that of the link "shared".
type desk struct {
	*testing.T
	*fleet
	ctx                  context.Context
	plan                 *plan.Plan
	steward              unit.StewardID
	via, leader, arbiter *fakeNode
	edge                 *fakeNode // It leads nothing either.
}

func atDesk(t *testing.T, story func(d *desk)) {
	synctest.Test(t, func(t *testing.T) {
		f, p := newFleet(t)
		f.seatAll(p)
		others, steward := outsiders(p), p.Links[0].Steward
		story(&desk{
			T: t, fleet: f, ctx: WithToken(t.Context(), "admin"), plan: p, steward: steward, via: f.nodes[others[0]], edge: f.nodes[others[1]],
			leader: f.nodes[p.Stewards[steward].Founders[0]], arbiter: f.nodes[p.Stewards[plan.Arbiter].Founders[0]],
		})
	})
}

func (d *desk) expect(what string, want codes.Code, err error) {
	d.Helper()
	if synctest.Wait(); status.Code(err) != want {
		d.Errorf("%s: got %v, want %v", what, err, want)
	}
}

func (d *desk) edgeName() string { return d.plan.Nodes[d.edge.id].Name }

func failure[T any](_ T, err error) error { return err }

// draftLinkState returns an order that is made now, and arrives whenever it is called.
func (d *desk) draftLinkState(down bool) func() error {
	links := []string{"shared"}
	seen := must(d.via.GetBasis(d.ctx, &v1.GetBasisRequest{Links: links}))
	return func() error {
		return failure(d.via.SetLinkState(d.ctx, &v1.SetLinkStateRequest{Links: links, Down: down, Basis: seen.Basis}))
	}
}

func TestADeposedLeaderConfirmsNothing(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.expect("link-down", codes.OK, d.draftLinkState(true)())
		again := d.draftLinkState(true)
		d.leader.deposed, d.arbiter.deposed, d.edge.dead = true, true, true
		d.expect("link-down of a link that it has as down", codes.Unavailable, again())
		d.expect("the plan", codes.Unavailable, failure(d.via.GetPlan(d.ctx, &v1.GetPlanRequest{})))
		d.expect("the plan that it has", codes.Unavailable, failure(d.via.ProposePlan(d.ctx, &v1.ProposePlanRequest{Change: d.changeTo(d.plan)})))
		d.expect("a forfeit of nothing", codes.Unavailable, failure(d.via.Forfeit(d.ctx, &v1.ForfeitRequest{Edge: d.edgeName()})))
	})
}

func TestALateLinkUpUndoesNoLaterOrder(t *testing.T) {
	atDesk(t, func(d *desk) {
		down := d.draftLinkState(true)
		d.expect("link-down", codes.OK, down())
		d.expect("its repeat", codes.OK, down())
		late := d.draftLinkState(false)
		d.expect("link-down of a link that is down", codes.OK, d.draftLinkState(true)())
		d.expect("the late link-up", codes.Aborted, late())
		if state := d.leader.states[0]; !state.Down || state.At != 2 {
			d.Errorf("after two orders, the link is %+v", state)
		}
	})
}

func TestALinkIsDeclaredOnlyUnderTheNameThatItsStewardKnows(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.leader.plan.Store(placement.Amend(d.plan, func(p *plan.Plan) { p.Links[0].Name, p.Links[1].Name = p.Links[1].Name, p.Links[0].Name }))
		d.expect("link-down", codes.Unavailable, failure(d.via.SetLinkState(d.ctx, &v1.SetLinkStateRequest{Link: "shared", Down: true})))
		if len(d.leader.states) > 0 {
			d.Errorf("it declared %+v", d.leader.states)
		}
	})
}

func TestConfirmingThePlanVoidsAnAbandonedProposal(t *testing.T) {
	atDesk(t, func(d *desk) {
		draft := func(p *plan.Plan) *v1.ProposePlanRequest {
			return &v1.ProposePlanRequest{Change: d.changeTo(p), Basis: must(d.via.GetPlan(d.ctx, &v1.GetPlanRequest{})).Basis}
		}
		next := placement.Amend(d.plan, func(p *plan.Plan) { p.MaxTTL *= 2 })
		abandoned := draft(next)
		d.expect("the plan in force", codes.OK, failure(d.via.ProposePlan(d.ctx, draft(d.plan))))
		d.expect("the abandoned one", codes.Aborted, failure(d.via.ProposePlan(d.ctx, abandoned)))
		d.expect("the same afresh", codes.OK, failure(d.via.ProposePlan(d.ctx, draft(next))))
	})
}

func TestALateForfeitSparesAnEdgeThatOnlyAnEarlierLeaderHeard(t *testing.T) {
	for name, c := range map[string]struct {
		since func(*view.Standing)
		want  codes.Code
	}{
		"nothing":   {func(*view.Standing) {}, codes.OK},
		"a new run": {func(e *view.Standing) { e.Heard.Run++ }, codes.FailedPrecondition},
		"a renewal": {func(e *view.Standing) { e.Horizon++ }, codes.FailedPrecondition},
	} {
		atDesk(t, func(d *desk) {
			d.edge.dead = true
			e := view.Standing{Node: d.edge.id, Quota: 1, Silent: true, Heard: unit.Mark{Run: 1}}
			d.seat(d.leader.id, view.Steward{Steward: d.steward, Edges: []view.Standing{e}})
			seen := must(d.via.GetBasis(d.ctx, &v1.GetBasisRequest{Forfeit: d.edgeName()}))
			synctest.Wait()
			c.since(&e)
			d.seat(d.leader.id, view.Steward{Steward: d.steward, Edges: []view.Standing{e}})
			d.expect(name, c.want, failure(d.via.Forfeit(d.ctx, &v1.ForfeitRequest{Edge: d.edgeName(), Basis: seen.Basis})))
			if freed := len(d.leader.stewards[d.steward].Edges) == 0; freed != (c.want == codes.OK) {
				d.Errorf("after %s, freed is %v", name, freed)
			}
		})
	}
}

func TestANewLeaderDatesAnEdgeByItsHorizon(t *testing.T) {
	atDesk(t, func(d *desk) {
		d.edge.dead = true
		e := view.Standing{Node: d.edge.id, Quota: 1, Silent: true, Horizon: unit.TimeOf(time.Now()).Add(d.plan.MaxTTL + d.plan.Lease)}
		d.seat(d.leader.id, view.Steward{Steward: d.steward, Edges: []view.Standing{e}})
		order := &v1.ForfeitRequest{Edge: d.edgeName(), SilentSince: timestamppb.New(time.Now().Add(-time.Second))}
		d.expect("a forfeit that no agreed clock can judge", codes.Unavailable, failure(d.via.Forfeit(d.ctx, order)))
		d.via.edge.Clock = view.Clock{Now: unit.TimeOf(time.Now()), Trusted: true}
		d.expect("a forfeit from before the renewal", codes.FailedPrecondition, failure(d.via.Forfeit(d.ctx, order)))
	})
}

func TestAWordAboutADiskReachesOnlyItsProcessAndOnlyOnce(t *testing.T) {
	atDesk(t, func(d *desk) {
		draft := func(disk v1.Disk) *v1.AttestRequest {
			return &v1.AttestRequest{Edge: d.edgeName(), Disk: disk, Basis: must(d.via.GetBasis(d.ctx, &v1.GetBasisRequest{Attest: d.edgeName()})).Basis}
		}
		intact, putBack := draft(v1.Disk_DISK_INTACT), draft(v1.Disk_DISK_PUT_BACK)
		d.edge.edge.DiskStalled = true
		d.expect("a put-back that is not saved", codes.Unavailable, failure(d.via.Attest(d.ctx, putBack)))
		d.edge.edge.DiskStalled = false
		d.expect("its repeat", codes.OK, failure(d.via.Attest(d.ctx, putBack)))
		d.expect("an attest from before it", codes.FailedPrecondition, failure(d.via.Attest(d.ctx, intact)))
		d.edge.Service = NewService(d.edge, d.edge.tokens)
		d.expect("an attest from before a restart", codes.FailedPrecondition, failure(d.via.Attest(d.ctx, intact)))
		if d.edge.putBacks != 1 || d.edge.vouches != 0 {
			d.Errorf("it was put back %d times, and vouched for %d times", d.edge.putBacks, d.edge.vouches)
		}
	})
}

func TestAnEdgeThatIsClosingConfirmsNoPutBack(t *testing.T) {
	atDesk(t, func(d *desk) {
		basis := must(d.via.GetBasis(d.ctx, &v1.GetBasisRequest{Attest: d.edgeName()})).Basis
		d.edge.runEnded = true
		for _, try := range []string{"a put-back that the log cannot take", "its repeat"} {
			d.expect(try, codes.Unavailable, failure(d.via.Attest(d.ctx, &v1.AttestRequest{Edge: d.edgeName(), Disk: v1.Disk_DISK_PUT_BACK, Basis: basis})))
		}
		if d.edge.putBacks != 0 {
			d.Errorf("it was put back %d times", d.edge.putBacks)
		}
	})
}

func TestAnEmptyListOfFencesCountsOnlyFromTheSameStartWithAllStewardsHeard(t *testing.T) {
	order := &v1.EndFencesRequest{Start: "a", Fences: []string{"1"}}
	for start, want := range map[string]codes.Code{"a": codes.OK, "a" + fencesUnheard: codes.Unavailable, "b": codes.FailedPrecondition, "b" + fencesUnheard: codes.FailedPrecondition} {
		if err := CheckEnded(order, &v1.GetEdgeResponse{Start: start}); status.Code(err) != want {
			t.Errorf("start %s: got %v, want %v", start, err, want)
		}
	}
}

func TestAForfeitReachesAHomeThatHoldsNothing(t *testing.T) {
	for _, elsewhere := range []unit.Kbps{0, 1} {
		atDesk(t, func(d *desk) {
			home, away := d.steward, unit.StewardID(len(d.plan.Stewards))
			p := placement.Amend(d.plan, func(p *plan.Plan) {
				p.Stewards = append(slices.Clone(p.Stewards), p.Stewards[home])
				p.Links[0].Steward = away
			})
			for _, n := range d.nodes {
				n.plan.Store(p)
			}
			d.edge.dead = true
			d.seat(d.leader.id, view.Steward{Steward: home, Edges: []view.Standing{{Node: d.edge.id, Silent: true}}})
			d.seat(d.leader.id, view.Steward{Steward: away, Edges: []view.Standing{{Node: d.edge.id, Quota: elsewhere, Silent: true}}})
			d.expect("the forfeit", codes.OK, failure(d.via.Forfeit(d.ctx, &v1.ForfeitRequest{Edge: d.edgeName()})))
			if told := len(d.leader.stewards[home].Edges) == 0; told != (elsewhere > 0) {
				d.Errorf("with %d kbps held elsewhere, told is %v", elsewhere, told)
			}
		})
	}
}

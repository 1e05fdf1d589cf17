package cli

import (
	"context"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

// derivation makes the next plan of the current one. It returns its argument if there is nothing to do.
type derivation func(old *plan.Plan, unreachable []string) (*plan.Plan, error)

// planChange is one change of the plan, over all the attempts that it takes.
type planChange struct {
	*admin
	survey bool
	derive derivation

	diskLost         bool     // The operator attests that a silent node which is retired has no disk left.
	abandonedExports []string // A node is retired even if these lack some of its events.

	diff     placement.Diff // Every attempt must make this difference, once it is set.
	next     *plan.Plan
	proposed bool
	open     *plan.Rank // A proposal of this rank may have been committed, or may still be.
}

// change commits the plan that derive makes of the current one, and returns the plan then in force. derive is called
// again after a lost race or an unknown outcome. A change is never made twice, nor on top of a plan that it did not see.
func (a *admin) change(survey bool, derive derivation) (*plan.Plan, error) {
	return (&planChange{admin: a, survey: survey, derive: derive}).commit()
}

func (c *planChange) commit() (*plan.Plan, error) {
	a := c.admin
	c.diff, a.shown = a.shown, nil
	err := persist(a.cmd.Context(), a.patience, c.attempt, codes.Unavailable, codes.Aborted)
	// One try can use up all the patience, if the plan is large or the leader is cut off in the middle of it.
	const lateTries = 8
	for tries := 0; tries < lateTries && status.Code(err) == codes.Aborted; tries++ {
		err = c.attempt()
	}
	if err != nil && c.open != nil && c.hasSpread() {
		err = nil
	}
	if a.unsure = err != nil && c.open != nil; err != nil {
		return nil, err
	}
	if c.proposed {
		a.result.Changes = append(a.result.Changes, c.diff...)
		a.say("%s", c.diff)
	}
	a.result.Applied, a.result.Version = len(a.result.Changes) > 0, c.next.Version
	if c.proposed && a.hasFolder() {
		c.learnAuthor()
	}
	return c.next, a.record(c.next)
}

// learnAuthor completes the plan with what the cluster has added to it. A node whose folder has any other bytes
// cannot take the next change, and waits some seconds to be sent the whole plan. A failure here costs no more than that.
func (c *planChange) learnAuthor() {
	if now, _, err := c.getPlan(false); err == nil && now.Rank() == c.next.Rank() {
		c.next.CompleteFrom(now)
	}
}

func (c *planChange) attempt() error {
	old, answer, err := c.fetchPlan(&v1.GetPlanRequest{Survey: c.survey})
	if err != nil {
		return err
	}
	if c.doubt != nil {
		return c.doubt
	}
	if c.next, err = c.derive(old, answer.Unreachable); err != nil {
		return err
	}
	if c.next.Version != old.Version {
		if err := c.sign(old, c.next); err != nil {
			return err
		}
	}
	change := wire.ChangeOf(&wire.NewPlan{Plan: old}, &wire.NewPlan{Plan: c.next})
	request := &v1.ProposePlanRequest{Change: codec.Marshal(change), Basis: answer.Basis, DiskLost: c.diskLost, AbandonedExports: c.abandonedExports}
	if c.next == old {
		if len(answer.Basis) > 0 { // This voids any proposal that an earlier command has given up on.
			_, err = adminCall[v1.ProposePlanResponse](c.admin, v1.AdminService_ProposePlan_FullMethodName, request)
		}
		return err
	}
	if err := c.checkStillDue(old); err != nil {
		return err
	}
	c.proposed = true
	var failed error
	_, err = throughAny(c.cmd.Context(), c.lines, adminTimeout, func(ctx context.Context, l *line) (*v1.ProposePlanResponse, error) {
		// An order that went out twice could reach two machines of one founder, so the next attempt dates a new one.
		if failed != nil && len(c.next.Refounded(old)) > 0 {
			return nil, status.Error(codes.Aborted, status.Convert(failed).Message())
		}
		answer, err := callOn[v1.ProposePlanResponse](ctx, l, c.options.Token, v1.AdminService_ProposePlan_FullMethodName, request)
		failed = err
		if !slices.Contains(refusals, status.Code(err)) {
			c.open = new(c.next.Rank())
		}
		return answer, err
	})
	return err
}

// hasSpread reports whether the nodes in reach have the proposal, which they save only once it is committed. That
// settles a change that has itself cost the Arbiter its leader, as revoking a member's key can.
func (c *planChange) hasSpread() bool {
	newest, unreachable, err := c.getPlan(true)
	if err != nil || newest.Rank() != *c.open || c.doubt != nil {
		return false
	}
	c.next, err = c.derive(newest, unreachable)
	return err == nil && c.next == newest
}

// refusals are the answers that say for certain that a call has changed nothing.
var refusals = []codes.Code{codes.Aborted, codes.FailedPrecondition, codes.InvalidArgument, codes.PermissionDenied, codes.Unauthenticated}

// checkStillDue fails unless making next of old is the change that was meant, and has certainly not been made yet.
func (c *planChange) checkStillDue(old *plan.Plan) error {
	if c.open != nil && old.Rank() == *c.open {
		c.open = nil // Another change has taken its place.
	}
	diff := placement.Compare(old, c.next)
	if c.diff == nil {
		c.diff = diff
	}
	if !slices.Equal(c.diff, diff) || c.open != nil && old.Rank().After(*c.open) {
		return errCameFirst(old)
	}
	return nil
}

func errCameFirst(now *plan.Plan) error {
	return fmt.Errorf("another change came first, or has replaced this one (version %d, by token %q); run the command again to see the difference now", now.Version, now.Author)
}

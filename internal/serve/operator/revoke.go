package operator

import (
	"context"
	"slices"
	"sync"

	"headroom/api/reason"
	"headroom/internal/config/placement"
	"headroom/internal/core/commitlog"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// vetRevocations refuses to cut off a member that the Arbiter needs because others are away or cannot save. It could not then finish
// this change, or make another. With every member there, a cluster of one or two has nothing to wait for.
func (s *Service) vetRevocations(ctx context.Context, current, next *plan.Plan) error {
	revoked := func(id unit.NodeID) bool { return next.Keys.RevocationsOf(id) > current.Keys.RevocationsOf(id) }
	if !slices.ContainsFunc(next.Keys.Revocations, func(r plan.Revocation) bool { return revoked(r.Node) }) {
		return nil
	}
	// The commit gives every member something to save. Nothing else shows that an idle disk has stalled.
	r, err := s.aboutStewardSurely(ctx, question{Topic: topicSureBooks, Steward: plan.Arbiter})
	if err != nil {
		return err
	}
	voters := r.Books.Voters
	others := slices.DeleteFunc(slices.Clone(voters), revoked)
	if len(others) == len(voters) {
		return nil
	}
	away := s.notSaving(ctx, others)
	if len(away) == 0 || 2*(len(others)-len(away)) > len(voters) {
		return nil
	}
	return reason.Refused.Errorf("nothing is revoked: steward %s, which orders all changes, has no majority without that node while these members do not answer or cannot save: %s; "+
		"bring them back, or give them new folders or retire them if they are lost, and run this again", current.Stewards[plan.Arbiter].Name, placement.SomeOf(nodeNames(current, away)))
}

// notSaving lists the nodes that do not show in time that their disks have all that they have done.
func (s *Service) notSaving(ctx context.Context, nodes []unit.NodeID) (failed []unit.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, commitlog.StallAfter)
	defer cancel()
	var group sync.WaitGroup
	errs := make([]error, len(nodes))
	for i, id := range nodes {
		group.Go(func() { _, errs[i] = s.ask(ctx, id, question{Topic: topicSaved}) })
	}
	group.Wait()
	for i, id := range nodes {
		if errs[i] != nil {
			failed = append(failed, id)
		}
	}
	return failed
}

// awaitSaves waits until all that this node has done so far is on its disk, and reports whether it is.
func (s *Service) awaitSaves(ctx context.Context) bool {
	var saved func() bool
	s.node.Do(func(c Core) { saved = c.WatchSaves() })
	return await(ctx, func() (done bool) {
		s.node.Do(func(Core) { done = saved() })
		return done
	})
}

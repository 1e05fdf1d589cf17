package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// This is expected to fail. Only the node that is asked checks the admin token of a refounding, and its peers take
// the plan on that node's word, whatever else it changes. An ordinary change at the same edge is refused.
func TestKnownIssueOneEdgesWordChangesTheTokensOfEveryNode(t *testing.T) {
	const unauthorized check.Name = "unauthorized"
	knownBreach(t, withOneMachine, unauthorized, func(s *stage, refounds bool) {
		next, err := placement.AddToken(s.Plan(), plan.Token{Name: "added", Role: plan.RoleAdmin, Digest: strings.Repeat("0", 64)})
		if err != nil {
			s.fatalf("%v", err)
		}
		if refounds {
			tokens := next.Tokens
			if next, err = placement.Refound(s.Plan(), plan.Arbiter, nil, s.Time()); err != nil {
				s.fatalf("%v", err)
			}
			next.Tokens = tokens
		}
		s.Machines[holder].Do(func() { _ = s.Node(holder).ProposePlan(next) })
		s.Run(5 * time.Second)
		spared := slices.ContainsFunc(s.Active(), func(id unit.NodeID) bool { return !slices.Equal(s.Node(id).Plan().Tokens, next.Tokens) })
		s.promise(spared, unauthorized, "every node has taken an admin token from an edge that keeps no ledger")
	})
}

package cli

import (
	"errors"
	"testing"

	"connectrpc.com/connect"

	"headroom/internal/core/plan"
)

// With no patience, every try is one that takes longer than all of it, as with a large plan on a busy machine.
func TestASlowChangeOutlastsAFewChangesOfLeader(t *testing.T) {
	for elections, made := range map[int]bool{3: true, 100: false} {
		e, a := newScriptedEdge(t)
		a.patience = 0
		commit, left := e.propose, elections
		e.propose = func(next *plan.Plan) error {
			if left--; left >= 0 {
				return connect.NewError(connect.CodeAborted, errors.New("a change of leader came first"))
			}
			return commit(next)
		}
		if err := a.addToken("alice", plan.RoleRead, "", ""); (err == nil) != made {
			t.Errorf("after %d elections the command gave %v", elections, err)
		}
	}
}

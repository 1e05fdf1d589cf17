package cli

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/wire"
)

// scriptedEdge serves a plan, and leaves what becomes of each proposal to a test.
type scriptedEdge struct {
	*http.ServeMux
	unreachable []string
	features    plan.Features
	plan        *plan.Plan
	propose     func(next *plan.Plan) error
}

var errAnswerLost = connect.NewError(connect.CodeUnavailable, errors.New("the leader does not answer"))

func serve[Q, A any](e *scriptedEdge, method string, f func(*Q) (*A, error)) {
	e.Handle(method, connect.NewUnaryHandlerSimple(method, func(_ context.Context, r *Q) (*A, error) { return f(r) }))
}

func parseTopology(t *testing.T, text string) *topology.Topology {
	t.Helper()
	parsed, err := topology.Parse("test", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return parsed
}

const oneEdge = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\nedges: [{id: e0, paths: {p: [a]}}]\n"

func newScriptedEdge(t *testing.T) (*scriptedEdge, *admin) {
	e := &scriptedEdge{ServeMux: http.NewServeMux(), features: plan.SupportedFeatures, plan: placement.Found(parseTopology(t, oneEdge), "test")}
	e.propose = func(next *plan.Plan) error { e.plan = next; return nil }
	serve(e, v1.AdminService_GetPlan_FullMethodName, func(*v1.GetPlanRequest) (*v1.GetPlanResponse, error) {
		return &v1.GetPlanResponse{Plan: codec.Marshal(e.plan), SupportedFeatures: uint32(e.features), Unreachable: e.unreachable}, nil
	})
	serve(e, v1.AdminService_ProposePlan_FullMethodName, func(r *v1.ProposePlanRequest) (*v1.ProposePlanResponse, error) {
		var change wire.PlanChange
		if err := codec.Unmarshal(r.Change, &change); err != nil {
			return nil, err
		}
		next, err := e.plan.Apply(&change.Change, 0)
		if err != nil {
			return nil, err
		}
		return &v1.ProposePlanResponse{}, e.propose(next)
	})
	server := httptest.NewServer(e)
	t.Cleanup(server.Close)
	cmd, to, first := &cobra.Command{}, &target{api: server.URL}, &connection{url: server.URL}
	cmd.SetContext(t.Context())
	cmd.SetOut(io.Discard)
	cmd.SetErr(io.Discard)
	return e, &admin{connection: first, cmd: cmd, to: to, lines: newLines(to, first), talk: io.Discard, patience: time.Minute}
}

func TestAChangeWhoseAnswerIsLostIsNotMadeAgainAfterItWasUndone(t *testing.T) {
	for name, undone := range map[string]bool{"undone": true, "lost to another": false} {
		e, a := newScriptedEdge(t)
		commit := e.propose
		e.propose = func(next *plan.Plan) (err error) {
			if e.propose = commit; undone {
				e.plan, err = placement.RevokeToken(next, "alice")
			} else {
				e.plan = placement.Amend(e.plan, func(*plan.Plan) {})
			}
			return errors.Join(errAnswerLost, err)
		}
		err := a.addToken("alice", plan.RoleAdmin, "", "")
		if valid := slices.Contains(tokenNames(e.plan), "alice"); valid == undone || valid != (err == nil) {
			t.Errorf("%s: the token is valid: %v, and the command gave %v", name, valid, err)
		}
	}
}

func TestACredentialIsKeptWhileItsTokenMayStillBeAdded(t *testing.T) {
	for answer, kept := range map[error]bool{errAnswerLost: true, connect.NewError(connect.CodePermissionDenied, errors.New("no")): false} {
		e, a := newScriptedEdge(t)
		e.propose, a.patience = func(*plan.Plan) error { return answer }, 0
		out := filepath.Join(t.TempDir(), "alice.json")
		failure := a.addToken("alice", plan.RoleAdmin, "", out)
		if _, err := os.Stat(out); failure == nil || (err == nil) != kept {
			t.Errorf("after %v, the command gave %v, and the file %v", answer, failure, err)
		}
	}
}

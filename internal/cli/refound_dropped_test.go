package cli

import (
	"cmp"
	"errors"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/host/nodedir"
)

func TestARefoundingCarriesNoPlanThatWouldLoseCountOfLiveReservations(t *testing.T) {
	const (
		both     = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}, {id: b, capacity: 1Gbps}]\n"
		shared   = both + "edges: [{id: e0, paths: {p: [a]}}, {id: e1, paths: {p: [a], q: [b]}}]\n"
		left     = both + "edges: [{id: e0, paths: {p: [a]}}, {id: e1, paths: {p: [a]}}]\n"
		withoutB = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}]\nedges: [{id: e0, paths: {p: [a]}}, {id: e1, paths: {p: [a]}}]\n"
	)
	change := func(p *plan.Plan, to string, drained ...unit.LinkID) *plan.Plan {
		next, _, err := placement.Change(p, parseTopology(t, to), 9, drained...)
		return sure(next, err)
	}
	leave := func(p *plan.Plan) *plan.Plan { return change(p, left) }
	retire := func(p *plan.Plan) *plan.Plan {
		return sure(placement.Retire(sure(placement.Survey{}.Drain(p, 1, 9)), 1))
	}
	forget := func(p *plan.Plan) *plan.Plan {
		return change(change(p, withoutB), strings.Replace(withoutB, "1Gbps", "2Gbps", 1), 1)
	}
	addAgain := func(p *plan.Plan) *plan.Plan { return change(forget(p), shared) }
	onA, onB := []view.Use{{Links: []unit.LinkID{0}, Count: 1}}, []view.Use{{Links: []unit.LinkID{1}, Count: 1}}
	for name, c := range map[string]struct {
		before, since     func(*plan.Plan) *plan.Plan
		uses              []view.Use // Those of e1. With none, it does not say.
		unreachable       []string
		starting          bool
		refusal, attested string
	}{
		"the edge has only left the link": {since: leave, uses: onB},
		"the edge is retired":             {since: retire, uses: onB, refusal: "live reservations of e1 (on b)"},
		"it had left, and is retired":     {before: leave, since: retire, uses: onB, refusal: "live reservations of e1 (on b)"},
		"the link is forgotten":           {since: forget, uses: onB, refusal: "live reservations of e1 (on b)"},
		"the link is added again":         {since: addAgain, uses: onB, refusal: "live reservations of e1 (on b)"},
		"the edge does not say":           {since: forget, refusal: "cannot tell"},
		"it holds only another link":      {since: forget, uses: onA, attested: "e1 (on b)"},
		"it is waiting to start":          {since: forget, starting: true, attested: "e1 (on b)"},
		"it has been stopped":             {since: forget, unreachable: []string{"e1"}, attested: "e1 (on b)"},
	} {
		e, a := newScriptedEdge(t)
		e.plan, e.unreachable = withAddresses(placement.Found(parseTopology(t, shared), "test")), c.unreachable
		e.plan.Nodes[1].PeerAddr, e.plan.Nodes[1].APIAddr = "127.0.0.1:3", "127.0.0.1:4"
		if c.before != nil {
			e.plan = c.before(e.plan)
		}
		serve(e, v1.AdminService_GetUse_FullMethodName, func(*v1.GetUseRequest) (*v1.GetUseResponse, error) {
			if c.starting {
				return nil, connect.NewError(connect.CodeFailedPrecondition, nil)
			}
			if c.uses == nil {
				return nil, errors.New("no answer")
			}
			return &v1.GetUseResponse{Page: codec.Marshal(&view.Uses{Routes: c.uses})}, nil
		})
		folder := sure(nodedir.Found(t.TempDir(), e.plan, time.Hour))
		sure(folder.Adopt(c.since(e.plan)))
		a.to.api, a.to.edge, a.to.dir, a.patience = "", "e0", folder.Dir, 0
		serveStatus(t, a, scriptedStatus{steward: func() *v1.Steward { return &v1.Steward{} }})
		var said strings.Builder
		a.cmd.SetErr(&said)
		a.cmd.SetIn(strings.NewReader("no\n"))

		err := a.refound(e.plan.Stewards[0].Name, false)
		if want := cmp.Or(c.refusal, "not attested"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", name, err, want)
		}
		if _, clause, asks := strings.Cut(said.String(), "cannot fence them"); asks != (c.attested != "") || !strings.Contains(clause, c.attested) {
			t.Errorf("%s: it says %q", name, said.String())
		}
	}
}

package cli

import (
	"context"
	"crypto/tls"
	"net"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/placement"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/host/nodedir"
)

// scriptedStatus refuses every token, but shows the cluster as a test has it.
type scriptedStatus struct {
	v1.UnimplementedStatusServiceServer
	steward func() *v1.Steward
}

func (s scriptedStatus) GetEdge(context.Context, *v1.GetEdgeRequest) (*v1.GetEdgeResponse, error) {
	return nil, status.Error(codes.Unauthenticated, "the token is not one of this cluster's")
}

func (s scriptedStatus) GetCluster(context.Context, *v1.GetClusterRequest) (*v1.GetClusterResponse, error) {
	return &v1.GetClusterResponse{Stewards: []*v1.Steward{s.steward()}}, nil
}

func sure[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func serveStatus(t *testing.T, a *admin, s scriptedStatus) (address string) {
	listener, server := sure(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), grpc.NewServer()
	v1.RegisterStatusServiceServer(server, s)
	go func() { _ = server.Serve(listener) }() // It ends with the test.
	t.Cleanup(server.Stop)
	a.Client = sure(client.New(listener.Addr().String(), client.Options{}))
	t.Cleanup(a.close)
	return listener.Addr().String()
}

func TestAnEdgeThatRefusesTheTokenOrHasAnUnknownAuthorityIsNotTakenForDead(t *testing.T) {
	e, a := newScriptedEdge(t)
	if e.plan.Nodes[0].APIAddr = serveStatus(t, a, scriptedStatus{}); !a.answersDirectly(e.plan, "e0") {
		t.Error("a refusal counts as silence")
	}
	pem := filepath.Join(sure(nodedir.Found(t.TempDir(), withAddresses(e.plan), time.Hour)).NodeDir(0), "node.pem")
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{sure(tls.LoadX509KeyPair(pem, pem))}}
	server.StartTLS()
	defer server.Close()
	if e.plan.Nodes[0].APIAddr = server.Listener.Addr().String(); !a.answersDirectly(e.plan, "e0") {
		t.Error("a certificate that is not trusted counts as silence")
	}
	if server.Close(); a.answersDirectly(e.plan, "e0") {
		t.Error("a closed port counts as an answer")
	}
}

func withAddresses(p *plan.Plan) *plan.Plan {
	p.Nodes[0].PeerAddr, p.Nodes[0].APIAddr = "127.0.0.1:1", "127.0.0.1:2"
	return p
}

func TestAChangeThatCostsItsOwnLeaderIsSettledByTheNodesInReach(t *testing.T) {
	e, a := newScriptedEdge(t)
	a.patience = 0
	e.propose = func(next *plan.Plan) error { e.plan = next; return errAnswerLost }
	if err := a.addToken("alice", plan.RoleRead, "", ""); err != nil {
		t.Error(err)
	}
}

func TestARefoundingKeepsWhatOnlyTheFolderKnowsAndEndsWithALeader(t *testing.T) {
	e, a := newScriptedEdge(t)
	folder := sure(nodedir.Found(t.TempDir(), withAddresses(e.plan), time.Hour))
	sure(folder.Adopt(placement.Amend(e.plan, func(p *plan.Plan) { p.Links[0].Capacity = unit.Mbps })))
	a.to.api, a.to.edge, a.to.dir, a.patience = "", "e0", folder.Dir, 0
	// The founder of the first refounding restarts, and so forgets its order.
	serveStatus(t, a, scriptedStatus{steward: func() *v1.Steward {
		s := &v1.Steward{Id: e.plan.Stewards[0].Name, Voters: []string{"e0"}, Lost: []string{"e0"}}
		if e.plan.Version > folder.Plan.Version+1 {
			s.Leader = "e0"
		}
		return s
	}})
	if err := a.refound(e.plan.Stewards[0].Name, true); err != nil || e.plan.Version != 4 || e.plan.Links[0].Capacity != unit.Mbps {
		t.Errorf("got version %d with %v, and %v", e.plan.Version, e.plan.Links[0].Capacity, err)
	}
}

func TestARefoundingFencesByTheLimitsOfTheNodesInReach(t *testing.T) {
	const lapsed unit.Time = 1
	lower := func(p *plan.Plan) { p.MaxTTL, p.ReachEnds = time.Second, lapsed }
	raise := func(p *plan.Plan) { p.MaxTTL = 9 * time.Hour }
	keep := func(*plan.Plan) {}
	for name, c := range map[string]struct {
		nodes, folder func(*plan.Plan)
		want          time.Duration
	}{
		"only the folder has the lowering":  {keep, lower, time.Hour},
		"only the nodes have a raise":       {raise, keep, 9 * time.Hour},
		"both have the lowering and a date": {lower, lower, time.Second},
	} {
		e, a := newScriptedEdge(t)
		folder := sure(nodedir.Found(t.TempDir(), withAddresses(e.plan), time.Hour))
		sure(folder.Adopt(placement.Amend(placement.Amend(e.plan, c.folder), keep)))
		e.plan = placement.Amend(e.plan, c.nodes)
		a.to.api, a.to.edge, a.to.dir = "", "e0", folder.Dir
		serveStatus(t, a, scriptedStatus{steward: func() *v1.Steward { return &v1.Steward{} }})
		p, err := (&refounding{admin: a, carried: folder.Plan}).replace(0)
		if err != nil {
			t.Fatal(err)
		}
		if got := p.EarlierReach(lapsed+1) - p.Lease; got != c.want {
			t.Errorf("%s: it allows for a max_ttl of %v, want %v", name, got, c.want)
		}
	}
}

func TestApplyAsksBeforeItMayStrandSessions(t *testing.T) {
	const twoLinks = "max_ttl: 1h\nlinks: [{id: a, capacity: 1Gbps}, {id: b, capacity: 1Mbps}]\nedges: [{id: e0, paths: PATHS}]\n"
	const onA = "{p: [a], q: [b]}"
	for name, c := range map[string]struct {
		path    string // The edge has reservations of this path on a. With none, it does not answer.
		next    string
		change  func(*proposal)
		warning string
	}{
		"a path is added":          {"p", "{p: [a], q: [b], r: [b]}", func(*proposal) {}, ""},
		"a removed path returns":   {"r", "{p: [a], q: [b], r: [b]}", func(*proposal) {}, "would be stranded"},
		"the edge does not answer": {"", "{p: [b], q: [a]}", func(*proposal) {}, "did not answer"},
		"a path may return to it":  {"", "{p: [a], q: [b], r: [b]}", func(*proposal) {}, "did not answer"},
		"the link may be down":     {"p", "{p: [b, a], q: [b]}", func(p *proposal) { p.unheard = []unit.StewardID{p.old.Links[1].Steward} }, "has no leader"},
		"its protection may be down": {"p", "{p: {links: [a], protect: [b]}}", func(p *proposal) {
			p.down, p.next.Links[1].Steward, p.unheard = []unit.LinkID{0}, 7, []unit.StewardID{7}
		}, "has no leader"},
		"the link is frozen": {"p", "{p: [b]}", func(p *proposal) {
			p.next.Links[1].Capacity, p.frozen = unit.Gbps, map[unit.LinkID]unit.Kbps{1: 995 * unit.Mbps}
		}, "would be stranded"},
		"a removed link comes back down": {"p", onA, func(p *proposal) { p.down, p.old.Links[1].Capacity = []unit.LinkID{1}, 0 }, "comes back down"},
	} {
		e, a := newScriptedEdge(t)
		if c.path != "" {
			serve(e, v1.AdminService_GetUse_FullMethodName, func(*v1.GetUseRequest) (*v1.GetUseResponse, error) {
				return &v1.GetUseResponse{Page: codec.Marshal(&view.Uses{Routes: []view.Use{{Path: c.path, Links: []unit.LinkID{0}, Count: 9, Plain: 9 * unit.Mbps}}})}, nil
			})
		}
		found := func(paths string) *plan.Plan {
			return placement.Found(parseTopology(t, strings.Replace(twoLinks, "PATHS", paths, 1)), "test")
		}
		p := &proposal{old: found(onA), next: found(c.next)}
		c.change(p)
		hazards := p.returningDown()
		if p.changesPaths() {
			hazards = slices.Concat(hazards, sure(a.rehearse(p)).hazards())
		}
		if text := strings.Join(hazards, " "); !strings.Contains(text, c.warning) || (text == "") != (c.warning == "") {
			t.Errorf("%s: got %q", name, text)
		}
	}
}

func TestASetOfEdgesIsNotTakenFromAnOldPlan(t *testing.T) {
	cluster := &v1.GetClusterResponse{SeenFrom: "e0", PlanVersion: 1, Stewards: []*v1.Steward{{PlanVersion: 2}}, Edges: []*v1.EdgeSummary{{Id: "e0", Region: "r"}}}
	for target, refused := range map[string]bool{"all": true, "region:r": true, "e0": false} {
		if _, err := selectEdges(cluster, target); (err != nil) != refused {
			t.Errorf("%s gives %v", target, err)
		}
	}
}

func TestFrozenQuotaIsNotMatchedByTheNamesOfAnOldPlan(t *testing.T) {
	cluster := &v1.GetClusterResponse{PlanVersion: 1, Links: []*v1.Link{{Id: "former", FrozenKbps: 1}}}
	if frozen, err := frozenByLink(&plan.Plan{Version: 2}, cluster); err == nil {
		t.Errorf("it takes %v for frozen", frozen)
	}
}

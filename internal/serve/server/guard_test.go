package server

import (
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/host/pki"
)

// publicListener is on loopback, but says that it is not.
type publicListener struct{ net.Listener }

func (publicListener) Addr() net.Addr { return &net.TCPAddr{IP: net.IPv4zero, Port: 7101} }

func TestOffLoopbackNeedsTLS(t *testing.T) {
	s, _ := newServer(t, Config{})
	if err := s.Serve(publicListener{must(net.Listen("tcp", "127.0.0.1:0"))}); err == nil || !strings.Contains(err.Error(), "without TLS") {
		t.Errorf("got %v", err)
	}
}

func (s *stub) addTokens() {
	s.changePlan(func(p *plan.Plan) {
		for _, role := range []plan.Role{plan.RoleRead, plan.RoleReserve, plan.RoleAdmin, plan.RoleExport} {
			p.Tokens = append(p.Tokens, plan.Token{Name: "named-" + role.String(), Role: role, Digest: string(pki.DigestOf("secret-" + role.String()))})
		}
	})
}

// neededRoles lists every method of the services, with the role that docs/operating/credentials.md gives it.
func neededRoles() map[string]plan.Role {
	needs := map[string]plan.Role{}
	add := func(service grpc.ServiceDesc, role plan.Role) {
		for _, m := range service.Methods {
			needs["/"+service.ServiceName+"/"+m.MethodName] = role
		}
		for _, m := range service.Streams {
			needs["/"+service.ServiceName+"/"+m.StreamName] = role
		}
	}
	add(v1.AdmissionService_ServiceDesc, plan.RoleReserve)
	add(v1.StatusService_ServiceDesc, plan.RoleRead)
	add(v1.DirectoryService_ServiceDesc, plan.RoleRead)
	add(v1.AdminService_ServiceDesc, plan.RoleAdmin)
	for _, read := range []string{"Get", "List", "ListEvents", "WatchEvents", "ListRejections"} {
		needs["/headroom.v1.AdmissionService/"+read] = plan.RoleRead
	}
	return needs
}

// verdicts calls a method with a token in every way that there is. Each verdict is OK if the guard let the call through.
func (f *fixture) verdicts(method, token string) (found []codes.Code) {
	guarded := func(code codes.Code) codes.Code {
		if code == codes.Unauthenticated || code == codes.PermissionDenied {
			return code
		}
		return codes.OK
	}
	for _, version := range []int{1, 2} {
		httpStatus, _ := f.speak(version).do(http.MethodPost, method, "{}", "Authorization", "Bearer "+token)
		found = append(found, map[int]codes.Code{http.StatusUnauthorized: codes.Unauthenticated, http.StatusForbidden: codes.PermissionDenied}[httpStatus])
	}
	transport := insecure.NewCredentials()
	if f.tls != nil {
		transport = credentials.NewTLS(f.tls)
	}
	conn := must(grpc.NewClient("passthrough:///"+f.address(), grpc.WithTransportCredentials(transport)))
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(f.t.Context(), "authorization", "Bearer "+token)
	stream := must(conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method))
	_ = stream.SendMsg(new(emptypb.Empty)) // RecvMsg reports a failure.
	return append(found, guarded(status.Code(stream.RecvMsg(new(emptypb.Empty)))))
}

func TestEveryMethodHoldsEveryTokenToItsRole(t *testing.T) {
	for _, f := range []*fixture{startTLS(t), start(t, Config{})} {
		f.node.addTokens()
		for token, role := range map[string]plan.Role{
			"": plan.RoleNone, "wrong": plan.RoleNone, "client": plan.RoleReserve, "admin": plan.RoleAdmin,
			"secret-read": plan.RoleRead, "secret-reserve": plan.RoleReserve, "secret-admin": plan.RoleAdmin, "secret-export": plan.RoleExport,
		} {
			refusal := codes.PermissionDenied
			if role == plan.RoleNone {
				refusal = codes.Unauthenticated
				if f.tls == nil {
					role = plan.RoleReserve
				}
			}
			for method, need := range neededRoles() {
				want := codes.OK
				if role < need || role == plan.RoleExport && need > plan.RoleRead || role == plan.RoleRead && method == v1.StatusService_ReportExport_FullMethodName {
					want = refusal
				}
				before := len(f.node.await(0))
				if got := f.verdicts(method, token); !slices.Equal(got, []codes.Code{want, want, want}) {
					t.Errorf("%s with token %q at %s: got %v, want %v", method, token, f.url, got, want)
				}
				if changes := slices.DeleteFunc(slices.Clone(f.node.await(0)[before:]), func(r call.Request) bool { return r.Op == call.ListEvents }); want != codes.OK && len(changes) > 0 {
					t.Errorf("%s with token %q reached the edge", method, token)
				}
			}
			if code, _ := f.do(http.MethodGet, "/metrics", "", "Authorization", "Bearer "+token); (code == http.StatusOK) != (role >= plan.RoleRead) {
				t.Errorf("/metrics with token %q: status %d", token, code)
			}
			if code, _ := f.do(http.MethodGet, "/healthz", "", "Authorization", "Bearer "+token); code != http.StatusOK {
				t.Errorf("/healthz with token %q: status %d", token, code)
			}
		}
	}
}

func TestARescueTokenServesOperatorsAndReservesNothing(t *testing.T) {
	f := startTLS(t)
	for method, need := range neededRoles() {
		if got := f.verdicts(method, "rescue"); slices.Contains(got, codes.Unauthenticated) == (need != plan.RoleReserve) {
			t.Errorf("%s: got %v", method, got)
		}
	}
}

func TestRefusalsAreLoggedWithoutTheToken(t *testing.T) {
	f := startTLS(t)
	f.node.addTokens()
	for range 100 {
		f.post("Release", `{"id":"r1"}`, "Authorization", "Bearer secret-wrong")
		f.post("Release", `{"id":"r1"}`, "Authorization", "Bearer secret-read")
	}
	log := f.node.log.String()
	for _, want := range []string{"named-read", "needs the role reserve", "AdmissionService/Release", "client=127.0.0.1:", "revoked"} {
		if !strings.Contains(log, want) {
			t.Errorf("the log lacks %q", want)
		}
	}
	if strings.Contains(log, "secret") || strings.Count(log, "\n") > 20 {
		t.Errorf("the log is:\n%s", log)
	}
}

func TestARevokedTokenStopsWorkingEvenOnOpenStreams(t *testing.T) {
	f := startTLS(t)
	f.node.addTokens()
	c := f.client(client.Options{Token: "secret-reserve\n"})
	batches := must(c.Admission.BatchStream(t.Context()))
	_ = batches.Send(&v1.BatchRequest{Operations: reserves(1)}) // Recv reports a failure.
	must(batches.Recv())
	events := must(c.Admission.WatchEvents(t.Context(), &v1.ListEventsRequest{}))
	must(events.Recv())

	f.node.changePlan(func(p *plan.Plan) { p.Tokens = []plan.Token{{Name: plan.FoundingAdminToken, Role: plan.RoleNone}} })
	_ = batches.Send(&v1.BatchRequest{Operations: []*v1.Operation{releaseOp("0")}})
	var errs [4]error
	_, errs[0] = batches.Recv()
	_, errs[1] = events.Recv()
	errs[2] = c.Release(t.Context(), "0")
	errs[3] = f.client(client.Options{Token: "admin"}).Release(t.Context(), "0")
	for i, err := range errs {
		if status.Code(err) != codes.Unauthenticated {
			t.Errorf("call %d got %v", i, err)
		}
	}
	if slices.ContainsFunc(f.node.await(0), func(r call.Request) bool { return r.Op == call.Release }) {
		t.Error("a release reached the edge")
	}
	if err := f.client(client.Options{Token: "client"}).Release(t.Context(), "0"); err != nil {
		t.Errorf("another token got %v", err)
	}
}

func TestWebPagesCannotDriveTheLoopbackAPI(t *testing.T) {
	f := start(t, Config{})
	for _, c := range []struct {
		headers []string
		want    int
	}{
		{[]string{"Content-Type", "text/plain"}, http.StatusUnsupportedMediaType},
		{[]string{"Content-Type", "application/x-www-form-urlencoded"}, http.StatusUnsupportedMediaType},
		{[]string{"Content-Type", ""}, http.StatusUnsupportedMediaType},
		{[]string{"Origin", "http://other.test"}, http.StatusForbidden},
		{[]string{"Origin", "null"}, http.StatusForbidden},
		{[]string{"Sec-Fetch-Site", "cross-site"}, http.StatusForbidden},
		{[]string{"Sec-Fetch-Site", "same-site"}, http.StatusForbidden},
		{[]string{"Host", "rebound.test:7101", "Origin", "http://rebound.test:7101", "Sec-Fetch-Site", "same-origin"}, http.StatusForbidden},
		{[]string{"Host", "127.0.0.1.rebound.test"}, http.StatusForbidden},
	} {
		if code, body := f.post("Reserve", goodReserve, c.headers...); code != c.want || !strings.Contains(body, "message") {
			t.Errorf("%q: got %d %s", c.headers, code, body)
		}
	}
	if code, _ := f.do(http.MethodGet, "/metrics", "", "Host", "rebound.test"); code != http.StatusForbidden {
		t.Errorf("a rebound name reads the metrics: status %d", code)
	}
	if seen := f.node.await(0); len(seen) > 0 {
		t.Errorf("the edge was given %+v", seen)
	}
	for _, host := range []string{"localhost:7101", "[::1]:7101", "127.0.0.1"} {
		if code, body := f.post("Reserve", goodReserve, "Host", host, "Sec-Fetch-Site", "same-origin"); code != http.StatusOK {
			t.Errorf("%s: %s", host, body)
		}
	}
}

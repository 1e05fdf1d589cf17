package server

import (
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/host/pki"
	"headroom/internal/serve/intake"
)

// withTenants lists the tenants a and b. Their tokens are a-0, a-1, b-0 and b-1.
func (f *fixture) withTenants() *fixture {
	f.node.addTokens()
	f.node.changePlan(func(p *plan.Plan) {
		p.Classes = []plan.Class{{Name: "emergency"}, {Name: "game"}}
		p.Tenants = []plan.Tenant{{ID: "a", Classes: []string{"game"}}, {ID: "b"}}
		for _, name := range []string{"a-0", "a-1", "b-0", "b-1"} {
			p.Tokens = append(p.Tokens, plan.Token{Name: name, Role: plan.RoleReserve, Tenant: unit.Tenant(name[:1]), Digest: string(pki.DigestOf(name))})
		}
	})
	return f
}

func (f *fixture) as(token string) v1.AdmissionServiceClient {
	return f.client(client.Options{Token: token}).Admission
}

// door is one of the ways in, each of which has code of its own.
type door struct {
	name    string
	version int
	option  connect.ClientOption
}

var doors = []door{
	{"gRPC", 2, connect.WithGRPC()},
	{"gRPC-Web", 1, connect.WithGRPCWeb()},
	{"protobuf", 2, connect.WithClientOptions()},
	{"the HTTP/1.1 shortcut", 1, connect.WithProtoJSON()},
	{"the HTTP/2 shortcut", 2, connect.WithProtoJSON()},
	{"compressed JSON", 1, connect.WithClientOptions(connect.WithProtoJSON(), connect.WithSendGzip())},
}

// through calls a method of AdmissionService, with headers given as name, value, name, value.
func through[A, Q any](f *fixture, d door, method string, m *Q, token string, headers ...string) (*A, codes.Code) {
	r := connect.NewRequest(m)
	for pair := range slices.Chunk(append(headers, "Authorization", "Bearer "+token), 2) {
		r.Header().Set(pair[0], pair[1])
	}
	answer, err := connect.NewClient[Q, A](f.speak(d.version).http, f.url+"/headroom.v1.AdmissionService/"+method, d.option).CallUnary(context.Background(), r)
	if err != nil {
		return nil, codes.Code(connect.CodeOf(err))
	}
	return answer.Msg, codes.OK
}

// given returns what the node is given while a function runs.
func (f *fixture) given(during func()) []call.Request {
	before := len(f.node.await(0))
	during()
	return f.node.await(0)[before:]
}

func TestAReserveTokenReleasesOnlyItsTenantsReservation(t *testing.T) {
	for _, f := range []*fixture{startTLS(t).withTenants(), start(t, Config{}).withTenants()} {
		for _, c := range []struct {
			token, names string
			reaches      []unit.Tenant
		}{
			{"a-0", "", []unit.Tenant{"a"}}, {"a-1", "a", []unit.Tenant{"a"}}, {"b-0", "", []unit.Tenant{"b"}}, {"client", "", []unit.Tenant{""}},
			{"admin", "", []unit.Tenant{""}}, {"admin", "default", []unit.Tenant{""}}, {"admin", "b", []unit.Tenant{"b"}},
			{"a-0", "b", nil}, {"a-0", "default", nil}, {"client", "a", nil},
		} {
			for _, d := range doors {
				var code codes.Code
				var reached []unit.Tenant
				for _, r := range f.given(func() {
					_, code = through[v1.ReleaseResponse](f, d, "Release", &v1.ReleaseRequest{Id: "r1", Tenant: c.names}, c.token)
				}) {
					reached = append(reached, r.Tenant)
				}
				if !slices.Equal(reached, c.reaches) || (code == codes.PermissionDenied) != (c.reaches == nil) {
					t.Errorf("through %s, %s names %q, reaches %q and gets %v", d.name, c.token, c.names, reached, code)
				}
			}
		}
	}
}

func everyOperation(tenant string) []*v1.Operation {
	reserve := reserveOp("r1")
	reserve.GetReserve().Tenant = tenant
	return []*v1.Operation{
		reserve,
		{Call: &v1.Operation_Extend{Extend: &v1.ExtendRequest{Id: "r1", Tenant: tenant, Until: &v1.ExtendRequest_Ttl{Ttl: reserve.GetReserve().Ttl}}}},
		{Call: &v1.Operation_Modify{Modify: &v1.ModifyRequest{Id: "r1", Tenant: tenant, Path: "iptv"}}},
		{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: "r1", Tenant: tenant}}},
		{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: "r1", Tenant: tenant}}},
	}
}

// batchSenders has every way to send a batch, by name.
func (f *fixture) batchSenders(token string) map[string]func(*v1.BatchRequest) *v1.BatchResponse {
	senders := map[string]func(*v1.BatchRequest) *v1.BatchResponse{}
	for _, d := range doors {
		senders[d.name] = func(m *v1.BatchRequest) *v1.BatchResponse {
			answer, _ := through[v1.BatchResponse](f, d, "Batch", m, token)
			return answer
		}
		if d.version == 1 {
			continue
		}
		senders["a stream like "+d.name] = func(m *v1.BatchRequest) *v1.BatchResponse {
			stream := connect.NewClient[v1.BatchRequest, v1.BatchResponse](f.speak(2).http, f.url+v1.AdmissionService_BatchStream_FullMethodName, d.option).CallBidiStream(f.t.Context())
			stream.RequestHeader().Set("Authorization", "Bearer "+token)
			_, _ = stream.Send(m), stream.CloseRequest() // Receive reports a failure.
			defer func() { _ = stream.CloseResponse() }()
			return must(stream.Receive())
		}
	}
	return senders
}

func codesOf(answer *v1.BatchResponse) (found []codes.Code) {
	for _, r := range answer.GetResults() {
		found = append(found, codes.Code(r.GetError().GetCode()))
	}
	return found
}

func TestEveryOperationOfABatchIsItsTenants(t *testing.T) {
	f := startTLS(t).withTenants()
	for name, send := range f.batchSenders("a-0") {
		var got []codes.Code
		seen := f.given(func() {
			got = codesOf(send(&v1.BatchRequest{Operations: append(everyOperation(""), everyOperation("b")...)}))
		})
		want := append(slices.Repeat([]codes.Code{codes.OK}, 5), slices.Repeat([]codes.Code{codes.PermissionDenied}, 5)...)
		if !slices.Equal(got, want) || len(seen) != 5 || slices.ContainsFunc(seen, func(r call.Request) bool { return r.Tenant != "a" || r.AllTenants }) {
			t.Errorf("through %s the results are %v, and the node is given %+v", name, got, seen)
		}
	}
}

func TestListingsAreOneTenantsUnlessTheRoleSeesAll(t *testing.T) {
	f := startTLS(t).withTenants()
	f.node.answerWith(func(r call.Request) call.Answer {
		page := &call.Page{After: call.EventCursor{Stream: 1, Next: 9}}
		for _, tenant := range []unit.Tenant{"", "a", "b"} {
			if shown := (call.Reservation{ID: "r1", Tenant: tenant}); r.Sees(tenant) && r.After != page.After {
				page.Reservations, page.Events = append(page.Reservations, shown), append(page.Events, call.Event{Reservation: shown})
			}
		}
		return call.Answer{Outcome: call.OK, Page: page}
	})
	after := call.EventCursor{Stream: 1, Next: 1}.String() // Watchers that are at one cursor could share a page.
	for _, c := range []struct {
		token string
		names *string
		sees  []string
	}{
		{"secret-read", nil, []string{"", "a", "b"}}, {"admin", new("b"), []string{"b"}}, {"admin", new(""), []string{""}},
		{"a-0", nil, []string{"a"}}, {"b-0", new("b"), []string{"b"}}, {"client", nil, []string{""}},
		{"a-0", new("b"), nil}, {"a-0", new(""), nil}, {"client", new("a"), nil},
	} {
		check := func(method string, seen []string, oneTenant bool, err error) {
			if !slices.Equal(seen, c.sees) || oneTenant != (len(c.sees) == 1) || (status.Code(err) == codes.PermissionDenied) != (c.sees == nil) {
				t.Errorf("%s shows %s the tenants %q and not %q, with one_tenant %v and the error %v", method, c.token, seen, c.sees, oneTenant, err)
			}
		}
		checkEvents := func(method string, page *v1.ListEventsResponse, err error) {
			var seen []string
			for _, e := range page.GetEvents() {
				seen = append(seen, e.Tenant)
			}
			check(method, seen, page.GetOneTenant(), err)
		}
		edge, request := f.as(c.token), &v1.ListEventsRequest{After: after, Tenant: c.names}
		listing, err := edge.List(t.Context(), &v1.ListRequest{Tenant: c.names})
		var seen []string
		for _, r := range listing.GetReservations() {
			seen = append(seen, r.Tenant)
		}
		check("List", seen, listing.GetOneTenant(), err)
		page, err := edge.ListEvents(t.Context(), request)
		checkEvents("ListEvents", page, err)
		page, err = must(edge.WatchEvents(t.Context(), request)).Recv()
		checkEvents("WatchEvents", page, err)
	}
}

func TestTheDefaultTenantGetsAnEmptyPageOnlyOnceItHasCaughtUp(t *testing.T) {
	const present = 5
	f := startTLS(t).withTenants()
	f.node.answerWith(func(r call.Request) call.Answer {
		next := call.EventCursor{Stream: 1, Next: r.After.Next + 1}
		return call.Answer{Outcome: call.OK, Page: &call.Page{After: next, CaughtUp: next.Next == present}}
	})
	for token, seesAll := range map[string]bool{"client": false, "secret-read": true} {
		asked := f.given(func() {
			if page := must(f.as(token).ListEvents(t.Context(), &v1.ListEventsRequest{})); !page.CaughtUp {
				t.Errorf("%s gets %v", token, page)
			}
		})
		if slices.ContainsFunc(asked, func(r call.Request) bool { return r.AllTenants != seesAll }) {
			t.Errorf("for %s the node is given %+v", token, asked)
		}
	}
}

func TestWithoutTenantsTheClientTokenSeesEverything(t *testing.T) {
	if page := must(startTLS(t).as("client").ListEvents(t.Context(), &v1.ListEventsRequest{})); page.OneTenant != nil {
		t.Errorf("the page is %v", page)
	}
}

func TestATenantSeesNothingOfTheCluster(t *testing.T) {
	for _, f := range []*fixture{startTLS(t).withTenants(), start(t, Config{}).withTenants()} {
		for method := range neededRoles() {
			want := codes.PermissionDenied
			if strings.Contains(method, "AdmissionService") || strings.Contains(method, "DirectoryService") {
				want = codes.OK
			}
			if got := f.verdicts(method, "a-0"); !slices.Equal(got, []codes.Code{want, want, want}) {
				t.Errorf("%s at %s: got %v, want %v", method, f.url, got, want)
			}
		}
		for _, path := range []string{"/metrics", "/targets"} {
			if code, _ := f.do(http.MethodGet, path, "", "Authorization", "Bearer a-0"); code != http.StatusForbidden {
				t.Errorf("%s at %s: status %d", path, f.url, code)
			}
		}
	}
}

func TestOnLoopbackARevokedTenantDoesNotBecomeTheDefaultOne(t *testing.T) {
	f := start(t, Config{}).withTenants()
	edge := f.as("a-0")
	stream := must(edge.BatchStream(t.Context()))
	_ = stream.Send(&v1.BatchRequest{}) // Recv reports a failure.
	must(stream.Recv())
	f.node.changePlan(func(p *plan.Plan) { p.Tokens = nil })
	for _, d := range doors {
		if _, code := through[v1.ReleaseResponse](f, d, "Release", &v1.ReleaseRequest{Id: "r1"}, "a-0"); code != codes.Unauthenticated {
			t.Errorf("through %s it gets %v", d.name, code)
		}
	}
	f.node.changePlan(func(p *plan.Plan) { p.Tenants = nil })
	_ = stream.Send(&v1.BatchRequest{Operations: []*v1.Operation{releaseOp("r1")}})
	if _, err := stream.Recv(); status.Code(err) != codes.Unauthenticated || len(f.node.await(0)) > 0 {
		t.Errorf("its stream gets %v, and the node %+v", err, f.node.await(0))
	}
}

func TestOnLoopbackAPlanThatMayBeOldDoesNotTakeATenantForTheDefaultOne(t *testing.T) {
	f := start(t, Config{})
	f.node.locked(func() { f.node.edge.PlanUnsure = true })
	if _, err := f.as("a-0").Release(t.Context(), &v1.ReleaseRequest{Id: "r1"}); status.Code(err) != codes.Unavailable {
		t.Errorf("it gets %v", err)
	}
}

func TestAnEdgeRefusesCallsThatNameAnother(t *testing.T) {
	f := start(t, Config{})
	prefixes := func(texts ...string) plan.Prefixes {
		var list []netip.Prefix
		for _, text := range texts {
			list = append(list, netip.MustParsePrefix(text))
		}
		return plan.PackPrefixes(list...)
	}
	f.node.changePlan(func(p *plan.Plan) {
		p.Nodes[0].Subscribers = prefixes("10.1.0.0/16", "10.1.2.128/25", "2001:db8:1::/48")
		p.Nodes[1].Subscribers = prefixes("10.0.0.0/8", "10.1.2.0/24", "::/0")
	})
	self, other := f.node.Plan().Nodes[0].Name, f.node.Plan().Nodes[1].Name
	check := func(edge, subscriber string, want codes.Code) {
		t.Helper()
		for _, d := range doors {
			var got codes.Code
			seen := f.given(func() {
				_, got = through[v1.ReserveResponse](f, d, "Reserve", reserveOf("r1"), "", api.EdgeHeader, edge, api.SubscriberHeader, subscriber)
			})
			if got != want || (len(seen) > 0) != (want == codes.OK) {
				t.Errorf("through %s, %q and %q get %v, and the node gets %d requests", d.name, edge, subscriber, got, len(seen))
			}
		}
	}
	check(self, "", codes.OK)
	check(other, "", codes.FailedPrecondition)
	check(other, "10.1.0.7", codes.FailedPrecondition)
	check(self, "10.2.0.7", codes.FailedPrecondition)
	for want, subscribers := range map[codes.Code][]string{
		codes.OK:                 {"", "10.1.0.7", "::ffff:10.1.0.7", "10.1.2.200", "2001:db8:1::7"},
		codes.FailedPrecondition: {"10.1.2.7", "192.0.2.1", "2001:db8:2::7"},
		codes.InvalidArgument:    {"home-17", "10.1.0.7, 10.1.0.8", "10.1.0.0/16"},
	} {
		for _, subscriber := range subscribers {
			check("", subscriber, want)
		}
	}
	f.node.changePlan(func(p *plan.Plan) { p.Nodes[1].Subscribers = prefixes("10.1.0.7/32") })
	check("", "10.1.0.7", codes.FailedPrecondition)
}

func TestAnAtomicBatchGoesToTheNodeWholeOrNotAtAll(t *testing.T) {
	f := startTLS(t).withTenants()
	f.node.answerWith(func(r call.Request) call.Answer {
		parts := slices.Repeat([]call.Answer{*call.AbortedBy(1)}, len(r.Parts))
		parts[1] = call.Answer{Outcome: call.Rejected, Reason: call.OverLimit, Limit: call.TenantLimit, Link: "core-1"}
		return call.Answer{Outcome: call.Rejected, Page: &call.Page{Parts: parts}}
	})
	const size = api.MaxTenantAtomic - 1
	if _, err := f.as("a-0").Batch(t.Context(), &v1.BatchRequest{Atomic: true, Operations: reserves(size + 2)}); status.Code(err) != codes.InvalidArgument {
		t.Errorf("one that is too long gives %v", err)
	}
	for name, send := range f.batchSenders("a-0") {
		var answer *v1.BatchResponse
		seen := f.given(func() {
			answer = send(&v1.BatchRequest{Atomic: true, Operations: append(reserves(size), waitingOp("w"))})
		})
		if len(seen) != 1 || len(seen[0].Parts) != size+1 || seen[0].Wait == 0 || seen[0].Parts[size].Tenant != "a" {
			t.Fatalf("through %s the node is given %d requests", name, len(seen))
		}
		if r := answer.Results[1].GetRejected(); r.GetLimit() != v1.Limit_LIMIT_TENANT || r.RetryAfter != nil || codesOf(answer)[size] != codes.Aborted {
			t.Errorf("through %s the results begin with %v", name, answer.Results[:3])
		}
		for want, bad := range map[codes.Code]*v1.Operation{codes.InvalidArgument: {}, codes.PermissionDenied: everyOperation("b")[4]} {
			seen := f.given(func() {
				answer = send(&v1.BatchRequest{Atomic: true, Operations: []*v1.Operation{releaseOp("r0"), bad, reserveOp("r2")}})
			})
			if len(seen) > 0 || !slices.Equal(codesOf(answer), []codes.Code{codes.Aborted, want, codes.Aborted}) {
				t.Errorf("through %s the node is given %+v, and the answer is %v", name, seen, answer)
			}
		}
	}
}

func TestRejectionsAreCountedAndKeptForTheirTenant(t *testing.T) {
	f := startTLS(t).withTenants()
	f.node.answerWith(func(r call.Request) call.Answer {
		a := call.Answer{Outcome: call.Rejected, Reason: call.LinkFull, Link: "core-1"}
		switch {
		case r.Tenant == "a" && r.Class == "emergency":
			a = call.Answer{Outcome: call.Denied}
		case r.ID == "soon":
			a.Reason = call.QuotaOnItsWay
		}
		a.Reservation = call.Reservation{ID: r.ID, Tenant: r.Tenant, Owner: r.Owner, Class: r.Class}
		return a
	})
	for _, c := range [][4]string{
		{"a-0", "tv1", "home", "game"}, {"a-1", "tv2", "home", "game"}, {"a-0", "fake", "home", "emergency"},
		{"b-0", "call", "home", "emergency"}, {"client", "soon", "flat", "emergency"},
	} {
		m := reserveOf(c[1])
		m.Owner, m.Class = c[2], c[3]
		_, _ = f.as(c[0]).Reserve(t.Context(), m) // What follows shows each answer.
	}
	for _, c := range [][3]string{
		{"a-0", "home", "a/fake*1 a/tv2*2 "}, {"b-0", "", "b/call*1 "}, {"client", "home", ""},
		{"secret-read", "home", "b/call*1 a/fake*1 a/tv2*2 "}, {"secret-read", "flat", "/soon*1 "},
	} {
		var got strings.Builder
		for _, r := range must(f.as(c[0]).ListRejections(t.Context(), &v1.ListRejectionsRequest{Owner: c[1]})).Rejections {
			fmt.Fprintf(&got, "%s/%s*%d ", r.Tenant, r.Id, r.Count)
		}
		if got.String() != c[2] {
			t.Errorf("%s is shown %q for %q", c[0], &got, c[1])
		}
	}
	if _, err := f.as("a-0").ListRejections(t.Context(), &v1.ListRejectionsRequest{Tenant: new("b")}); status.Code(err) != codes.PermissionDenied {
		t.Errorf("asking for another tenant's gives %v", err)
	}
	_, metrics := f.do(http.MethodGet, "/metrics", "")
	for _, want := range []string{
		`headroom_tenant_rejects_total{class="game",reason="link_full",tenant="a"} 2`,
		`headroom_tenant_rejects_total{class="emergency",reason="denied",tenant="a"} 1`,
		`headroom_tenant_rejects_total{class="emergency",reason="quota_on_its_way",tenant="default"} 1`,
		"headroom_first_class_refusals_total 1",
	} {
		if !strings.Contains(metrics, want+"\n") {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

func TestAFloodOfRejectionsDisplacesOnlyItsOwn(t *testing.T) {
	const limit = 500
	rs := newRejections(limit)
	reject := func(tenant unit.Tenant, owner, path string) {
		rs.add(call.Reserve, &call.Answer{Outcome: call.Invalid, Reservation: call.Reservation{Tenant: tenant, Owner: owner, Path: path}})
	}
	count := func(tenant unit.Tenant, owner string) int {
		return len(rs.list(&call.Request{Tenant: tenant, Owner: owner}, func() {}))
	}
	reject("a", "home", "iptv")
	reject("b", "home", "iptv")
	for i := range 10 * limit {
		reject("a", "noisy", fmt.Sprint(i))
	}
	if count("a", "home") != 1 || count("a", "noisy") != rejectionsPerOwner {
		t.Errorf("%d are kept beside %d of a noisy owner", count("a", "home"), count("a", "noisy"))
	}
	for i := range 10 * limit {
		reject("a", fmt.Sprint(i), "iptv")
	}
	if count("b", "home") != 1 || count("a", "") != rejectionsListed || rs.count != limit {
		t.Errorf("%d are kept beside a noisy tenant, and %d in all", count("b", "home"), rs.count)
	}
}

// The second half holds whatever the directory shows, for as long as a tenant may name its subscribers.
func TestKnownIssueATenantLearnsWhichEdgeServesAnyAddress(t *testing.T) {
	f := startTLS(t).withTenants()
	f.node.changePlan(func(p *plan.Plan) { p.Nodes[0].Subscribers = plan.PackPrefixes(netip.MustParsePrefix("10.1.0.0/16")) })
	listed, err := connect.NewClient[v1.GetDirectoryRequest, v1.GetDirectoryResponse](f.speak(2).http, f.url+v1.DirectoryService_GetDirectory_FullMethodName).
		CallUnary(t.Context(), withBearer(new(v1.GetDirectoryRequest), "a-0"))
	if err != nil || !strings.Contains(listed.Msg.String(), "10.1.0.0/16") {
		t.Errorf("the directory no longer tells: %v", err)
	}
	for address, served := range map[string]bool{"10.0.255.255": false, "10.1.0.0": true, "10.1.255.255": true, "10.2.0.0": false} {
		if _, code := through[v1.ReserveResponse](f, doors[0], "Reserve", reserveOf("r1"), "a-0", api.SubscriberHeader, address); (code == codes.OK) != served {
			t.Errorf("a call for %s no longer tells: %v", address, code)
		}
	}
}

func withBearer[Q any](m *Q, token string) *connect.Request[Q] {
	r := connect.NewRequest(m)
	r.Header().Set("Authorization", "Bearer "+token)
	return r
}

func TestTheFirstTenantEndsTheStreamOfAnotherAccountWithNoToken(t *testing.T) {
	f := start(t, Config{})
	stream := connect.NewClient[v1.BatchRequest, v1.BatchResponse](f.speak(2).http, f.url+v1.AdmissionService_BatchStream_FullMethodName, connect.WithGRPC()).CallBidiStream(t.Context())
	defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
	stream.RequestHeader().Set("Authorization", intake.AnotherAccount)
	exchange := func() error {
		_ = stream.Send(&v1.BatchRequest{Operations: reserves(1)}) // Receive reports a failure.
		_, err := stream.Receive()
		return err
	}
	if err := exchange(); err != nil {
		t.Fatal(err)
	}
	if f.withTenants(); connect.CodeOf(exchange()) != connect.CodeUnauthenticated {
		t.Error("the stream goes on beside tenants")
	}
}

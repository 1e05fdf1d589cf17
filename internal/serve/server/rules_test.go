package server

import (
	"net/http"
	"strings"
	"testing"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/serve/access"
)

// These tests go through every rule of package access, so a new method is held to them at once.

func isMethod(path string) bool { return strings.Count(path, "/") > 1 }

// visit makes a call with an empty request, or one that is given in protobuf.
func (f *fixture) visit(path, token string, body []byte, headers ...string) (int, string) {
	headers = append(headers, "Authorization", "Bearer "+token)
	if !isMethod(path) {
		return f.do(http.MethodGet, path, "", headers...)
	}
	return f.do(http.MethodPost, path, string(body), append(headers, "Content-Type", "application/proto")...)
}

func TestOnlyATokenThatSeesAllLearnsAnotherTenantsIDs(t *testing.T) {
	const id, owner = "film-4711", "subscriber-4711"
	f := start(t, Config{}).withTenants()
	f.node.answerWith(func(r call.Request) call.Answer {
		held := call.Reservation{ID: id, Owner: owner, Tenant: "b", Rate: unit.Mbps}
		switch page := new(call.Page); {
		case r.Op == call.Reserve && r.ID == id:
			return call.Answer{Outcome: call.Rejected, Reason: call.OverLimit, Reservation: held}
		case r.Sees(held.Tenant):
			return call.Answer{Outcome: call.OK, Reservation: held, Page: &call.Page{Reservations: []call.Reservation{held}, CaughtUp: true}}
		default:
			return call.Answer{Outcome: call.NotFound, Page: page}
		}
	})
	f.post("Reserve", `{"id":"`+id+`","path":"p","kbps":1000,"ttl":"60s"}`, "Authorization", "Bearer b-0")
	for giveUp := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if _, shown := f.visit(v1.RejectionService_ListRefused_FullMethodName, "secret-read", nil); strings.Contains(shown, owner) {
			break
		} else if time.Now().After(giveUp) {
			t.Fatalf("a token that sees all gets %q", shown)
		}
	}
	for path, rule := range access.All() {
		for _, token := range []string{"a-0", "secret-reserve", "client"} {
			if rule.Shape != access.Unary || strings.Contains(path, "StatusService") && token != "a-0" { // Those wait for other nodes, which have only sums.
				continue
			}
			code, shown := f.visit(path, token, nil)
			if strings.Contains(shown, "4711") {
				t.Errorf("%s shows %s %q", path, token, shown)
			}
			if token == "a-0" && code != http.StatusNotFound && (code == http.StatusForbidden) != (rule.Scope == access.Network) {
				t.Errorf("%s, with the rule %+v, gives a tenant the status %d", path, rule, code)
			}
		}
	}
}

func TestEveryMethodRefusesARequestAboveItsSize(t *testing.T) {
	const exhausted, unimplemented = "8", "12"
	f := start(t, Config{}).withTenants()
	for path, rule := range access.All() {
		if !isMethod(path) {
			continue
		}
		packed, served := []byte(zipped(strings.Repeat("\x00", rule.MaxBytes+1))), false
		if code, shown := f.visit(path, "secret-admin", packed, "Content-Encoding", "gzip"); rule.Shape == access.Unary && code != http.StatusNotFound {
			if served = true; !strings.Contains(shown, "resource_exhausted") {
				t.Errorf("%s gives %d: %s", path, code, shown)
			}
		}
		conn := f.framer(1 << 20)
		conn.open(path, grpcType, "secret-admin", "grpc-encoding", "gzip")
		_ = conn.WriteData(conn.id, true, prefixed(1, packed[:min(len(packed), 16_000)]))
		if got := conn.outcome(); got != exhausted && (got != unimplemented || !served) {
			t.Errorf("%s gives %s in gRPC", path, got)
		}
	}
}

func TestARequestWithTooManyMessagesInItIsNotDecoded(t *testing.T) {
	f := start(t, Config{}).withTenants()
	orders, options := make([]*v1.OutageOrder, 100_000), make([]*v1.Option, 100_000)
	for path, request := range map[string]proto.Message{
		v1.AdminService_ChangeOutages_FullMethodName: &v1.ChangeOutagesRequest{Orders: orders},
		v1.AdmissionService_Reserve_FullMethodName:   &v1.ReserveRequest{Options: options},
	} {
		if _, shown := f.visit(path, "secret-admin", must(proto.Marshal(request))); !strings.Contains(shown, "too much in it") {
			t.Errorf("%s gives %s", path, shown)
		}
	}
	body := `{"orders":[` + strings.Repeat("{},", len(orders)) + "{}]}"
	_, shown := f.do(http.MethodPost, v1.AdminService_ChangeOutages_FullMethodName, body, "Authorization", "Bearer secret-admin", "Content-Type", jsonType)
	if !strings.Contains(shown, "too much in it") {
		t.Errorf("in JSON it gives %s", shown)
	}
}

func TestARevocationEndsTheCallsThatAreHeld(t *testing.T) {
	const unauthenticated = "16"
	for _, c := range []struct {
		path    string
		request proto.Message
		want    map[string]string // by content type
	}{
		{v1.DirectoryService_GetLead_FullMethodName, &v1.GetLeadRequest{Known: new(uint64(0))}, map[string]string{grpcType: unauthenticated, "application/proto": "401"}},
		{v1.AdmissionService_ListEvents_FullMethodName, &v1.ListEventsRequest{}, map[string]string{grpcType: unauthenticated, "application/proto": "401"}},
		{v1.AdmissionService_Reserve_FullMethodName, reserveOf("r"), map[string]string{"application/proto": "503"}},
		{healthpb.Health_Watch_FullMethodName, &healthpb.HealthCheckRequest{}, map[string]string{grpcType: unauthenticated}},
	} {
		for contentType, want := range c.want {
			t.Run(c.path+" "+contentType, func(t *testing.T) {
				t.Parallel()
				f := start(t, Config{}).withTenants()
				f.node.stall()
				conn, body := f.framer(1<<20), must(proto.Marshal(c.request))
				if contentType == grpcType {
					body = prefixed(0, body)
				}
				conn.open(c.path, contentType, "a-0")
				_ = conn.WriteData(conn.id, true, body)
				if strings.Contains(c.path, "AdmissionService") {
					f.node.await(1)
				}
				f.node.changePlan(func(p *plan.Plan) { p.Version++ })
				time.Sleep(2 * revocationPoll)
				if got := conn.settle(); got != "open" {
					t.Fatalf("a plan that keeps its token gives it %s", got)
				}
				f.node.changePlan(func(p *plan.Plan) { p.Tokens = nil })
				if got := conn.outcome(); got != want {
					t.Errorf("it gets %s; want %s", got, want)
				}
			})
		}
	}
}

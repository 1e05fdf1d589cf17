package e2e

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/lab/workload"
)

const wholesale = `
max_ttl: 1h
owner_limit: 30Mbps
classes: [{id: emergency}, {id: game, up_to: 50%}]
tenants: [{id: isp-b, classes: [game], edge_limit: 40Mbps}]
links: [{id: l, capacity: 1Gbps}, {id: thin, capacity: 20Mbps}]
edges:
  - {id: e0, paths: {p: [l], thin: [thin]}}
  - {id: e1, paths: {p: [l]}}
  - {id: e2, paths: {p: [l]}}
`

// shared is a network whose operator sells its first edge to an ISP too.
type shared struct {
	*cluster
	operator, isp *client.Client
	credential    string // This file has the ISP's token.
}

func startShared(t *testing.T) *shared {
	t.Helper()
	network, err := topology.Parse("wholesale", []byte(wholesale))
	check(t, err)
	s := &shared{cluster: startCluster(t, network), credential: filepath.Join(t.TempDir(), "isp.json")}
	token := saved(t, "token", "add", "portal", "--role", "reserve", "--tenant", "isp-b", "--out", s.credential, "--dir", s.dir)
	s.operator, s.isp = s.clients["e0"], connect(t, s.Edges()[0].API, client.Options{Token: token})
	return s
}

func asking(id, class, owner string, kbps uint32) *v1.ReserveRequest {
	return &v1.ReserveRequest{Id: id, Path: "p", Class: class, Owner: owner, Kbps: kbps, Ttl: durationpb.New(time.Hour)}
}

func reserving(requests ...*v1.ReserveRequest) (operations []*v1.Operation) {
	for _, r := range requests {
		operations = append(operations, &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}})
	}
	return operations
}

func (s *shared) refused(what string, want codes.Code) func(any, error) {
	return func(_ any, err error) {
		s.t.Helper()
		check(s.t, unless(status.Code(err) == want, "%s gives %v, and not %v", what, err, want))
	}
}

func overLimit(err error, limit v1.Limit) error {
	rejected, ok := errors.AsType[*client.RejectedError](err)
	return unless(ok && rejected.Reason == v1.Reason_REASON_OVER_LIMIT && rejected.Limit == limit, "got %v, and not %v", err, limit)
}

// tryEverything has the ISP read, change and release the operator's call, and take the emergency class.
func (s *shared) tryEverything(call *v1.Reservation) {
	t, ctx := s.t, s.t.Context()
	t.Helper()
	if r, err := s.isp.Get(ctx, "game-1"); err != nil || r.Tenant != "isp-b" {
		t.Fatalf("the ISP's own reservation is %v, %v", r, err)
	}
	for _, command := range []string{"list", "events"} {
		eventually(t, func() error {
			out, err := headroom(command, "--edge", "e0", "--credential", s.credential, "--dir", s.dir, "--json")
			check(t, unless(!strings.Contains(out, "secret"), "%s shows the ISP:\n%s", command, out))
			return errors.Join(err, unless(strings.Contains(out, "game-1"), "%s shows only:\n%s", command, out))
		})
	}
	_, unknown := s.isp.Get(ctx, "never-used")
	hour := &v1.ExtendRequest_Ttl{Ttl: durationpb.New(time.Hour)}
	s.refused("reading the call", status.Code(unknown))(s.isp.Get(ctx, call.Id))
	s.refused("extending it", status.Code(unknown))(s.isp.Extend(ctx, &v1.ExtendRequest{Id: call.Id, Until: hour}))
	s.refused("lowering it", status.Code(unknown))(s.isp.Admission.Modify(ctx, &v1.ModifyRequest{Id: call.Id, Kbps: new(uint32(1))}))
	s.refused("naming its tenant", codes.PermissionDenied)(s.isp.Admission.Release(ctx, &v1.ReleaseRequest{Id: call.Id, Tenant: "default"}))
	check(t, s.isp.Release(ctx, call.Id))
	s.refused("the emergency class", codes.PermissionDenied)(s.isp.Reserve(ctx, asking("fill", "emergency", "", 900_000)))
	s.refused("that class in a batch", codes.PermissionDenied)(s.isp.Atomic(ctx, reserving(asking("fill", "emergency", "", 1000))...))
	s.refused("the status", codes.PermissionDenied)(s.isp.Status.GetCluster(ctx, &v1.GetClusterRequest{}))
	if answer, err := s.isp.Admission.Reserve(ctx, asking("more", "game", "", 20_000)); answer.GetRejected() == nil {
		t.Fatalf("past its limit the ISP gets %v, %v", answer, err)
	}
	now, err := s.operator.Get(ctx, call.Id)
	check(t, err)
	check(t, unless(now.Revision == call.Revision && now.ExpiresAt.AsTime().Equal(call.ExpiresAt.AsTime()), "the call %v has become %v", call, now))
}

func TestAWholesaleTokenCannotTouchAnEmergencyCall(t *testing.T) {
	t.Parallel()
	s, ctx := startShared(t), t.Context()
	fails(t, "--tenant", "token", "add", "open", "--role", "reserve", "--dir", s.dir)
	fails(t, "isp-c", "token", "add", "other", "--role", "reserve", "--tenant", "isp-c", "--dir", s.dir)
	emergency := asking("secret-call", "emergency", "secret-home", 64)
	emergency.Group = "secret-group"
	call, err := s.operator.Reserve(ctx, emergency)
	check(t, err)
	_, err = s.isp.Reserve(ctx, asking("game-1", "game", "home-17", 25_000))
	check(t, err)
	s.tryEverything(call)

	s.do(workload.Restart, "e0")
	s.tryEverything(call)

	s.awaitBackups("e0")
	for _, action := range []workload.Action{workload.Kill, workload.Wipe, workload.Restart} {
		s.do(action, "e0")
	}
	s.tryEverything(call)
	s.do(workload.Unfence, "e0")
	s.tryEverything(call)
	_, err = s.isp.Reserve(ctx, asking("more", "game", "", 20_000))
	check(t, overLimit(err, v1.Limit_LIMIT_TENANT))

	// The operator's own folder reaches both.
	out := succeeds(t, "list", "--edge", "e0", "--dir", s.dir)
	check(t, unless(strings.Contains(out, "secret-call") && strings.Contains(out, "isp-b"), "the operator is shown:\n%s", out))
	succeeds(t, "modify", "game-1", "--rate", "1Mbps", "--tenant", "isp-b", "--edge", "e0", "--dir", s.dir)
	succeeds(t, "release", "game-1", "--tenant", "isp-b", "--edge", "e0", "--dir", s.dir)
	out = succeeds(t, "list", "--tenant", "isp-b", "--edge", "e0", "--dir", s.dir)
	check(t, unless(strings.Contains(out, "No reservations"), "the ISP is left with:\n%s", out))
}

func (s *shared) awaitMetrics(lines ...string) {
	s.t.Helper()
	eventually(s.t, func() (missing error) {
		var all strings.Builder
		for _, e := range s.Edges() {
			response, err := http.Get(e.API + "/metrics")
			check(s.t, err)
			_, err = io.Copy(&all, response.Body)
			check(s.t, errors.Join(err, response.Body.Close()))
		}
		for _, line := range lines {
			missing = errors.Join(missing, unless(strings.Contains(all.String(), "\nheadroom_"+line+"\n"), "no edge shows %s", line))
		}
		return missing
	})
}

func TestSupportLearnsWhyAnOwnerWasTurnedDown(t *testing.T) {
	t.Parallel()
	s, ctx := startShared(t), t.Context()
	_, err := s.isp.Atomic(ctx, reserving(asking("up", "game", "home-17", 20_000), asking("down", "game", "home-17", 20_000))...)
	check(t, overLimit(err, v1.Limit_LIMIT_OWNER))
	s.refused("the half that fitted", codes.NotFound)(s.isp.Get(ctx, "up"))
	_, err = s.isp.Atomic(ctx, reserving(asking("up", "game", "home-17", 10_000), asking("down", "game", "home-17", 20_000))...)
	check(t, err)
	fails(t, "emergency", "reserve", "tv", "--owner", "home-17", "--class", "emergency", "--path", "p", "--rate", "1Mbps", "--ttl", "1m", "--edge", "e0", "--credential", s.credential, "--dir", s.dir)

	for _, who := range [][]string{nil, {"--credential", s.credential}} {
		out := succeeds(t, append([]string{"rejections", "--owner", "home-17", "--dir", s.dir}, who...)...)
		t.Log(out)
		for _, want := range []string{"reserve down", "owner_limit", "reserve tv", "emergency", "edge=e0", "tenant=isp-b"} {
			check(t, unless(strings.Contains(out, want), "%q is missing", want))
		}
	}
	s.awaitMetrics(`tenant_rejects_total{class="game",reason="over_limit",tenant="isp-b"} 1`, `tenant_reserved_kbps{tenant="isp-b"} 30000`, "first_class_refusals_total 0")
}

func TestTheAlertsForClassesAndLapsesHaveTheirMetrics(t *testing.T) {
	t.Parallel()
	s, ctx := startShared(t), t.Context()
	session := &v1.ReserveRequest{Id: "game", Path: "thin", Class: "game", Kbps: 9800, Ttl: durationpb.New(time.Hour)}
	_, err := s.operator.Reserve(ctx, session)
	check(t, err)
	s.awaitMetrics(`link_class_kbps{class="game",link="thin",state="reserved"} 9800`, `link_class_limit_kbps{class="game",link="thin"} 10000`, "reservations_lapsed_total 0")

	_, err = s.operator.Reserve(ctx, &v1.ReserveRequest{Id: "call", Path: "thin", Class: "emergency", Kbps: 21_000, Ttl: session.Ttl})
	check(t, unless(err != nil, "more than the link was admitted"))
	s.awaitMetrics("first_class_refusals_total 1")

	// A machine that stalls may let the reservation expire before its renewal is refused, so each try has longer.
	for ttl, refused := time.Second, false; !refused; ttl *= 2 {
		id := fmt.Sprint("brief-", ttl)
		s.do(workload.LinkUp, "l")
		eventually(t, func() error {
			_, err := s.operator.Reserve(ctx, &v1.ReserveRequest{Id: id, Path: "p", Kbps: 64, Ttl: durationpb.New(ttl)})
			return err
		})
		s.do(workload.LinkDown, "l")
		eventually(t, func() error {
			_, err := s.operator.Extend(ctx, &v1.ExtendRequest{Id: id, Until: &v1.ExtendRequest_Ttl{Ttl: durationpb.New(ttl)}})
			_, refused = errors.AsType[*client.RejectedError](err)
			return unless(refused || status.Code(err) == codes.NotFound, "a renewal on a link that is down gives %v", err)
		})
	}
	s.awaitMetrics("reservations_lapsed_total 1")
}

package server

import (
	"context"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	reflectionpb "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/serve/message"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestHealthAndReflection(t *testing.T) {
	f := start(t, Config{})
	conn := must(grpc.NewClient(strings.TrimPrefix(f.url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials())))
	defer conn.Close()

	mirror := must(reflectionpb.NewServerReflectionClient(conn).ServerReflectionInfo(t.Context()))
	_ = mirror.Send(&reflectionpb.ServerReflectionRequest{ // Recv reports a failure
		MessageRequest: &reflectionpb.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "headroom.v1.AdmissionService"},
	})
	if answer := must(mirror.Recv()); answer.GetFileDescriptorResponse() == nil {
		t.Errorf("reflection: %v", answer)
	}

	watch := must(healthpb.NewHealthClient(conn).Watch(t.Context(), &healthpb.HealthCheckRequest{}))
	if got := must(watch.Recv()).Status; got != healthpb.HealthCheckResponse_SERVING {
		t.Errorf("a ready edge is %v", got)
	}
	f.node.locked(func() { f.node.edge.DiskStalled = true })
	if got := must(watch.Recv()).Status; got != healthpb.HealthCheckResponse_NOT_SERVING {
		t.Errorf("an edge that cannot save is %v", got)
	}
	if code, body := f.do(http.MethodGet, "/healthz", ""); code != http.StatusServiceUnavailable || !strings.Contains(body, "disk") {
		t.Errorf("/healthz: %d %s", code, body)
	}
}

func TestARetiredEdgeIsNotHealthyButADrainingOneIs(t *testing.T) {
	f := start(t, Config{})
	for state, want := range map[plan.NodeState]int{plan.Draining: http.StatusOK, plan.Retired: http.StatusServiceUnavailable} {
		f.node.changePlan(func(p *plan.Plan) { p.Nodes[0].State = state })
		if code, body := f.do(http.MethodGet, "/healthz", ""); code != want {
			t.Errorf("in state %v: %d %s", state, code, body)
		}
	}
}

func TestWhatIsStoredMustBeText(t *testing.T) {
	c := start(t, Config{}).client(client.Options{})
	for _, r := range []*v1.ReserveRequest{{Id: "\xff"}, {Group: "\xff"}, {Owner: "\xff"}, {Options: []*v1.Option{{Group: "\xff"}}}} {
		r.Ttl = reserveOf("").Ttl
		if _, err := c.Reserve(t.Context(), r); !strings.Contains(status.Convert(err).Message(), "not UTF-8") {
			t.Errorf("got %v", err)
		}
	}
}

func TestStreamAnswersInOrderThenEndsAtABadBatch(t *testing.T) {
	f := start(t, Config{})
	stream := must(f.client(client.Options{}).Admission.BatchStream(t.Context()))
	f.node.stall()
	const batches = 20
	for i := range batches {
		id := strconv.Itoa(i)
		_ = stream.Send(&v1.BatchRequest{Operations: []*v1.Operation{{}, reserveOp(id), releaseOp(id)}}) // Recv reports a failure
	}
	_ = stream.Send(&v1.BatchRequest{Operations: reserves(api.MaxBatch + 1)})
	f.node.await(2 * batches)
	f.node.resume()
	for i := range batches {
		r := must(stream.Recv()).Results
		if len(r) != 3 || r[0].GetError() == nil || r[1].GetAdmitted().GetId() != strconv.Itoa(i) || r[2].GetReleased() == nil {
			t.Fatalf("batch %d got %v", i, r)
		}
	}
	if _, err := stream.Recv(); status.Code(err) != codes.InvalidArgument {
		t.Errorf("got %v", err)
	}
}

func reserves(n int) []*v1.Operation {
	ops := make([]*v1.Operation, n)
	for i := range ops {
		ops[i] = reserveOp(strconv.Itoa(i))
	}
	return ops
}

func TestOverloadShedsAllButReleases(t *testing.T) {
	f := start(t, Config{})
	c := f.client(client.Options{Patience: -1})
	f.node.stall()
	sent := 0
	for sent < maxLoad {
		// Callers that give up must not make room for more.
		ctx, giveUp := context.WithCancel(t.Context())
		go func() { _, _ = c.Admission.Batch(ctx, &v1.BatchRequest{Operations: reserves(api.MaxBatch)}) }()
		sent += api.MaxBatch
		f.node.await(sent)
		giveUp()
	}
	if _, err := c.Reserve(t.Context(), reserveOf("late")); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("a reserve got %v", err)
	}
	released := make(chan error)
	go func() { released <- c.Release(t.Context(), "0") }()
	f.node.await(sent + 1)
	f.node.resume()
	if err := <-released; err != nil {
		t.Errorf("a release got %v", err)
	}
	if _, err := c.Reserve(t.Context(), reserveOf("late")); err != nil {
		t.Errorf("afterwards a reserve got %v", err)
	}
}

func TestShutdownAnswersWhatItHasTaken(t *testing.T) {
	f := start(t, Config{})
	c := f.client(client.Options{Patience: -1})
	f.node.stall()
	unary := make(chan error)
	go func() {
		_, err := c.Reserve(t.Context(), reserveOf("unary"))
		unary <- err
	}()
	f.node.await(1)
	stream := must(c.Admission.BatchStream(t.Context()))
	_ = stream.Send(&v1.BatchRequest{Operations: reserves(1)}) // Recv reports a failure
	f.node.await(2)

	stopped := make(chan error)
	go func() { stopped <- f.server.Shutdown(t.Context()) }()
	<-f.server.stopping.Done()
	f.node.resume()
	if err := <-unary; err != nil {
		t.Errorf("the unary call got %v", err)
	}
	if _, err := stream.Recv(); err != nil {
		t.Errorf("the batch got %v", err)
	}
	if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the stream ended with %v", err)
	}
	if err := <-stopped; err != nil {
		t.Error(err)
	}
}

func TestMetricsAreAllOursAndQuoteNoRequest(t *testing.T) {
	f := start(t, Config{})
	f.post("Reserve", `{"id":"secret-id","path":"secret-path","kbps":1,"ttl":"1s"}`)
	_, text := f.do(http.MethodGet, "/metrics", "")
	for line := range strings.Lines(text) {
		if !strings.HasPrefix(line, "#") && !strings.HasPrefix(line, "headroom_") || strings.Contains(line, "secret") {
			t.Errorf("unexpected line %q", line)
		}
	}
	for _, want := range []string{`headroom_operations_total{op="reserve"} 1`, `headroom_messages_sent_total{class="raft"} 0`, "headroom_ready 1"} {
		if !strings.Contains(text, want) {
			t.Errorf("no %s", want)
		}
	}
}

func TestAPageIsTheSameInGRPCAndJSON(t *testing.T) {
	f := start(t, Config{})
	f.node.answerWith(func(call.Request) call.Answer {
		return call.Answer{Outcome: call.OK, Page: &call.Page{Next: 7, Incomplete: true, Reservations: []call.Reservation{
			{ID: "a", Path: "iptv", Links: []string{"x", "y"}, Rate: 5, Expires: unit.TimeOf(expiry) + 1, Unconfirmed: true},
			{ID: "b", Links: []string{"z"}, Rate: 6, Expires: unit.TimeOf(expiry)},
		}}}
	})
	page := must(f.client(client.Options{}).Admission.List(t.Context(), &v1.ListRequest{}))
	if len(page.Reservations) != 2 {
		t.Errorf("got %v", page)
	}
	_, body := f.post("List", "")
	sameJSON(t, string(must(message.JSON("json").Marshal(page))), body)
}

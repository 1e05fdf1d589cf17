package server

import (
	"bytes"
	"compress/gzip"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	healthpb "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

func gzipped(text []byte) []byte {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	must(w.Write(text))
	must(0, w.Close())
	return packed.Bytes()
}

func TestMessagesThatAHandlerHasTakenStillCount(t *testing.T) {
	const size = 250_000
	conn := start(t, Config{}).framer(1 << 20)
	body := prefixed(1, gzipped(must(proto.Marshal(&healthpb.HealthCheckRequest{Service: strings.Repeat("x", size)}))))
	for range maxHeldBytes / size {
		conn.open(healthCheck, grpcType, "", "grpc-encoding", "gzip")
		_ = conn.WriteData(conn.id, false, body)
	}
	if got := conn.outcome(); got != "8" {
		t.Errorf("the first call to end got %s", got)
	}
}

func TestUnpackingStopsAtTheLimit(t *testing.T) {
	body := gzipped(make([]byte, 12_345_678))
	// Only a reader that has gone to the end can know the size.
	if code, text := start(t, Config{}).post("Reserve", string(body), "Content-Encoding", "gzip"); code != http.StatusTooManyRequests || strings.Contains(text, "12345678") {
		t.Errorf("got %d %s", code, text)
	}
}

func TestARequestsNamesAreLimitedAndCounted(t *testing.T) {
	f, long := start(t, Config{}), strings.Repeat("x", 129)
	for _, field := range []string{`"path":"%"`, `"class":"%"`, `"links":["%"]`, `"pathLinks":["%"]`, `"options":[{"path":"%"}]`, `"options":[{"links":["%"]}]`} {
		if code, _ := f.post("Reserve", `{"id":"r","ttl":"1s",`+strings.Replace(field, "%", long, 1)+"}"); code != http.StatusBadRequest {
			t.Errorf("%s got %d", field, code)
		}
	}
	f.node.locked(func() { f.node.holdsWaits, f.node.seen = true, nil })
	request := reserveOf("r")
	request.Wait, request.PathLinks = durationpb.New(time.Second), slices.Repeat([]string{long[1:]}, call.MaxLinks)
	stream := must(f.client(client.Options{}).Admission.BatchStream(t.Context()))
	must(0, stream.Send(&v1.BatchRequest{Operations: []*v1.Operation{{Call: &v1.Operation_Reserve{Reserve: request}}}}))
	f.node.await(1)
	if load := f.server.parties.of(plan.Token{Role: plan.RoleReserve}).waitingLoad.Held(); load < callLoad+16 {
		t.Errorf("8 KiB of names count as %d operations", load)
	}
}

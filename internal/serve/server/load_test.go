package server

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
	"headroom/internal/serve/intake"
)

// The edge has one processor, and each flooder always has more to send. What counts is how many of
// their reserves are served while another client's one call is under way, so no clock is involved.
func TestAFloodIsSlowedAndDoesNotSilenceOthers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const streams, each = 8, 10_000
	f := start(t, Config{})
	var served atomic.Int64
	f.node.answerWith(func(call.Request) call.Answer {
		served.Add(1)
		for began := time.Now(); time.Since(began) < 10*time.Microsecond; {
			continue
		}
		return call.Answer{Outcome: call.OK}
	})
	other := f.client(client.Options{Patience: -1})
	must(other.Get(t.Context(), "r1"))
	var senders sync.WaitGroup
	for range streams {
		stream := must(f.client(client.Options{}).Stream(t.Context()))
		senders.Go(func() {
			op := reserveOp(strings.Repeat("x", call.MaxIDBytes))
			for range each {
				_ = stream.Submit(op, func(r *v1.Result, err error) { // Close reports a failure.
					if r.GetAdmitted() == nil {
						t.Errorf("the flood got %v, %v", r, err)
					}
				})
			}
			if err := stream.Close(); err != nil {
				t.Error(err)
			}
		})
	}
	var passed []int64
	for before := served.Load(); before < streams*each; before = served.Load() {
		must(other.Get(t.Context(), "r1"))
		passed = append(passed, served.Load()-before)
	}
	senders.Wait()
	if most := slices.Max(passed); most > streams*each/4 {
		t.Errorf("%d reserves of the flood went before one call", most)
	}
}

func TestStreamsLeaveRoomForOthersOnAStalledDisk(t *testing.T) {
	f := start(t, Config{})
	f.node.stall()
	const streams, size = 8, 200
	for range streams {
		stream := must(f.client(client.Options{}).Admission.BatchStream(t.Context()))
		go func() {
			for stream.Send(&v1.BatchRequest{Operations: reserves(size)}) == nil {
				continue
			}
		}()
	}
	f.node.await(maxLoad / 2 * size / (size + callLoad))
	time.Sleep(100 * time.Millisecond) // Streams that did not hold back would pass the limit meanwhile.
	f.node.locked(func() { f.node.stalled = false })
	if _, err := f.client(client.Options{Patience: -1}).Reserve(t.Context(), reserveOf("r1")); err != nil {
		t.Errorf("behind %d operations, a reserve got %v", len(f.node.await(0)), err)
	}
}

func waitingOp(id string) *v1.Operation {
	op := reserveOp(id)
	op.GetReserve().Wait = durationpb.New(time.Second)
	return op
}

// More operations wait here than a stream's window or the edge's limit on work in flight would hold.
func TestOperationsThatWaitHoldUpNoOthers(t *testing.T) {
	const waiters = maxWaitingLoad / (1 + callLoad)
	f := start(t, Config{})
	f.node.locked(func() { f.node.holdsWaits = true })
	c := f.client(client.Options{Patience: -1})
	stream := must(c.Stream(t.Context()))
	answered := make(chan string, 2*waiters)
	submit := func(op *v1.Operation) {
		id := op.GetReserve().Id
		if err := stream.Submit(op, func(r *v1.Result, err error) {
			if r.GetAdmitted().GetId() != id {
				t.Errorf("%s got %v, %v", id, r, err)
			}
			answered <- id
		}); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(want string) {
		t.Helper()
		select {
		case id := <-answered:
			if id != want {
				t.Fatalf("%s was answered, and not %s", id, want)
			}
		case <-time.After(time.Minute):
			t.Fatalf("%s is held up", want)
		}
	}
	for i := range waiters {
		submit(waitingOp(strconv.Itoa(i)))
	}
	submit(reserveOp("plain"))
	expect("plain")
	if _, err := c.Reserve(t.Context(), reserveOf("unary")); err != nil {
		t.Errorf("a unary call on the same connection got %v", err)
	}
	submit(waitingOp("one too many"))
	expect("one too many")
	if log := f.node.log.String(); !strings.Contains(log, "without its wait") {
		t.Errorf("the log is %q", log)
	}
	f.node.resume()
	if err := stream.Close(); err != nil || len(answered) != waiters {
		t.Errorf("%d of those that waited were answered, then %v", len(answered), err)
	}
}

func TestAnUntaggedBatchThatWaitsKeepsItsPlaceButDelaysNoDecision(t *testing.T) {
	f := start(t, Config{})
	f.node.locked(func() { f.node.holdsWaits = true })
	stream := must(f.client(client.Options{}).Admission.BatchStream(t.Context()))
	for _, m := range []*v1.BatchRequest{
		{Operations: []*v1.Operation{waitingOp("first")}},
		{Operations: []*v1.Operation{reserveOp("second")}},
		{Operations: []*v1.Operation{reserveOp("tagged")}, Tag: new(uint32(0))},
	} {
		_ = stream.Send(m) // Recv reports a failure.
	}
	for _, want := range []string{"tagged", "first", "second"} {
		if r := must(stream.Recv()); r.Results[0].GetAdmitted().GetId() != want || (r.Tag != nil) != (want == "tagged") {
			t.Fatalf("got %v, want %s", r, want)
		}
		f.node.resume()
	}
}

func TestStreamsPastTheLimitAreRefused(t *testing.T) {
	c := start(t, Config{}).client(client.Options{})
	for i := range maxStreams + 1 {
		stream := must(c.Admission.BatchStream(t.Context()))
		_ = stream.Send(&v1.BatchRequest{}) // Recv reports a failure.
		if _, err := stream.Recv(); (status.Code(err) == codes.ResourceExhausted) != (i == maxStreams) {
			t.Fatalf("stream %d got %v", i, err)
		}
	}
}

func liveHeap() int {
	runtime.GC()
	runtime.GC() // The first only empties pools into their second stage.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

// Each of these clients sends all but the end of a large body. Together they send four times the limit.
func TestUnfinishedBodiesAreBoundedAndLeaveSmallCallsAlone(t *testing.T) {
	const size = 200_000
	const clients = 4 * maxHeldBytes / size
	spaces := strings.Repeat(" ", size-1)
	for name, begin := range map[string]func(f *fixture) (status func() int){
		"HTTP/1.1": func(f *fixture) func() int {
			conn := f.dial()
			fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
				v1.AdmissionService_Get_FullMethodName, size, spaces)
			return func() int { return statusOn(conn) }
		},
		"HTTP/2": func(f *fixture) func() int {
			rest, end := io.Pipe()
			f.t.Cleanup(func() { _ = end.Close() })
			return func() int {
				response, err := f.http.Post(f.url+v1.AdmissionService_Get_FullMethodName, jsonType, io.MultiReader(strings.NewReader(spaces), rest))
				if err != nil {
					return 0
				}
				defer response.Body.Close()
				defer end.Close() // net/http waits for the request's body before it closes the response's.
				return response.StatusCode
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f, before := start(t, Config{}).speak(2), liveHeap()
			f.post("Get", `{"id":"r1"}`)
			statuses := make(chan int, clients)
			for range clients {
				status := begin(f)
				go func() { statuses <- status() }()
			}
			for range clients - maxHeldBytes/(size-2*intake.Grain) {
				if status := <-statuses; status != http.StatusTooManyRequests { // After the server's patience, it is another.
					t.Fatalf("a client got status %d", status)
				}
			}
			if grown := liveHeap() - before; name == "HTTP/1.1" && grown > 3*maxHeldBytes { // net/http's own buffers hide the figure for HTTP/2.
				t.Errorf("the clients tie up %d MiB", grown>>20)
			}
			if _, body := f.speak(1).post("Reserve", goodReserve); !strings.Contains(body, "admitted") {
				t.Errorf("a small call got %s", body)
			}
			if log := f.node.log.String(); !strings.Contains(log, "unfinished requests") {
				t.Errorf("the log is %q", log)
			}
		})
	}
}

// statusOn reads a response's status, or returns zero.
func statusOn(conn net.Conn) (status int) {
	_, _ = fmt.Fscanf(bufio.NewReader(conn), "HTTP/1.1 %d", &status)
	return status
}

func TestLimitsFallWithTheMachine(t *testing.T) {
	const mebi = 1 << 20
	for _, c := range []struct {
		memory int64
		files  uint64
		want   limits
	}{
		{math.MaxInt64, math.MaxUint64, limits{8192, 256, 32 * mebi, 32768}},
		{1536 * mebi, mebi, limits{4096, 256, 32 * mebi, 32768}},
		{math.MaxInt64, 1024, limits{512, 256, 32 * mebi, 32768}},
		{math.MaxInt64, 256, limits{128, 64, 32 * mebi, 32768}},
		{192 * mebi, mebi, limits{512, 32, 4 * mebi, 4096}},
		{mebi, mebi, limits{256, 16, 2 * mebi, 2048}},
	} {
		if got := limitsFor(c.memory, c.files); got != c.want {
			t.Errorf("with %d bytes and %d files: %+v", c.memory, c.files, got)
		}
	}
}

func TestIdleConnectionsDoNotLockOutAProbeOrEndAStream(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(leastMemory))
	f := start(t, Config{})
	stream := must(f.client(client.Options{}).Admission.BatchStream(t.Context()))
	exchange := func() error {
		_ = stream.Send(&v1.BatchRequest{}) // Recv reports a failure.
		_, err := stream.Recv()
		return err
	}
	if err := exchange(); err != nil {
		t.Fatal(err)
	}
	for i := range 3 * f.server.limits.connections {
		must(io.WriteString(f.dial(), []string{"GET / HTTP/1.1\r\nHost: lo", "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", http2.ClientPreface}[i%3]))
	}
	probe := f.dial() // It gives up sooner than any of those is timed out.
	must(io.WriteString(probe, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	if status, err := statusOn(probe), exchange(); status != http.StatusOK || err != nil {
		t.Errorf("the probe got status %d, and the stream %v", status, err)
	}
	if log := f.node.log.String(); !strings.Contains(log, "idle longest") {
		t.Errorf("the log is %q", log)
	}
}

package server

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
)

// loud returns a new connection of the tenant a, with either of its tokens.
func (f *fixture) loud(n int) v1.AdmissionServiceClient { return f.as(fmt.Sprint("a-", n%2)) }

func TestATenantsLoadOnAStalledDiskGetsNoOtherRefused(t *testing.T) {
	f := start(t, Config{}).withTenants()
	f.node.stall()
	const taken = maxReleaseLoad*2/3/(api.MaxBatch+callLoad) + 1
	releases := &v1.BatchRequest{Operations: slices.Repeat([]*v1.Operation{releaseOp("r")}, api.MaxBatch)}
	for n := range taken {
		edge := f.loud(n)
		go func() { _, _ = edge.Batch(t.Context(), releases) }()
		f.node.await((n + 1) * api.MaxBatch)
	}
	f.node.locked(func() { f.node.stalled = false })
	if got := codesOf(must(f.loud(0).Batch(t.Context(), releases))); got[0] != codes.ResourceExhausted {
		t.Errorf("the flood gets %v", got[0])
	}
	if _, err := f.as("b-0").Reserve(t.Context(), reserveOf("r1")); err != nil {
		t.Errorf("the other tenant gets %v", err)
	}
}

func TestATenantsWaitsCostNoOtherItsWait(t *testing.T) {
	f := start(t, Config{}).withTenants()
	f.node.locked(func() { f.node.holdsWaits = true })
	keepsWait := func(edge v1.AdmissionServiceClient) bool {
		before := len(f.node.await(0))
		go func() {
			_, _ = edge.Batch(t.Context(), &v1.BatchRequest{Operations: slices.Repeat([]*v1.Operation{waitingOp("r")}, api.MaxBatch)})
		}()
		return f.node.await(before + api.MaxBatch)[before].Wait > 0
	}
	for n := 0; keepsWait(f.loud(n)); n++ {
		continue
	}
	if !keepsWait(f.as("b-0")) {
		t.Error("the other tenant has lost its wait")
	}
}

func TestATenantsStreamsAndWatchersLeavePlaces(t *testing.T) {
	f := start(t, Config{}).withTenants()
	f.node.locked(func() { f.node.holdsWaits = true })
	open := func(edges ...v1.AdmissionServiceClient) (opened int) {
		for ; ; opened++ {
			var err error
			if edge := edges[opened%len(edges)]; opened%3 == 0 {
				_, err = must(edge.WatchEvents(t.Context(), &v1.ListEventsRequest{})).Recv()
			} else {
				stream := must(edge.BatchStream(t.Context()))
				_ = stream.Send(&v1.BatchRequest{}) // Recv reports a failure.
				_, err = stream.Recv()
			}
			if status.Code(err) == codes.ResourceExhausted {
				return opened
			}
			must(0, err)
		}
	}
	if a, b := open(f.loud(0), f.loud(1)), open(f.as("b-0")); a != 171 || b != 57 {
		t.Errorf("of %d places, the first tenant gets %d and the second %d", maxStreams, a, b)
	}
}

func TestATenantsPagesHoldUpNoOthers(t *testing.T) {
	f := start(t, Config{}).withTenants()
	f.node.stall()
	for n := range 50 {
		edge := f.loud(n)
		go func() { _, _ = edge.List(t.Context(), &v1.ListRequest{}) }()
	}
	f.node.await(6)
	time.Sleep(100 * time.Millisecond) // Readers that did not hold back would take the other places meanwhile.
	f.node.locked(func() { f.node.stalled = false })
	if held := len(f.node.await(0)); held != 6 {
		t.Fatalf("the flood has %d places", held)
	}
	must(f.as("b-0").List(t.Context(), &v1.ListRequest{}))
}

func TestATenantsWatchersReadOnlyAFewPagesAtOnce(t *testing.T) {
	f := start(t, Config{}).withTenants()
	f.node.stall()
	for n := range 50 {
		must(f.loud(n).WatchEvents(t.Context(), &v1.ListEventsRequest{PageSize: uint32(100 + n)}))
	}
	f.node.await(6)
	time.Sleep(100 * time.Millisecond) // Watchers that did not hold back would read theirs meanwhile.
	f.node.locked(func() { f.node.stalled = false })
	if held := len(f.node.await(0)); held != 6 {
		t.Fatalf("the flood is reading %d pages", held)
	}
	must(must(f.as("b-0").WatchEvents(t.Context(), &v1.ListEventsRequest{})).Recv())
}

func TestATenantsUnfinishedRequestsGetNoOthersRefused(t *testing.T) {
	const size = 200_000
	const clients = 2 * maxHeldBytes / (bodyWeight * size)
	f := start(t, Config{}).withTenants()
	statuses := make(chan int, clients)
	for n := range clients {
		conn := f.dial()
		fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer a-%d\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s",
			v1.AdmissionService_Batch_FullMethodName, n%2, size, strings.Repeat(" ", size-1))
		go func() { statuses <- statusOn(conn) }()
	}
	for range clients / 3 {
		if status := <-statuses; status != http.StatusTooManyRequests {
			t.Fatalf("the flood gets status %d", status)
		}
	}
	if status, body := f.post("Batch", "{}"+strings.Repeat(" ", size+size/4), "Authorization", "Bearer b-0"); status != http.StatusOK {
		t.Errorf("the other tenant gets %s", body)
	}
}

// The edge has one processor. What counts is how many of the flood's calls are served during one of the other tenant's.
func TestATenantGetsNoMoreTurnsForMoreConnections(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const connections, each = 300, 30
	f := start(t, Config{}).withTenants()
	var served atomic.Int64
	f.node.answerWith(func(call.Request) call.Answer {
		served.Add(1)
		for began := time.Now(); time.Since(began) < 50*time.Microsecond; {
			continue
		}
		return call.Answer{Outcome: call.OK}
	})
	quiet, get := f.as("b-0"), &v1.GetRequest{Id: "r1"}
	must(quiet.Get(t.Context(), get))
	var callers sync.WaitGroup
	begin := make(chan struct{})
	for n := range connections {
		edge := f.loud(n)
		must(edge.Get(t.Context(), get))
		callers.Go(func() {
			<-begin
			for range each {
				must(edge.Get(t.Context(), get))
			}
		})
	}
	close(begin)
	var passed []int64
	for before := served.Load(); before < connections*each; before = served.Load() {
		must(quiet.Get(t.Context(), get))
		passed = append(passed, served.Load()-before)
	}
	callers.Wait()
	slices.Sort(passed)
	t.Log(passed[len(passed)/2])
	if usual := passed[len(passed)/2]; usual > connections/3 {
		t.Errorf("%d calls of the flood usually go before one of the other tenant's", usual)
	}
}

func TestLongBatchesAreRationedOnlyBesideAnotherTenantsCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, loud, quiet := new(stub), new(party), new(party)
		node.plan.Store(&plan.Plan{Tenants: []plan.Tenant{{ID: "a"}}})
		service := &admission{backend: node}
		send := func(p *party, size int) time.Duration {
			began := time.Now()
			for range 100 {
				service.contest.note(p)
				service.rest(context.WithValue(t.Context(), callerKey{}, &caller{party: p}), bulkCost(&v1.BatchRequest{Operations: reserves(size)}))
			}
			return time.Since(began)
		}
		service.stopping = t.Context()
		alone, short, beside := send(loud, 1000), send(quiet, longBatch-1), send(loud, 1000)
		time.Sleep(contestedTime)
		if later := send(loud, 1000); alone+short+later != 0 || beside != 100*1000*bulkTime-bulkCredit {
			t.Errorf("the rests are %v alone, %v for short batches, %v beside another tenant and %v later", alone, short, beside, later)
		}
	})
}

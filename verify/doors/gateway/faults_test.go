package gateway

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/lab/workload"
	"headroom/verify/doors/rig"
)

// belief is what a caller may conclude about an id from the answers that it got.
type belief int

const (
	absent belief = iota // It was refused, or its release was acknowledged.
	live
	open
)

// record is all that the callers were told, by "EDGE/ID".
type record struct {
	mu       sync.Mutex
	beliefs  map[string]belief
	admitted [4]atomic.Int64 // By edge.
}

// call reserves an id through one gateway, and may release it through another. It repeats nothing.
func (rec *record) call(t *testing.T, gateways []*client.Client, random *rand.Rand, edge int, id string) belief {
	ctx := metadata.AppendToOutgoingContext(context.Background(), api.SubscriberHeader, homeAt(edge).String())
	answer, err := gateways[random.IntN(2)].Admission.Reserve(ctx, reserveOf(id))
	switch r := answer.GetAdmitted(); {
	case client.MayHaveTakenEffect(err):
		return open
	case err != nil && status.Code(err) != codes.ResourceExhausted, r != nil && (r.Id != id || r.Links[0] != fmt.Sprint("up", edge)):
		t.Errorf("%s at e%d gave %v, %v", id, edge, answer, err)
		return open
	case r == nil:
		return absent
	}
	if rec.admitted[edge].Add(1); random.IntN(2) == 0 {
		return live
	}
	switch _, err := gateways[random.IntN(2)].Admission.Release(ctx, &v1.ReleaseRequest{Id: id}); {
	case err == nil:
		return absent
	case client.MayHaveTakenEffect(err):
		return open
	}
	return live
}

func (rec *record) awaitAdmits(t *testing.T, edges ...int) {
	t.Helper()
	for _, edge := range edges {
		goal := rec.admitted[edge].Load() + 50
		rig.Eventually(t, func() error { return rig.Unless(rec.admitted[edge].Load() >= goal, "e%d admits nothing", edge) })
	}
}

func TestWhatCallersWereToldHoldsThoughGatewaysAndEdgesDie(t *testing.T) {
	t.Parallel()
	c := rig.StartCluster(t, network)
	gateways := []*rig.Gateway{c.StartGateway(), c.StartGateway()}
	clients := []*client.Client{rig.Connect(t, gateways[0].URL, client.Options{}), rig.Connect(t, gateways[1].URL, client.Options{})}
	rec := &record{beliefs: map[string]belief{}}
	load, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	t.Cleanup(callers.Wait)
	defer stop()
	for caller := range 24 {
		callers.Go(func() {
			random, edge := rand.New(rand.NewPCG(uint64(caller), 0)), 1+caller%3
			for n := 0; load.Err() == nil; n++ {
				id := fmt.Sprint(caller, "-", n)
				belief := rec.call(t, clients, random, edge, id)
				rec.mu.Lock()
				rec.beliefs[fmt.Sprint("e", edge, "/", id)] = belief
				rec.mu.Unlock()
				time.Sleep(2 * time.Millisecond)
			}
		})
	}

	for round := range 6 {
		rec.awaitAdmits(t, 1, 2, 3)
		victim, others := fmt.Sprint("e", 1+round%3), []int{1 + (round+1)%3, 1 + (round+2)%3}
		c.Do([]workload.Action{workload.Kill, workload.Pause}[round%2], victim)
		rec.awaitAdmits(t, others...)
		g := gateways[round/3]
		_ = g.Stop(syscall.SIGKILL)
		rec.awaitAdmits(t, others...)
		gateways[round/3] = c.StartGatewayAt(g.Address)
		c.Do([]workload.Action{workload.Restart, workload.Resume}[round%2], victim)
	}
	rec.awaitAdmits(t, 1, 2, 3)
	stop()
	callers.Wait()

	listed, openButLive := map[string]bool{}, 0
	for _, e := range c.Edges() {
		for r, err := range c.Client(e.ID).List(t.Context()) {
			rig.Check(t, err)
			key := e.ID + "/" + r.Id
			switch listed[key] = true; rec.beliefs[key] {
			case absent:
				t.Errorf("%s is live, though its caller was told otherwise", key)
			case open:
				openButLive++
			case live:
			}
		}
	}
	for key, belief := range rec.beliefs {
		if belief == live && !listed[key] {
			t.Errorf("%s was admitted, and is gone", key)
		}
	}
	t.Logf("of %d ids %d are live, %d of them after a call whose outcome was open", len(rec.beliefs), len(listed), openButLive)
}

func TestAGatewayThatWasFrozenPassesOnNothingThatWaited(t *testing.T) {
	t.Parallel()
	const frozenFor = 17 * time.Second // A call may be 15 s old.
	c := rig.StartCluster(t, network)
	g := c.StartGateway()
	caller := rig.Connect(t, g.URL, client.Options{Edge: "e1", Patience: rig.Hung})
	stream, err := caller.Admission.BatchStream(t.Context())
	rig.Check(t, err)
	rig.Check(t, caller.Release(t.Context(), "warm"))

	g.Signal(syscall.SIGSTOP)
	var stopped syscall.WaitStatus
	_, err = syscall.Wait4(g.Pid, &stopped, syscall.WUNTRACED, nil)
	rig.Check(t, err)
	time.AfterFunc(frozenFor, func() { g.Signal(syscall.SIGCONT) })
	rig.Check(t, stream.Send(&v1.BatchRequest{Operations: []*v1.Operation{{Call: &v1.Operation_Reserve{Reserve: reserveOf("streamed")}}}}))
	var calls sync.WaitGroup
	calls.Go(func() { _, _ = stream.Recv() })
	calls.Go(func() { _, _ = caller.Admission.Reserve(t.Context(), reserveOf("unary")) })
	calls.Go(func() { fetch(http.DefaultClient, g.URL+"/gate?id=v&path=p&kbps=1", "", api.EdgeHeader, "e1") })
	slow, err := net.Dial("tcp", g.Address) // Its request is finished after the thaw, as if a long queue had kept it unread.
	rig.Check(t, err)
	defer slow.Close()
	_, err = fmt.Fprintf(slow, "GET /gate?id=slow&path=p&kbps=1 HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n%s: e1\r\n", api.EdgeHeader)
	rig.Check(t, err)
	calls.Wait()

	_, err = caller.Reserve(t.Context(), reserveOf("fresh"))
	rig.Check(t, err)
	_, _ = io.WriteString(slow, "\r\n") // The connection should be gone.
	_, _ = io.Copy(io.Discard, slow)
	rig.Check(t, holds(t, c.Client("e1"), reserveOf("fresh").Kbps))
}

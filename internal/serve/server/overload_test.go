package server

import (
	"fmt"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
)

var longID = strings.Repeat("x", call.MaxIDBytes)

// slowCore is an edge that has one processor, and keeps it busy for a while with each reserve.
func slowCore(t *testing.T, each time.Duration) *fixture {
	before := runtime.GOMAXPROCS(1)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
	f := start(t, Config{})
	f.node.answerWith(func(r call.Request) call.Answer {
		for began := time.Now(); r.Op == call.Reserve && time.Since(began) < each; {
			continue
		}
		return call.Answer{Outcome: call.OK}
	})
	return f
}

// tally counts refusals for overload, and fails the test at any other error or a refused release.
type tally struct {
	t    *testing.T
	shed atomic.Int64
}

func (y *tally) note(op *v1.Operation, err error) {
	if op.GetReserve() != nil && status.Code(err) == codes.ResourceExhausted {
		y.shed.Add(1)
	} else if err != nil {
		y.t.Errorf("%v: %v", op, err)
	}
}

func floodOp(n int) *v1.Operation {
	if n%10 == 0 {
		return releaseOp(longID)
	}
	return reserveOp(longID)
}

// The node answers at once, so nothing is ever in flight: only the backlog shows the overload.
func TestAFloodOfCallsIsShed(t *testing.T) {
	c := slowCore(t, 500*time.Microsecond).client(client.Options{Patience: -1})
	y := tally{t: t}
	var callers sync.WaitGroup
	for n := range maxCallsPerConn {
		callers.Go(func() {
			if op := floodOp(n); op.GetRelease() != nil {
				y.note(op, c.Release(t.Context(), longID))
			} else {
				_, err := c.Reserve(t.Context(), op.GetReserve())
				y.note(op, err)
			}
		})
	}
	if callers.Wait(); y.shed.Load() == 0 {
		t.Error("nothing was shed")
	}
}

func TestStreamsAreShedOnlyInACrowd(t *testing.T) {
	for streams, wantShed := range map[int]bool{maxLoad / streamWindow: false, 2 * maxLoad / streamWindow: true} {
		f := slowCore(t, 40*time.Microsecond)
		y := tally{t: t}
		var senders sync.WaitGroup
		for range streams {
			stream := must(f.client(client.Options{}).Stream(t.Context()))
			senders.Go(func() {
				for n := range 5000 {
					op := floodOp(n)
					y.note(nil, stream.Submit(op, func(r *v1.Result, _ error) { y.note(op, client.ResultError(r)) }))
				}
				y.note(nil, stream.Close())
			})
		}
		if senders.Wait(); y.shed.Load() > 0 != wantShed {
			t.Errorf("of %d streams, %d reserves were shed", streams, y.shed.Load())
		}
	}
}

func TestCallsBesideABulkLoadAreNotShed(t *testing.T) {
	c := slowCore(t, 40*time.Microsecond).client(client.Options{Patience: -1})
	y := tally{t: t}
	stream := must(c.Stream(t.Context()))
	var callers sync.WaitGroup
	for n := range 20_000 {
		op := reserveOp(longID)
		y.note(nil, stream.Submit(op, func(r *v1.Result, _ error) { y.note(op, client.ResultError(r)) }))
		if n%10 == 0 && n > 17_000 { // Submit now waits for answers, so these are spread out
			callers.Go(func() {
				_, err := c.Reserve(t.Context(), op.GetReserve())
				y.note(op, err)
			})
		}
	}
	y.note(nil, stream.Close())
	if callers.Wait(); y.shed.Load() > 0 {
		t.Errorf("%d reserves were shed", y.shed.Load())
	}
}

// floodJSON has each caller send again as soon as it is answered. It returns how many reserves were admitted and shed.
func floodJSON(t *testing.T, f *fixture, callers int, method, request string) (admitted, shed int64) {
	var admits, sheds atomic.Int64
	var group sync.WaitGroup
	for n := range callers {
		group.Go(func() {
			for range 8 {
				if n%20 == 0 {
					if code, body := f.post("Release", `{"id":"r1"}`); code != http.StatusOK {
						t.Errorf("a release got %s", body)
					}
				}
				switch code, body := f.post(method, request); {
				case strings.Contains(body, "admitted"):
					admits.Add(1)
				case method == "Batch":
					sameJSON(t, body, `{"results":[{"error":{"code":8,"message":"`+overloaded.Cause+`"}},{"released":{}}]}`)
					sheds.Add(1)
				case code == http.StatusTooManyRequests:
					sameJSON(t, body, `{"code":"resource_exhausted","message":"`+overloaded.Cause+`"}`)
					sheds.Add(1)
				default:
					t.Errorf("got %d %s", code, body)
				}
			}
		})
	}
	group.Wait()
	return admits.Load(), sheds.Load()
}

func TestAFloodOfJSONIsShed(t *testing.T) {
	for _, c := range []struct {
		name, method, request string
		callers               int
		wantShed              bool
	}{
		{"a pool", "Reserve", goodReserve, 200, false},
		{"a flood", "Reserve", goodReserve, 500, true},
		{"batches", "Batch", `{"operations":[{"reserve":` + goodReserve + `},{"release":{"id":"r2"}}]}`, 500, true},
	} {
		t.Run(c.name, func(t *testing.T) {
			f := slowCore(t, 300*time.Microsecond)
			f.http.Transport = &http.Transport{MaxIdleConnsPerHost: c.callers}
			admitted, shed := floodJSON(t, f, c.callers, c.method, c.request)
			if shed > 0 != c.wantShed || shed > admitted+1 {
				t.Errorf("%d were admitted, and %d shed", admitted, shed)
			}
			_, metrics := f.do(http.MethodGet, "/metrics", "")
			if want := fmt.Sprintf("headroom_answers_total{outcome=\"overloaded\"} %d\n", shed); !strings.Contains(metrics, want) {
				t.Errorf("the metrics lack %s", want)
			}
		})
	}
}

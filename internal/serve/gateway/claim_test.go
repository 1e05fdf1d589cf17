package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
)

// The viewer's own id has expired. The edge serves no Reserve, by which the gate would admit another.
func TestAClaimThatTheEdgeCouldNotDecideIsMadeAgain(t *testing.T) {
	const batch = v1.AdmissionService_Batch_FullMethodName
	failed := func(why reason.Reason) *v1.Result {
		return &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(why.Code()), Reason: why.String()}}}
	}
	for name, undecided := range map[string]int32{"the first": 1, "the second": 2} {
		t.Run(name, func(t *testing.T) {
			var claims atomic.Int32
			edge := http.NewServeMux()
			edge.Handle(batch, connect.NewUnaryHandler(batch, func(_ context.Context, r *connect.Request[v1.BatchRequest]) (*connect.Response[v1.BatchResponse], error) {
				result := admittedFor(time.Minute)
				switch claim := r.Msg.Operations[0].GetEnsure(); {
				case claim == nil:
					result = failed(reason.NotLive)
				case claims.Add(1) == undecided:
					result = failed(reason.Unavailable)
				case claim.Sequence == 1:
					result = &v1.Result{Outdated: new(true), Sequence: new(uint64(7))}
				}
				return connect.NewResponse(&v1.BatchResponse{Results: []*v1.Result{result, result}}), nil
			}))
			if code := askGate(t, edge); code != http.StatusNoContent {
				t.Errorf("the viewer gets %d", code)
			}
		})
	}
}

// The edge's answers take longer than the reservations that they show, as on a disk that stalls.
func TestAViewerDoesNotPassOnAnAdmitThatHasExpired(t *testing.T) {
	const batch, left = v1.AdmissionService_Batch_FullMethodName, time.Millisecond
	for late, want := range map[int32]int{1: http.StatusNoContent, 100: http.StatusForbidden} {
		var claims atomic.Int32
		edge := http.NewServeMux()
		edge.Handle(batch, connect.NewUnaryHandler(batch, func(context.Context, *connect.Request[v1.BatchRequest]) (*connect.Response[v1.BatchResponse], error) {
			result := admittedFor(time.Minute)
			if claims.Add(1) <= late {
				result = admittedFor(left)
				time.Sleep(2 * left)
			}
			return connect.NewResponse(&v1.BatchResponse{Results: []*v1.Result{result, result}}), nil
		}))
		if code := askGate(t, edge); code != want || claims.Load() < 2 {
			t.Errorf("after %d claims, of which up to %d were late, the viewer gets %d", claims.Load(), late, code)
		}
	}
}

func admittedFor(left time.Duration) *v1.Result {
	return &v1.Result{Result: &v1.Result_Admitted{Admitted: new(v1.Reservation)}, ExpiresIn: durationpb.New(left)}
}

func askGate(t *testing.T, edge http.Handler) (status int) {
	f := start(t, 0, startEdge(t, edge).URL)
	r := must(http.NewRequestWithContext(t.Context(), http.MethodGet, f.url+"/gate?id=a&path=p&ttl=30s&kbps=8000", nil))
	r.Header.Set(api.SubscriberHeader, subscriberOf(0))
	answer, err := f.clients[false].Do(r)
	if err != nil {
		t.Fatal(err)
	}
	defer answer.Body.Close()
	return answer.StatusCode
}

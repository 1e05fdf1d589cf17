package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

// withFullLog has one viewer of 8 Mbps. It renews that, and refuses the note of a lower rate as an edge with a full log does.
func withFullLog() http.Handler {
	const batch, extend, modify = v1.AdmissionService_Batch_FullMethodName, v1.AdmissionService_Extend_FullMethodName, v1.AdmissionService_Modify_FullMethodName
	live := &v1.Reservation{Id: "a", Path: "p", Kbps: 8000, Owner: subscriberOf(0), ExpiresAt: timestamppb.New(time.Now().Add(time.Hour))}
	mux := http.NewServeMux()
	mux.Handle(batch, connect.NewUnaryHandler(batch, func(context.Context, *connect.Request[v1.BatchRequest]) (*connect.Response[v1.BatchResponse], error) {
		found := &v1.Result{Result: &v1.Result_Reservation{Reservation: live}, ExpiresIn: durationpb.New(time.Hour)}
		return connect.NewResponse(&v1.BatchResponse{Results: []*v1.Result{found}}), nil
	}))
	mux.Handle(extend, connect.NewUnaryHandler(extend, func(context.Context, *connect.Request[v1.ExtendRequest]) (*connect.Response[v1.ExtendResponse], error) {
		return connect.NewResponse(&v1.ExtendResponse{Result: &v1.ExtendResponse_Admitted{Admitted: live}}), nil
	}))
	mux.Handle(modify, connect.NewUnaryHandler(modify, func(context.Context, *connect.Request[v1.ModifyRequest]) (*connect.Response[v1.ModifyResponse], error) {
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the log has reached copy_size"))
	}))
	return mux
}

func TestKnownIssueAFullLogShutsOutAViewerWhoStepsDown(t *testing.T) {
	f := start(t, 0, startEdge(t, withFullLog()).URL)
	for kbps, want := range map[int]int{8000: http.StatusNoContent, 2000: http.StatusForbidden} {
		r := must(http.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprint(f.url, "/gate?id=a&path=p&ttl=1h&kbps=", kbps), nil))
		r.Header.Set(api.SubscriberHeader, subscriberOf(0))
		answer, err := f.clients[false].Do(r)
		if err != nil {
			t.Fatal(err)
		}
		if _ = answer.Body.Close(); answer.StatusCode != want {
			t.Errorf("a piece of %d kbps gets %s with %v", kbps, answer.Status, answer.Header)
		}
	}
}

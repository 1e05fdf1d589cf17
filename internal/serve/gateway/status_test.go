package gateway

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/serve/uplink"
)

// Connect's client would take a status from the headers too, so this needs grpc-go's.
func TestAStatusThatComesWithNoMessageReachesAStrictClient(t *testing.T) {
	t.Parallel()
	f := start(t, 0, startEdge(t, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", grpcType)
		w.Header().Set("Grpc-Status", "5")
		w.Header().Set("Grpc-Message", "100%25 gone")
	})).URL)
	c := must(client.New(f.url, client.Options{Edge: "e0"}))
	defer c.Close()
	for range 2 { // The second Get finds the link open, and takes the shortcut.
		_, get := c.Admission.Get(t.Context(), &v1.GetRequest{})
		_, list := c.Admission.List(t.Context(), &v1.ListRequest{})
		_, watch := must(c.Admission.WatchEvents(t.Context(), &v1.ListEventsRequest{})).Recv()
		_, stream := must(c.Admission.BatchStream(t.Context())).Recv()
		for i, err := range []error{get, list, watch, stream} {
			if s := status.Convert(err); s.Code() != codes.NotFound || s.Message() != "100% gone" {
				t.Errorf("call %d gave %v", i, err)
			}
		}
	}
}

func TestEveryCodePassesWithItsMessageDetailsAndMetadata(t *testing.T) {
	t.Parallel()
	const name, text = v1.AdmissionService_Reserve_FullMethodName, "100% \"ü\"\n+"
	f := start(t, 0, startEdge(t, connect.NewUnaryHandlerSimple(name, func(_ context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
		failure := connect.NewError(connect.Code(len(r.Owner)), errors.New(text))
		failure.AddDetail(must(connect.NewErrorDetail(&v1.Rejection{Link: "core"})))
		failure.Meta()["Twice"] = []string{"a", "b"}
		return nil, failure
	})).URL)
	for name, w := range ways {
		for code := connect.CodeCanceled; code <= connect.CodeUnauthenticated; code++ {
			_, err := f.reserve(t.Context(), w, 0, "", int(code))
			got, _ := errors.AsType[*connect.Error](err)
			if got.Code() != code || got.Message() != text || len(got.Details()) != 1 || strings.Join(got.Meta()["Twice"], "") != "ab" {
				t.Fatalf("%s gave %v for %v, with %v and %v", name, err, code, got.Details(), got.Meta())
			}
		}
	}
}

func TestACallThatTheGatewaysServerRefusesGetsAStatusOfGRPC(t *testing.T) {
	t.Parallel()
	conn := uplink.Dial(strings.TrimPrefix(start(t, 0, startEdge(t, admitting()).URL).url, "http://"), nil, new(uplink.Server))
	defer conn.Close()
	response, _, err := conn.Do(t.Context(), uplink.Fields{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: v1.AdmissionService_Get_FullMethodName},
		{Name: "content-type", Value: grpcType}, {Name: "long", Value: strings.Repeat("x", maxHeaderBytes)},
	}, nil, nil)
	if err != nil || response.Head.Get("grpc-status") == "" || status.Code(statusOf(response)) != codes.ResourceExhausted {
		t.Errorf("it gave %v, %v", response.Head, err)
	}
}

type goneCaller struct{ http.ResponseWriter }

func (goneCaller) Write([]byte) (int, error) { return 0, errors.New("the caller has gone") }

func TestEndingTheStreamOfACallerThatHasGoneDoesNotPanic(t *testing.T) {
	t.Parallel()
	defer func() {
		if cause := recover(); cause != nil {
			t.Error(cause)
		}
	}()
	r := httptest.NewRequestWithContext(t.Context(), http.MethodPost, v1.AdmissionService_WatchEvents_FullMethodName, nil)
	r.Header.Set("Content-Type", "application/connect+proto")
	writeError(goneCaller{httptest.NewRecorder()}, r, status.Error(codes.Canceled, "gone"))
}

func TestTheGateDoesNotCallAWrongTokenAFullLink(t *testing.T) {
	if got, _ := gateStatus(status.Error(codes.PermissionDenied, "the role is read")); got != http.StatusUnauthorized {
		t.Errorf("got %d", got)
	}
}

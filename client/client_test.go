package client_test

import (
	"context"
	"errors"
	"io"
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// edge answers Reserve from a script, and admits once that runs out.
type edge struct {
	v1.UnimplementedAdmissionServiceServer
	mu      sync.Mutex
	script  []any // of error and *v1.Rejection
	arrived []time.Time
}

func (e *edge) Reserve(_ context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.arrived = append(e.arrived, time.Now())
	if len(e.arrived) > len(e.script) {
		return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: &v1.Reservation{Id: r.Id}}}, nil
	}
	step := e.script[len(e.arrived)-1]
	if err, ok := step.(error); ok {
		return nil, err
	}
	return &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: step.(*v1.Rejection)}}, nil
}

func (*edge) List(_ context.Context, r *v1.ListRequest) (*v1.ListResponse, error) {
	return map[string]*v1.ListResponse{
		"":  {Reservations: []*v1.Reservation{{Id: "a"}}, NextPageToken: "1", Incomplete: true},
		"1": {NextPageToken: "2"},
		"2": {Reservations: []*v1.Reservation{{Id: "b"}}},
	}[r.PageToken], nil
}

// BatchStream echoes ids, and breaks at the id "break".
func (*edge) BatchStream(stream v1.AdmissionService_BatchStreamServer) error {
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var response v1.BatchResponse
		for _, op := range batch.Operations {
			if op.GetGet().Id == "break" {
				return status.Error(codes.Unavailable, "broken")
			}
			response.Results = append(response.Results, &v1.Result{Result: &v1.Result_Reservation{Reservation: &v1.Reservation{Id: op.GetGet().Id}}})
		}
		if err := stream.Send(&response); err != nil {
			return err
		}
	}
}

func connect(t *testing.T, e *edge, patience time.Duration) *client.Client {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := grpc.NewServer(grpc.MaxRecvMsgSize(api.MaxMessageBytes))
	v1.RegisterAdmissionServiceServer(s, e)
	go func() { _ = s.Serve(l) }()
	t.Cleanup(s.Stop)
	c, err := client.New(l.Addr().String(), client.Options{Patience: patience})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func rejection(reason v1.Reason, after time.Duration) *v1.Rejection {
	return &v1.Rejection{Reason: reason, Link: "core-1", RetryAfter: durationpb.New(after)}
}

func TestRetriesOnlyWhatWillPass(t *testing.T) {
	for name, c := range map[string]struct {
		first    any
		patience time.Duration
		retried  bool
	}{
		"quota on its way": {rejection(v1.Reason_REASON_QUOTA_ON_ITS_WAY, 30*time.Millisecond), time.Hour, true},
		"catching up":      {rejection(v1.Reason_REASON_CATCHING_UP, 30*time.Millisecond), time.Hour, true},
		"unavailable":      {status.Error(codes.Unavailable, ""), time.Hour, true},
		"overloaded":       {status.Error(codes.ResourceExhausted, ""), time.Hour, true},
		"link full":        {rejection(v1.Reason_REASON_LINK_FULL, 0), time.Hour, false},
		"cut off":          {rejection(v1.Reason_REASON_CUT_OFF, 0), time.Hour, false},
		"beyond patience":  {rejection(v1.Reason_REASON_QUOTA_ON_ITS_WAY, 2*time.Hour), time.Hour, false},
		"retries off":      {status.Error(codes.Unavailable, ""), -1, false},
		"invalid":          {status.Error(codes.InvalidArgument, ""), time.Hour, false},
		"ended":            {status.Error(codes.FailedPrecondition, ""), time.Hour, false},
	} {
		t.Run(name, func(t *testing.T) {
			e := &edge{script: []any{c.first}}
			got, err := connect(t, e, c.patience).Reserve(t.Context(), &v1.ReserveRequest{Id: "r1"})
			if (got.GetId() == "r1") != c.retried || (err == nil) != c.retried {
				t.Fatalf("got %v, %v", got, err)
			}
			r, wasRejected := c.first.(*v1.Rejection)
			if !wasRejected {
				return
			}
			if c.retried && e.arrived[1].Sub(e.arrived[0]) < r.RetryAfter.AsDuration() {
				t.Error("it did not wait for retryAfter")
			}
			if rejected, ok := errors.AsType[*client.RejectedError](err); !c.retried && (!ok || rejected.Reason != r.Reason || rejected.Link != "core-1") {
				t.Errorf("got %v", err)
			}
		})
	}
}

func TestListCrossesEmptyPagesAndReportsDoubt(t *testing.T) {
	var ids string
	var last error
	for r, err := range connect(t, &edge{}, 0).List(t.Context()) {
		ids, last = ids+r.GetId(), err
	}
	if ids != "ab" || !errors.Is(last, client.ErrIncomplete) {
		t.Errorf("got %q, %v", ids, last)
	}
}

func get(id string) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Get{Get: &v1.GetRequest{Id: id}}}
}

func TestStreamPairsResultsInOrderWithinTheLimits(t *testing.T) {
	s, err := connect(t, &edge{}, 0).Stream(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	const total = 40_000 // more than the window
	answered := 0
	for i := range total {
		id := strconv.Itoa(i)
		if i < 100 {
			id += strings.Repeat("x", 30_000) // so that batches are cut by size too
		}
		err := s.Submit(get(id), func(r *v1.Result, err error) {
			if err == nil && r.GetReservation().Id == id && answered == i {
				answered++
			}
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	if err := s.Close(); err != nil || answered != total {
		t.Errorf("%d right answers, then %v", answered, err)
	}
	if err := s.Submit(get("late"), nil); !errors.Is(err, client.ErrClosed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestBrokenStreamAccountsForEveryOperation(t *testing.T) {
	s, err := connect(t, &edge{}, 0).Stream(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	taken, failed := 0, 0
	for id := "break"; ; id = "after" {
		if s.Submit(get(id), func(_ *v1.Result, err error) {
			if status.Code(err) == codes.Unavailable {
				failed++
			}
		}) != nil {
			break
		}
		taken++
	}
	if err := s.Close(); status.Code(err) != codes.Unavailable || failed != taken {
		t.Errorf("%d of %d failed, then %v", failed, taken, err)
	}
}

func TestResultError(t *testing.T) {
	failed := &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(codes.NotFound), Message: "gone"}}}
	if s := status.Convert(client.ResultError(failed)); s.Code() != codes.NotFound || s.Message() != "gone" {
		t.Errorf("got %v", s)
	}
	if err := client.ResultError(&v1.Result{Result: &v1.Result_Released{}}); err != nil {
		t.Errorf("a success gave %v", err)
	}
}

func TestAddresses(t *testing.T) {
	for address, want := range map[string]string{
		"127.0.0.1:7101":         "http://127.0.0.1:7101",
		"HTTP://localhost:7101/": "http://localhost:7101",
		"http://Localhost:7101":  "http://localhost:7101", // Only this spelling is never sent through a proxy.
		"[::1]:7101":             "http://[::1]:7101",
		"edge.test:7101":         "https://edge.test:7101",
		"edge.test":              "",
		"ftp://edge.test:1":      "",
		"":                       "",
	} {
		if u, err := client.ParseAddress(address); (err == nil) != (want != "") || err == nil && u.String() != want {
			t.Errorf("%q: got %v, %v", address, u, err)
		}
	}
	if _, err := client.New("http://edge.test:7101", client.Options{Token: "secret"}); err == nil {
		t.Error("a token may cross the network in the clear")
	}
}

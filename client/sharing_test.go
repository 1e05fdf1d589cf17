package client

import (
	"context"
	"errors"
	"net"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

// heldLine keeps every call until the test answers it.
type heldLine struct {
	line
	t     *testing.T
	calls chan *heldCall
}

type heldCall struct {
	ctx     context.Context
	request any
	answer  chan any // It takes an error or a response.
}

func (l *heldLine) Invoke(ctx context.Context, _ string, request, response any, options ...grpc.CallOption) error {
	for _, o := range options {
		if p, ok := o.(grpc.PeerCallOption); ok {
			p.PeerAddr.Addr = new(net.TCPAddr)
		}
	}
	held := &heldCall{ctx, request, make(chan any, 1)}
	l.calls <- held
	select {
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	case answer := <-held.answer:
		err, failed := answer.(error)
		if !failed {
			proto.Merge(response.(proto.Message), answer.(proto.Message))
		}
		return err
	}
}

// next returns a call that is sent without any time passing.
func (l *heldLine) next() *heldCall {
	l.t.Helper()
	if synctest.Wait(); len(l.calls) == 0 {
		l.t.Fatal("no call has been sent")
	}
	return <-l.calls
}

func (l *heldLine) nextBatch() (*heldCall, []*v1.Operation) {
	l.t.Helper()
	time.Sleep(longestTurn)
	held := l.next()
	return held, held.request.(*v1.BatchRequest).Operations
}

// whileBusy runs a story with a client that has many unanswered calls, the last of which has the turn.
func whileBusy(t *testing.T, story func(t *testing.T, c *Client, l *heldLine, slow []*heldCall)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		l := &heldLine{t: t, calls: make(chan *heldCall, 1000)}
		c := newClient(l, nil, Options{})
		defer c.close()
		var slow []*heldCall
		for range fewCalls + 1 {
			begin(t.Context(), c, &v1.ReserveRequest{Id: "slow"})
			slow = append(slow, l.next())
		}
		story(t, c, l, slow)
	})
}

// begin makes a Reserve, and returns what waits for its outcome.
func begin(ctx context.Context, c *Client, r *v1.ReserveRequest) func() (*v1.Reservation, error) {
	return inBackground(func() (*v1.Reservation, error) { return c.Reserve(ctx, r) })
}

func inBackground(do func() (*v1.Reservation, error)) func() (*v1.Reservation, error) {
	var r *v1.Reservation
	done := make(chan error, 1)
	go func() {
		var err error
		r, err = do()
		done <- err
	}()
	synctest.Wait()
	return func() (*v1.Reservation, error) {
		err := <-done
		return r, err
	}
}

func resultsOf(results ...*v1.Result) *v1.BatchResponse { return &v1.BatchResponse{Results: results} }

func admittedAs(id string) *v1.Result {
	return &v1.Result{Result: &v1.Result_Admitted{Admitted: &v1.Reservation{Id: id}}}
}

func rejectedFor(reason v1.Reason) *v1.Result {
	return &v1.Result{Result: &v1.Result_Rejected{Rejected: &v1.Rejection{Reason: reason, RetryAfter: durationpb.New(time.Hour)}}}
}

func isRejection(err error) bool {
	_, rejected := errors.AsType[*RejectedError](err)
	return rejected
}

func TestCallsThatShareABatchEachGetTheirOwnOutcome(t *testing.T) {
	whileBusy(t, func(t *testing.T, c *Client, l *heldLine, slow []*heldCall) {
		ctx := t.Context()
		admitted, taken := begin(ctx, c, &v1.ReserveRequest{Id: "a"}), begin(ctx, c, &v1.ReserveRequest{Id: "b"})
		extended := inBackground(func() (*v1.Reservation, error) { return c.Extend(ctx, &v1.ExtendRequest{Id: "c"}) })
		released := inBackground(func() (*v1.Reservation, error) { return nil, c.Release(ctx, "e") })
		slow[fewCalls].answer <- new(v1.ReserveResponse)
		l.next().answer <- resultsOf(
			admittedAs("a"),
			&v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(codes.AlreadyExists)}}},
			rejectedFor(v1.Reason_REASON_LINK_FULL),
			&v1.Result{Result: &v1.Result_Released{Released: new(v1.ReleaseResponse)}},
		)
		if r, err := admitted(); r.GetId() != "a" {
			t.Errorf("the first Reserve gave %v, %v", r, err)
		}
		if _, err := taken(); status.Code(err) != codes.AlreadyExists {
			t.Errorf("the second Reserve gave %v", err)
		}
		if _, err := extended(); !isRejection(err) {
			t.Errorf("Extend gave %v", err)
		}
		if _, err := released(); err != nil {
			t.Errorf("Release gave %v", err)
		}
	})
}

func TestACallThatABatchWouldChangeGoesAtOnceByItself(t *testing.T) {
	whileBusy(t, func(t *testing.T, c *Client, l *heldLine, _ []*heldCall) {
		for r, ctx := range map[*v1.ReserveRequest]context.Context{
			{Id: "waits", Wait: durationpb.New(time.Second)}: t.Context(),
			{Id: "chooses", Options: []*v1.Option{{}, {}}}:   t.Context(),
			{Id: strings.Repeat("long", largestShared)}:      t.Context(),
			{Id: "routed"}: metadata.AppendToOutgoingContext(t.Context(), api.EdgeHeader, "e2"),
			nil:            t.Context(),
		} {
			if begin(ctx, c, r); l.next().request != r {
				t.Errorf("%.20s was not sent as it is", r.GetId())
			}
		}
	})
}

func TestTheTopologysWaitIsSpentOutsideTheBatch(t *testing.T) {
	whileBusy(t, func(t *testing.T, c *Client, l *heldLine, _ []*heldCall) {
		patient := &v1.ReserveRequest{Id: "patient"}
		begin(t.Context(), c, patient)
		hasty := begin(t.Context(), c, &v1.ReserveRequest{Id: "hasty", Wait: durationpb.New(0)})
		batch, operations := l.nextBatch()
		if !proto.Equal(operations[0].GetReserve().Wait, noWait) {
			t.Errorf("the batch may wait for %v", operations[0])
		}
		batch.answer <- resultsOf(rejectedFor(v1.Reason_REASON_QUOTA_ON_ITS_WAY), rejectedFor(v1.Reason_REASON_QUOTA_ON_ITS_WAY))
		if _, err := hasty(); !isRejection(err) {
			t.Errorf("the call that wanted no wait gave %v", err)
		}
		if again := l.next().request; again != patient || patient.Wait != nil {
			t.Errorf("the next call is %v", again)
		}
	})
}

func TestACallerWhoLeavesEndsOnlyItsOwnCall(t *testing.T) {
	whileBusy(t, func(t *testing.T, c *Client, l *heldLine, _ []*heldCall) {
		within := func(d time.Duration, id string) func() (*v1.Reservation, error) {
			ctx, cancel := context.WithTimeout(t.Context(), d)
			t.Cleanup(cancel)
			return begin(ctx, c, &v1.ReserveRequest{Id: id})
		}
		unsent, sent, stays := within(longestTurn/2, "unsent"), within(time.Second, "sent"), within(time.Hour, "stays")
		batch, operations := l.nextBatch()
		if len(operations) != 2 {
			t.Errorf("the batch has %v", operations)
		}
		for _, outcome := range []func() (*v1.Reservation, error){unsent, sent} {
			if _, err := outcome(); status.Code(err) != codes.DeadlineExceeded {
				t.Errorf("a call that ran out of time gave %v", err)
			}
		}
		synctest.Wait()
		batch.answer <- resultsOf(admittedAs("sent"), admittedAs("stays"))
		if r, err := stays(); r.GetId() != "stays" {
			t.Errorf("the call that stayed gave %v, %v", r, err)
		}
	})
}

func TestABatchEndsWithItsLastCaller(t *testing.T) {
	whileBusy(t, func(t *testing.T, c *Client, l *heldLine, _ []*heldCall) {
		ctx, cancel := context.WithCancel(t.Context())
		outcome := begin(ctx, c, &v1.ReserveRequest{Id: "a"})
		batch, _ := l.nextBatch()
		cancel()
		if _, err := outcome(); status.Code(err) != codes.Canceled || batch.ctx.Err() == nil {
			t.Errorf("the call gave %v, and the batch %v", err, batch.ctx.Err())
		}
	})
}

func TestABatchThatGoesUnansweredLeavesItsCallsOutcomesOpen(t *testing.T) {
	whileBusy(t, func(t *testing.T, c *Client, l *heldLine, _ []*heldCall) {
		outcome := begin(t.Context(), c, &v1.ReserveRequest{Id: "a"})
		batch, _ := l.nextBatch()
		batch.answer <- status.Error(codes.Unavailable, "the connection broke")
		time.Sleep(firstPause)
		l.next().answer <- &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: &v1.Rejection{Reason: v1.Reason_REASON_LINK_FULL}}}
		if _, err := outcome(); !MayHaveTakenEffect(err) {
			t.Errorf("the call gave %v", err)
		}
	})
}

func TestTheCallsOfARefusedBatchGoByThemselves(t *testing.T) {
	whileBusy(t, func(t *testing.T, c *Client, l *heldLine, _ []*heldCall) {
		r := &v1.ReserveRequest{Id: "a"}
		begin(t.Context(), c, r)
		batch, _ := l.nextBatch()
		batch.answer <- status.Error(codes.InvalidArgument, "another operation has too many links")
		if again := l.next().request; again != r {
			t.Errorf("the next call is %v", again)
		}
	})
}

func TestAFullBatchLeavesAtOnceAndFitsAMessage(t *testing.T) {
	whileBusy(t, func(t *testing.T, c *Client, l *heldLine, _ []*heldCall) {
		for i := range mostShared + 1 {
			begin(t.Context(), c, &v1.ReserveRequest{Id: strconv.Itoa(1000 + i), Path: strings.Repeat("p", largestShared-9)})
		}
		batch := tenant(slices.Repeat([]byte("t"), call.MaxTenantBytes)).namedIn(l.next().request).(*v1.BatchRequest)
		if len(batch.Operations) != mostShared || batch.SizeVT() > api.MaxMessageBytes {
			t.Errorf("the batch has %d operations in %d bytes", len(batch.Operations), batch.SizeVT())
		}
	})
}

func TestAGetGoesByItselfSinceAReadTokenMayMakeNoBatch(t *testing.T) {
	whileBusy(t, func(t *testing.T, c *Client, l *heldLine, _ []*heldCall) {
		inBackground(func() (*v1.Reservation, error) { return c.Get(t.Context(), "a") })
		if _, alone := l.next().request.(*v1.GetRequest); !alone {
			t.Error("it was not sent as a Get")
		}
	})
}

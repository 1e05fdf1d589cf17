package bench

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/serve/message"
)

// maxCalls is how many calls are under way to one edge. Each has a goroutine, and a backlog of those
// makes every call dearer, so that a generator short of CPU would never catch up. The rest wait here,
// and are still timed from when they were due. Within 5 ms, so many carry 100,000 calls a second.
const maxCalls = 512

// unaryConn makes a call of its own for each operation.
type unaryConn struct {
	ctx  context.Context
	call func(context.Context, *v1.Operation) (proto.Message, error)

	mu      sync.Mutex
	calls   int
	waiting []waitingCall
}

type waitingCall struct {
	op    *v1.Operation
	done  callback
	since time.Time
}

func (c *unaryConn) submit(op *v1.Operation, done callback) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if w := (waitingCall{op, done, time.Now()}); c.calls == maxCalls {
		c.waiting = append(c.waiting, w)
	} else {
		c.calls++
		go c.work(w)
	}
}

func (c *unaryConn) work(w waitingCall) {
	for more := true; more; w, more = c.next() {
		if time.Since(w.since) < giveUp {
			w.done(resultOf(c.call(c.ctx, w.op)))
		} else {
			w.done(nil)
		}
	}
}

func (c *unaryConn) next() (w waitingCall, more bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if more = len(c.waiting) > 0; more {
		w, c.waiting = c.waiting[0], c.waiting[1:]
	} else {
		c.calls, c.waiting = c.calls-1, nil
	}
	return w, more
}

// decision is the response to a Reserve, an Ensure, an Extend or a Modify.
type decision interface {
	GetAdmitted() *v1.Reservation
	GetRejected() *v1.Rejection
}

// resultOf puts a call's response in the form that the stream gives.
func resultOf(response proto.Message, err error) *v1.Result {
	if err != nil {
		s := status.Convert(err)
		switch s.Code() {
		case codes.Unknown, codes.Canceled, codes.DeadlineExceeded:
			return nil
		}
		return &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(s.Code()), Message: s.Message()}}}
	}
	if r, ok := response.(*v1.EnsureResponse); ok && r.GetOutdated() {
		return &v1.Result{Outdated: r.Outdated, Sequence: r.Sequence}
	}
	switch r := response.(type) {
	case decision:
		if r.GetAdmitted() != nil {
			return &v1.Result{Result: &v1.Result_Admitted{Admitted: r.GetAdmitted()}}
		}
		return &v1.Result{Result: &v1.Result_Rejected{Rejected: r.GetRejected()}}
	case *v1.HintResponse:
		return &v1.Result{Result: &v1.Result_Hinted{Hinted: r}}
	case *v1.GetResponse:
		return &v1.Result{Result: &v1.Result_Reservation{Reservation: r.GetReservation()}}
	}
	return &v1.Result{Result: &v1.Result_Released{}}
}

func (e *endpoint) callGRPC(ctx context.Context, op *v1.Operation) (proto.Message, error) {
	// A deadline would travel with the call and cost the edge a timer.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(giveUp, cancel).Stop()
	switch {
	case op.GetReserve() != nil:
		return e.dates.Reserve(op.GetReserve(), time.Now(), func(r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
			return e.client.Admission.Reserve(ctx, r)
		})
	case op.GetEnsure() != nil:
		return e.client.Admission.Ensure(ctx, op.GetEnsure())
	case op.GetExtend() != nil:
		return e.client.Admission.Extend(ctx, op.GetExtend())
	case op.GetModify() != nil:
		return e.client.Admission.Modify(ctx, op.GetModify())
	case op.GetRelease() != nil:
		return e.client.Admission.Release(ctx, op.GetRelease())
	case op.GetHint() != nil:
		return e.client.Admission.Hint(ctx, op.GetHint())
	}
	return e.client.Admission.Get(ctx, op.GetGet())
}

func (e *endpoint) callJSON(ctx context.Context, op *v1.Operation) (proto.Message, error) {
	switch {
	case op.GetReserve() != nil:
		return e.dates.Reserve(op.GetReserve(), time.Now(), func(r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
			answer := new(v1.ReserveResponse)
			_, err := e.post(ctx, v1.AdmissionService_Reserve_FullMethodName, r, answer)
			return answer, err
		})
	case op.GetEnsure() != nil:
		return e.post(ctx, v1.AdmissionService_Ensure_FullMethodName, op.GetEnsure(), new(v1.EnsureResponse))
	case op.GetExtend() != nil:
		return e.post(ctx, v1.AdmissionService_Extend_FullMethodName, op.GetExtend(), new(v1.ExtendResponse))
	case op.GetModify() != nil:
		return e.post(ctx, v1.AdmissionService_Modify_FullMethodName, op.GetModify(), new(v1.ModifyResponse))
	case op.GetRelease() != nil:
		return e.post(ctx, v1.AdmissionService_Release_FullMethodName, op.GetRelease(), new(v1.ReleaseResponse))
	case op.GetHint() != nil:
		return e.post(ctx, v1.AdmissionService_Hint_FullMethodName, op.GetHint(), new(v1.HintResponse))
	}
	return e.post(ctx, v1.AdmissionService_Get_FullMethodName, op.GetGet(), new(v1.GetResponse))
}

// post sends a call again only if it has missed the leader of a pair, and so had no effect.
func (e *endpoint) post(ctx context.Context, method string, request, response proto.Message) (answer proto.Message, err error) {
	if e.pair == nil {
		return e.postTo(ctx, e.url+method, request, response)
	}
	e.pair.Pursue(ctx, func(lead *client.Lead) (missed bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(lead.Context(), cancel)()
		answer, err = e.postTo(ctx, lead.Node().URL+method, request, response)
		return api.IsNotLeader(err) || errors.Is(err, syscall.ECONNREFUSED)
	})
	return answer, err
}

func (e *endpoint) postTo(ctx context.Context, url string, request, response proto.Message) (proto.Message, error) {
	body, err := protojson.Marshal(request)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := e.doHTTP(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if body, err = io.ReadAll(io.LimitReader(resp.Body, api.MaxMessageBytes)); err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusOK {
		return response, protojson.Unmarshal(body, response)
	}
	return nil, message.ReadErrorJSON(body)
}

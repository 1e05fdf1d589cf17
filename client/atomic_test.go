package client_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/core/call"
)

// atomicEdge fails the middle one of three operations with each result of its script, and then admits.
type atomicEdge struct {
	v1.UnimplementedAdmissionServiceServer
	script  []*v1.Result
	batches []*v1.BatchRequest
}

func errorResult(code codes.Code, message string) *v1.Result {
	return &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(code), Message: message}}}
}

func (e *atomicEdge) Batch(_ context.Context, m *v1.BatchRequest) (*v1.BatchResponse, error) {
	if e.batches = append(e.batches, m); len(e.batches) > len(e.script) {
		return &v1.BatchResponse{Tag: m.Tag, Results: slices.Repeat([]*v1.Result{{Result: &v1.Result_Admitted{Admitted: &v1.Reservation{}}}}, len(m.Operations))}, nil
	}
	other := errorResult(codes.Aborted, call.AbortedBy(1).Cause)
	return &v1.BatchResponse{Results: []*v1.Result{other, e.script[len(e.batches)-1], other}}, nil
}

func (e *atomicEdge) BatchStream(stream v1.AdmissionService_BatchStreamServer) error {
	for m, _ := stream.Recv(); m != nil; m, _ = stream.Recv() {
		answer, _ := e.Batch(stream.Context(), m)
		if err := stream.Send(answer); err != nil {
			return err
		}
	}
	return nil
}

func threeChanges(revision uint64) []*v1.Operation {
	return slices.Repeat([]*v1.Operation{{Call: &v1.Operation_Modify{Modify: &v1.ModifyRequest{Id: "r", Revision: revision}}}}, 3)
}

func TestAnAtomicBatchWithAnOutdatedModifyIsNotConfirmed(t *testing.T) {
	admitted := &v1.Result_Admitted{Admitted: new(v1.Reservation)}
	err := client.AtomicError([]*v1.Result{{Result: admitted}, {Result: admitted, Outdated: new(true)}})
	if _, changedNothing := errors.AsType[*client.OperationError](err); changedNothing || status.Code(err) != codes.Aborted || !client.MayHaveTakenEffect(err) {
		t.Errorf("the error is %v", err)
	}
}

func TestAnAtomicBatchIsRetriedWholeAndNamesWhatFailed(t *testing.T) {
	rejected := func(reason v1.Reason) *v1.Result {
		return &v1.Result{Result: &v1.Result_Rejected{Rejected: rejection(reason, time.Millisecond)}}
	}
	unsaved, full := errorResult(codes.Unavailable, "not saved"), rejected(v1.Reason_REASON_OVER_LIMIT)
	for name, c := range map[string]struct {
		script   []*v1.Result
		revision uint64
		attempts int
		code     codes.Code
		failed   int
		open     bool
	}{
		"quota comes":                  {[]*v1.Result{rejected(v1.Reason_REASON_QUOTA_ON_ITS_WAY)}, 0, 2, codes.OK, -1, false},
		"a limit is full":              {[]*v1.Result{full}, 7, 1, codes.Unknown, 1, false},
		"a revision is old":            {[]*v1.Result{errorResult(codes.Aborted, "another revision")}, 7, 1, codes.Aborted, 1, true},
		"no answer":                    {[]*v1.Result{unsaved}, 7, 2, codes.OK, -1, false},
		"no answer, and no revision":   {[]*v1.Result{unsaved}, 0, 1, codes.Unavailable, 1, true},
		"no answer, and then rejected": {[]*v1.Result{unsaved, full}, 7, 2, codes.Unavailable, -1, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			e, failed := &atomicEdge{script: c.script}, -1
			results, err := connectInBubble(t, e).Atomic(t.Context(), threeChanges(c.revision)...)
			if which, ok := errors.AsType[*client.OperationError](err); ok {
				failed = which.Index
			}
			if len(e.batches) != c.attempts || !e.batches[0].Atomic || status.Code(err) != c.code || failed != c.failed || client.MayHaveTakenEffect(err) != c.open || (len(results) == 3) != (err == nil) {
				t.Errorf("%s: after %d attempts, got %v and %v", name, len(e.batches), results, err)
			}
		})
	}
}

func TestAStreamKeepsAnAtomicBatchApartAndInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e, answered := new(atomicEdge), 0
		stream, err := connectInBubble(t, e).Stream(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		one := func(*v1.Result, error) { answered++ }
		err = errors.Join(stream.Submit(threeChanges(1)[0], one),
			stream.SubmitAtomic(threeChanges(2), func(results []*v1.Result, _ error) { answered += len(results) }),
			stream.Submit(threeChanges(3)[0], one), stream.Close())
		if err != nil || answered != 5 || len(e.batches) != 3 || e.batches[0].Atomic || !e.batches[1].Atomic || e.batches[2].Atomic {
			t.Errorf("%d results and %v came of %v", answered, err, e.batches)
		}
	})
}

package client

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
)

// A half of a pair that gives up the lead answers all that it has read of a stream, and then ends it with api.ErrNotLeader.
// What it refused for that reason, or never answered, has had no effect, so the stream sends it to the next leader.

func missedLeader(r *v1.Result) bool { return r.GetError() != nil && api.IsNotLeader(ResultError(r)) }

// followLeader delivers results until the stream ends for another reason, or neither half has taken the lead in time.
func (s *Stream) followLeader(ctx context.Context) error {
	giveUp := time.Now().Add(takeoverPatience)
	for {
		opened := time.Now()
		led, err := s.deliver()
		if led || time.Since(opened) > takeoverPatience/2 { // Only a leader keeps a stream open.
			giveUp = time.Now().Add(takeoverPatience)
		}
		if !api.IsNotLeader(err) || time.Now().After(giveUp) {
			return err
		}
		sleep(ctx, firstPause)
		rpc, err := s.edge.BatchStream(ctx)
		if err != nil {
			return err
		}
		s.resume(rpc)
	}
}

// settle gives an operation its result, unless it or an earlier one must be sent again.
func (s *Stream) settle(op submitted, result *v1.Result) {
	switch last := len(s.missed) - 1; {
	case missedLeader(result):
		s.missed = append(s.missed, op)
	case last < 0:
		op.done(result, nil)
	default:
		earlier := s.missed[last].done
		s.missed[last].done = func(r *v1.Result, err error) {
			earlier(r, err)
			op.done(result, nil)
		}
	}
}

// resume queues all that has no result, in the order of submission, and sends it on another call.
func (s *Stream) resume(rpc v1.AdmissionService_BatchStreamClient) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rpc, s.ordered, s.missed, s.unsent, s.apart = rpc, slices.Concat(s.missed, s.ordered), nil, nil, nil
	ordered := s.ordered
	queueBefore := func(place uint64) {
		for ; len(ordered) > 0 && ordered[0].place < place; ordered = ordered[1:] {
			s.unsent = append(s.unsent, ordered[0].operation)
		}
	}
	for _, b := range slices.SortedFunc(maps.Values(s.tagged), func(a, b submittedBatch) int { return cmp.Compare(a.place, b.place) }) {
		queueBefore(b.place)
		s.unsent, s.apart = append(s.unsent, nil), append(s.apart, b.batch)
	}
	queueBefore(s.submissions + 1)
	s.work.Broadcast() // The last call's sender ends.
	go s.send(rpc)
}

// finishBatch gives the next leader the operations of a batch that a hand-over has cut in two, and puts their results in place.
// It leaves them refused if one would then overtake a change to its id that came later in the batch.
func (l *Line) finishBatch(ctx context.Context, batch *v1.BatchRequest, results []*v1.Result, options []grpc.CallOption) {
	if batch.GetAtomic() || len(results) != len(batch.GetOperations()) {
		return
	}
	var places []int
	rest, missed := new(v1.BatchRequest), map[string]bool{}
	for i, op := range batch.Operations {
		switch {
		case missedLeader(results[i]):
			rest.Operations, places, missed[idOf(op)] = append(rest.Operations, op), append(places, i), true
		case missed[idOf(op)]:
			return
		}
	}
	response := new(v1.BatchResponse)
	err := l.invoke(ctx, v1.AdmissionService_Batch_FullMethodName, rest, response, options)
	if err == nil && len(response.Results) != len(places) {
		err = status.Errorf(codes.Internal, "the edge gave %d results for %d operations", len(response.Results), len(places))
	}
	for i, place := range places {
		if why, message := reason.Split(err); err != nil {
			results[place] = &v1.Result{Result: &v1.Result_Error{Error: &v1.Error{Code: uint32(why.Code()), Message: message, Reason: why.String()}}}
		} else {
			results[place] = response.Results[i]
		}
	}
}

func idOf(op *v1.Operation) string {
	return cmp.Or(op.GetReserve().GetId(), op.GetExtend().GetId(), op.GetModify().GetId(), op.GetRelease().GetId(), op.GetGet().GetId(), op.GetEnsure().GetId())
}

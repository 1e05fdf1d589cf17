// Package dating lets a caller show an edge that a Reserve was made after that edge's break. See journal/dated-reserves.md.
package dating

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "headroom/api/headroomv1"
)

// Clock is what one edge has told of its time, for as long as it wants dates. The zero value dates nothing.
// It is safe for concurrent use.
type Clock struct{ last atomic.Pointer[reading] }

// reading says that the edge's clock had reached a time by a moment on this machine.
type reading struct {
	reached, by time.Time
	wantedFor   time.Duration
}

// Hear takes a rejection, which may be nil, and reports whether that asks for a date.
func (c *Clock) Hear(r *v1.Rejection) (asks bool) {
	if r.GetEdgeTime() == nil {
		return false
	}
	c.last.Store(&reading{r.EdgeTime.AsTime(), time.Now(), r.RetryAfter.AsDuration()})
	return true
}

// at returns a time that the edge's clock had reached at some moment.
func (r *reading) at(moment time.Time) time.Time {
	if after := moment.Sub(r.by); after >= 0 { // A date must keep up, since an edge refuses one that is a minute old.
		return r.reached.Add(after - after/8)
	}
	before := max(r.by.Sub(moment), r.by.Round(0).Sub(moment)) // Only the wall clock counts a suspension.
	return r.reached.Add(-before - before/8)                   // Linux slews a stopwatch by up to a tenth.
}

func (c *Clock) current() *reading {
	if r := c.last.Load(); r != nil && time.Since(r.by) < r.wantedFor {
		return r
	}
	return nil
}

// IsWanted reports whether the edge still asks for dates, since it may have lost a Release.
func (c *Clock) IsWanted() bool { return c.current() != nil }

// date returns a dated copy of a request that was made at some moment, or the request itself if it needs none.
func (c *Clock) date(request *v1.ReserveRequest, made time.Time) *v1.ReserveRequest {
	r := c.current()
	if r == nil || request == nil || request.MadeAt != nil {
		return request
	}
	request = proto.CloneOf(request)
	request.MadeAt = timestamppb.New(r.at(made))
	return request
}

func (c *Clock) dateOperation(op *v1.Operation, made time.Time) *v1.Operation {
	if dated := c.date(op.GetReserve(), made); dated != op.GetReserve() {
		return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: dated}}
	}
	return op
}

// DateNew returns what to send for an operation that is being made now.
func (c *Clock) DateNew(op *v1.Operation) *v1.Operation {
	if c.current() != nil {
		return c.dateOperation(op, time.Now())
	}
	return op
}

// AtomicBatch returns what to send for operations that were made together at some moment.
func (c *Clock) AtomicBatch(operations []*v1.Operation, made time.Time) *v1.BatchRequest {
	dated := make([]*v1.Operation, len(operations))
	for i, op := range operations {
		dated[i] = c.dateOperation(op, made)
	}
	return &v1.BatchRequest{Operations: dated, Atomic: true}
}

// Reserve sends a request that was made at some moment, and once more if the edge asks for its date.
func (c *Clock) Reserve(request *v1.ReserveRequest, made time.Time, send func(*v1.ReserveRequest) (*v1.ReserveResponse, error)) (*v1.ReserveResponse, error) {
	answer, err := send(c.date(request, made))
	if c.Hear(answer.GetRejected()) {
		return send(c.date(request, made))
	}
	return answer, err
}

// Atomic is Reserve for an atomic batch.
func (c *Clock) Atomic(operations []*v1.Operation, made time.Time, send func(*v1.BatchRequest) (*v1.BatchResponse, error)) (*v1.BatchResponse, error) {
	answer, err := send(c.AtomicBatch(operations, made))
	if slices.ContainsFunc(answer.GetResults(), func(r *v1.Result) bool { return c.Hear(r.GetRejected()) }) {
		return send(c.AtomicBatch(operations, made))
	}
	return answer, err
}

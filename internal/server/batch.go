package server

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
)

func (a *admission) Batch(ctx context.Context, m *v1.BatchRequest) (*v1.BatchResponse, error) {
	f, err := a.boardBatch(m, batchesExcessive(ctx))
	if err != nil {
		return nil, err
	}
	f.launch()
	return new(batchResponse).land(ctx, f)
}

func checkBatchSize(operations int) error {
	if operations > api.MaxBatch {
		return status.Errorf(codes.InvalidArgument, "the batch has %d operations; the limit is %d", operations, api.MaxBatch)
	}
	return nil
}

func (a *admission) boardBatch(m *v1.BatchRequest, excess bool) (*flight, error) {
	if err := checkBatchSize(len(m.Operations)); err != nil {
		return nil, err
	}
	f := a.newFlight(excess)
	for _, op := range m.Operations {
		f.add(operationRequest(op))
	}
	return f, nil
}

// batchDecoder reads a BatchRequest straight onto a flight, decoding every reserve and release into
// the same few messages. On one core, the garbage of fresh ones is what sets the tail of the latency.
type batchDecoder struct {
	to         *admission
	excess     func() bool
	flight     *flight
	operations int

	operation v1.Operation
	asReserve v1.Operation_Reserve
	asRelease v1.Operation_Release
	reserve   v1.ReserveRequest
	release   v1.ReleaseRequest
	ttl       durationpb.Duration
}

// Field numbers, and the byte that begins a field that holds a message.
const (
	operationsField = 1
	reserveTag      = 1<<3 | byte(protowire.BytesType)
	releaseTag      = 2<<3 | byte(protowire.BytesType)
)

// UnmarshalVT is called by api.Codec.
func (d *batchDecoder) UnmarshalVT(b []byte) error {
	d.flight, d.operations = d.to.newFlight(d.excess()), 0
	for len(b) > 0 {
		number, kind, n := protowire.ConsumeField(b)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if number == operationsField && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(b)
			operation, _ := protowire.ConsumeBytes(b[tag:])
			if err := d.add(operation); err != nil {
				return err
			}
		}
		b = b[n:]
	}
	return nil
}

func (d *batchDecoder) add(b []byte) error {
	if d.operations++; d.operations > api.MaxBatch {
		return nil
	}
	// Decoding merges into whatever messages it finds in place.
	d.operation = v1.Operation{}
	switch {
	case len(b) == 0:
	case b[0] == reserveTag && d.flight.overloaded && isOneField(b):
		d.flight.add(call.Request{Op: call.Reserve}, "") // refused, so not worth decoding
		return nil
	case b[0] == reserveTag:
		d.ttl, d.reserve = durationpb.Duration{}, v1.ReserveRequest{Ttl: &d.ttl}
		d.asReserve.Reserve, d.operation.Call = &d.reserve, &d.asReserve
	case b[0] == releaseTag:
		d.release = v1.ReleaseRequest{}
		d.asRelease.Release, d.operation.Call = &d.release, &d.asRelease
	}
	err := d.operation.UnmarshalVT(b)
	if d.operation.Call == &d.asReserve && d.ttl.AsDuration() == 0 {
		d.operation = v1.Operation{} // only a fresh message can tell a missing ttl from zero
		err = d.operation.UnmarshalVT(b)
	}
	d.flight.add(operationRequest(&d.operation))
	return err
}

func isOneField(b []byte) bool {
	_, _, n := protowire.ConsumeField(b)
	return n == len(b)
}

// batchResponse is a BatchResponse with its results, to be used again once it has been sent.
type batchResponse struct {
	message v1.BatchResponse
	results []resultMessage
}

var batchResponses = sync.Pool{New: func() any { return new(batchResponse) }}

func (r *batchResponse) land(ctx context.Context, f *flight) (*v1.BatchResponse, error) {
	if err := f.wait(ctx); err != nil {
		return nil, err
	}
	defer f.recycle()
	n := len(f.ops)
	r.results, r.message.Results = slices.Grow(r.results[:0], n)[:n], slices.Grow(r.message.Results[:0], n)[:n]
	for i, op := range f.ops {
		r.message.Results[i] = r.results[i].set(op, &f.answers[i])
	}
	return &r.message, nil
}

package server

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/durationpb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/server/intake"
	"headroom/internal/server/rpc"
)

func (a *admission) quickBatch(caller *rpc.Call, request []byte) {
	b := a.board(excessive(caller.Context(), intake.Batch))
	if err := b.decode(request); err != nil {
		caller.Fail(err)
		return
	}
	b.convoy.caller = caller
	b.launch()
}

func (a *admission) waitingBatch(ctx context.Context, m *v1.BatchRequest) (*v1.BatchResponse, error) {
	b := a.board(excessive(ctx, intake.Batch))
	if err := b.copy(m); err != nil {
		return nil, err
	}
	c := b.convoy
	b.launch()
	if err := c.wait(ctx); err != nil {
		return nil, err
	}
	defer c.recycle()
	return c.batches[0].message()
}

// boarding puts batches onto a convoy. It decodes every reserve and release into the same few
// messages: on one core, the garbage of fresh ones is what sets the tail of the latency.
type boarding struct {
	convoy   *convoy
	requests []call.Request
	skipped  int // bytes of reserves that were refused unread

	operation v1.Operation
	asReserve v1.Operation_Reserve
	asRelease v1.Operation_Release
	reserve   v1.ReserveRequest
	release   v1.ReleaseRequest
	ttl       durationpb.Duration
}

var boardings = sync.Pool{New: func() any { return new(boarding) }}

func (a *admission) board(excess bool) *boarding {
	b := boardings.Get().(*boarding)
	b.convoy, b.skipped = a.newConvoy(excess), 0
	return b
}

// launch sends the convoy on its way. The boarding must not be used again.
func (b *boarding) launch() {
	b.convoy.calls = len(b.convoy.batches)
	b.convoy.launch(b.requests, b.convoy)
	clear(b.requests)
	b.convoy, b.requests = nil, b.requests[:0]
	boardings.Put(b)
}

// batch boards whatever fill adds as one batch, or none of it if fill fails.
func (b *boarding) batch(fill func() error) error {
	c := b.convoy
	ops, requests := len(c.ops), len(b.requests)
	if err := fill(); err != nil {
		c.ops, c.slots, b.requests = c.ops[:ops], c.slots[:requests], b.requests[:requests]
		return err
	}
	c.batches = append(c.batches, batchAnswer{c, ops, len(c.ops)})
	return nil
}

func (b *boarding) add(r call.Request, flaw flaw) {
	c := b.convoy
	c.ops = append(c.ops, operation{op: r.Op})
	if refusal := c.refusal(r.Op, flaw); refusal != nil {
		c.note(&c.ops[len(c.ops)-1], refusal)
	} else {
		c.slots, b.requests = append(c.slots, int32(len(c.ops)-1)), append(b.requests, r)
	}
}

func checkBatchSize(operations int) error {
	if operations > api.MaxBatch {
		return status.Errorf(codes.InvalidArgument, "the batch has %d operations; the limit is %d", operations, api.MaxBatch)
	}
	return nil
}

func (b *boarding) copy(m *v1.BatchRequest) error {
	return b.batch(func() error {
		if err := checkBatchSize(len(m.Operations)); err != nil {
			return err
		}
		for _, op := range m.Operations {
			b.add(operationRequest(op))
		}
		return nil
	})
}

// Field numbers, and the byte that begins a field that holds a message.
const (
	operationsField = 1
	reserveTag      = 1<<3 | byte(protowire.BytesType)
	releaseTag      = 2<<3 | byte(protowire.BytesType)
)

// decode boards an encoded BatchRequest.
func (b *boarding) decode(message []byte) error {
	return b.batch(func() error {
		operations := 0
		for len(message) > 0 {
			number, kind, n := protowire.ConsumeField(message)
			if n < 0 {
				return rpc.Malformed(protowire.ParseError(n))
			}
			field := message[:n]
			if message = message[n:]; number != operationsField || kind != protowire.BytesType {
				continue
			}
			if operations++; operations <= api.MaxBatch {
				_, _, tag := protowire.ConsumeTag(field)
				operation, _ := protowire.ConsumeBytes(field[tag:])
				if err := b.decodeOperation(operation); err != nil {
					return rpc.Malformed(err)
				}
			}
		}
		return checkBatchSize(operations)
	})
}

func (b *boarding) decodeOperation(encoded []byte) error {
	// Decoding merges into whatever messages it finds in place.
	b.operation = v1.Operation{}
	switch {
	case len(encoded) == 0:
	case encoded[0] == reserveTag && b.convoy.overloaded && isOneField(encoded):
		b.add(call.Request{Op: call.Reserve}, "") // it is refused, so not worth decoding
		b.skipped += len(encoded)
		return nil
	case encoded[0] == reserveTag:
		b.ttl, b.reserve = durationpb.Duration{}, v1.ReserveRequest{Ttl: &b.ttl}
		b.asReserve.Reserve, b.operation.Call = &b.reserve, &b.asReserve
	case encoded[0] == releaseTag:
		b.release = v1.ReleaseRequest{}
		b.asRelease.Release, b.operation.Call = &b.release, &b.asRelease
	}
	err := b.operation.UnmarshalVT(encoded)
	if b.operation.Call == &b.asReserve && b.ttl.Seconds == 0 && b.ttl.Nanos == 0 {
		b.operation = v1.Operation{} // only a fresh message can tell a missing ttl from zero
		err = b.operation.UnmarshalVT(encoded)
	}
	if err == nil {
		b.add(operationRequest(&b.operation))
	}
	return err
}

func isOneField(b []byte) bool {
	_, _, n := protowire.ConsumeField(b)
	return n == len(b)
}

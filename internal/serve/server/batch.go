package server

import (
	"context"
	"sync"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/rpc"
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

// boarding puts batches onto a convoy.
type boarding struct {
	convoy   *convoy
	requests []call.Request
	skipped  int // bytes of reserves that were refused unread
	direct   directReader
}

var boardings = sync.Pool{New: func() any { return new(boarding) }}

func (a *admission) board(excess bool) *boarding {
	b := boardings.Get().(*boarding)
	b.convoy, b.skipped = a.newConvoy(excess), 0
	b.direct.texts = &b.convoy.texts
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

// decode boards an encoded BatchRequest.
func (b *boarding) decode(message fields) error {
	return b.batch(func() error {
		operations := 0
		for len(message) > 0 {
			operation, err := nextOperation(&message)
			if operation != nil {
				if operations++; operations <= api.MaxBatch {
					err = b.decodeOperation(operation)
				}
			}
			if err != nil {
				return rpc.Malformed(err)
			}
		}
		return checkBatchSize(operations)
	})
}

// nextOperation takes a field of a BatchRequest, and returns nil if it is not an operation.
func nextOperation(message *fields) (fields, error) {
	if operation := message.bytes(operationTag); operation != nil {
		return operation, nil
	}
	number, kind, n := protowire.ConsumeField(*message)
	if n < 0 {
		return nil, protowire.ParseError(n)
	}
	field := (*message)[:n]
	if *message = (*message)[n:]; protowire.EncodeTag(number, kind) != uint64(operationTag) {
		return nil, nil
	}
	_, _, tag := protowire.ConsumeTag(field) // it was padded
	operation, _ := protowire.ConsumeBytes(field[tag:])
	return operation, nil
}

func (b *boarding) decodeOperation(encoded fields) error {
	if rest := encoded; b.convoy.overloaded && rest.bytes(reserveTag) != nil && len(rest) == 0 {
		b.add(call.Request{Op: call.Reserve}, "") // it is refused, so not worth decoding
		b.skipped += len(encoded)
		return nil
	}
	if r, flaw, ok := b.direct.read(encoded); ok {
		b.add(r, flaw)
		return nil
	}
	var operation v1.Operation
	err := operation.UnmarshalVT(encoded)
	if err == nil {
		b.add(operationRequest(&operation))
	}
	return err
}

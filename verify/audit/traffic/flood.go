package traffic

import (
	"context"
	"fmt"
	"sync"
	"time"

	"google.golang.org/grpc"

	pb "headroom/api/headroomv1"
	"headroom/verify/audit/history"
)

// An edge takes 16,384 operations in flight, and a batch may have 1,000.
const (
	floodBatches = 40
	floodBatch   = 1000
)

// Flood sends an edge many full batches at once. Each reserves its ids, reads them, releases half
// and reads them again, so that an operation which was shed and yet took effect shows.
func (l *Load) Flood(edge string) {
	var flooding sync.WaitGroup
	for batch := range floodBatches {
		flooding.Go(func() {
			c := caller{Load: l, conn: l.conns[edge], timeout: 5 * time.Second}
			for _, call := range []history.Call{history.Reserve, history.Get, history.Release, history.Get} {
				var ops []history.Op
				for n := range floodBatch {
					op := history.Op{Call: call, Edge: edge, ID: fmt.Sprint("f", batch, "-", n)}
					if call == history.Reserve { // rates differ, so that answers which change places show
						op.Asked, op.TTL = history.Terms{Path: "wide", Kbps: history.Kbps(1 + (batch+n)%17)}, longestTTL
					}
					if call != history.Release || n%2 == 0 {
						ops = append(ops, op)
					}
				}
				c.callBatch(ops, grpc.WaitForReady(true))
			}
		})
	}
	flooding.Wait()
}

// callBatch makes and records the calls in one Batch, and fills in their answers.
func (c caller) callBatch(ops []history.Op, options ...grpc.CallOption) {
	request := &pb.BatchRequest{Atomic: ops[0].Atomic}
	for _, op := range ops {
		request.Operations = append(request.Operations, c.request(op))
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.timeout)
	defer cancel()
	sent := c.Now()
	response, err := c.conn.admission.Batch(ctx, request, options...)
	done := c.Now()
	for i := range ops {
		var result *pb.Result
		if i < len(response.GetResults()) { // a missing result reads as a phantom
			result = response.GetResults()[i]
		}
		op := &ops[i]
		op.Half, op.Gateway, op.Sent, op.Done = c.conn.half, c.conn.gateway, sent, done
		c.read(op, result, err)
		c.noteOp(*op)
	}
}

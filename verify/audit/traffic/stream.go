package traffic

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	pb "headroom/api/headroomv1"
)

// streamed is an operation on its way through BatchStream. Its reply is closed if the stream breaks.
type streamed struct {
	op    *pb.Operation
	reply chan *pb.Result
}

func (c *conn) overStream(ctx context.Context, op *pb.Operation) (*pb.Result, error) {
	s := streamed{op, make(chan *pb.Result, 1)}
	select {
	case c.queue <- s:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	select {
	case result, ok := <-s.reply:
		if !ok {
			return nil, errors.New("the stream broke")
		}
		return result, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// keepStream sends the queue over one stream after another, until ctx ends. Each is opened for a call, since one at a node
// that does not serve ends at once.
func (c *conn) keepStream(ctx context.Context) {
	for {
		select {
		case first := <-c.queue:
			c.useStream(ctx, first)
		case <-ctx.Done():
			return
		}
	}
}

func (c *conn) useStream(ctx context.Context, next streamed) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.admission.BatchStream(ctx, grpc.WaitForReady(true))
	if err != nil {
		close(next.reply)
		return
	}
	awaited := make(chan []streamed, 4096)
	defer close(awaited)
	go func() {
		unanswered := deliver(stream, awaited)
		cancel()
		for more := true; more; unanswered, more = <-awaited {
			for _, s := range unanswered {
				close(s.reply)
			}
		}
	}()
	for {
		batch := []streamed{next}
		for len(c.queue) > 0 && len(batch) < 100 {
			batch = append(batch, <-c.queue)
		}
		request := new(pb.BatchRequest)
		for _, s := range batch {
			request.Operations = append(request.Operations, s.op)
		}
		awaited <- batch
		if stream.Send(request) != nil {
			return
		}
		select {
		case next = <-c.queue:
		case <-ctx.Done():
			return
		}
	}
}

// deliver passes on answers until the stream ends, or until one does not fit its batch, which it returns.
// It reads while nothing is awaited too. Otherwise a stream that a fault had ended would fail a call long afterwards.
func deliver(stream pb.AdmissionService_BatchStreamClient, awaited <-chan []streamed) (unanswered []streamed) {
	for {
		response, err := stream.Recv()
		if err != nil {
			return nil
		}
		batch := <-awaited
		if len(response.GetResults()) != len(batch) {
			return batch
		}
		for i, s := range batch {
			s.reply <- response.GetResults()[i]
		}
	}
}

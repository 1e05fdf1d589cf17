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

// keepStream sends the queue over one stream after another, until ctx ends.
func (c *conn) keepStream(ctx context.Context) {
	for ctx.Err() == nil {
		c.useStream(ctx)
	}
}

func (c *conn) useStream(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := c.admission.BatchStream(ctx, grpc.WaitForReady(true))
	if err != nil {
		return
	}
	awaited := make(chan []streamed, 4096)
	defer close(awaited)
	go func() {
		for batch := range awaited {
			response, err := stream.Recv()
			for i, s := range batch {
				if err == nil && len(response.GetResults()) == len(batch) {
					s.reply <- response.GetResults()[i]
				} else {
					close(s.reply)
					cancel()
				}
			}
		}
	}()
	for {
		var batch []streamed
		select {
		case s := <-c.queue:
			batch = append(batch, s)
		case <-stream.Context().Done():
			return
		}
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
	}
}

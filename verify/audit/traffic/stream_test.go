package traffic

import (
	"context"
	"io"
	"testing"
	"testing/synctest"

	"google.golang.org/grpc"

	pb "headroom/api/headroomv1"
)

// briefStreams is an edge whose streams each answer one batch and then end.
type briefStreams struct{ pb.AdmissionServiceClient }

type briefStream struct {
	grpc.ClientStream
	ctx     context.Context
	cancel  context.CancelFunc
	answers chan *pb.BatchResponse
	ended   bool
}

func (briefStreams) BatchStream(ctx context.Context, _ ...grpc.CallOption) (pb.AdmissionService_BatchStreamClient, error) {
	ctx, cancel := context.WithCancel(ctx)
	return &briefStream{ctx: ctx, cancel: cancel, answers: make(chan *pb.BatchResponse, 1)}, nil
}

func (s *briefStream) Context() context.Context { return s.ctx }

func (s *briefStream) Send(*pb.BatchRequest) error {
	if s.ended {
		return io.EOF
	}
	s.ended = true
	s.answers <- &pb.BatchResponse{Results: []*pb.Result{{}}}
	close(s.answers)
	return nil
}

// Recv ends the context, as gRPC's does. Nothing else shows that the server has ended a stream.
func (s *briefStream) Recv() (*pb.BatchResponse, error) {
	if answer, ok := <-s.answers; ok {
		return answer, nil
	}
	s.cancel()
	return nil, io.EOF
}

func TestAStreamThatEndedWhileIdleFailsNoLaterCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &conn{admission: briefStreams{}, queue: make(chan streamed)}
		go c.keepStream(t.Context())
		for call := range 3 {
			if _, err := c.overStream(t.Context(), new(pb.Operation)); err != nil {
				t.Errorf("call %d: %v", call, err)
			}
			synctest.Wait()
		}
	})
}

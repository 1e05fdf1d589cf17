package client

import (
	"context"
	"net/netip"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"headroom/api/reason"
)

// remarkedError is a status error with a remark after its message. It keeps the code, and errors.Is still finds the cause.
type remarkedError struct {
	cause  error
	remark string
}

func (e remarkedError) GRPCStatus() *status.Status {
	why, message := reason.Split(e.cause)
	return why.Status(message + e.remark)
}

func (e remarkedError) Error() string { return e.GRPCStatus().Err().Error() }

func (e remarkedError) Unwrap() error { return e.cause }

// unknownSubscriberError is an ErrNoEdge with a reason of its own.
type unknownSubscriberError struct{ subscriber netip.Addr }

func (e unknownSubscriberError) GRPCStatus() *status.Status {
	return reason.UnknownSubscriber.Status("the topology has no edge for the subscriber " + e.subscriber.String())
}

func (e unknownSubscriberError) Error() string { return e.GRPCStatus().Err().Error() }

func (e unknownSubscriberError) Unwrap() error { return ErrNoEdge }

// changingErrors returns options that pass the outcome of every call through change, even nil.
func changingErrors(change func(error) error) []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithChainUnaryInterceptor(func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, o ...grpc.CallOption) error {
			return change(invoke(ctx, method, request, response, conn, o...))
		}),
		grpc.WithChainStreamInterceptor(func(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, o ...grpc.CallOption) (grpc.ClientStream, error) {
			stream, err := open(ctx, desc, conn, method, o...)
			if err != nil {
				return nil, change(err)
			}
			return changedStream{stream, change}, nil
		}),
	}
}

type changedStream struct {
	grpc.ClientStream
	change func(error) error
}

func (s changedStream) RecvMsg(m any) error { return s.change(s.ClientStream.RecvMsg(m)) }

package client

import (
	"context"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// drainedTexts are gRPC's words for a call that a GOAWAY has named as never taken. It exports nothing else that tells
// such a call from one that met REFUSED_STREAM, which a proxy may say of a call that the edge has applied.
var drainedTexts = []string{"the connection is draining", "the stream is rejected because server is draining the connection"}

// resendAfterGoAway sends such a call again, on the next connection. A proxy may end each connection after so many calls.
func resendAfterGoAway(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) (err error) {
	const connections = 5 // A server that turns every one away is as good as down.
	for range connections {
		err = invoke(ctx, method, request, reply, conn, options...)
		if s := status.Convert(err); s.Code() != codes.Unavailable || !slices.Contains(drainedTexts, s.Message()) {
			break
		}
	}
	return err
}

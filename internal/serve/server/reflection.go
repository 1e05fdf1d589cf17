package server

import (
	"slices"

	"google.golang.org/grpc"

	"headroom/internal/serve/rpc"
)

// reflector registers gRPC's reflection, and holds its streams to the rules of any other. They have places
// of their own, since a tool keeps one open beside the stream that it was asked for.
type reflector struct{ *rpc.Server }

func (r reflector) RegisterService(desc *grpc.ServiceDesc, service any) {
	limited := *desc
	limited.Streams = slices.Clone(desc.Streams)
	for i, method := range desc.Streams {
		limited.Streams[i].Handler = func(service any, stream grpc.ServerStream) error {
			places := callerOf(stream.Context()).party.reflections
			if err := takeStream(places); err != nil {
				return err
			}
			defer places.Add(-1)
			return method.Handler(service, stream)
		}
	}
	r.Server.RegisterService(&limited, service)
}

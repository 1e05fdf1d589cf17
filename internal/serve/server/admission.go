package server

import (
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/rpc"
)

var errStopping = status.Error(codes.Unavailable, "the edge is stopping")

// admission is AdmissionService, behind both gRPC and JSON.
type admission struct {
	backend  Backend
	calls    *metrics.Calls
	stopping <-chan struct{}
	load     atomic.Int64 // see maxLoad
	streams  atomic.Int32
}

func (a *admission) register(s *rpc.Server, r routes) {
	v1.RegisterAdmissionServiceServer(s, v1.UnimplementedAdmissionServiceServer{}) // for reflection

	serveSingle(a, s, r, v1.AdmissionService_Reserve_FullMethodName, reserveRequest, reserveResponse)
	serveSingle(a, s, r, v1.AdmissionService_Release_FullMethodName, releaseRequest, releaseResponse)
	serveSingle(a, s, r, v1.AdmissionService_Extend_FullMethodName, extendRequest, extendResponse)
	serveSingle(a, s, r, v1.AdmissionService_Modify_FullMethodName, modifyRequest, modifyResponse)
	serveSingle(a, s, r, v1.AdmissionService_Get_FullMethodName, getRequest, getResponse)

	s.RegisterQuick(v1.AdmissionService_List_FullMethodName, quick(a, listRequest, encodedPage))
	forClients(r, v1.AdmissionService_List_FullMethodName, waiting(a, listRequest, listResponse))

	s.RegisterQuick(v1.AdmissionService_Batch_FullMethodName, a.quickBatch)
	forClients(r, v1.AdmissionService_Batch_FullMethodName, a.waitingBatch)

	s.RegisterStream(v1.AdmissionService_BatchStream_FullMethodName, func(s *rpc.Stream) error { return a.serveStream(grpcStream{s, a}) })
	r.mux.Handle("POST "+v1.AdmissionService_BatchStream_FullMethodName, r.guard.client(streaming(a)))
}

func serveSingle[Q, A any](a *admission, s *rpc.Server, r routes, name string, convert func(*Q) (call.Request, flaw), respond func(*call.Answer) *A) {
	s.RegisterQuick(name, quick(a, convert, respond))
	method := waiting(a, convert, respond)
	forClients(r, name, method)
	empty, _ := convert(new(Q))
	r.methods[name] = shortcut(name, method, func() { a.calls.Answered(empty.Op, call.Overloaded) })
}

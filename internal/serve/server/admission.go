package server

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/rpc"
)

var errStopping = status.Error(codes.Unavailable, "the edge is stopping")

// admission is AdmissionService, behind both gRPC and JSON.
type admission struct {
	backend  Backend
	guard    *guard
	calls    *metrics.Calls
	stopping context.Context

	load, waitingLoad atomic.Int64        // See maxLoad and maxWaitingLoad.
	streamLoad        *semaphore.Weighted // See maxStreamLoad.
	longestHold       time.Duration
	streamsEver       atomic.Uint64
	waitsDropped      intake.SparseLog
	streams           atomic.Int32
	maxStreams        int

	background *background
	pages      chan struct{} // See pagesAtOnce.
	feed       feed
}

func (a *admission) register(s *rpc.Server, r routes) {
	v1.RegisterAdmissionServiceServer(s, v1.UnimplementedAdmissionServiceServer{}) // This is for reflection.

	serveOperation(a, s, r, v1.AdmissionService_Reserve_FullMethodName, reserveRequest, reserveResponse)
	serveOperation(a, s, r, v1.AdmissionService_Release_FullMethodName, releaseRequest, releaseResponse)
	serveOperation(a, s, r, v1.AdmissionService_Extend_FullMethodName, extendRequest, extendResponse)
	serveOperation(a, s, r, v1.AdmissionService_Modify_FullMethodName, modifyRequest, modifyResponse)
	serveOperation(a, s, r, v1.AdmissionService_Get_FullMethodName, getRequest, getResponse)
	servePages(a, s, r, v1.AdmissionService_List_FullMethodName, listRequest, listResponse)
	servePages(a, s, r, v1.AdmissionService_ListEvents_FullMethodName, listEventsRequest, listEventsResponse)
	forClients(r, v1.AdmissionService_ListRejections_FullMethodName, v1.UnimplementedAdmissionServiceServer{}.ListRejections, options)

	s.RegisterQuick(v1.AdmissionService_Batch_FullMethodName, begun(a.quickBatch))
	forClients(r, v1.AdmissionService_Batch_FullMethodName, a.blockingBatch, options)

	s.RegisterStream(v1.AdmissionService_BatchStream_FullMethodName, func(s *rpc.Stream) error {
		s.Begin()
		return a.serveStream(grpcStream{s})
	})
	r.post(v1.AdmissionService_BatchStream_FullMethodName, connectBatchStream(a))

	s.RegisterFeed(v1.AdmissionService_WatchEvents_FullMethodName, a.grpcWatch)
	r.post(v1.AdmissionService_WatchEvents_FullMethodName, connectWatch(a))
}

// begun is for a method whose replay could undo a later call. The others are spared the extra write.
func begun(serve rpc.Quick) rpc.Quick {
	return func(c *rpc.Call, request []byte) {
		c.Begin()
		serve(c, request)
	}
}

// serveOperation serves a method whose messages are small enough for a shortcut.
func serveOperation[Q, A any](a *admission, s *rpc.Server, r routes, name string, convert func(*Q) (call.Request, flaw), respond func(*call.Answer) *A) {
	serve := quick(a, convert, respond)
	if name == v1.AdmissionService_Modify_FullMethodName {
		serve = begun(serve)
	}
	s.RegisterQuick(name, serve)
	forClients(r, name, blocking(a, convert, respond), options)
	r.shortcuts.methods[name] = newShortcut(a, name, convert, respond)
}

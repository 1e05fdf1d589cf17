package server

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/call"
	"headroom/internal/serve/metrics"
	"headroom/internal/serve/refused"
	"headroom/internal/serve/rpc"
)

var errStopping = reason.Unavailable.New("the edge is stopping")

// admission is AdmissionService, behind both gRPC and JSON.
type admission struct {
	backend  Backend
	guard    *guard
	calls    *metrics.Calls
	stopping context.Context

	rejections  *rejections
	feed        atomic.Pointer[refused.Feed]
	dates       dateRequests
	longestHold time.Duration
	contest     contest
	streamsEver atomic.Uint64
	background  *background
}

func (a *admission) register(s *rpc.Server, r routes) {
	v1.RegisterAdmissionServiceServer(s, v1.UnimplementedAdmissionServiceServer{}) // This is for reflection.

	serveOperation(a, s, r, v1.AdmissionService_Reserve_FullMethodName, reserveRequest, reserveResponse)
	serveOperation(a, s, r, v1.AdmissionService_Ensure_FullMethodName, ensureRequest, ensureResponse)
	serveOperation(a, s, r, v1.AdmissionService_Release_FullMethodName, releaseRequest, releaseResponse)
	serveOperation(a, s, r, v1.AdmissionService_Extend_FullMethodName, extendRequest, extendResponse)
	serveOperation(a, s, r, v1.AdmissionService_Modify_FullMethodName, modifyRequest, modifyResponse)
	serveOperation(a, s, r, v1.AdmissionService_Hint_FullMethodName, hintRequest, hintResponse)
	serveOperation(a, s, r, v1.AdmissionService_Get_FullMethodName, getRequest, getResponse)
	servePages(a, s, r, v1.AdmissionService_List_FullMethodName, listRequest, listResponse)
	servePages(a, s, r, v1.AdmissionService_ListEvents_FullMethodName, listEventsRequest, listEventsResponse)
	serveLong(s, r, v1.AdmissionService_ListRejections_FullMethodName, pageReads, a.listRejections)
	a.registerRefused(s, r)

	s.RegisterQuick(v1.AdmissionService_Batch_FullMethodName, a.guard.confirming(begun(a.quickBatch)))
	forClients(r, v1.AdmissionService_Batch_FullMethodName, a.connectBatch, encodedOptions)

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
func serveOperation[Q, A any](a *admission, s *rpc.Server, r routes, name string, convert converter[Q], respond responder[A]) {
	serve := quick(a, convert, respond)
	if name == v1.AdmissionService_Modify_FullMethodName {
		serve = begun(serve)
	}
	s.RegisterQuick(name, a.guard.confirming(serve))
	forClients(r, name, blocking(a, convert, respond), options)
	r.shortcuts.methods[name] = newShortcut(a, name, convert, respond)
}

// prepare completes a caller's request. Unless the answer is nil, the node must not be given it.
func (a *admission) prepare(who *caller, r *call.Request, flaw flaw, room room) *call.Answer {
	a.defaultWait(r)
	return cmp.Or(who.confine(r), refusal(r.Op, flaw, room))
}

// refuse counts an answer that the API gives by itself, and returns it.
func (a *admission) refuse(r *call.Request, answer *call.Answer) *call.Answer {
	a.answered(r.Op, withRequest(*answer, r))
	return answer
}

// withRequest makes an error say what was asked for, as the edge's own decisions do.
func withRequest(a call.Answer, r *call.Request) *call.Answer {
	a.Reservation = call.Reservation{ID: r.ID, Tenant: r.Tenant, Owner: r.Owner, Class: r.Class, Path: r.Path, Rate: r.Rate}
	return &a
}

// answered counts an answer, and remembers it if it turns a request for bandwidth down.
func (a *admission) answered(op call.Op, answer *call.Answer) {
	a.calls.Answered(op, answer.Outcome)
	if op == call.Reserve && a.awaitsDate(answer) {
		return
	}
	turnsDown := answer.Outcome.Refuses() && callNames[op] != "" || op.Creates() && failed(answer)
	if saysWhat := answer.Reservation.ID != ""; turnsDown && saysWhat {
		a.turnedDown(op, answer)
	}
}

func (a *admission) turnedDown(op call.Op, answer *call.Answer) {
	a.calls.TurnedDown(a.backend.Plan(), answer)
	a.rejections.add(op, answer)
	a.noteRefused(op, answer)
}

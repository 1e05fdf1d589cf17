package server

import (
	"context"
	"math"
	"net/http"
	"strings"

	"connectrpc.com/connect"

	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
	"headroom/internal/core/plan"
	"headroom/internal/serve/access"
	"headroom/internal/serve/intake"
	"headroom/internal/serve/message"
	"headroom/internal/serve/operator"
	"headroom/internal/serve/rpc"
)

// routes serves the gRPC services' own methods as http.Handlers, in the Connect protocol.
type routes struct {
	mux       *http.ServeMux
	guard     *guard
	shortcuts shortcuts
}

// post adds the route of a method, for the callers that its rule allows.
func (r routes) post(path string, h http.Handler) {
	r.mux.Handle("POST "+path, r.guard.protect(path, h))
}

// page does the same for what is not a method. One that needs no token is shown whatever the headers say.
func (r routes) page(method, path string, h http.Handler) {
	if access.Declared(path).Role != plan.RoleNone {
		h = r.guard.protect(path, h)
	}
	if strings.HasSuffix(path, "/") {
		path += "{$}"
	}
	r.mux.Handle(method+" "+path, h)
}

func (r routes) health(h *health) {
	r.page(http.MethodGet, access.Health, h)
	r.page(http.MethodOptions, access.Health, h) // HAProxy's default method, and with no path its default request.
	r.page(http.MethodOptions, "/", h)
	serveUnary(r, healthCheck, h.Check, options)
}

// serveUnary adds a method, and holds its calls to its rule. A request counts toward its party's memory,
// unless it is too small to matter, or is an admin's and may be larger than any share.
func serveUnary[Q, A any](routes routes, name string, method func(context.Context, *Q) (*A, error), codecs connect.HandlerOption) {
	rule := access.Declared(name)
	handler := unary(name, func(ctx context.Context, request *Q) (*A, error) {
		ctx, ended := routes.guard.untilRevoked(ctx, name)
		defer ended()
		if err := routes.guard.confirm(ctx); err != nil && rule.Role != plan.RoleNone {
			return nil, err
		}
		if err := countUnpacked(ctx, request); err != nil {
			return nil, err
		}
		return method(ctx, request)
	}, rule.MaxBytes, codecs)
	if rule.MaxBytes > access.Small && rule.MaxBytes < access.Whole {
		handler = counted(name, rule.MaxBytes, handler)
	}
	routes.post(name, handler)
}

func counted(name string, maxBytes int, next http.Handler) http.Handler {
	takesTurns := !strings.HasPrefix(name, adminPrefix)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if takesTurns {
			awaitTurn(r.Context(), name)
		}
		body := &countedBody{ReadCloser: r.Body, held: intake.Holding{Memory: func() *intake.Memory { return &callerOf(r.Context()).party.Memory }}}
		defer body.held.Clear()
		if r.Body = body; r.ContentLength <= int64(maxBytes) {
			body.count(int(r.ContentLength))
		}
		next.ServeHTTP(w, body.followUnpacking(r))
	})
}

var adminPrefix = "/" + v1.AdminService_ServiceDesc.ServiceName + "/"

// forClients adds a method that is not an operator's.
func forClients[Q, A any](routes routes, name string, method func(context.Context, *Q) (*A, error), codecs connect.HandlerOption) {
	serveUnary(routes, name, working(method), codecs)
}

// forAdmin adds a method of AdminService.
func forAdmin[Q, A any](routes routes, o *operator.Service, name string, method func(context.Context, *Q) (*A, error)) {
	method = operator.Front(o, name, method)
	serveUnary(routes, name, working(func(ctx context.Context, request *Q) (*A, error) {
		info, _ := connect.CallInfoForHandlerContext(ctx)
		authorization := info.RequestHeader().Get("Authorization")
		if err := routes.guard.recheck(ctx, name, authorization); err != nil { // It also knows a rescue's token.
			return nil, err
		}
		return method(operator.WithToken(ctx, intake.BearerToken(authorization)), request)
	}), options)
}

// inStints holds back the goroutines of a party that has had its stint. One read of HTTP/2 can start hundreds.
func inStints(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		intake.FromContext(r.Context()).AwaitStint()
		next.ServeHTTP(w, r)
	})
}

// awaitTurn is for calls that have a goroutine each. Releases make room, so they go first.
func awaitTurn(ctx context.Context, method string) {
	if method != v1.AdmissionService_Release_FullMethodName {
		intake.FromContext(ctx).AwaitTurn()
	}
}

var options = connect.WithHandlerOptions(
	connect.WithCodec(message.Binary{}),
	connect.WithCodec(message.JSON("json")),
	connect.WithCodec(message.JSON("json; charset=utf-8")),
	connect.WithCompressMinBytes(math.MaxInt), // Compressing responses would take the one core from admissions.
)

// working keeps a call's connection from being closed to make room.
func working[Q, A any](method func(context.Context, *Q) (*A, error)) func(context.Context, *Q) (*A, error) {
	return func(ctx context.Context, request *Q) (*A, error) {
		conn := intake.FromContext(ctx)
		conn.BeginWork()
		defer conn.EndWork()
		return method(ctx, request)
	}
}

func unary[Q, A any](name string, method func(context.Context, *Q) (*A, error), maxBytes int, codecs connect.HandlerOption) http.Handler {
	handler := connect.NewUnaryHandlerSimple(name,
		func(ctx context.Context, request *Q) (*A, error) {
			answer, err := method(ctx, request)
			return answer, message.ConnectError(err)
		},
		codecs, rpc.ReadLimit(maxBytes),
	)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if acceptType(w, r, unaryTypes, "send the header Content-Type: application/json") && limitBody(w, r, maxBytes) {
			handler.ServeHTTP(w, r)
		}
	})
}

type connectStream struct {
	*connect.BidiStream[rpc.Encoded, rpc.Encoded]
	ctx context.Context
}

func (s connectStream) Context() context.Context { return s.ctx }

func (s connectStream) Authorization() string { return s.RequestHeader().Get("Authorization") }

func (s connectStream) receive(into *received) error {
	text, err := s.Receive()
	if err != nil {
		return err
	}
	intake.FromContext(s.ctx).AwaitStint()
	m, err := decodeConnectBatch(s.ctx, s.RequestHeader(), into.openArena(), text)
	if err != nil {
		return err
	}
	return into.take(m)
}

func (s connectStream) send(batches []*batch) error {
	for _, b := range batches {
		text, err := encodeConnectBatch(s.ctx, s.RequestHeader(), &b.response)
		if err == nil {
			err = s.Send(text)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func connectBatchStream(a *admission) http.Handler {
	const name = v1.AdmissionService_BatchStream_FullMethodName
	handler := connect.NewBidiStreamHandler(name,
		func(ctx context.Context, s *connect.BidiStream[rpc.Encoded, rpc.Encoded]) error {
			ctx, ended := a.guard.untilRevoked(ctx, name)
			defer ended()
			return message.ConnectError(a.serveStream(connectStream{s, ctx}))
		},
		encodedOptions, rpc.ReadLimit(access.Declared(name).MaxBytes),
	)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor < 2 {
			refuse(w, r, reason.NotSupported.New("BatchStream needs HTTP/2; over HTTP/1.1, call Batch"))
			return
		}
		streaming(handler, "Batch").ServeHTTP(w, r)
	})
}

func connectWatch(a *admission) http.Handler {
	const name = v1.AdmissionService_WatchEvents_FullMethodName
	return streaming(connect.NewServerStreamHandler(name,
		func(ctx context.Context, r *connect.Request[v1.ListEventsRequest], s *connect.ServerStream[rpc.Encoded]) error {
			ctx, ended := a.guard.untilRevoked(ctx, name)
			defer ended()
			return message.ConnectError(a.watchEvents(ctx, r.Header(), r.Msg, s.Send))
		},
		encodedOptions, rpc.ReadLimit(access.Declared(name).MaxBytes),
	), "ListEvents")
}

// streaming points a caller who sends plain JSON to a stream at the unary method that does the same.
func streaming(handler http.Handler, unaryMethod string) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if acceptType(w, r, streamTypes, "this method is a stream, for gRPC and Connect clients; with plain JSON, call "+unaryMethod) {
			w.Header().Set("X-Accel-Buffering", "no") // Otherwise nginx holds messages back until it has filled a buffer.
			handler.ServeHTTP(w, r)
		}
	})
}

func refuse(w http.ResponseWriter, r *http.Request, err error) { message.WriteError(w, r, err) }

package server

import (
	"cmp"
	"context"
	"math"
	"net/http"

	"connectrpc.com/connect"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/api/reason"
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

// post adds a route, for callers who have the role that roleFor gives its path.
func (r routes) post(path string, h http.Handler) {
	r.mux.Handle("POST "+path, r.guard.protect(path, h))
}

func (r routes) health(h *health) {
	r.mux.Handle("GET "+healthPage, h)
	r.mux.Handle("OPTIONS "+healthPage, h) // HAProxy's default method, and with no path its default request.
	r.mux.Handle("OPTIONS /{$}", h)
	r.post(healthCheck, unary(healthCheck, h.Check, maxProbeBytes, options))
}

// forClients adds a method of AdmissionService or StatusService.
func forClients[Q, A any](routes routes, name string, method func(context.Context, *Q) (*A, error), codecs connect.HandlerOption) {
	handler := unary(name, working(func(ctx context.Context, request *Q) (*A, error) {
		if err := cmp.Or(routes.guard.confirm(ctx), countUnpacked(ctx, request)); err != nil {
			return nil, err
		}
		return method(ctx, request)
	}), api.MaxMessageBytes, codecs)
	routes.post(name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		awaitTurn(r.Context(), name)
		body := &countedBody{ReadCloser: r.Body, held: intake.Holding{Memory: func() *intake.Memory { return &callerOf(r.Context()).party.Memory }}}
		defer body.held.Clear()
		if r.Body = body; r.ContentLength <= api.MaxMessageBytes {
			body.count(int(r.ContentLength))
		}
		handler.ServeHTTP(w, body.followUnpacking(r))
	}))
}

// forAdmin adds a method of AdminService. Its bodies are not counted, since a plan can be larger than any
// client's share, and only an operator can send one.
func forAdmin[Q, A any](routes routes, o *operator.Service, name string, method func(context.Context, *Q) (*A, error)) {
	method = operator.Front(o, name, method)
	handler := unary(name, working(func(ctx context.Context, request *Q) (*A, error) {
		info, _ := connect.CallInfoForHandlerContext(ctx)
		if err := routes.guard.recheck(ctx, name, info.RequestHeader().Get("Authorization")); err != nil { // It also knows a rescue's token.
			return nil, err
		}
		return method(ctx, request)
	}), maxAdminBytes, options)
	routes.post(name, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handler.ServeHTTP(w, r.WithContext(operator.WithToken(r.Context(), intake.BearerToken(r.Header.Get("Authorization")))))
	}))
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

func (s connectStream) receive(take func(*v1.BatchRequest) error) error {
	text, err := s.Receive()
	if err != nil {
		return err
	}
	intake.FromContext(s.ctx).AwaitStint()
	m, err := decodeConnectBatch(s.ctx, s.RequestHeader(), text)
	if err != nil {
		return err
	}
	return take(m)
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
	handler := connect.NewBidiStreamHandler(v1.AdmissionService_BatchStream_FullMethodName,
		func(ctx context.Context, s *connect.BidiStream[rpc.Encoded, rpc.Encoded]) error {
			return message.ConnectError(a.serveStream(connectStream{s, ctx}))
		},
		encodedOptions, rpc.ReadLimit(api.MaxMessageBytes),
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
	return streaming(connect.NewServerStreamHandler(v1.AdmissionService_WatchEvents_FullMethodName,
		func(ctx context.Context, r *connect.Request[v1.ListEventsRequest], s *connect.ServerStream[rpc.Encoded]) error {
			return message.ConnectError(a.watchEvents(ctx, r.Header(), r.Msg, s.Send))
		},
		encodedOptions, rpc.ReadLimit(maxProbeBytes),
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

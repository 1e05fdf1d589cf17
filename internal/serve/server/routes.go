package server

import (
	"context"
	"errors"
	"math"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/serve/intake"
)

// routes serves the gRPC services' own methods through net/http, in the Connect protocol.
type routes struct {
	mux *http.ServeMux
	shortcuts
}

func (r routes) health(h *health) {
	r.mux.Handle("GET /healthz", h)
	r.mux.Handle("POST "+healthCheck, unary(healthCheck, h.Check, maxProbeBytes))
}

func forClients[Q, A any](r routes, name string, method func(context.Context, *Q) (*A, error)) {
	handler := unary(name, method, api.MaxMessageBytes)
	r.mux.Handle("POST "+name, r.guard.client(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if awaitTurn(r.Context(), name) {
			r = r.WithContext(context.WithValue(r.Context(), excessKey{}, true))
		}
		handler.ServeHTTP(w, r)
	})))
}

func forAdmin[Q, A any](r routes, name string, method func(context.Context, *Q) (*A, error)) {
	r.mux.Handle("POST "+name, r.guard.admin(unary(name, method, maxAdminBytes)))
}

var (
	options = connect.WithHandlerOptions(
		connect.WithCodec(jsonCodec("json")),
		connect.WithCodec(jsonCodec("json; charset=utf-8")),
		connect.WithCompressMinBytes(math.MaxInt), // gzip would take the one core from admissions
	)
	errorWriter = connect.NewErrorWriter(options)
)

func unary[Q, A any](name string, method func(context.Context, *Q) (*A, error), maxBytes int) http.Handler {
	handler := connect.NewUnaryHandlerSimple(name,
		func(ctx context.Context, request *Q) (*A, error) {
			answer, err := method(ctx, request)
			if err != nil {
				return nil, connectError(err)
			}
			return answer, nil
		},
		options, connect.WithReadMaxBytes(maxBytes),
	)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The library refuses other content types too, but with an empty body.
		if contentType := r.Header.Get("Content-Type"); !isRPC(contentType) {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusUnsupportedMediaType)
			_, _ = w.Write([]byte(`{"code":"invalid_argument","message":"send the header Content-Type: application/json"}`))
			return
		}
		handler.ServeHTTP(w, r)
	})
}

type connectStream struct {
	*connect.BidiStream[v1.BatchRequest, v1.BatchResponse]
	ctx context.Context
	to  *admission
}

func (s connectStream) Context() context.Context { return s.ctx }

func (s connectStream) board() (*boarding, error) {
	m, err := s.Receive()
	if err != nil {
		return nil, err
	}
	b := s.to.board(excessive(s.ctx, intake.Batch))
	return b, b.copy(m)
}

func (s connectStream) respond(c *convoy) error {
	m, err := c.batches[0].message()
	if err != nil {
		return err
	}
	return s.Send(m)
}

func streaming(a *admission) http.Handler {
	handler := connect.NewBidiStreamHandler(v1.AdmissionService_BatchStream_FullMethodName,
		func(ctx context.Context, s *connect.BidiStream[v1.BatchRequest, v1.BatchResponse]) error {
			if err := a.serveStream(connectStream{s, ctx, a}); err != nil {
				return connectError(err)
			}
			return nil
		},
		options, connect.WithReadMaxBytes(api.MaxMessageBytes),
	)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// The server's time limits are for single calls.
		control := http.NewResponseController(w)
		if r.ProtoMajor < 2 || errors.Join(control.SetReadDeadline(time.Time{}), control.SetWriteDeadline(time.Time{})) != nil {
			refuse(w, r, status.Error(codes.Unimplemented, "BatchStream needs HTTP/2; over HTTP/1.1, call Batch"))
			return
		}
		handler.ServeHTTP(w, r)
	})
}

// connectError converts a gRPC status. The two protocols number their codes alike.
func connectError(err error) *connect.Error {
	if own, ok := errors.AsType[*connect.Error](err); ok {
		return own
	}
	s := status.Convert(err)
	return connect.NewError(connect.Code(s.Code()), errors.New(s.Message()))
}

func refuse(w http.ResponseWriter, r *http.Request, err error) {
	_ = errorWriter.Write(w, r, connectError(err)) // it fails only if the caller has gone
}

package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/serve/server"
)

// All but the first have a bare handler, with no checks, limits or metrics.
var variants = []string{
	"shipped",         // connections split between package rpc and net/http
	"grpc-workers",    // grpc-go at its best: no JSON on this port, and goroutines that keep their stacks
	"grpc-alone",      // the same, with a new goroutine for each call
	"grpc-reflective", // the same, with protobuf's standard codec
	"connect",         // Connect serves both protocols through net/http
	"grpc-in-http",    // net/http hands gRPC requests to grpc-go's ServeHTTP
}

var links = []string{"up-001", "agg-north-1", "metro-north", "core-1"}

func serve(variant string) error {
	l := check(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println(l.Addr())
	options := []grpc.ServerOption{grpc.StaticStreamWindowSize(api.MaxMessageBytes), grpc.StaticConnWindowSize(4 << 20)}
	if variant != "grpc-reflective" {
		options = append(options, grpc.ForceServerCodecV2(api.Codec{}))
	}
	if variant == "grpc-workers" {
		options = append(options, grpc.NumStreamWorkers(2*callers))
	}
	rpc := grpc.NewServer(options...)
	v1.RegisterAdmissionServiceServer(rpc, bare{})
	web := &http.Server{Handler: rpc, Protocols: new(http.Protocols)}
	web.Protocols.SetHTTP1(true)
	web.Protocols.SetUnencryptedHTTP2(true)

	switch variant {
	case "shipped":
		return check(server.New(server.Config{Backend: generous{}, AdminDigest: "nobody's", CertExpires: time.Now, Log: slog.Default()})).Serve(l)
	case "connect":
		const unary, stream = v1.AdmissionService_Reserve_FullMethodName, v1.AdmissionService_BatchStream_FullMethodName
		mux := http.NewServeMux()
		mux.Handle(unary, connect.NewUnaryHandlerSimple(unary, bare{}.Reserve))
		mux.Handle(stream, connect.NewBidiStreamHandler(stream, func(_ context.Context, s *connect.BidiStream[v1.BatchRequest, v1.BatchResponse]) error {
			return answerBatches(s.Receive, s.Send)
		}))
		web.Handler = mux
		return web.Serve(l)
	case "grpc-in-http":
		return web.Serve(l)
	}
	return rpc.Serve(l)
}

type generous struct{ server.Backend }

func (generous) Traffic() server.Traffic { return server.Traffic{} }

func (generous) Submit(requests []call.Request, to server.Answerer) {
	answer := call.Answer{Outcome: call.OK}
	for i, r := range requests {
		answer.Reservation = call.Reservation{ID: r.ID, Path: r.Path, Links: links, Rate: r.Rate, Expires: unit.TimeOf(time.Now())}
		to.Answer(i, &answer)
	}
}

type bare struct {
	v1.UnimplementedAdmissionServiceServer
}

func admit(r *v1.ReserveRequest) *v1.Reservation {
	return &v1.Reservation{Id: r.Id, Path: r.Path, Links: links, Kbps: r.Kbps, ExpiresAt: timestamppb.Now()}
}

func (bare) Reserve(_ context.Context, r *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	return &v1.ReserveResponse{Result: &v1.ReserveResponse_Admitted{Admitted: admit(r)}}, nil
}

func (bare) BatchStream(s v1.AdmissionService_BatchStreamServer) error {
	return answerBatches(s.Recv, s.Send)
}

func answerBatches(receive func() (*v1.BatchRequest, error), send func(*v1.BatchResponse) error) error {
	for {
		batch, err := receive()
		if err != nil {
			return err
		}
		results := make([]*v1.Result, len(batch.Operations))
		for i, op := range batch.Operations {
			results[i] = &v1.Result{Result: &v1.Result_Admitted{Admitted: admit(op.GetReserve())}}
		}
		if err := send(&v1.BatchResponse{Results: results}); err != nil {
			return err
		}
	}
}

package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"headroom/api"
	"headroom/verify/doors/rig"
)

// This file makes any call in any protocol, with the libraries that callers use.

// errand is one call to e1.
type errand struct {
	method   protoreflect.MethodDescriptor
	token    string
	requests []*dynamicpb.Message
}

func (e errand) path() string {
	return fmt.Sprintf("/%s/%s", e.method.Parent().FullName(), e.method.Name())
}

func (e errand) addHeaders(set func(name, value string)) {
	if set(api.EdgeHeader, "e1"); e.token != "" {
		set("Authorization", "Bearer "+e.token)
	}
}

// way is a library with a protocol. Its call passes each answer to got, and returns the status.
type way struct {
	name  string
	http2 bool
	call  func(ctx context.Context, e errand, got func(*dynamicpb.Message)) error
}

func webClient(t *testing.T, http2 bool) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetUnencryptedHTTP2(http2)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func waysTo(t *testing.T, url string) (ways []way) {
	conn, err := grpc.NewClient(strings.TrimPrefix(url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()))
	rig.Check(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	ways = append(ways, way{"grpc-go", true, grpcCall(conn)}, way{"grpc-go with gzip", true, grpcCall(conn, grpc.UseCompressor(gzip.Name))})
	type choice struct {
		name   string
		option connect.ClientOption
	}
	usual := connect.WithClientOptions()
	for _, http2 := range []bool{false, true} {
		web, protocols := webClient(t, http2), []choice{{"Connect", usual}, {"gRPC-Web", connect.WithGRPCWeb()}}
		if http2 {
			protocols = append(protocols, choice{"gRPC", connect.WithGRPC()})
		}
		for _, protocol := range protocols {
			for _, codec := range []choice{{"protobuf", usual}, {"JSON", connect.WithProtoJSON()}} {
				for _, packing := range []choice{{"plain", usual}, {"gzip", connect.WithSendGzip()}} {
					name := fmt.Sprintf("%s, %s, %s, HTTP/2 %t", protocol.name, codec.name, packing.name, http2)
					ways = append(ways, way{name, http2, connectCall(web, url, protocol.option, codec.option, packing.option)})
				}
			}
		}
	}
	return ways
}

func grpcCall(conn *grpc.ClientConn, options ...grpc.CallOption) func(context.Context, errand, func(*dynamicpb.Message)) error {
	return func(ctx context.Context, e errand, got func(*dynamicpb.Message)) error {
		e.addHeaders(func(name, value string) { ctx = metadata.AppendToOutgoingContext(ctx, name, value) })
		stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ClientStreams: e.method.IsStreamingClient(), ServerStreams: true}, e.path(), options...)
		if err != nil {
			return err
		}
		return converse(e, got, func(m *dynamicpb.Message) error { return stream.SendMsg(m) }, stream.CloseSend, func() (*dynamicpb.Message, error) {
			m := dynamicpb.NewMessage(e.method.Output())
			return m, stream.RecvMsg(m)
		})
	}
}

// converse sends each request once the one before has its answer. It is receive that reports any failure to send.
func converse(e errand, got func(*dynamicpb.Message), send func(*dynamicpb.Message) error, end func() error, receive func() (*dynamicpb.Message, error)) error {
	for i := 0; ; i++ {
		if i < len(e.requests) {
			_ = send(e.requests[i])
		}
		if i == len(e.requests)-1 {
			_ = end()
		}
		switch m, err := receive(); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		default:
			got(m)
		}
	}
}

func connectCall(web *http.Client, url string, options ...connect.ClientOption) func(context.Context, errand, func(*dynamicpb.Message)) error {
	return func(ctx context.Context, e errand, got func(*dynamicpb.Message)) error {
		ctx, info := connect.NewClientContext(ctx)
		e.addHeaders(info.RequestHeader().Set)
		shaped := connect.WithResponseInitializer(func(_ connect.Spec, m any) error {
			*m.(*dynamicpb.Message) = *dynamicpb.NewMessage(e.method.Output())
			return nil
		})
		err := callWith(ctx, connect.NewClient[dynamicpb.Message, dynamicpb.Message](web, url+e.path(), shaped, connect.WithClientOptions(options...)), e, got)
		if failure, is := errors.AsType[*connect.Error](err); is {
			return status.Error(codes.Code(failure.Code()), failure.Message())
		}
		return err
	}
}

func callWith(ctx context.Context, c *connect.Client[dynamicpb.Message, dynamicpb.Message], e errand, got func(*dynamicpb.Message)) error {
	switch {
	case e.method.IsStreamingClient():
		stream := c.CallBidiStream(ctx)
		defer func() { _, _ = stream.CloseRequest(), stream.CloseResponse() }()
		return converse(e, got, stream.Send, stream.CloseRequest, stream.Receive)
	case e.method.IsStreamingServer():
		stream, err := c.CallServerStream(ctx, connect.NewRequest(e.requests[0]))
		if err != nil {
			return err
		}
		defer stream.Close()
		for stream.Receive() {
			got(stream.Msg())
		}
		return stream.Err()
	}
	answer, err := c.CallUnary(ctx, connect.NewRequest(e.requests[0]))
	if err == nil {
		got(answer.Msg)
	}
	return err
}

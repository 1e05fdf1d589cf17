package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"

	v1 "headroom/api/headroomv1"
)

func TestOneHTTP2ConnectionCarriesEveryProtocol(t *testing.T) {
	for _, f := range []*fixture{start(t, Config{}).speak(2), startTLS(t)} {
		conns := map[net.Conn]bool{}
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { conns[c.Conn] = true }})
		for name, options := range map[string][]connect.ClientOption{
			"JSON":         {connect.WithProtoJSON()},
			"protobuf":     nil,
			"gRPC":         {connect.WithGRPC()},
			"gRPC in JSON": {connect.WithGRPC(), connect.WithProtoJSON()},
			"gRPC-Web":     {connect.WithGRPCWeb()},
		} {
			for _, compression := range []string{"identity", "gzip"} {
				if err := f.converse(ctx, append(options, connect.WithSendCompression(compression))); err != nil {
					t.Errorf("%s with %s at %s: %v", name, compression, f.url, err)
				}
			}
		}
		if len(conns) != 1 {
			t.Errorf("the client used %d connections", len(conns))
		}
	}
}

// converse makes a unary call that is admitted, one that fails, and a stream.
func (f *fixture) converse(ctx context.Context, options []connect.ClientOption) error {
	reserve := connect.NewClient[v1.ReserveRequest, v1.ReserveResponse](f.http, f.url+v1.AdmissionService_Reserve_FullMethodName, options...)
	request := connect.NewRequest(reserveOf("r1"))
	request.Header().Set("Authorization", "Bearer client")
	if response, err := reserve.CallUnary(ctx, request); err != nil || response.Msg.GetAdmitted().GetId() != "r1" {
		return errors.Join(errors.New("a reserve was not admitted"), err)
	}
	request.Msg.Ttl = nil
	if _, err := reserve.CallUnary(ctx, request); connect.CodeOf(err) != connect.CodeInvalidArgument {
		return errors.Join(errors.New("a reserve without a ttl was not invalid"), err)
	}

	stream := connect.NewClient[v1.BatchRequest, v1.BatchResponse](f.http, f.url+v1.AdmissionService_BatchStream_FullMethodName, options...).CallBidiStream(ctx)
	defer func() { _ = stream.CloseResponse() }()
	stream.RequestHeader().Set("Authorization", "Bearer client")
	for _, size := range []int{1, 1000} {
		_ = stream.Send(&v1.BatchRequest{Operations: reserves(size)}) // Receive reports a failure.
		if response, err := stream.Receive(); len(response.GetResults()) != size {
			return errors.Join(errors.New("a batch was not answered"), err)
		}
	}
	_ = stream.CloseRequest()
	if _, err := stream.Receive(); !errors.Is(err, io.EOF) {
		return errors.Join(errors.New("the stream did not end well"), err)
	}
	return nil
}

func TestTLSPrefersHTTP2AndGreetsAtOnce(t *testing.T) {
	f := startTLS(t)
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		conn := tls.Client(f.dial(), &tls.Config{RootCAs: f.tls.RootCAs, ServerName: "127.0.0.1", MaxVersion: version, NextProtos: []string{"http/1.1", "h2"}})
		if err := conn.Handshake(); err != nil || conn.ConnectionState().NegotiatedProtocol != "h2" {
			t.Fatalf("it chose %q: %v", conn.ConnectionState().NegotiatedProtocol, err)
		}
		// The client has sent nothing, and the settings come all the same.
		if settings, ok := must(http2.NewFramer(nil, conn).ReadFrame()).(*http2.SettingsFrame); !ok || settings.NumSettings() == 0 {
			t.Errorf("the first frame is %v", settings)
		}
	}
	f.url = strings.Replace(f.url, "https", "http", 1)
	if code, body := f.post("Reserve", goodReserve); code != http.StatusBadRequest || !strings.Contains(body, "use https") {
		t.Errorf("plain text got %d %s", code, body)
	}
}

func TestRequestsTypedByHandAreAnswered(t *testing.T) {
	f := start(t, Config{})
	for request, want := range map[string]int{
		"GET /healthz HTTP/1.1\nHost: localhost\n\n":          http.StatusOK,
		"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\n":      http.StatusOK,
		"GET /healthz HTTP/1.0\r\nHost: localhost\r\n\r\n":    http.StatusOK,
		"GET /healthz HTTP/1.0\r\n\r\n":                       http.StatusOK,
		"GET /healthz HTTP/1.1\r\nHost: edge.example\r\n\r\n": http.StatusOK,
		"GET /metrics HTTP/1.0\r\n\r\n":                       http.StatusOK,
		"hello, is anyone there?\r\n":                         http.StatusBadRequest,
	} {
		conn := f.dial()
		must(io.WriteString(conn, request))
		if got := statusOn(conn); got != want {
			t.Errorf("%q got status %d", request, got)
		}
	}
}

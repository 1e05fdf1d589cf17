package server

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"connectrpc.com/connect"
	"golang.org/x/net/http2"

	v1 "headroom/api/headroomv1"
)

func TestJSONOverHTTP2(t *testing.T) {
	serverTLS, clientTLS := testTLS()
	for name, config := range map[string]Config{"plain": {}, "tls": {TLS: serverTLS}} {
		t.Run(name, func(t *testing.T) {
			f := start(t, config)
			transport := &http.Transport{Protocols: new(http.Protocols), TLSClientConfig: clientTLS.Clone()}
			transport.Protocols.SetUnencryptedHTTP2(true)
			transport.Protocols.SetHTTP2(true)
			f.http.Transport = transport
			if config.TLS != nil {
				transport.TLSClientConfig.NextProtos = []string{"h2"}
				f.url = strings.Replace(f.url, "http", "https", 1)
			}

			// The first body is larger than a client may send before the server's settings.
			var calls sync.WaitGroup
			for range 8 {
				calls.Go(func() {
					if _, body := f.post("Reserve", goodReserve+strings.Repeat(" ", 100_000)); !strings.Contains(body, "admitted") {
						t.Errorf("got %s", body)
					}
				})
			}
			calls.Wait()

			stream := connect.NewClient[v1.BatchRequest, v1.BatchResponse](f.http,
				f.url+v1.AdmissionService_BatchStream_FullMethodName, connect.WithProtoJSON()).CallBidiStream(t.Context())
			defer func() { _ = stream.CloseResponse() }()
			for _, id := range []string{"a", "b"} {
				_ = stream.Send(&v1.BatchRequest{Operations: []*v1.Operation{reserveOp(id)}}) // Receive reports a failure
				if got := must(stream.Receive()).Results[0].GetAdmitted().GetId(); got != id {
					t.Errorf("sent %s, got %s", id, got)
				}
			}
			_ = stream.CloseRequest()
			if _, err := stream.Receive(); !errors.Is(err, io.EOF) {
				t.Errorf("the stream ended with %v", err)
			}
		})
	}
}

func TestRequestsTypedByHandAreAnswered(t *testing.T) {
	f := start(t, Config{})
	for request, want := range map[string]int{
		"GET /healthz HTTP/1.1\nHost: localhost\n\n":       http.StatusOK,
		"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\n":   http.StatusOK,
		"GET /healthz HTTP/1.0\r\nHost: localhost\r\n\r\n": http.StatusOK,
		"hello, is anyone there?\r\n":                      http.StatusBadRequest,
	} {
		conn := must(net.Dial("tcp", strings.TrimPrefix(f.url, "http://")))
		must(io.WriteString(conn, request))
		if line := must(bufio.NewReader(conn).ReadString('\n')); strings.Fields(line)[1] != strconv.Itoa(want) {
			t.Errorf("%q got %s", request, line)
		}
		_ = conn.Close()
	}
}

func TestAnIdleHTTP2ConnectionGoesToGRPCWithNothingLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var opening bytes.Buffer
		opening.WriteString(http2.ClientPreface)
		_ = http2.NewFramer(&opening, nil).WriteSettings() // a buffer cannot fail
		opening.WriteString("\x00\x00")                    // part of a frame
		client, server := net.Pipe()
		defer client.Close()
		go func() { _, _ = client.Write(opening.Bytes()) }()
		go func() { _, _ = io.Copy(io.Discard, client) }()
		if got, replay, err := sniff(server); got != speaksGRPC || err != nil || !bytes.Equal(replay, opening.Bytes()) {
			t.Errorf("got %v, %q, %v", got, replay, err)
		}
	})
}

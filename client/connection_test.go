package client_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/test/bufconn"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// dialInBubble returns a client of whatever accepts from the listener, and the count of its connections.
func dialInBubble(t *testing.T, l *bufconn.Listener) (*client.Client, *atomic.Int32) {
	t.Helper()
	dials := new(atomic.Int32)
	c, err := client.New("localhost:1", client.Options{Dial: func(ctx context.Context, _ string) (net.Conn, error) {
		dials.Add(1)
		return l.DialContext(ctx)
	}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	return c, dials
}

// refuseStreams is a proxy whose edge dies with each call, which it then calls refused.
func refuseStreams(l net.Listener, calls *atomic.Int32) {
	conn, err := l.Accept()
	if err != nil {
		return
	}
	_, _ = io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	frames := http2.NewFramer(conn, conn)
	for err = frames.WriteSettings(); err == nil; {
		var f http2.Frame
		f, err = frames.ReadFrame()
		if data, ok := f.(*http2.DataFrame); ok && len(data.Data()) > 0 {
			calls.Add(1)
			time.Sleep(time.Millisecond)
			err = frames.WriteRSTStream(data.StreamID, http2.ErrCodeRefusedStream)
		}
	}
}

func TestACallThatAProxyCallsRefusedIsNotSentAgain(t *testing.T) {
	for name, send := range map[string]func(context.Context, *client.Client) error{
		"a batch": func(ctx context.Context, c *client.Client) error {
			_, err := c.Admission.Batch(ctx, &v1.BatchRequest{Operations: []*v1.Operation{get("r1")}})
			return err
		},
		"a stream": func(ctx context.Context, c *client.Client) error {
			s, err := c.Stream(ctx)
			if err != nil {
				return err
			}
			_ = s.Submit(get("r1"), func(*v1.Result, error) {})
			return s.Close()
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			var calls atomic.Int32
			l := bufconn.Listen(1 << 16)
			go refuseStreams(l, &calls)
			c, _ := dialInBubble(t, l)
			if err := send(t.Context(), c); status.Code(err) != codes.Unavailable || calls.Load() != 1 {
				t.Errorf("%s was sent %d times, and gave %v", name, calls.Load(), err)
			}
			time.Sleep(time.Second)
		})
	}
}

// turnAway is a proxy that has had its last call on this connection, and says so when the next comes.
func turnAway(conn net.Conn) {
	_, _ = io.CopyN(io.Discard, conn, int64(len(http2.ClientPreface)))
	frames := http2.NewFramer(conn, conn)
	for err := frames.WriteSettings(); err == nil; {
		var f http2.Frame
		f, err = frames.ReadFrame()
		if data, ok := f.(*http2.DataFrame); ok && len(data.Data()) > 0 {
			time.Sleep(time.Millisecond)
			err = frames.WriteGoAway(0, http2.ErrCodeNo, nil)
		}
	}
}

type fullEdge struct {
	v1.UnimplementedAdmissionServiceServer
}

func (fullEdge) Reserve(context.Context, *v1.ReserveRequest) (*v1.ReserveResponse, error) {
	return &v1.ReserveResponse{Result: &v1.ReserveResponse_Rejected{Rejected: &v1.Rejection{Reason: v1.Reason_REASON_LINK_FULL}}}, nil
}

func TestACallThatAGoAwayNeverTookIsSentAgainAndItsRejectionBelieved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, s := bufconn.Listen(1<<16), grpc.NewServer(takesPings)
		v1.RegisterAdmissionServiceServer(s, fullEdge{})
		defer s.Stop()
		go func() {
			if conn, err := l.Accept(); err == nil {
				go turnAway(conn)
				_ = s.Serve(l)
			}
		}()
		c, dials := dialInBubble(t, l)
		_, err := c.Reserve(t.Context(), &v1.ReserveRequest{Id: "r1"})
		if _, rejected := errors.AsType[*client.RejectedError](err); !rejected || dials.Load() != 2 {
			t.Errorf("it gave %v, after %d connections", err, dials.Load())
		}
	})
}

func TestAWatchHasAConnectionOfItsOwnUntilClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, s := bufconn.Listen(1<<16), grpc.NewServer(takesPings)
		v1.RegisterAdmissionServiceServer(s, feeder{end: func(ctx context.Context) error { <-ctx.Done(); return nil }})
		go func() { _ = s.Serve(l) }()
		defer s.Stop()
		c, dials := dialInBubble(t, l)
		_, _ = c.Get(t.Context(), "r1")
		if _, err := watchFor(t, c, func() { _ = c.Close() }); status.Code(err) != codes.Canceled || dials.Load() != 2 {
			t.Errorf("it ended with %v, after %d connections", err, dials.Load())
		}
	})
}

func TestAWatchEndsAtACertificateThatDoesNotVerify(t *testing.T) {
	stranger := httptest.NewUnstartedServer(http.NotFoundHandler())
	stranger.EnableHTTP2 = true
	stranger.StartTLS()
	defer stranger.Close()
	byHand := &tls.Config{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error { return x509.UnknownAuthorityError{} }}
	for _, config := range []*tls.Config{nil, byHand} {
		c, err := client.New(stranger.URL, client.Options{TLS: config})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := watchFor(t, c, func() {}); !strings.Contains(status.Convert(err).Message(), "unknown authority") {
			t.Errorf("it ended with %v", err)
		}
		_ = c.Close()
	}
}

func TestAWatchEndsWhenTheCallersOwnCheckRefusesACertificate(t *testing.T) {
	stranger := httptest.NewUnstartedServer(http.NotFoundHandler())
	stranger.EnableHTTP2 = true
	stranger.StartTLS()
	defer stranger.Close()
	refusal := errors.New("another edge answers there")
	for _, config := range []*tls.Config{
		{InsecureSkipVerify: true, VerifyConnection: func(tls.ConnectionState) error { return refusal }},
		{InsecureSkipVerify: true, VerifyPeerCertificate: func([][]byte, [][]*x509.Certificate) error { return refusal }},
	} {
		c, err := client.New(stranger.URL, client.Options{TLS: config})
		if err != nil {
			t.Fatal(err)
		}
		if _, err := watchFor(t, c, func() {}); !strings.Contains(status.Convert(err).Message(), refusal.Error()) {
			t.Errorf("it ended with %v", err)
		}
		_ = c.Close()
	}
}

package rpc

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"headroom/internal/serve/intake"
)

const (
	testMessageBytes = 100_000
	testHeaderBytes  = 20_000
	testCalls        = 8
	testPatience     = 30 * time.Second
)

var quiet = slog.New(slog.DiscardHandler)

type text = wrapperspb.StringValue

// fixture serves methods that echo, fail, or leave the call to the test.
type fixture struct {
	t       testing.TB
	server  *Server
	held    chan *Call
	streams chan *Stream // which last until the call is cancelled
}

// memoryOf gives all connections one memory, which refuses requests past so many bytes.
func memoryOf(bytes int64) func(context.Context) *intake.Memory {
	party := intake.NewParty(&intake.Pool{Limit: 2 * bytes, Tenants: func() int { return 0 }}, quiet)
	return func(context.Context) *intake.Memory { return &party.Memory }
}

func (s *Server) held() int64 { return s.config.Memory(context.Background()).Held() }

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, held: make(chan *Call, 1000), streams: make(chan *Stream, 1000)}
	f.server = NewServer(Config{
		MaxMessageBytes: testMessageBytes, MaxHeaderBytes: testHeaderBytes, MaxCalls: testCalls, Patience: testPatience,
		Memory: memoryOf(64 << 20), Log: quiet, Handler: http.HandlerFunc(web), Shortcut: offerShortcut,
		Guard: func(ctx context.Context, _ string, header func(string) string) (context.Context, error) {
			if header("Authorization") == "wrong" {
				return nil, status.Error(codes.Unauthenticated, "no")
			}
			return ctx, nil
		},
	})
	withText := func(then func(*Call, *text)) Quick {
		return func(c *Call, request []byte) {
			m := new(text)
			if err := Decode(request, m); err != nil {
				c.Fail(err)
			} else {
				then(c, m)
			}
		}
	}
	f.server.RegisterQuick("/t/Quick", withText(func(c *Call, m *text) { c.Reply(m) }))
	f.server.RegisterQuick("/t/Fail", withText(func(c *Call, m *text) { c.Fail(status.Error(codes.NotFound, m.Value)) }))
	f.server.RegisterQuick("/t/Hold", func(c *Call, _ []byte) { f.held <- c })
	f.server.RegisterStream("/t/Stall", func(s *Stream) error {
		f.streams <- s
		<-s.Context().Done()
		return s.Context().Err()
	})
	f.server.RegisterService(&grpc.ServiceDesc{
		ServiceName: "t",
		Methods: []grpc.MethodDesc{{MethodName: "Slow", Handler: func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			m := new(text)
			return m, decode(m)
		}}},
		Streams: []grpc.StreamDesc{{StreamName: "Echo", Handler: echo, ClientStreams: true, ServerStreams: true}},
	}, nil)
	t.Cleanup(func() {
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		f.server.Shutdown(ctx)
	})
	return f
}

func echo(_ any, s grpc.ServerStream) error {
	for {
		m := new(text)
		if err := s.RecvMsg(m); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := s.SendMsg(m); err != nil {
			return err
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *fixture) connect() net.Conn {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	conn := must(net.Dial("tcp", l.Addr().String()))
	go f.server.ServeConn(context.Background(), must(l.Accept()))
	f.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// client is grpc-go's, with its smallest windows.
func (f *fixture) client() *grpc.ClientConn {
	conn := f.connect()
	c := must(grpc.NewClient("passthrough:///test",
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(context.Context, string) (net.Conn, error) { return conn, nil }),
		grpc.WithStaticStreamWindowSize(initialWindow), grpc.WithStaticConnWindowSize(initialWindow),
	))
	f.t.Cleanup(func() { _ = c.Close() })
	return c
}

// wire is a client that sends whatever frames a test gives it.
type wire struct{ *http2.Framer }

func (f *fixture) wire(settings ...http2.Setting) wire {
	conn := f.connect()
	return greet(conn, conn, settings...)
}

func greet(out io.Writer, in io.Reader, settings ...http2.Setting) wire {
	w := wire{http2.NewFramer(out, in)}
	w.ReadMetaHeaders, w.AllowIllegalWrites = hpack.NewDecoder(tableBytes, nil), true
	must(io.WriteString(out, http2.ClientPreface))
	_ = w.WriteSettings(settings...) // here and below, a failed write shows in the next read
	return w
}

// open begins a call. More fields are given as name, value, name, value.
func (w wire) open(id uint32, path string, more ...string) {
	verb := "POST"
	if len(more) > 0 && more[0] == ":method" {
		verb, more = more[1], more[2:]
	}
	w.headers(id, false, append([]string{":method", verb, ":scheme", "http", ":path", path, "content-type", "application/grpc"}, more...)...)
}

func (w wire) headers(id uint32, last bool, fields ...string) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for i := 0; i < len(fields); i += 2 {
		_ = encoder.WriteField(hpack.HeaderField{Name: fields[i], Value: fields[i+1], Sensitive: true})
	}
	_ = w.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Next(frameBytes), EndHeaders: block.Len() == 0, EndStream: last})
	for block.Len() > 0 {
		fragment := block.Next(frameBytes)
		_ = w.WriteContinuation(id, block.Len() == 0, fragment)
	}
}

func (w wire) call(id uint32, path string, data []byte, more ...string) {
	w.open(id, path, more...)
	_ = w.WriteData(id, true, data)
}

func framed(s string) []byte {
	var b bytes.Buffer
	_ = encode(&b, wrapperspb.String(s)) // it fails only for text that is not UTF-8
	return b.Bytes()
}

func prefixFor(size uint32) []byte { return binary.BigEndian.AppendUint32([]byte{0}, size) }

// outcome reads until a call or the connection ends, or a ping is answered. It returns how, and the data before that.
func (w wire) outcome() (how string, data []byte) {
	for {
		frame, err := w.ReadFrame()
		if err != nil {
			return "closed", data
		}
		switch f := frame.(type) {
		case *http2.DataFrame:
			data = append(data, f.Data()...)
		case *http2.PingFrame:
			return "pong", data
		case *http2.GoAwayFrame:
			return "goaway " + f.ErrCode.String(), data
		case *http2.RSTStreamFrame:
			if f.ErrCode != http2.ErrCodeNo {
				return "reset " + f.ErrCode.String(), data
			}
		case *http2.MetaHeadersFrame:
			for _, field := range f.Fields {
				if field.Name == "grpc-status" {
					return "status " + field.Value, data
				}
			}
		}
	}
}

// settle returns what the server has sent by the time that it has read everything so far.
func (w wire) settle() (how string, data []byte) {
	_ = w.WritePing(false, [8]byte{})
	return w.outcome()
}

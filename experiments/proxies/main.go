// Command proxies is the least that a gateway could be on each of two libraries. It only routes: it has no limits,
// tokens or gate. journal/gateway.md has what they cost.
//
//	go build -o /tmp/proxies ./experiments/proxies
//	PROXY=grpc-go go run ./benchmarks/gateway -binary /tmp/headroom -gateway /tmp/proxies -phases grpc:20000
package main

import (
	"errors"
	"flag"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"os"
	"runtime/debug"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"

	"headroom/api"
	"headroom/client"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/socket"
	"headroom/internal/serve/directory"
)

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	dir, address := flag.String("dir", "", "the cluster's folder"), flag.String("listen", "", "host:port")
	_ = flag.CommandLine.Parse(os.Args[2:]) // It exits on an error.
	debug.SetGCPercent(800)
	edges := must(client.NewDirectory(directory.Of(must(nodedir.OpenCluster(*dir)).Plan)))
	serve := map[string]func(net.Listener, *client.Directory) error{"net/http": reverseProxy, "grpc-go": grpcProxy, "bytes": copyBytes}[os.Getenv("PROXY")]
	if serve == nil {
		log.Fatal("set PROXY to net/http, grpc-go or bytes")
	}
	log.Fatal(serve(must(net.Listen("tcp", *address)), edges))
}

func hostFor(edges *client.Directory, id, subscriber string) string {
	if id != "" {
		return strings.TrimPrefix(must(edges.Node(id)).URL, "http://")
	}
	return strings.TrimPrefix(must(edges.EdgeOf(must(api.ParseSubscriber(subscriber)))).URL, "http://")
}

// copyBytes is the floor for any extra hop. It reads nothing of what it passes on, and so needs -edges 1.
func copyBytes(l net.Listener, edges *client.Directory) error {
	pass := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	for {
		caller := must(socket.Wrap(must(l.Accept()).(*net.TCPConn)))
		edge := must(socket.Wrap(must(net.Dial("tcp", hostFor(edges, edges.Edges()[0].ID, ""))).(*net.TCPConn)))
		go pass(edge, caller)
		go pass(caller, edge)
	}
}

type buffers struct{ pool sync.Pool }

func (b *buffers) Get() []byte  { return b.pool.Get().(*[32 << 10]byte)[:] }
func (b *buffers) Put(p []byte) { b.pool.Put((*[32 << 10]byte)(p)) }

func reverseProxy(l net.Listener, edges *client.Directory) error {
	var both, second http.Protocols
	both.SetHTTP1(true)
	both.SetUnencryptedHTTP2(true)
	second.SetUnencryptedHTTP2(true)
	server := http.Server{Protocols: &both, HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 4096}, Handler: &httputil.ReverseProxy{
		Transport:  &http.Transport{Protocols: &second},
		BufferPool: &buffers{sync.Pool{New: func() any { return new([32 << 10]byte) }}},
		Rewrite: func(r *httputil.ProxyRequest) {
			r.Out.URL.Scheme, r.Out.URL.Host = "http", hostFor(edges, r.In.Header.Get(api.EdgeHeader), r.In.Header.Get(api.SubscriberHeader))
		},
	}}
	return server.Serve(l)
}

// opaque leaves messages encoded.
type opaque struct{}

func (opaque) Name() string { return "proto" }

func (opaque) Marshal(m any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(*m.(*[]byte))}, nil
}

func (opaque) Unmarshal(data mem.BufferSlice, m any) error {
	*m.(*[]byte) = data.Materialize()
	return nil
}

// grpcProxy passes on only unary gRPC.
func grpcProxy(l net.Listener, edges *client.Directory) error {
	conns := map[string]*grpc.ClientConn{}
	for _, n := range edges.Edges() {
		host := hostFor(edges, n.ID, "")
		conns[host] = must(grpc.NewClient(host, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultCallOptions(grpc.ForceCodecV2(opaque{})),
			grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(4<<20)))
	}
	pass := func(_ any, s grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(s)
		subscriber := strings.Join(metadata.ValueFromIncomingContext(s.Context(), api.SubscriberHeader), "")
		var request, response []byte
		if err := s.RecvMsg(&request); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		ctx := metadata.AppendToOutgoingContext(s.Context(), api.SubscriberHeader, subscriber)
		if err := conns[hostFor(edges, "", subscriber)].Invoke(ctx, method, &request, &response); err != nil {
			return err
		}
		return s.SendMsg(&response)
	}
	return grpc.NewServer(grpc.UnknownServiceHandler(pass), grpc.ForceServerCodecV2(opaque{}), grpc.NumStreamWorkers(256),
		grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(4<<20)).Serve(l)
}

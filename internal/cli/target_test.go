package cli

import (
	"context"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/config/placement"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// startingEdge knows one token, and has not heard whether any other is new.
type startingEdge struct {
	v1.UnimplementedStatusServiceServer
	token string
}

func (e startingEdge) GetEdge(ctx context.Context, _ *v1.GetEdgeRequest) (*v1.GetEdgeResponse, error) {
	if metadata.ValueFromIncomingContext(ctx, "authorization")[0] != "Bearer "+e.token {
		return nil, api.ErrEarlyToken
	}
	return &v1.GetEdgeResponse{}, nil
}

// youngEdge puts off its first calls.
type youngEdge struct {
	v1.UnimplementedStatusServiceServer
	calls atomic.Int32
}

func (e *youngEdge) GetEdge(context.Context, *v1.GetEdgeRequest) (*v1.GetEdgeResponse, error) {
	if e.calls.Add(1) <= 2 {
		return nil, api.ErrJustStarted
	}
	return &v1.GetEdgeResponse{}, nil
}

func TestACommandWaitsForEdgesThatHaveJustStarted(t *testing.T) {
	listener, server := sure(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), grpc.NewServer()
	v1.RegisterStatusServiceServer(server, new(youngEdge))
	go func() { _ = server.Serve(listener) }() // It ends with the test.
	defer server.Stop()

	c := sure((&target{dir: t.TempDir()}).dial("e0", "http://"+listener.Addr().String()))
	defer c.Close()
	if _, err := c.edgeOnceStarted(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestTheAdminsTokenStandsInForARevokedOneAtAnEdgeThatIsStarting(t *testing.T) {
	folder := sure(nodedir.Found(t.TempDir(), withAddresses(placement.Found(parseTopology(t, oneEdge), "test")), time.Hour))
	pem := filepath.Join(folder.NodeDir(0), "node.pem")
	listener, server := sure(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")), grpc.NewServer(grpc.Creds(sure(credentials.NewServerTLSFromFile(pem, pem))))
	v1.RegisterStatusServiceServer(server, startingEdge{token: sure(pki.LoadCredential(filepath.Join(folder.Dir, nodedir.AdminFile))).Token})
	go func() { _ = server.Serve(listener) }() // It ends with the test.
	defer server.Stop()

	c := sure((&target{dir: folder.Dir, credentialName: nodedir.ClientFile}).dialWithSpare("e0", "https://"+listener.Addr().String()))
	defer c.Close()
	if _, err := c.Status.GetEdge(t.Context(), &v1.GetEdgeRequest{}); err != nil {
		t.Error(err)
	}
}

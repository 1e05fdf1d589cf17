package cli

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/host/pki"
)

type seedNode struct {
	v1.UnimplementedDirectoryServiceServer
	directory atomic.Pointer[v1.Directory]
}

func (s *seedNode) GetDirectory(_ context.Context, have *v1.GetDirectoryRequest) (*v1.GetDirectoryResponse, error) {
	d := s.directory.Load()
	if d.Version <= have.Version {
		return &v1.GetDirectoryResponse{Cluster: d.Cluster}, nil
	}
	return &v1.GetDirectoryResponse{Cluster: d.Cluster, Directory: d}, nil
}

func (s *seedNode) serveAs(t *testing.T, authority *pki.Authority, subject pki.Subject) (url string, stop func()) {
	t.Helper()
	subject.Cluster, subject.Hosts = "c", []string{"127.0.0.1"}
	text, unissued := authority.Issue(subject, time.Hour)
	pair, unread := tls.X509KeyPair(text, text)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err := errors.Join(unissued, unread, err); err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.Creds(credentials.NewServerTLSFromCert(&pair)))
	v1.RegisterDirectoryServiceServer(server, s)
	go func() { _ = server.Serve(l) }()
	t.Cleanup(server.Stop)
	return "https://" + l.Addr().String(), server.Stop
}

func TestAServiceRestartsBesideOneEdgeThatKnowsNoNewerDirectory(t *testing.T) {
	t.Setenv("XDG_CACHE_HOME", t.TempDir())
	t.Setenv("HOME", t.TempDir())
	authority, err := pki.NewAuthority("c")
	if err != nil {
		t.Fatal(err)
	}
	nodes := new(seedNode)
	edge, _ := nodes.serveAs(t, authority, pki.Subject{Name: "e", MereEdge: true, Revocations: 3})
	machine, cutMachineOff := nodes.serveAs(t, authority, pki.Subject{Name: "m", ID: 1})
	want := &v1.Directory{Cluster: "c", Generation: 2, Version: 7, MaxTtl: durationpb.New(time.Hour), Classes: []string{"tv"}, MachinesOnly: true, Nodes: []*v1.DirectoryNode{
		{Id: "e", Url: edge, Subscribers: []string{"10.1.0.0/16"}, Draining: true, Revocations: 3}, {Id: "m", Url: machine, StewardMachine: true},
	}}
	to := target{seeds: []string{edge}, credential: filepath.Join(t.TempDir(), "gateway.json")}
	text, err := json.Marshal(authority.NewCredential())
	if err := errors.Join(err, os.WriteFile(to.credential, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	options := client.FleetOptions{Log: slog.New(slog.DiscardHandler)}
	nodes.directory.Store(want)
	for range 2 {
		fleet, err := to.openFleet(t.Context(), options)
		if err != nil {
			t.Fatal(err)
		}
		if _ = fleet.Close(); !proto.Equal(fleet.Directory().Message(), want) {
			t.Errorf("it began with %v", fleet.Directory().Message())
		}
		cutMachineOff()
	}
	newer := proto.CloneOf(want)
	newer.Version++
	nodes.directory.Store(newer)
	if _, err := to.openFleet(t.Context(), options); err == nil {
		t.Error("it began with a directory that may lack a revocation")
	}
}

//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fiorix/go-diameter/v4/diam"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
)

// standIns answer for every edge at one address, each on a connection of its own. Session i is on edge i mod -edges.
type standIns struct {
	v1.UnimplementedAdmissionServiceServer
	v1.UnimplementedDirectoryServiceServer
	url             string
	calls, released atomic.Int64
}

func (s *standIns) GetDirectory(_ context.Context, r *v1.GetDirectoryRequest) (*v1.GetDirectoryResponse, error) {
	response := &v1.GetDirectoryResponse{Cluster: "stand-ins"}
	if r.Version == 0 {
		response.Directory = &v1.Directory{Cluster: response.Cluster, Version: 1, MaxTtl: durationpb.New(4 * time.Hour)}
		for e := range *edges {
			response.Directory.Nodes = append(response.Directory.Nodes, &v1.DirectoryNode{Id: strconv.Itoa(e), Url: s.url, Subscribers: []string{subscribers(e)}})
		}
	}
	return response, nil
}

func edgeNamedIn(ctx context.Context) int {
	e, _ := strconv.Atoi(strings.Join(metadata.ValueFromIncomingContext(ctx, api.EdgeHeader), ""))
	return e
}

func (s *standIns) List(ctx context.Context, r *v1.ListRequest) (*v1.ListResponse, error) {
	i, _ := strconv.Atoi(r.PageToken)
	page, expiry := &v1.ListResponse{EventCursor: "now"}, timestamppb.New(time.Now().Add(time.Hour))
	for i = max(i, edgeNamedIn(ctx)); i < *sessions; i += *edges {
		if len(page.Reservations) >= int(r.PageSize) {
			page.NextPageToken = strconv.Itoa(i)
			break
		}
		for _, way := range []string{"up", "down"} {
			page.Reservations = append(page.Reservations, &v1.Reservation{
				Id: "rx/" + sessionID(i) + "/" + way, Path: way, Links: []string{"access", "metro", "core"}, Kbps: voiceKbps,
				Group: "rx-3w5e11264sgsf 1=80", Owner: "10.0.0.1", ExpiresAt: expiry, Revision: 1,
			})
		}
	}
	return page, nil
}

func (s *standIns) WatchEvents(_ *v1.ListEventsRequest, pages grpc.ServerStreamingServer[v1.ListEventsResponse]) error {
	for ; ; time.Sleep(20 * time.Second) {
		if err := pages.Send(&v1.ListEventsResponse{Next: "now"}); err != nil {
			return err
		}
	}
}

func (s *standIns) ListEvents(context.Context, *v1.ListEventsRequest) (*v1.ListEventsResponse, error) {
	s.calls.Add(1)
	return &v1.ListEventsResponse{Next: "now", CaughtUp: true}, nil
}

// Batch takes only releases, and counts those that have come to the right edge.
func (s *standIns) Batch(ctx context.Context, r *v1.BatchRequest) (*v1.BatchResponse, error) {
	s.calls.Add(1)
	response := new(v1.BatchResponse)
	for _, o := range r.Operations {
		session := path.Dir(o.GetRelease().GetId())
		if i, err := strconv.Atoi(session[strings.LastIndex(session, ";")+1:]); err == nil && i%*edges == edgeNamedIn(ctx) {
			s.released.Add(1)
		}
		response.Results = append(response.Results, &v1.Result{Result: &v1.Result_Released{Released: &v1.ReleaseResponse{}}})
	}
	return response, nil
}

func takeover(ctx context.Context) error {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	fleet := &standIns{url: "http://" + l.Addr().String()}
	server := grpc.NewServer(grpc.ForceServerCodecV2(api.Codec{}), grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second}))
	v1.RegisterAdmissionServiceServer(server, fleet)
	v1.RegisterDirectoryServiceServer(server, fleet)
	go func() { _ = server.Serve(l) }() // The answers show if it fails.
	defer server.Stop()

	began := time.Now()
	g, err := startGateway(ctx, "--api", fleet.url)
	if err != nil {
		return err
	}
	defer g.stop()
	if err := await(ctx, g.followsAll); err != nil {
		return err
	}
	report := func(what string, args ...any) func() {
		before, _ := used(g.process)
		began, calls := time.Now(), fleet.calls.Load()
		return func() {
			after, memory := used(g.process)
			fmt.Printf("RESULT %s: %.2f s, %.2f s of processor time, %d calls to edges, %d MiB\n",
				fmt.Sprintf(what, args...), time.Since(began).Seconds(), (after - before).Seconds(), fleet.calls.Load()-calls, memory)
		}
	}
	cpu, memory := used(g.process)
	fmt.Printf("RESULT listing %d sessions on %d edges: %.2f s, %.2f s of processor time, %d MiB\n", *sessions, *edges, time.Since(began).Seconds(), cpu.Seconds(), memory)

	done := report("idling")
	time.Sleep(20 * time.Second)
	done()

	n := min(*sessions, 20_000)
	done = report("ending %d of them by Session-Id", n)
	if err := g.terminate(0, n, diam.Success); err != nil {
		return err
	}
	if got := fleet.released.Load(); got != int64(2*n) {
		return fmt.Errorf("%d releases came to the right edges, and not %d", got, 2*n)
	}
	done()

	const unknown = 100
	done = report("finding that %d others are gone", unknown)
	if err := g.terminate(*sessions, unknown, diam.UnknownSessionID); err != nil {
		return err
	}
	done()
	return nil
}

func (g *gateway) terminate(first, n int, code uint32) error {
	var running errgroup.Group
	running.SetLimit(256)
	for i := range n {
		running.Go(func() error { return g.expect(code, proxy.STR(sessionID(first+i))) })
	}
	return running.Wait()
}

func (g *gateway) followsAll() error {
	response, err := http.Get("http://" + g.api + "/metrics")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err == nil && !strings.Contains(string(text), "\nheadroom_rx_unfollowed_edges 0\n") {
		return errors.New("the gateway does not follow every edge")
	}
	return err
}

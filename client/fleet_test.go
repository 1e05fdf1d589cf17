package client_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/timestamppb"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// fleetNode serves a directory and some reservations. Get answers with the node's URL for an owner.
type fleetNode struct {
	v1.UnimplementedAdmissionServiceServer
	v1.UnimplementedDirectoryServiceServer
	id, url   string
	server    *grpc.Server
	directory atomic.Pointer[v1.Directory]
	held      atomic.Int64
	refuses   atomic.Bool
}

func startNode(t *testing.T, id string, options ...grpc.ServerOption) *fleetNode {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	n := &fleetNode{id: id, url: "http://" + l.Addr().String(), server: grpc.NewServer(options...)}
	v1.RegisterAdmissionServiceServer(n.server, n)
	v1.RegisterDirectoryServiceServer(n.server, n)
	go func() { _ = n.server.Serve(l) }()
	t.Cleanup(n.server.Stop)
	return n
}

func (n *fleetNode) GetDirectory(context.Context, *v1.GetDirectoryRequest) (*v1.GetDirectoryResponse, error) {
	d := n.directory.Load()
	return &v1.GetDirectoryResponse{Cluster: d.GetCluster(), Directory: d}, nil
}

func (n *fleetNode) Get(ctx context.Context, _ *v1.GetRequest) (*v1.GetResponse, error) {
	if named := metadata.ValueFromIncomingContext(ctx, api.EdgeHeader); !slices.Equal(named, []string{n.id}) {
		return nil, api.WrongEdge("this is %s", n.id)
	}
	return &v1.GetResponse{Reservation: &v1.Reservation{Owner: n.url}}, nil
}

// List gives short and empty pages, as an edge may.
func (n *fleetNode) List(_ context.Context, r *v1.ListRequest) (*v1.ListResponse, error) {
	if n.refuses.Load() {
		return nil, status.Error(codes.Unauthenticated, "unknown token")
	}
	from, _ := strconv.Atoi(r.PageToken)
	to, page := min(from+rand.N(int(r.PageSize)+1), int(n.held.Load())), new(v1.ListResponse)
	for i := from; i < to; i++ {
		page.Reservations = append(page.Reservations, &v1.Reservation{Id: strconv.Itoa(i)})
	}
	if to < int(n.held.Load()) {
		page.NextPageToken = strconv.Itoa(to)
	}
	return page, nil
}

func (n *fleetNode) ListRejections(context.Context, *v1.ListRejectionsRequest) (*v1.ListRejectionsResponse, error) {
	return &v1.ListRejectionsResponse{Rejections: []*v1.RecentRejection{{At: timestamppb.New(time.Unix(n.held.Load(), 0))}}}, nil
}

func directoryOf(version uint32, nodes ...*fleetNode) *v1.Directory {
	d := &v1.Directory{Cluster: "c", Version: version}
	for _, n := range nodes {
		d.Nodes = append(d.Nodes, &v1.DirectoryNode{Id: n.id, Url: n.url})
	}
	return d
}

func publish(d *v1.Directory, at ...*fleetNode) {
	for _, n := range at {
		n.directory.Store(d)
	}
}

func openFleet(t *testing.T, o client.FleetOptions, seeds ...string) *client.Fleet {
	t.Helper()
	f, err := client.NewFleet(t.Context(), seeds, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func wantReached(t *testing.T, f *client.Fleet, n *fleetNode) {
	t.Helper()
	edge, err := f.Edge(n.id)
	if err != nil {
		t.Fatal(err)
	}
	if r, err := edge.Get(t.Context(), "x"); r.GetOwner() != n.url {
		t.Fatalf("a call for %s gave %v, %v; want it to reach %s", n.id, r, err, n.url)
	}
}

// awaitRounds returns once the fleet has had so many more answers about its directory.
func awaitRounds(f *client.Fleet, rounds int) {
	for range rounds {
		for since := time.Now(); f.Confirmed().Before(since); time.Sleep(5 * time.Millisecond) {
			f.Refresh()
		}
	}
}

func TestTheLongestPrefixDecides(t *testing.T) {
	d, err := client.NewDirectory(&v1.Directory{Nodes: []*v1.DirectoryNode{
		{Id: "wide", Url: "127.0.0.1:1", Subscribers: []string{"10.0.0.0/8", "::/0"}},
		{Id: "narrow", Url: "127.0.0.1:2", Subscribers: []string{"10.1.0.0/16", "2001:db8:1::/48"}},
		{Id: "one", Url: "127.0.0.1:3", Subscribers: []string{"10.1.2.3/32"}},
	}})
	if err != nil {
		t.Fatal(err)
	}
	for address, want := range map[string]string{
		"10.2.0.1": "wide", "10.1.255.255": "narrow", "10.1.2.3": "one", "::ffff:10.1.2.3": "one", "2001:db8:1::9%eth0": "narrow", "2001:db8:2::": "wide",
	} {
		if n, err := d.EdgeOf(netip.MustParseAddr(address)); err != nil || n.ID != want {
			t.Errorf("%s is served by %v, %v; want %s", address, n, err, want)
		}
	}
	for _, stranger := range []netip.Addr{netip.MustParseAddr("11.0.0.1"), {}} {
		if _, err := d.EdgeOf(stranger); !errors.Is(err, client.ErrNoEdge) || status.Code(err) != codes.FailedPrecondition {
			t.Errorf("%s gives %v", stranger, err)
		}
	}
}

func TestAFleetFollowsEdgesThatSwapAddressesOrRetire(t *testing.T) {
	t.Parallel()
	a, b := startNode(t, "a"), startNode(t, "b")
	stale := directoryOf(1, a, b)
	stale.Nodes[0].Url, stale.Nodes[1].Url = b.url, a.url
	publish(stale, a, b)
	f := openFleet(t, client.FleetOptions{Options: client.Options{Patience: time.Minute}}, a.url)
	edge, _ := f.Edge("b")
	if _, err := edge.Admission.Get(t.Context(), &v1.GetRequest{}); status.Code(err) != codes.Unavailable {
		t.Fatalf("a call that reached another edge gave %v", err)
	}
	publish(directoryOf(2, a, b), a, b)
	wantReached(t, f, b)

	second := f.Directory()
	publish(directoryOf(3, a), a, b)
	f.Refresh()
	<-second.Replaced()
	if _, err := edge.Get(t.Context(), "x"); !errors.Is(err, client.ErrNoEdge) {
		t.Errorf("a call for a retired edge gave %v", err)
	}
}

func TestAFleetTakesOnlyNewerDirectoriesOfItsClusterFromThoseWhoMaySpeak(t *testing.T) {
	t.Parallel()
	machine, stranger, edge := startNode(t, "m1"), startNode(t, "m2"), startNode(t, "e")
	at := func(cluster string, generation, version uint32) *v1.Directory {
		d := directoryOf(version, machine, stranger, edge)
		d.Cluster, d.Generation, d.MachinesOnly, d.Nodes[0].StewardMachine, d.Nodes[1].StewardMachine = cluster, generation, true, true, true
		return d
	}
	publish(at("c", 0, 5), edge)
	f := openFleet(t, client.FleetOptions{}, edge.url)
	publish(at("c", 0, 4), machine)
	publish(at("other", 0, 8), stranger)
	publish(at("c", 0, 9), edge)
	awaitRounds(f, 8)
	d := f.Directory()
	if d.Version() != 5 {
		t.Fatalf("the fleet has taken version %d", d.Version())
	}
	publish(at("c", 1, 2), machine)
	f.Refresh()
	<-d.Replaced()
	if v := f.Directory().Version(); v != 2 {
		t.Errorf("after a refounding the fleet has version %d", v)
	}
}

func TestAFleetStartsFromWhatItKnowsWhileTheMachinesAreAway(t *testing.T) {
	t.Parallel()
	machine, edge := startNode(t, "m"), startNode(t, "e")
	known := directoryOf(1, machine, edge)
	known.MachinesOnly, known.Nodes[0].StewardMachine = true, true
	machine.server.Stop()
	if _, err := client.NewFleet(t.Context(), []string{machine.url}, client.FleetOptions{}); status.Code(err) != codes.Unavailable {
		t.Errorf("a fleet with only a dead seed gave %v", err)
	}
	wantReached(t, openFleet(t, client.FleetOptions{Known: known}, machine.url), edge)
}

func TestASearchShowsEachReservationOnceAndNamesTheEdgesThatDidNotAnswer(t *testing.T) {
	t.Parallel()
	var nodes []*fleetNode
	var want []string
	for i, held := range []int{0, 25, 3, 0, 0, 7, 1, 10} {
		n := startNode(t, fmt.Sprint("e", i))
		n.held.Store(int64(held))
		nodes = append(nodes, n)
		for id := range held {
			want = append(want, fmt.Sprint(n.id, "/", id))
		}
	}
	publish(directoryOf(1, nodes...), nodes...)
	f := openFleet(t, client.FleetOptions{}, nodes[0].url)
	nodes[3].server.Stop()
	nodes[4].refuses.Store(true)

	for _, size := range []int{1, 3, 10, 1000} {
		var got, unanswered []string
		for request := (&v1.ListRequest{Owner: "o", PageSize: uint32(size)}); ; {
			page, err := f.List(t.Context(), request)
			if err != nil || len(page.Reservations) > size || page.Incomplete != (len(page.UnansweredEdges) > 0) {
				t.Fatalf("a page of %d is %v, %v", size, page, err)
			}
			for _, r := range page.Reservations {
				got = append(got, r.GetEdge()+"/"+r.Id)
			}
			unanswered = append(unanswered, page.UnansweredEdges...)
			if request.PageToken = page.NextPageToken; request.PageToken == "" {
				break
			}
		}
		if !slices.Equal(got, want) || !slices.Equal(unanswered, []string{"e3", "e4"}) {
			t.Errorf("pages of %d gave %v, without %v", size, got, unanswered)
		}
	}

	rejections, err := f.ListRejections(t.Context(), &v1.ListRejectionsRequest{Owner: "o"})
	if err != nil || rejections.Rejections[0].GetEdge() != "e1" || !slices.Equal(rejections.UnansweredEdges, []string{"e3"}) {
		t.Errorf("the rejections are %v, %v", rejections, err)
	}
	for _, n := range nodes {
		n.refuses.Store(true)
	}
	if _, err := f.List(t.Context(), &v1.ListRequest{Owner: "o"}); status.Code(err) != codes.Unauthenticated {
		t.Errorf("a token that no edge takes gave %v", err)
	}
}

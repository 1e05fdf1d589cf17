//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"headroom/api"
	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// stallEvent is something that happens to an edge while it serves.
type stallEvent struct {
	name    string
	network func() *topology.Topology
	prepare step
	happen  step
}

type step func(context.Context, *site) error

var stallEvents = []stallEvent{
	{"quiet", homes(1, 0), standing(15_000, nil), idle},
	{"cut-4000", homes(4000, 0), standing(40_000, tenChannels), cut},
	{"cut-9000", homes(9000, 0), standing(90_000, tenChannels), cut},
	{"classes", homes(4000, 0), standing(40_000, tenChannels), addClasses},
	{"groups", homes(1, 0), standing(700_000, ownGroup), idleFor(10 * time.Second)},
	{"fence-end", homes(1, 0), inOrder(standing(1_500_000, nil), loseDisk), endFence},
	{"plan", homes(1, 0), growFleet, addToken},
	{"list", homes(1, 0), standing(15_000, nil), listAsJSON},
	{"watchers", homes(1, 0), standing(15_000, nil), watchAsJSON},
	{"backlog", homes(1, 0), busiestHour, readBacklog},
	{"backlog-restored", homes(1, 0), inOrder(busiestHour, timed("a start after kill -9", restartFirst), timed("a lost disk", loseDisk)), readBacklog},
	{"cut-1M", homes(1, 0), standing(1_000_000, nil), cut},
	{"expiry", homes(1, 0), standUntilSoon, awaitMassExpiry},
	{"limits", homes(4000, plan.MaxClasses), standing(0, nil), idleFor(10 * time.Second)},
}

const (
	siteEdges = 3
	probePath = "probe"
	roomy     = 500 * unit.Tbps
)

// The links that every site has. The homes' own follow.
const (
	probeLink unit.LinkID = iota
	uplink
	working
	protecting
	firstHome
)

// homes gives the first edge a link and a protected path for each home, as a fibre terminal has.
func homes(n, classes int) func() *topology.Topology {
	return func() *topology.Topology {
		t := &topology.Topology{MaxTTL: maxTTL, Lease: topology.DefaultLease, Classes: someClasses(classes)}
		for _, id := range []string{"probe", "uplink", "working", "protecting"} {
			t.Links = append(t.Links, topology.Link{ID: id, Capacity: roomy})
		}
		for e := range siteEdges {
			t.Edges = append(t.Edges, topology.Edge{ID: fmt.Sprint("edge-", e), Region: topology.DefaultRegion})
		}
		for h := range unit.LinkID(n) {
			t.Links = append(t.Links, topology.Link{ID: homeName(int(h)), Capacity: max(roomy/unit.Kbps(n*n), unit.Gbps)})
			t.Edges[0].Paths = append(t.Edges[0].Paths, topology.Path{
				Name: homeName(int(h)), Links: []unit.LinkID{firstHome + h, uplink, working}, Protect: []unit.LinkID{firstHome + h, uplink, protecting},
			})
		}
		for e := range t.Edges {
			t.Edges[e].Paths = append(t.Edges[e].Paths, topology.Path{Name: probePath, Links: []unit.LinkID{probeLink}})
		}
		return t
	}
}

func homeName(n int) string { return fmt.Sprintf("home-%04d", n) }

func someClasses(n int) (classes []plan.Class) {
	for c := range plan.Share(n) {
		classes = append(classes, plan.Class{Name: fmt.Sprint("class-", c), UpTo: plan.Whole - 2*c*plan.Percent})
	}
	return classes
}

func inOrder(steps ...step) step {
	return func(ctx context.Context, s *site) (err error) {
		for i := 0; i < len(steps) && err == nil; i++ {
			err = steps[i](ctx, s)
		}
		return err
	}
}

// The groups of the standing reservations, given each one's number and how many its home has before it.
func tenChannels(_, inHome int) string { return fmt.Sprint("channel-", inHome) }
func ownGroup(n, _ int) string         { return fmt.Sprint("stream-", n) }

func standing(live int, group func(n, inHome int) string) step {
	return func(ctx context.Context, s *site) error { return s.stand(ctx, live, time.Now().Add(time.Hour), group) }
}

func (s *site) stand(ctx context.Context, live int, expiry time.Time, group func(n, inHome int) string) error {
	count := len(s.network.Edges[0].Paths) - 1
	return placeAll(ctx, s.client, live, expiry, func(n int) *v1.Operation {
		op := reserve(standingID(n), 0, 0)
		op.GetReserve().Path = homeName(n % count)
		if group != nil {
			op.GetReserve().Group = group(n, n/count)
		}
		return op
	})
}

func idle(context.Context, *site) error { return nil }

func idleFor(d time.Duration) step {
	return func(ctx context.Context, _ *site) error {
		sleepUntil(ctx, time.Now().Add(d))
		return nil
	}
}

func (s *site) awaitEdge(ctx context.Context, what string, done func(*v1.GetEdgeResponse) bool) error {
	return await(ctx, what, func() bool {
		state, err := s.client.Status.GetEdge(ctx, &v1.GetEdgeRequest{})
		return err == nil && done(state)
	})
}

// cut lasts until the oldest reservations, which move last, are seen on the protection. Asking the edge for
// its count of stranded ones would have it describe all its links each time.
func cut(ctx context.Context, s *site) error {
	moved := func(n int) bool {
		got, err := s.client.Admission.Get(ctx, &v1.GetRequest{Id: standingID(n)})
		return err == nil && slices.Contains(got.Reservation.Links, "protecting")
	}
	return errors.Join(s.command(ctx, "link-down", "working"), await(ctx, "all have moved", func() bool { return moved(0) && moved(api.MaxBatch) }))
}

func addClasses(ctx context.Context, s *site) error {
	s.network.Classes = someClasses(3)
	return inOrder(apply, idleFor(2*time.Second))(ctx, s)
}

func apply(ctx context.Context, s *site) error { return s.withTopology(ctx, "apply", "--yes") }

// growFleet adds edges that never start, up to 1,000 with 50 paths each.
func growFleet(ctx context.Context, s *site) error {
	const fleet, links, pathsEach = 1000, 5000, 50
	t, random := s.network, rand.New(rand.NewPCG(1, 3))
	first := len(t.Links)
	for l := range links {
		t.Links = append(t.Links, topology.Link{ID: fmt.Sprint("link-", l), Capacity: 400 * unit.Gbps})
	}
	for n := range fleet {
		if n >= siteEdges {
			host := fmt.Sprintf("127.77.%d.%d:", n/250, n%250+1)
			t.Edges = append(t.Edges, topology.Edge{
				ID: fmt.Sprint("edge-", n), Region: topology.DefaultRegion, Peer: fmt.Sprint(host, s.port), API: fmt.Sprint(host, s.port+1), Steward: plan.Avoid,
			})
		}
		for p := range pathsEach {
			shared := func(tier int) unit.LinkID { return unit.LinkID(first + fleet + tier*2000 + random.IntN(2000)) }
			t.Edges[n].Paths = append(t.Edges[n].Paths, topology.Path{Name: fmt.Sprintf("to-%02d", p), Links: []unit.LinkID{unit.LinkID(first + n), shared(0), shared(1)}})
		}
	}
	return inOrder(apply, idleFor(5*time.Second))(ctx, s)
}

func addToken(ctx context.Context, s *site) error {
	return s.command(ctx, "token", "add", "reader", "--role", "read")
}

// loseDisk starts the first edge on an empty disk, and waits until it has restored what its backups hold.
func loseDisk(ctx context.Context, s *site) error {
	time.Sleep(time.Second) // The backups catch up.
	if err := errors.Join(s.powerOff(0), os.RemoveAll(filepath.Join(s.nodeFolder(0), "data")), s.start(0)); err != nil {
		return err
	}
	return errors.Join(s.awaitReady(ctx, 0), s.awaitEdge(ctx, "it shows its fence", func(e *v1.GetEdgeResponse) bool { return slices.ContainsFunc(e.Shares, (*v1.Share).GetFenced) }))
}

func endFence(ctx context.Context, s *site) error {
	return errors.Join(s.command(ctx, "fence", "end", "edge-0", "--yes", "--never-again"),
		s.awaitEdge(ctx, "its fence has ended", func(e *v1.GetEdgeResponse) bool { return !slices.ContainsFunc(e.Shares, (*v1.Share).GetFenced) }))
}

const readFor = 4 * time.Second

// post returns the body of an answer, undecoded, so that the readers do not slow the generator beside them.
func (s *site) post(ctx context.Context, method, contentType, body string) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.address(0)+method, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	return response.Body, nil
}

func listAsJSON(ctx context.Context, s *site) error {
	var page bytes.Buffer
	for until := time.Now().Add(readFor); time.Now().Before(until); page.Reset() {
		body, err := s.post(ctx, v1.AdmissionService_List_FullMethodName, "application/json", `{"pageSize":1000}`)
		if err != nil {
			return err
		}
		_, err = page.ReadFrom(body)
		if err := errors.Join(err, body.Close()); err != nil {
			return err
		}
		if !bytes.Contains(page.Bytes(), []byte(`"expiresAt"`)) {
			return fmt.Errorf("a page has no reservations: %.200s", page.Bytes())
		}
	}
	return nil
}

func watchAsJSON(ctx context.Context, s *site) error {
	const watchers = 64
	now, err := s.client.Admission.List(ctx, &v1.ListRequest{PageSize: 1})
	if err != nil {
		return err
	}
	message := fmt.Sprintf(`{"after":%q}`, now.EventCursor)
	envelope := string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))) + message
	reading, stop := context.WithCancel(ctx)
	defer time.AfterFunc(readFor, stop).Stop()
	var group errgroup.Group
	for range watchers {
		group.Go(func() error {
			body, err := s.post(reading, v1.AdmissionService_WatchEvents_FullMethodName, "application/connect+json", envelope)
			if err != nil {
				return err
			}
			defer body.Close()
			if read, err := io.Copy(io.Discard, body); reading.Err() == nil || read < 10_000 {
				return errors.Join(fmt.Errorf("a watcher's stream ended after %d bytes", read), err)
			}
			return nil
		})
	}
	return group.Wait()
}

func standUntilSoon(ctx context.Context, s *site) error {
	expiry := time.Now().Add(12 * time.Second)
	err := s.stand(ctx, 1_000_000, expiry, nil)
	sleepUntil(ctx, expiry.Add(-2*warmUp))
	return err
}

func awaitMassExpiry(ctx context.Context, s *site) error {
	return s.awaitEdge(ctx, "all are freed", func(e *v1.GetEdgeResponse) bool { return e.Reservations < 1000 })
}

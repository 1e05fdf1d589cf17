package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

const oneEdge = `max_ttl: 2h
trust_disk: true
links: [{id: up-001, capacity: 4000Gbps}, {id: metro-3, capacity: 4000Gbps}, {id: core-7, capacity: 4000Gbps}]
edges: [{id: e, peer: '127.3.0.1:7100', api: '127.3.0.1:7101', paths: {iptv: [up-001, metro-3, core-7]}}]
`

// withEdge runs a cluster of one edge, until use returns.
func withEdge(ctx context.Context, dir string, use func(cluster string, edge *client.Client) error) error {
	file, cluster := filepath.Join(dir, "network.yaml"), filepath.Join(dir, "cluster")
	if err := os.WriteFile(file, []byte(oneEdge), 0o600); err != nil {
		return err
	}
	if _, err := execute(ctx, io.Discard, binaries()[0], "init", "--topology", file, "--dir", cluster); err != nil {
		return err
	}
	stop, err := startNodes(ctx, binaries()[0], cluster, "e")
	if err != nil {
		return err
	}
	defer stop()
	edge, err := client.New("127.3.0.1:7101", client.Options{})
	if err != nil {
		return err
	}
	defer edge.Close()
	if err := persevere(ctx, func() error { return pair(ctx, edge) }); err != nil {
		return err
	}
	return use(cluster, edge)
}

var lastID atomic.Int64

// newRequest gives each owner four reservations.
func newRequest() *v1.ReserveRequest {
	n := int(lastID.Add(1))
	return &v1.ReserveRequest{Id: "viewer-" + strconv.Itoa(n), Owner: "home-" + strconv.Itoa(n/4), Path: "iptv", Kbps: uint32(1 + n%200), Ttl: durationpb.New(time.Hour + time.Duration(n%1000)*time.Second)}
}

func pair(ctx context.Context, edge *client.Client) error {
	r := newRequest()
	if _, err := edge.Reserve(ctx, r); err != nil {
		return err
	}
	return edge.Release(ctx, r.Id)
}

// stream submits the operations that are made of so many requests.
func stream(ctx context.Context, edge *client.Client, requests int, steps ...func(*v1.ReserveRequest) *v1.Operation) error {
	s, err := edge.Stream(ctx)
	if err != nil {
		return err
	}
	var refused error
	check := func(r *v1.Result, _ error) {
		if r.GetRejected() != nil || r.GetError() != nil {
			refused = fmt.Errorf("the edge answered %v", r)
		}
	}
	for range requests {
		r := newRequest()
		for _, step := range steps {
			err = cmp.Or(err, s.Submit(step(r), check))
		}
	}
	err = cmp.Or(err, s.Close())
	return cmp.Or(err, refused)
}

func reserving(r *v1.ReserveRequest) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Reserve{Reserve: r}}
}

func releasing(r *v1.ReserveRequest) *v1.Operation {
	return &v1.Operation{Call: &v1.Operation_Release{Release: &v1.ReleaseRequest{Id: r.Id}}}
}

func listings(ctx context.Context, dir string) error {
	return withEdge(ctx, dir, func(cluster string, edge *client.Client) error {
		held := 0
		return forEach(*tableSizes, func(size int) error {
			more := size - held
			held = size
			return errors.Join(
				stream(ctx, edge, more, reserving),
				compare(size, func(b *build) error {
					return errors.Join(b.measure(ctx, "list", "list", "--dir", cluster), b.measure(ctx, "list --json", "list", "--dir", cluster, "--json"))
				}),
				listOwners(ctx, edge, size),
			)
		})
	})
}

func listOwners(ctx context.Context, edge *client.Client, size int) error {
	took := make([]time.Duration, 500)
	for i := range took {
		began := time.Now()
		for _, err := range edge.ListOwner(ctx, fmt.Sprint("home-", i*size/4/len(took))) {
			if err != nil {
				return err
			}
		}
		took[i] = time.Since(began)
	}
	slices.Sort(took)
	fmt.Printf("List by owner among %d: least %v, median %v\n", size, took[0], took[len(took)/2])
	return nil
}

// calls compares this process's CPU time for a Reserve and its Release: through the stubs, which make a gRPC call of each,
// through the client's plain calls, and through its Stream.
func calls(ctx context.Context, dir string) error {
	return withEdge(ctx, dir, func(_ string, edge *client.Client) error {
		byStubs := func() error {
			r := newRequest()
			_, reserved := edge.Admission.Reserve(ctx, r)
			_, released := edge.Admission.Release(ctx, &v1.ReleaseRequest{Id: r.Id})
			return cmp.Or(reserved, released)
		}
		return forEach(*callers, func(n int) error {
			const streamed = 50_000
			each := min(1000, streamed/n)
			for range *rounds {
				fmt.Printf("%4d callers, µs a pair:", n)
				err := errors.Join(
					cost("stubs", n*(each/4), func() error { return together(n, each/4, byStubs) }),
					cost("plain", n*each, func() error { return together(n, each, func() error { return pair(ctx, edge) }) }),
					cost("awaited stream", n*each, func() error { return awaitOnStream(ctx, edge, n, each) }),
					cost("stream", streamed, func() error { return stream(ctx, edge, streamed, reserving, releasing) }),
				)
				if fmt.Println(); err != nil {
					return err
				}
			}
			return nil
		})
	})
}

// awaitOnStream is the least that callers can do who each wait for their own results.
func awaitOnStream(ctx context.Context, edge *client.Client, goroutines, each int) error {
	s, err := edge.Stream(ctx)
	if err != nil {
		return err
	}
	call := func(op *v1.Operation) error {
		answered := make(chan error, 1)
		if err := s.Submit(op, func(_ *v1.Result, err error) { answered <- err }); err != nil {
			return err
		}
		return <-answered
	}
	err = together(goroutines, each, func() error {
		r := newRequest()
		return cmp.Or(call(reserving(r)), call(releasing(r)))
	})
	return cmp.Or(err, s.Close())
}

func together(goroutines, each int, step func() error) error {
	var group errgroup.Group
	for range goroutines {
		group.Go(func() (err error) {
			for i := 0; i < each && err == nil; i++ {
				err = step()
			}
			return err
		})
	}
	return group.Wait()
}

func cost(way string, pairs int, work func() error) error {
	var before, after syscall.Rusage
	began := time.Now()
	err := errors.Join(syscall.Getrusage(syscall.RUSAGE_SELF, &before), work(), syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	cpu := after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano()
	fmt.Printf("   %s CPU %5.1f, wall %6.1f", way, float64(cpu)/1e3/float64(pairs), float64(time.Since(began))/1e3/float64(pairs))
	return err
}

package rx

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// Fleet is the edges. Only what takes a context waits for the network.
type Fleet interface {
	// Edges returns them all, and a channel that is closed when they may have changed.
	Edges() (all []*client.Node, replaced <-chan struct{})
	Edition() Edition
	EdgeOf(subscriber netip.Addr) (id string, err error)
	Admission(id string) (v1.AdmissionServiceClient, error)
	MaxTTL() time.Duration
	// DirectoryAt asks one edge for its own directory.
	DirectoryAt(ctx context.Context, id string, have *v1.GetDirectoryRequest) (*v1.GetDirectoryResponse, error)
	// Losses returns the stewards' word on silent edges. The nodes that are away, whose ids are sorted, are asked last.
	Losses(ctx context.Context, away []string) (*v1.GetLossesResponse, error)
}

// Edition orders the directories of a cluster.
type Edition uint64

// FleetOf reaches the edges through a routing client, with its token.
func FleetOf(f *client.Fleet) Fleet { return routed{f} }

type routed struct{ fleet *client.Fleet }

func (r routed) Edges() ([]*client.Node, <-chan struct{}) {
	d := r.fleet.Directory()
	return d.Edges(), d.Replaced()
}

func (r routed) Edition() Edition {
	d := r.fleet.Directory()
	return Edition(d.Generation())<<32 | Edition(d.Version())
}

func (r routed) EdgeOf(subscriber netip.Addr) (string, error) {
	c, err := r.fleet.EdgeOf(subscriber)
	if err != nil {
		return "", err
	}
	return c.EdgeID(), nil
}

func (r routed) Admission(id string) (v1.AdmissionServiceClient, error) {
	c, err := r.fleet.Edge(id)
	if err != nil {
		return nil, err
	}
	return c.Admission, nil
}

func (r routed) MaxTTL() time.Duration { return r.fleet.Directory().MaxTTL() }

func (r routed) DirectoryAt(ctx context.Context, id string, have *v1.GetDirectoryRequest) (*v1.GetDirectoryResponse, error) {
	c, err := r.fleet.Edge(id)
	if err != nil {
		return nil, err
	}
	return c.Directory.GetDirectory(ctx, have)
}

// Losses turns to one more node each second, since any may have just gone dark.
func (r routed) Losses(ctx context.Context, away []string) (*v1.GetLossesResponse, error) {
	const mostAsked = 4
	var near, far []string
	speakers := r.fleet.Directory().Speakers()
	for _, i := range rand.Perm(len(speakers)) {
		if _, isAway := slices.BinarySearch(away, speakers[i].ID); isAway {
			far = append(far, speakers[i].ID)
		} else {
			near = append(near, speakers[i].ID)
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var first atomic.Pointer[v1.GetLossesResponse]
	var asking errgroup.Group
	for turn, id := range slices.Concat(near, far)[:min(len(speakers), mostAsked)] {
		asking.Go(func() error {
			if sleep(ctx, time.Duration(turn)*time.Second); ctx.Err() != nil {
				return ctx.Err()
			}
			losses, err := r.lossesAt(ctx, id)
			if err == nil && first.CompareAndSwap(nil, losses) {
				cancel()
			}
			return err
		})
	}
	if err := asking.Wait(); first.Load() == nil {
		return nil, err
	}
	return first.Load(), nil
}

func (r routed) lossesAt(ctx context.Context, id string) (*v1.GetLossesResponse, error) {
	c, err := r.fleet.Edge(id)
	if err != nil {
		return nil, err
	}
	return c.Directory.GetLosses(ctx, &v1.GetLossesRequest{})
}

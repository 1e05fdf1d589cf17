package rx

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// Fleet is the edges. Only Forfeited waits for the network.
type Fleet interface {
	// Edges returns them all, and a channel that is closed when they may have changed.
	Edges() (all []*client.Node, replaced <-chan struct{})
	EdgeOf(subscriber netip.Addr) (id string, err error)
	Admission(id string) (v1.AdmissionServiceClient, error)
	MaxTTL() time.Duration
	// Forfeited returns the dead edges whose quota an operator has freed. It asks none of the nodes that are away.
	Forfeited(ctx context.Context, away []string) (ids []string, err error)
}

// FleetOf reaches the edges through a routing client, with its token.
func FleetOf(f *client.Fleet) Fleet { return routed{f} }

type routed struct{ fleet *client.Fleet }

func (r routed) Edges() ([]*client.Node, <-chan struct{}) {
	d := r.fleet.Directory()
	return d.Edges(), d.Replaced()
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

func (r routed) Forfeited(ctx context.Context, away []string) (ids []string, _ error) {
	speakers := r.fleet.Directory().Speakers()
	order := rand.Perm(len(speakers)) // Any one may be cut off.
	i := slices.IndexFunc(order, func(i int) bool { return !slices.Contains(away, speakers[i].ID) })
	if i < 0 {
		return nil, errors.New("no node is in reach")
	}
	c, err := r.fleet.Edge(speakers[order[i]].ID)
	if err != nil {
		return nil, err
	}
	cluster, err := c.Status.GetCluster(ctx, &v1.GetClusterRequest{Links: 1})
	for _, e := range cluster.GetEdges() {
		if e.Forfeited {
			ids = append(ids, e.Id)
		}
	}
	return ids, err
}

package rx

import (
	"net/netip"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
)

// Fleet is the edges. None of its methods waits for the network.
type Fleet interface {
	// Edges returns them all, and a channel that is closed when they may have changed.
	Edges() (all []*client.Node, replaced <-chan struct{})
	EdgeOf(subscriber netip.Addr) (id string, err error)
	Admission(id string) (v1.AdmissionServiceClient, error)
	MaxTTL() time.Duration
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

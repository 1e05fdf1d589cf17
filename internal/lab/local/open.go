package local

import (
	"errors"
	"fmt"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/host/loopback"
	"headroom/internal/host/nodedir"
	"headroom/internal/host/pki"
)

// open founds a cluster in dir or resumes the one there, and claims its ports.
func (c *Cluster) open(dir string, t *topology.Topology) (*nodedir.Cluster, error) {
	if empty, err := nodedir.IsEmpty(dir); err != nil {
		return nil, err
	} else if empty {
		if t == nil {
			t = topology.Builtin()
		}
		p := placement.Found(t, nodedir.NewClusterID())
		loopback.Confine(nil, p)
		if err := c.ports.Fill(p); err != nil {
			return nil, err
		}
		return nodedir.Found(dir, p, pki.DefaultValidity)
	}
	folder, err := nodedir.OpenCluster(dir)
	if errors.Is(err, nodedir.ErrNoCluster) {
		return nil, fmt.Errorf("%w. A new cluster needs a new or empty folder", err)
	}
	if err != nil {
		return nil, err
	}
	if !loopback.IsLocal(folder.Plan) {
		return nil, fmt.Errorf("the cluster in %s has edges on other machines; run 'headroom edge' on each", dir)
	}
	if t != nil {
		if err := sameNetwork(folder, t); err != nil {
			return nil, err
		}
	}
	return folder, c.ports.TakeAll(folder.Plan)
}

func sameNetwork(folder *nodedir.Cluster, t *topology.Topology) error {
	next, diff, err := placement.Change(folder.Plan, t, unit.TimeOf(time.Now()))
	if err == nil && len(diff) > 0 {
		loopback.Confine(folder.Plan, next)
		if diff = placement.Compare(folder.Plan, next); len(diff) > 0 {
			err = fmt.Errorf("%d differences, such as: %v", len(diff), diff[0])
		}
	}
	if err != nil {
		return fmt.Errorf("the cluster in %s has another topology (%w). Use another folder, or start it as it is and then use 'headroom apply'", folder.Dir, err)
	}
	return nil
}

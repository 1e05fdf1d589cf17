package main

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	v1 "headroom/api/headroomv1"
	"headroom/internal/config/topology"
	"headroom/internal/core/unit"
	"headroom/internal/lab/record"
	"headroom/internal/lab/workload"
)

const (
	pollEvery = 5 * time.Millisecond
	patience  = 30 * time.Second
)

// until repeats f, each time with a limit, as a call may be passed to a paused node.
func until(ctx context.Context, f func(context.Context) bool) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(pollEvery) {
		try, cancel := context.WithTimeout(ctx, time.Second)
		done := f(try)
		if cancel(); done {
			return nil
		}
	}
	return ctx.Err()
}

func (c *cluster) do(ctx context.Context, action workload.Action, target string) error {
	edges, err := workload.Resolve(c.network, target)
	at := time.Since(c.zero)
	err = errors.Join(err, c.Fault(ctx, workload.Event{Action: action, Target: target}))
	c.events = append(c.events, record.Event{At: at, Done: time.Since(c.zero), Action: action, Target: target, Edges: edges})
	return err
}

func (c *cluster) link(ctx context.Context, through string) (link *v1.GetLinkResponse, err error) {
	err = until(ctx, func(ctx context.Context) bool {
		link, _ = c.clients[through].Status.GetLink(ctx, &v1.GetLinkRequest{Id: probe})
		return link != nil
	})
	return link, err
}

// roles returns the probe link's leader, and an edge of another region.
func (c *cluster) roles(ctx context.Context) (leader, other topology.Edge, err error) {
	link, err := c.link(ctx, c.network.Edges[0].ID)
	if err != nil {
		return leader, other, err
	}
	edges := c.network.Edges
	leader = edges[slices.IndexFunc(edges, func(e topology.Edge) bool { return e.ID == link.Leader })]
	for _, e := range edges {
		if e.Region != leader.Region {
			other = e
		}
	}
	return leader, other, nil
}

// timeRefill does an action, and records how long it is until an edge admits more than its quota.
func (c *cluster) timeRefill(ctx context.Context, what string, action workload.Action, target, edge string) error {
	state, err := c.clients[edge].Status.GetEdge(ctx, &v1.GetEdgeRequest{})
	if err != nil {
		return err
	}
	quota := state.Shares[slices.IndexFunc(state.Shares, func(s *v1.Share) bool { return s.Link == probe })].QuotaKbps
	request := &v1.ReserveRequest{Id: rand.Text(), Path: probe, Kbps: uint32(quota) + uint32(unit.Gbps), Ttl: durationpb.New(time.Second)}
	started := time.Now()
	if err := c.do(ctx, action, target); err != nil {
		return err
	}
	err = until(ctx, func(ctx context.Context) bool {
		answer, _ := c.clients[edge].Admission.Reserve(ctx, request)
		return answer.GetAdmitted() != nil
	})
	c.note(what, time.Since(started))
	return err
}

func (c *cluster) note(what string, d time.Duration) {
	c.times[what] = append(c.times[what], d.Round(time.Millisecond))
}

// outages times the return to full service after losses of power, from just before the processes start.
func (c *cluster) outages(ctx context.Context) error {
	edge := c.network.Edges[0]
	for _, o := range []struct {
		what, target string
		cutFor       time.Duration
	}{
		{"ready after an edge's power loss", edge.ID, 0},
		{"ready after a region's cut and blackout", workload.RegionPrefix + edge.Region, 20 * time.Second},
		{"ready after the fleet's power loss", workload.All, 0},
	} {
		var err error
		if o.cutFor > 0 {
			err = c.do(ctx, workload.Cut, o.target)
			time.Sleep(o.cutFor)
		}
		err = errors.Join(err, c.do(ctx, workload.PowerOff, o.target), c.do(ctx, workload.Heal, o.target))
		time.Sleep(2 * time.Second)
		started := time.Now()
		if err = errors.Join(err, c.do(ctx, workload.Restart, o.target), c.AwaitReady(ctx)); err != nil {
			return err
		}
		c.note(o.what, time.Since(started))
		time.Sleep(2 * time.Second)
	}
	return nil
}

func (c *cluster) round(ctx context.Context) error {
	for _, f := range []struct {
		what        string
		fault, undo workload.Action
	}{
		{"refill after the leader stops cleanly", workload.Stop, workload.Restart},
		{"refill after the leader is killed", workload.Kill, workload.Restart},
		{"refill after the leader is paused", workload.Pause, workload.Resume},
		{"refill in a region after its cut heals", workload.Cut, workload.Heal},
	} {
		leader, other, err := c.roles(ctx)
		if err != nil {
			return err
		}
		if f.fault == workload.Cut {
			region := workload.RegionPrefix + leader.Region
			err = c.do(ctx, f.fault, region)
			time.Sleep(4 * time.Second)
			err = errors.Join(err, c.timeRefill(ctx, f.what, f.undo, region, leader.ID))
		} else {
			err = errors.Join(c.timeRefill(ctx, f.what, f.fault, leader.ID, other.ID), c.do(ctx, f.undo, leader.ID))
		}
		if err = errors.Join(err, c.AwaitReady(ctx)); err != nil {
			return err
		}
		time.Sleep(2 * time.Second)
	}
	return c.outages(ctx)
}

// reclaim kills an edge, and records how long after its horizon the link lists it no more.
func (c *cluster) reclaim(ctx context.Context, killLeader bool) error {
	victim, witness, err := c.roles(ctx)
	what := "a dead leader's quota, after its horizon"
	if !killLeader {
		victim, witness, what = witness, victim, "a dead edge's quota, after its horizon"
	}
	if err = errors.Join(err, c.do(ctx, workload.Kill, victim.ID)); err != nil {
		return err
	}
	var horizon time.Time
	err = until(ctx, func(ctx context.Context) bool {
		link, err := c.link(ctx, witness.ID)
		i := slices.IndexFunc(link.GetHolders(), func(h *v1.Holder) bool { return h.Edge == victim.ID })
		if i >= 0 && link.Holders[i].ReturnsAt != nil {
			horizon = link.Holders[i].ReturnsAt.AsTime()
		}
		return err == nil && i < 0
	})
	if horizon.IsZero() {
		return errors.Join(err, errors.New("the dead edge was never shown with a horizon"))
	}
	c.note(what, time.Since(horizon))
	err = errors.Join(err, c.do(ctx, workload.Restart, victim.ID), c.AwaitReady(ctx))
	time.Sleep(time.Second)
	return err
}

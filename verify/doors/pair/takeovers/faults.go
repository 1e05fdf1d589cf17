package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/client"
	"headroom/internal/config/topology"
	"headroom/internal/lab/local"
	"headroom/internal/lab/workload"
)

// fault is done to the leader. The rest follows once the other half leads.
type fault struct {
	kind  string
	first workload.Action
	rest  []workload.Action
}

const cleanStop = "clean stop"

// leastAway is so long that callers must leave the old leader without its help.
const leastAway = 300 * time.Millisecond

var faults = []fault{
	{"kill", workload.Kill, []workload.Action{workload.Restart}},
	{"pause", workload.Pause, []workload.Action{workload.Resume}},
	{"cut", workload.Cut, []workload.Action{workload.Heal}}, // Its callers still reach it.
	// A machine without power closes no connection, so the process is frozen until it has been replaced.
	{"power loss", workload.Pause, []workload.Action{workload.PowerOff, workload.Restart}},
	{"lost disk", workload.Kill, []workload.Action{workload.Wipe, workload.Restart}},
	{cleanStop, workload.Stop, []workload.Action{workload.Restart}},
}

// draw returns so many faults, with each kind once before any comes again.
func draw(random *rand.Rand, count int) (drawn []fault) {
	for len(drawn) < count {
		for _, i := range random.Perm(len(faults)) {
			drawn = append(drawn, faults[i])
		}
	}
	return drawn[:count]
}

// pair is one trial's paired edge, and what has been done to it.
type pair struct {
	cluster *local.Cluster
	network *topology.Topology
	halves  map[string]*client.Client
	zero    time.Time
	random  *rand.Rand
	rounds  []round
}

// round is the time from one fault until the halves are paired again.
type round struct {
	kind                 string
	began, served, ended time.Duration
}

func (p *pair) connect(addresses map[string]string) error {
	edge := p.network.Edges[pairedEdge]
	p.halves = map[string]*client.Client{}
	for _, half := range []string{edge.ID, edge.Standby.ID} {
		c, err := client.New(addresses[half], client.Options{})
		if err != nil {
			return err
		}
		p.halves[half] = c
	}
	return nil
}

func (p *pair) close() {
	for _, c := range p.halves {
		_ = c.Close() // It has only read.
	}
}

func (p *pair) round(ctx context.Context, f fault) error {
	paired := func(e *v1.GetEdgeResponse) bool {
		return e.Pair.GetPaired() && e.Pair.Leader != "" && e.Pair.Leader != e.Id
	}
	follower, err := p.await(ctx, "", paired)
	if err != nil {
		return fmt.Errorf("the halves are not paired: %w", err)
	}
	victim, r := follower.Pair.Leader, round{kind: f.kind, began: time.Since(p.zero)}
	if err := p.do(ctx, victim, f.first); err != nil {
		return err
	}
	leader, err := p.await(ctx, victim, (*v1.GetEdgeResponse).GetReady)
	switch r.served = time.Since(p.zero); {
	case err != nil:
		return fmt.Errorf("nothing took over after the %s of %s: %w", f.kind, victim, err)
	case len(leader.Fences) > 0:
		return fmt.Errorf("the %s of %s has left a fence", f.kind, victim)
	}
	time.Sleep(leastAway + time.Duration(p.random.Int64N(int64(slot/4))))
	if err := p.do(ctx, victim, f.rest...); err != nil {
		return err
	}
	if _, err := p.await(ctx, "", paired); err != nil {
		return fmt.Errorf("%s did not pair again after its %s: %w", victim, f.kind, err)
	}
	r.ended = time.Since(p.zero)
	p.rounds = append(p.rounds, r)
	return nil
}

// await asks the halves, other than one that is away, until either says what is wanted.
func (p *pair) await(ctx context.Context, away string, wanted func(*v1.GetEdgeResponse) bool) (*v1.GetEdgeResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		for half, c := range p.halves {
			if half == away {
				continue
			}
			if e, err := c.Status.GetEdge(ctx, &v1.GetEdgeRequest{}); err == nil && wanted(e) {
				return e, nil
			}
		}
	}
	return nil, ctx.Err()
}

func (p *pair) do(ctx context.Context, half string, actions ...workload.Action) error {
	for _, action := range actions {
		if err := p.cluster.Fault(ctx, workload.Event{Action: action, Target: half}); err != nil {
			return err
		}
	}
	return nil
}

package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/rehearsal"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/codec"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// simulated is the fleet in simulated time, where each node has a machine to itself and a hop takes 2 to 3 ms.
type simulated struct{ *rig.Cluster }

func simulate(network *topology.Topology) (err error) {
	sync := world.Span{Min: 400 * time.Microsecond, Max: 800 * time.Microsecond}
	s := simulated{rig.New(network, world.Config{Seed: 1, Sync: sync, BackupSync: sync})}
	s.Net.Hop, s.Net.Ordered = world.Span{Min: 2 * time.Millisecond, Max: 3 * time.Millisecond}, true
	if violation := s.Play(func() { err = s.story() }); violation != nil {
		return fmt.Errorf("%v", violation)
	}
	return err
}

func (s simulated) story() error {
	for _, m := range s.Machines {
		s.Start(m.ID)
	}
	if !s.Await(time.Minute, 100*time.Millisecond, func() bool { return s.Disorder() == "" }) {
		return errors.New("the fleet has not started")
	}
	for id := range unit.NodeID(*edges) {
		for i := range *standing {
			s.Ask(id, call.Request{Op: call.Reserve, ID: fmt.Sprint(i), Path: services[i%3], Class: classes[i/3%3], Rate: 100, TTL: time.Hour, Wait: time.Second}, nil)
		}
	}
	s.Run(2 * time.Second)
	if err := s.rank(); err != nil {
		return err
	}
	for _, end := range slices.Repeat([]bool{false, true}, *rounds) {
		if err := s.reroute(end); err != nil {
			return err
		}
	}
	return nil
}

// rank times the command's own work, on this machine's cores.
func (s simulated) rank() error {
	uses := map[unit.NodeID]view.Uses{}
	for id := range unit.NodeID(*edges) {
		uses[id] = s.Node(id).Uses(0)
	}
	began := time.Now()
	now := rehearsal.NewPresent(s.Plan(), uses, nil, func(unit.LinkID) bool { return false })
	err := placement.EachFailure(s.Plan(), func(_ plan.Outage, next *plan.Plan) { now.Strands(next) })
	fmt.Printf("rank: %d ms of real time.\n", time.Since(began).Milliseconds())
	return err
}

func (s simulated) reroute(end bool) error {
	old := s.Plan()
	next, _, err := placement.OrderOutages(old, []placement.OutageOrder{{Name: *cut, End: end}}, "", s.Time())
	if err != nil {
		return err
	}
	leader, _, _ := s.Leader(plan.Arbiter)
	s.Check.Proposed(s.Rerouted(next))
	began := s.Now()
	s.Machines[leader].Do(func() { err = s.Node(leader).ProposePlan(next) })
	everyEdge := func(done func(*view.Edge) bool) time.Duration {
		waiting := func(m *world.Machine) bool { return !done(s.Check.View(m)) }
		if !s.Await(10*time.Second, time.Millisecond, func() bool { return !slices.ContainsFunc(s.Machines[:*edges], waiting) }) {
			err = errors.Join(err, errors.New("some edge has not followed within 10 s"))
		}
		return s.Now() - began
	}
	adopted := everyEdge(func(v *view.Edge) bool { return v.Plan == next.Version })
	moved := everyEdge(func(v *view.Edge) bool { return v.Stranded == 0 })
	fmt.Printf("end %t: a change of %d bytes is at every edge %d ms after it is proposed, and all has moved in %d ms.\n",
		end, len(codec.Marshal(new(old.ChangeTo(next)))), adopted.Milliseconds(), moved.Milliseconds())
	s.Run(*settle)
	return err
}

package edge

import (
	"slices"
	"time"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// This file keeps a machine that has been replaced from evicting its successor. Its disk looks like one that has gone back,
// which must break and go on. So both wait a moment, in which the node asks for a newer machine with its name.

// twinWait is the time for that question and its answer.
const twinWait = 500 * time.Millisecond

// twin is what a process knows of another machine with its node's name.
type twin struct {
	suspected bool          // Home has named a later run under this name, and the node has yet to ask, which takes a trusted clock.
	waitUntil unit.Mono     // No start takes a number before then.
	home      []unit.NodeID // This leader has last answered a start, if any has.
}

// suspectTwin takes home's answer to a start from a disk that has stayed in its place.
func (r *Runner) suspectTwin(from unit.NodeID, message wire.Message) {
	m, ok := message.(*wire.Register)
	if !ok {
		return
	}
	r.twin.home = []unit.NodeID{from}
	if s := r.start(); s != nil && s.Register() == nil && r.disk.Stayed() && len(r.state.Lineage) > 0 {
		r.twin.suspected = r.twin.suspected || m.Newest.Number > s.Newest() && r.isTwins(m)
	}
}

// isTwins reports whether home's newest run has this node's name, and is none of this process.
func (r *Runner) isTwins(m *wire.Register) bool {
	return m.NewestOn.Has(r.self, r.machine) && !r.half.began(m.Newest.ID)
}

// awaitsTwin reports whether a start waits to hear of a newer machine with its name.
func (r *Runner) awaitsTwin() bool {
	if r.twin.suspected && r.clock.Trusted() {
		r.twin.suspected = false
		r.AwaitTwin(twinWait)
	}
	return r.twin.suspected || r.clock.Mono() < r.twin.waitUntil
}

// ShowsOften reports whether a twin must be found at once. One with a standby's name takes the leader's frames away from it.
func (r *Runner) ShowsOften() bool { return r.awaitsTwin() || r.standby != nil }

// AwaitTwin keeps any start from taking a number for a time, since such a machine has run lately.
func (r *Runner) AwaitTwin(d time.Duration) {
	r.twin.waitUntil = max(r.twin.waitUntil, r.clock.Mono().Add(d))
}

// Supplant ends the folder for good, since such a machine runs now. A run that the edge depends on goes on until it is superseded.
func (r *Runner) Supplant() {
	s := r.start()
	if unnumbered := s != nil && s.Register() == nil; !r.RunEnded() && (unnumbered || r.number() == 0 || r.CanHandOver()) {
		r.endForGood()
	}
}

// TwinHearers lists the nodes through which two machines with this node's name would learn of each other. The other half
// is always one. The rest are for a node whose disk has a predecessor, or may have a successor, unless it is paired.
func (r *Runner) TwinHearers(hasPredecessor bool) (hearers []unit.NodeID) {
	if partner, has := r.plan.Partner(r.machine); has {
		hearers = append(hearers, partner)
	}
	if r.standby != nil && r.standby.Led() || r.edge != nil && r.edge.pair.Paired() || !hasPredecessor && !r.awaitsTwin() {
		return hearers
	}
	others := r.plan.Nodes[r.self].Backups
	home, has := homeIn(r.plan, r.self)
	if has && r.plan.MachinesOnly { // No edge's word may end another edge.
		others = r.plan.Stewards[home.Steward].Seats
	}
	leader := r.twin.home // A twin cannot take a number without that node.
	if id, inTouch := r.Leader(home); inTouch {
		leader = []unit.NodeID{id}
	}
	hearers = slices.Concat(hearers, leader, others[:min(len(others), 2)])
	slices.Sort(hearers)
	return slices.Compact(hearers)
}

// ground is what a start tells home.
func (r *Runner) ground(newest unit.RunNumber) wire.Ground {
	switch {
	case r.awaitsTwin() && r.plan.Allows(plan.GrowthFeatures):
		return wire.GivesWay
	case r.standby != nil:
		return r.standby.Ground(newest)
	}
	return wire.OnlyHolder
}

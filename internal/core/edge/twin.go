package edge

import (
	"slices"
	"time"

	"headroom/internal/core/disk"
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
	suspected bool           // Home has heard more than the log has, and the node has yet to ask, which takes a trusted clock.
	outrunBy  unit.RunNumber // This run of the edge is the last that has raised a half's suspicion.
	askUntil  unit.Mono      // It waits for an answer until then,
	waitUntil unit.Mono      // and until then for a twin that has run lately.
	home      []unit.NodeID  // This leader has last answered a start, if any has.
}

// suspectTwin takes home's answer to a start from a disk that has stayed in its place.
func (r *Runner) suspectTwin(from unit.NodeID, message wire.Message) {
	m, ok := message.(*wire.Register)
	if !ok {
		return
	}
	r.twin.home = []unit.NodeID{from}
	s := r.start()
	if s == nil || s.Register() != nil || !r.disk.Stayed() && r.disk.Origin != disk.Touched || len(r.state.Lineage) == 0 && !r.disk.Damaged {
		return
	}
	if m.Newest.Number > s.Newest() && r.isTwins(m) {
		r.twin.suspected = true
	}
	// A half's successor may be the standby, and so have no run to its name.
	if r.standby != nil && m.Heard.Number > r.twin.outrunBy && m.Heard.Compare(r.state.Lineage.Head()) > 0 {
		r.twin.suspected, r.twin.outrunBy = true, m.Heard.Number
	}
}

// isTwins reports whether home's newest run has this node's name, and is none of this process.
func (r *Runner) isTwins(m *wire.Register) bool {
	return m.NewestOn.Has(r.self, r.machine) && !r.half.began(m.Newest.ID)
}

// awaitsTwin reports whether a start waits to hear of a newer machine with its name.
func (r *Runner) awaitsTwin() bool {
	if r.standby != nil && r.standby.Led() && r.starting == nil { // The leader would tell it of a twin, and brings its log up to date.
		r.twin.suspected, r.twin.outrunBy, r.twin.askUntil = false, 0, 0
	}
	if r.twin.suspected && r.clock.Trusted() {
		r.twin.suspected, r.twin.askUntil = false, r.clock.Mono().Add(twinWait)
	}
	return r.twin.suspected || r.clock.Mono() < max(r.twin.askUntil, r.twin.waitUntil)
}

// AwaitsNumber reports whether home is slow to number a start. Its leader may be a newer machine with this name, which no start can reach.
func (r *Runner) AwaitsNumber() bool {
	s := r.start()
	return s != nil && s.Register() == nil && r.clock.Mono().Sub(r.started) > twinWait
}

// LeadsHome reports whether this node leads the edge's home. A successor could then take no number, so only asking would show it.
func (r *Runner) LeadsHome() bool {
	home, _ := homeIn(r.plan, r.self)
	leader, inTouch := r.Leader(home)
	return inTouch && leader == r.machine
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
	if unnumbered := s != nil && s.Register() == nil; !r.RunEnded() && (unnumbered || r.number() == 0 || r.CanHandOver()) && !r.mayBeLastHolder() {
		r.endForGood()
	}
}

// mayBeLastHolder reports whether this is a half that neither leads nor is led, and without whose log the edge might have to break.
func (r *Runner) mayBeLastHolder() bool {
	_, paired := r.plan.Partner(r.machine)
	return paired && r.edge == nil && (r.standby == nil || !r.standby.Dispensable()) && (r.starting == nil || r.starting.MayHold())
}

// Holds reports whether home counts on this machine's log now.
func (r *Runner) Holds() bool {
	if r.edge == nil {
		return r.standby != nil && r.standby.Paired()
	}
	home, _ := homeIn(r.plan, r.self)
	_, inTouch := r.Leader(home)
	return inTouch && r.edge.isRegistered()
}

// TwinHearers lists the nodes through which two machines with this node's name would learn of each other. The other half
// is always one, but may have been replaced too. The rest are for a node that may have a successor, or asks for them.
func (r *Runner) TwinHearers(all bool) (hearers []unit.NodeID) {
	if partner, has := r.plan.Partner(r.machine); has {
		hearers = append(hearers, partner)
	}
	if !all && !r.awaitsTwin() {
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

package chaos

import (
	"slices"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/unit"
)

// A medley is a few changes of plan, commands and faults, drawn blindly and played in turn on one edge
// while its reservations last. It aims at no rule, so it reaches the combinations that nobody has thought of.

var medleyChanges = []fault{
	{"capacity change", 3, 0, func(t *trial) bool { return t.applyEdit(t.resizeHotLink) }},
	{"max_ttl change", 3, 0, func(t *trial) bool { return t.applyEdit(t.changeTerms) }},
	{"limit change", 3, 0, func(t *trial) bool { return t.applyEdit(t.changeLimits) }},
	{"path change", 2, 0, func(t *trial) bool { return t.applyEdit(t.rerouteHotEdge) }},
	{"plan change", 2, 0, (*trial).changePlan},
}

var medleyCommands = []fault{
	{"fence ended", 6, 0, (*trial).endFence},
	{"refounding behind an edge's back", 4, 0, (*trial).refoundBehindItsBack},
	{"dead edge freed", 1, 0, (*trial).forfeit},
	{"disks vouched for", 1, 0, (*trial).vouchForDisks},
	{"disk declared put back", 1, 0, (*trial).declarePutBack},
	{"fibre cut", 1, 0, (*trial).cutFibre},
}

// play strikes with each fault in turn. One that cannot happen yet, as a fence cannot be ended before it is shown, gets a while.
func (t *trial) play(rest []fault) {
	if len(rest) == 0 {
		return
	}
	var try func(left int)
	try = func(left int) {
		if !t.inflict(rest[0]) && left > 0 {
			t.later(poll, func() { try(left - 1) })
			return
		}
		t.later(t.between(30*time.Millisecond, 1500*time.Millisecond), func() { t.play(rest[1:]) })
	}
	try(6)
}

func (t *trial) startMedleys() {
	changes, commands, troubles := weighted(medleyChanges), weighted(medleyCommands), weighted(faults)
	blows := weighted(medleyBlows)
	t.every(t.millis(2000, 4000), &t.calm, func() {
		var medley []fault
		for range 3 + t.rand.IntN(4) {
			medley = append(medley, pick(t.rand, pick(t.rand, changes, changes, commands, commands, blows, blows, troubles)...))
		}
		t.play(medley)
	})
}

// medleyBlows are brief, and leave the edge in doubt or unheard.
var medleyBlows = []fault{
	{"brief power loss", 4, 0, (*trial).losePower},
	{"wipe while cut off", 2, 0, (*trial).wipeUnshipped},
	{"failover and back", 1, 0, (*trial).failOverAndBack},
	{"failover that fails", 2, 0, (*trial).failOverInVain},
	{"two runs with different witnesses", 1, 0, (*trial).splitWitnesses},
	{"edge cut off", 2, 0, func(t *trial) bool {
		t.later(t.between(200*time.Millisecond, 8*time.Second), t.isolate(t.hot))
		return true
	}},
	{"steward cut off from an edge", 2, 0, (*trial).cutFromSteward},
}

func weighted(from []fault) (mix []fault) {
	for _, f := range from {
		mix = append(mix, slices.Repeat([]fault{f}, f.weight)...)
	}
	return mix
}

func (t *trial) losePower() bool {
	m := t.target()
	if !m.Up() || !t.mayReboot(m) {
		return false
	}
	t.end(m, true)
	t.startAfter(m, t.moment())
	return true
}

// cutFromSteward leaves the busiest edge with only some of its stewards, so that they act on its word at different times.
func (t *trial) cutFromSteward() bool {
	leader, _, led := t.Leader(t.anySteward())
	if !led || leader == t.hot {
		return false
	}
	t.saw(partitioned)
	t.later(t.between(200*time.Millisecond, 4*time.Second), t.Cut([]unit.NodeID{t.hot}, []unit.NodeID{leader}))
	return true
}

// failOverInVain gives a dark machine's edge to a new one, at which clients change what they had.
// Then the new machine dies, and the node goes back to the disk of the first.
func (t *trial) failOverInVain() bool {
	first := t.target()
	if !first.Up() || !t.mayReboot(first) || !t.mayReplace(first) {
		return false
	}
	t.end(first, true)
	im := t.imageOf(first)
	if !t.replace(first, nil) {
		t.startAfter(first, t.moment())
		return false
	}
	second, serves := t.Machines[first.ID], t.between(700*time.Millisecond, 2*time.Second)
	t.startAfter(second, t.moment())
	t.later(serves/2, func() {
		if t.chance(0.5) {
			t.endFenceOf(second.ID)
		}
		for _, r := range t.states[second].recent {
			change := request{Op: pick(t.rand, call.Modify, call.Modify, call.Release), ID: r.ID, Rate: t.drawRate(), Wait: serves / 4}
			t.later(serves/8, func() { t.AskOn(second, change, nil) })
		}
	})
	t.later(serves, func() {
		if !second.Replaced() && t.mayReboot(second) && t.replace(second, im) {
			second.PowerOff()
			t.startAfter(t.Machines[first.ID], t.moment())
		}
	})
	return true
}

// hotEdge finds the busiest edge in a topology, or any other if that has been removed.
func (t *trial) hotEdge(net *topology.Topology) *topology.Edge {
	name := t.Plan().Nodes[t.hot].Name
	return &net.Edges[max(0, slices.IndexFunc(net.Edges, func(e topology.Edge) bool { return e.ID == name }))]
}

func (t *trial) resizeHotLink(net *topology.Topology) {
	paths := t.hotEdge(net).Paths
	if len(paths) == 0 {
		return
	}
	l := &net.Links[pick(t.rand, pick(t.rand, paths...).Links...)]
	l.Capacity = pick(t.rand, t.drawCapacity(), max(l.Capacity/3, 10*unit.Mbps))
}

func (t *trial) rerouteHotEdge(net *topology.Topology) { t.setPath(net, t.hotEdge(net)) }

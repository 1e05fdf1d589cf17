package scenario

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

func faults(b *builder) {
	b.tree()
	b.addFaults()
}

// addFaults takes one fault at a time, except that a steward's leader and a holder of its quota pause
// together. Lost disks come last, because their fences outlast the run.
func (b *builder) addFaults() {
	leader := b.focusFounders()[0]
	// Victims of middling size: a fence on the busiest edge would hide every other figure.
	victims := slices.DeleteFunc(b.byShare(), func(e unit.NodeID) bool { return e == leader || e == b.focus.Edge })
	victims = victims[len(victims)/2-1:]
	killed, wiped, restored := b.edgeID(victims[0]), b.edgeID(victims[1]), b.edgeID(victims[2])
	cut, down := workload.RegionPrefix+regionName(0), workload.RegionPrefix+regionName(1)

	do := func(second float64, action workload.Action, target string) {
		b.fault(b.at(second/60), action, target, 0)
	}
	do(2, workload.Copy, restored)
	do(4, workload.Kill, killed)
	do(6, workload.Restart, killed)
	for _, e := range slices.Compact([]unit.NodeID{leader, b.focus.Edge}) {
		do(10, workload.Pause, b.topology().Node(e).ID)
		do(15, workload.Resume, b.topology().Node(e).ID)
	}
	do(19, workload.Cut, cut)
	do(24, workload.Heal, cut)
	do(28, workload.Kill, down)
	do(32, workload.Restart, down)
	do(37, workload.Kill, workload.All)
	do(38, workload.Restart, workload.All)
	do(46, workload.Kill, wiped)
	do(46.5, workload.Wipe, wiped)
	do(47, workload.Restart, wiped)
	do(52, workload.Kill, restored)
	do(52.5, workload.Restore, restored)
	do(53, workload.Restart, restored)
}

// outages has what a site and its operator do to machines: a planned move, a loss of power, and a
// machine that is destroyed. Only the last leaves a fence, which the operator ends soon after.
func outages(b *builder) {
	b.tree()
	victims := b.byShare()[b.Edges/2-1:]
	moved, unplugged, destroyed := b.edgeID(victims[0]), b.edgeID(victims[1]), b.edgeID(victims[2])
	do := func(second float64, action workload.Action, target string) {
		b.fault(b.at(second/60), action, target, 0)
	}
	do(4, workload.Stop, moved)
	do(8, workload.Wipe, moved)
	do(9, workload.Restart, moved)
	do(15, workload.PowerOff, unplugged)
	do(18, workload.Restart, unplugged)
	do(30, workload.PowerOff, destroyed)
	do(31, workload.Wipe, destroyed)
	do(33, workload.Restart, destroyed)
	do(39, workload.Unfence, destroyed)
	do(45, workload.Stop, workload.All)
	do(50, workload.Restart, workload.All)
}

// slow delays every founder, so that a change of leader is no way out.
func slow(b *builder) {
	step(b)
	for _, e := range b.focusFounders() {
		b.fault(b.at(0.2), workload.Slow, b.topology().Node(e).ID, 100*time.Millisecond)
		b.fault(b.at(0.8), workload.Heal, b.topology().Node(e).ID, 0)
	}
}

// focusFounders returns the nodes on which a new cluster starts the focus link's steward.
func (b *builder) focusFounders() []unit.NodeID {
	p := placement.Found(b.topology(), "")
	return p.Stewards[p.Links[b.focus.Link].Steward].Founders
}

func (b *builder) fault(at time.Duration, action workload.Action, target string, amount time.Duration) {
	edges, err := workload.Resolve(b.topology(), target)
	if err != nil {
		panic(err) // the builder named both the target and the topology's edges
	}
	b.events = append(b.events, workload.Event{At: at, Action: action, Target: target, Edges: edges, Amount: amount})
}

// byShare returns the edges, from the quietest to the busiest.
func (b *builder) byShare() []unit.NodeID {
	edges := slices.Concat(b.regions...)
	slices.SortStableFunc(edges, func(x, y unit.NodeID) int { return cmp.Compare(b.shares[x], b.shares[y]) })
	return edges
}

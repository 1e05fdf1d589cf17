package workload

import (
	"cmp"
	"errors"
	"slices"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// AddOutage kills every tenth edge at once and cuts one more off, at the last marked change of
// demand or else a third of the way through. Both end after two thirds of the time that is left.
// The hot edge is spared, so that its figures are a survivor's. The steward machine that
// leads the focus link is killed too, if the others make a majority.
func (w *Workload) AddOutage() error {
	const every = 10
	edges := len(w.Topology.Edges)
	if edges < 3 {
		return errors.New("an outage needs at least 3 edges")
	}
	from := w.Duration / 3
	for _, ev := range w.Events {
		if ev.Action != Shift {
			return errors.New("an outage cannot be added to a workload that has faults of its own")
		}
		from = ev.At
	}
	until := from + (w.Duration-from)*2/3
	hot := 0
	if w.Focus != nil {
		hot = int(w.Focus.Edge)
	}
	add := func(fault Action, e int) {
		target, ids := w.Topology.Node(unit.NodeID(e)).ID, []unit.NodeID{unit.NodeID(e)}
		w.Events = append(w.Events, Event{At: from, Action: fault, Target: target, Edges: ids}, Event{At: until, Action: repairs[fault], Target: target, Edges: ids})
	}
	stride := min(every, edges)
	add(Cut, (hot+2)%stride)
	for e := (hot + 1) % stride; e < edges; e += stride {
		add(Kill, e)
	}
	if len(w.Topology.Stewards) >= 3 {
		add(Kill, int(w.focusLeader()))
	}
	slices.SortStableFunc(w.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	return nil
}

// focusLeader is the node that leads the focus link's steward in a new cluster, or without a focus the Arbiter.
func (w *Workload) focusLeader() unit.NodeID {
	p, steward := placement.Found(w.Topology, ""), plan.Arbiter
	if w.Focus != nil {
		steward = p.Links[w.Focus.Link].Steward
	}
	return p.Stewards[steward].Likely()[0]
}

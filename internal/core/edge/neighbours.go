package edge

import (
	"headroom/internal/core/edge/record"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// This file is what the other parts of a node tell its edge, and ask of it.

// Judged reports whether the disk has all that the edge makes of its disk.Origin.
func (r *Runner) Judged() bool {
	return r.starting != nil && r.starting.AwaitsBinding() || r.standby != nil && r.standby.Wrote() && r.half.putBack == nil ||
		r.edge != nil && r.edge.log.Synced() >= r.edge.startRecord
}

// Bound takes the news that later starts will find nothing against the disk.
func (r *Runner) Bound() { r.disk.Bind() }

// BindingSaved says that not even a power loss can undo Bound.
func (r *Runner) BindingSaved() {
	if r.starting != nil {
		r.starting.Bound()
	}
}

// HearOfPlan says which is the newest plan that a peer is believed to have.
func (r *Runner) HearOfPlan(theirs plan.Rank) { r.heardPlan = theirs }

// SetStewardMemory leaves so many bytes to the stewards on this node.
func (r *Runner) SetStewardMemory(bytes int) {
	r.memory.Stewards = bytes
	if r.edge != nil {
		r.edge.records.Fit(r.memory)
	}
}

// SetUnwitnessed says whether the edge is still a cluster of one to some steward, whatever nodes the plan names.
func (r *Runner) SetUnwitnessed(unwitnessed bool) { r.unwitnessed = unwitnessed }

// News is what the node's stewards must know of its edge.
type News struct {
	InDoubt   bool      // A reservation that the edge knows nothing of may still be live. That is so of any start until its verdict.
	BrokeAt   unit.Time // The last break was then. It is zero if that is not known.
	Witnessed record.Witnesses
	WentBack  string // A witness has heard past the disk, for this reason, since the last News.
}

// News is valid until the edge is next called.
func (r *Runner) News() News {
	news := News{InDoubt: r.edge == nil && !r.follows() || r.judging != nil || r.state.Breaks.InDoubt, Witnessed: r.state.Witnessed, WentBack: r.wentBack}
	if r.wentBack = ""; r.edge != nil {
		news.BrokeAt = r.state.Breaks.Gaps.Last().To
	}
	return news
}

// Witnessed returns the last promise that a steward is known to have made this edge, or the zero Witness.
func (r *Runner) Witnessed(g wire.Group) wire.Witness { return r.state.Witnessed.Of(g) }

// SpaceWanted is how many bytes of the disk the log needs to have ready, beyond those that it has written.
func (r *Runner) SpaceWanted() int {
	switch {
	case r.edge != nil:
		return r.edge.frames.SpaceWanted()
	case r.standby != nil:
		return r.standby.Log().SpaceWanted()
	}
	return 0
}

// AnswersWait reports whether any answer waits for the disk.
func (r *Runner) AnswersWait() bool { return r.edge != nil && r.edge.log.Waiting() > 0 }

// Stalled reports whether the disk has stopped saving a run's log, or the plan.
func (r *Runner) Stalled() bool { return r.planStalled() || r.edge != nil && r.edge.frames.Stalled() }

// NextLeaders lists the nodes that are next in line to lead this edge's stewards.
func (r *Runner) NextLeaders() []unit.NodeID {
	if r.edge != nil {
		return r.edge.quota.NextLeaders()
	}
	if home, ok := r.plan.Home(r.self); ok {
		return r.plan.Stewards[home].Likely()[:1]
	}
	return nil
}

// Leader returns a steward's leader, if this edge is in touch with it.
func (r *Runner) Leader(g wire.Group) (unit.NodeID, bool) {
	if r.edge == nil {
		return 0, false
	}
	return r.edge.quota.Leader(g)
}

// Members lists the nodes that may be members of a steward, in order. It is empty unless this edge deals with that steward.
func (r *Runner) Members(g wire.Group) []unit.NodeID {
	switch {
	case r.start() != nil:
		return r.start().Members(g)
	case r.edge != nil:
		return r.edge.quota.Members(g)
	}
	return nil
}

// PutOff takes the news of a statement that the edge may not heed yet.
func (r *Runner) PutOff(m *wire.Statement) {
	if r.edge != nil {
		r.edge.quota.PutOff(m)
	}
}

// Uses returns a page of what the edge's routes carry, from a cursor that is zero at first.
func (r *Runner) Uses(cursor int) view.Uses {
	if r.edge == nil {
		return view.Uses{}
	}
	page := r.edge.desk.Router.Uses(cursor)
	page.WithinLimits = !r.edge.desk.MayExceedLimits()
	return page
}

// Retry takes the news that a node has started. If it is a backup, it may have missed a question.
func (r *Runner) Retry(node unit.NodeID) {
	if r.edge != nil {
		r.edge.frames.Shipper.Retry(node)
	}
}

// WatchSaves returns a function that reports whether every change so far is synced, or has been given up with its run.
func (r *Runner) WatchSaves() func() bool {
	written, e := r.env.written, r.edge
	if e == nil {
		return func() bool { return r.env.saved >= written }
	}
	latest := e.log.Latest()
	return func() bool { return e.log.Synced() >= latest || r.edge != e }
}

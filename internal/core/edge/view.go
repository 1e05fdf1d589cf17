package edge

import (
	"cmp"
	"fmt"

	"headroom/internal/core/call"
	"headroom/internal/core/edge/admit"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/plan"
	"headroom/internal/core/view"
)

// undecided answers a request that no run can decide. A Reserve is rejected, so that its caller need not wait for the start.
func (r *Runner) undecided(request *call.Request) *call.Answer {
	if _, paired := r.plan.Partner(r.machine); paired || r.machine != r.self { // The other machine may know the id.
		return &call.Answer{Outcome: call.NotLeader, Cause: "this machine does not lead its edge now: it is waiting for " + cmp.Or(r.progress().Waiting, "the other machine to take over")}
	}
	switch r.ended {
	case view.Closed:
		return &call.Answer{Outcome: call.Unavailable, Cause: "the edge is shutting down"}
	case view.Superseded:
		return &superseded
	}
	if request.Op == call.Reserve {
		return admit.RejectUnread(r.plan, r.self, request)
	}
	return &call.Answer{Outcome: call.Unavailable, Cause: "the edge cannot know yet: it is waiting for " + r.progress().Waiting}
}

// progress is the part of the view that says how far the process has got, and what keeps it from being ready.
func (r *Runner) progress() view.Edge {
	var v view.Edge
	switch {
	case r.edge != nil:
		r.edge.describeRun(&v)
	case r.starting != nil:
		r.starting.Describe(&v)
	case r.standby != nil:
		v.Stage, v.Obstacle, v.Waiting = view.StandingBy, view.Follows, "the edge's other machine to stop leading"
		v.Saved = r.standby.End()
	default:
		v.Stage, v.Obstacle, v.Waiting = view.Judging, view.AwaitsDisk, "its disk to give its log"
	}
	v.Hinder(r.ended, r.Stalled(), r.clock.Disputed(), r.clock.Trusted())
	return v
}

// View describes the edge.
func (r *Runner) View() view.Edge {
	v, p := r.progress(), r.plan
	v.Pair, v.Awaited = r.describePair(), append(v.Awaited, r.awaitedPartner()...)
	v.Node, v.Clock, v.DiskStalled, v.PlanUnsure = r.machine, r.clock.View(), r.Stalled(), !r.clock.Trusted() || r.heardPlan.After(p.Rank())
	if r.edge != nil {
		p = r.edge.plan
		r.edge.describeHoldings(&v)
	}
	v.SetPlan(p, r.heardPlan)
	v.Conclude(start.Distrust(p, r.self))
	return v
}

func (e *Edge) describeRun(v *view.Edge) {
	head := e.state.Lineage.Head()
	v.Run, v.Verdict, v.Start, v.From, v.Written, v.Saved = head.Number, e.verdict.Kind, e.verdict.Why, e.from, head, e.frames.End()
	v.InDoubt, v.Resequenced = e.state.Breaks.InDoubt, e.resequenced
	switch steward := e.quota.Awaited(); {
	case e.frames.IsClosing():
		v.Stage, v.Obstacle, v.Waiting = view.Closed, view.Ended, "the other machine to take over"
	case !e.isRegistered() && steward == "":
		v.Stage, v.Obstacle, v.Waiting = view.Judged, view.AwaitsDisk, "its disk to save"
	case !e.isRegistered():
		v.Stage, v.Obstacle, v.Waiting = view.Judged, view.AwaitsHome, fmt.Sprintf("steward %s, its home, to check it in", steward)
	case e.pair.Overdue():
		v.Stage, v.Obstacle, v.Waiting = view.Judged, view.AwaitsPartner, "its other machine, or its home's leave to go on without that"
	case steward != "":
		v.Stage, v.Obstacle, v.Waiting = view.CheckingIn, view.AwaitsSteward, fmt.Sprintf("steward %s to check it in", steward)
	case v.InDoubt:
		v.Stage = view.InDoubt
	default:
		v.Stage = view.Serving
	}
	if e.mayAnswerAlone() && !e.isRegistered() || e.state.Lineage.Alone() > 0 {
		e.describeAlone(v)
	}
}

func (e *Edge) describeHoldings(v *view.Edge) {
	e.desk.Count(v)
	v.Backups, v.Unwitnessed = e.frames.Shipper.View(e.clock.Mono()), e.unwitnessed && v.InDoubt
	v.DiskCrowded = !v.DiskStalled && e.frames.FillsDisk()
	v.DiskStalled = v.DiskStalled || v.DiskCrowded
	v.CopySizeNeeded, v.OutgrowsCopies = e.frames.CopySizeNeeded(), e.frames.OutgrowsCopies()
	v.MemoryFull, v.DatesWantedUntil = e.desk.MemoryFull(), e.desk.DatesWantedUntil()
	e.quota.Describe(v)
	v.EventCursor = e.desk.Archive.Resume(call.EventCursor{}).String()
	if v.InDoubt {
		v.DoubtUntil, v.RestoredTo = e.unfencedUntil(), e.quota.RestoredTo()
		if v.FencesUnheard {
			v.DoubtUntil = e.quota.OutlastsLedgers(e.state.Breaks.Gaps.Last().To)
		}
		for _, f := range v.Fences {
			v.DoubtUntil, v.RestoredTo = max(v.DoubtUntil, f.Until), v.Fences[0].RestoredTo
		}
	}
	v.PlanUnsure = !e.planConfirmed && !e.planCurrent()
}

// Condition is what the edge says of itself to its stewards.
func (e *Edge) Condition() *view.Condition {
	c := &view.Condition{
		Release: view.Release, Features: e.features, Plan: e.plan.Rank(), Rejects: e.desk.Rejects,
		DiskStalled: e.frames.Stalled() || e.frames.FillsDisk(), ClockSuspect: e.clock.Disputed(), DiskTrusted: start.Distrust(e.plan, e.self) == "", InDoubt: e.state.Breaks.InDoubt,
	}
	c.OutgrowsCopies = e.frames.OutgrowsCopies()
	c.MemoryFull = e.desk.MemoryFull()
	if e.plan.Allows(plan.GrowthFeatures) {
		c.Stranded, c.StrandedRate = e.desk.Router.Stranded, e.desk.Router.StrandedRate()
		c.Overdue = e.desk.Overdue()
	}
	c.Unpaired, c.OnStandby = e.plan.WantsPair(e.self) && !e.pair.Paired(), e.machine != e.self
	c.BackupsUnsaving, c.BackupsBehind = e.frames.Shipper.Lagging(e.clock.Mono())
	return c
}

package edge

import (
	"fmt"
	"slices"

	"headroom/internal/core/call"
	"headroom/internal/core/edge/start"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// unavailable answers a request that no run can decide.
func (r *Runner) unavailable() *call.Answer {
	switch r.ended {
	case view.Closed:
		return &call.Answer{Outcome: call.Unavailable, Cause: "the edge is shutting down"}
	case view.Superseded:
		return &superseded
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
	case r.idle():
		v.Stage = view.Serving
	default:
		v.Stage, v.Obstacle, v.Waiting = view.Judging, view.AwaitsDisk, "its disk to give its log"
	}
	switch {
	case r.RunEnded():
		v.Stage, v.Obstacle, v.Waiting = r.ended, view.Ended, "its process to end"
	case r.Stalled():
		v.Obstacle, v.Waiting = view.AwaitsDisk, "its disk to save"
	case r.clock.Disputed():
		v.Obstacle, v.Waiting = view.AwaitsClock, "its clock to agree with its peers'"
	case !r.clock.Trusted():
		v.Obstacle, v.Waiting = view.AwaitsClock, "a peer to confirm its clock"
	}
	return v
}

// View describes the edge.
func (r *Runner) View() view.Edge {
	v, p := r.progress(), r.plan
	v.Node, v.Clock, v.DiskStalled, v.PlanUnsure = r.self, r.clock.View(), r.Stalled(), !r.clock.Trusted() || r.heardPlan.After(p.Rank())
	if r.edge != nil {
		p = r.edge.plan
		r.edge.describeHoldings(&v)
	}
	v.Plan, v.PlanBehind, v.PlanUnheard = p.Version, r.heardPlan.After(p.Rank()), r.heardPlan == plan.Rank{} && len(p.Nodes[r.self].Peers) > 0
	v.DiskTrustWhy = start.Distrust(p, r.self)
	v.DiskTrusted, v.Ready = v.DiskTrustWhy == "", v.Obstacle == view.NoObstacle
	return v
}

func (e *Edge) describeRun(v *view.Edge) {
	head := e.quota.head()
	v.Run, v.Verdict, v.Start, v.From, v.Written, v.Saved = head.Number, e.verdict.Kind, e.verdict.Why, e.from, head, e.synced
	v.InDoubt = e.state.Breaks.InDoubt
	switch a := e.quota.unchecked(); {
	case !e.quota.registered && e.quota.home == nil:
		v.Stage, v.Obstacle, v.Waiting = view.Judged, view.AwaitsDisk, "its disk to save"
	case !e.quota.registered:
		v.Stage, v.Obstacle, v.Waiting = view.Judged, view.AwaitsHome, fmt.Sprintf("steward %s, its home, to check it in", e.quota.name(e.quota.home))
	case a != nil:
		v.Stage, v.Obstacle, v.Waiting = view.CheckingIn, view.AwaitsSteward, fmt.Sprintf("steward %s to check it in", e.quota.name(a))
	case v.InDoubt:
		v.Stage = view.InDoubt
	default:
		v.Stage = view.Serving
	}
}

func (q *quota) name(a *account) string { return q.plan.Stewards[a.Group.Steward].Name }

func (e *Edge) describeHoldings(v *view.Edge) {
	v.Live, v.Admits, v.Rejects, v.Admitted = e.book.Live(), e.admits, e.rejects, e.admitted
	v.Backups, v.Unwitnessed = e.shipper.View(e.clock.Mono()), e.unwitnessed && v.InDoubt
	v.DiskCrowded = !v.DiskStalled && e.fillsDisk()
	v.DiskStalled = v.DiskStalled || v.DiskCrowded
	e.quota.describe(v)
	if v.InDoubt {
		v.DoubtUntil, v.RestoredTo = e.unfencedUntil(), e.quota.restoredTo()
		if v.FencesUnheard {
			v.DoubtUntil = e.quota.outlastsLedgers(e.state.Breaks.Gaps.Last().To)
		}
		for _, f := range v.Fences {
			v.DoubtUntil, v.RestoredTo = max(v.DoubtUntil, f.Until), v.Fences[0].RestoredTo
		}
	}
	for r := range e.routes.all {
		if slices.ContainsFunc(r.shares, func(s *share) bool { return !s.checkedIn() || s.overdrawn() }) {
			v.Unconfirmed += r.live
		}
	}
	e.describeAdmission(v)
}

func (q *quota) describe(v *view.Edge) {
	v.Moved, v.Refills, v.Fences, v.FencesUnheard = q.moved, q.refills, q.describeFences(), q.fencesUnheard()
	v.Paths = len(q.plan.Nodes[q.self].Paths)
	v.Overdrawn, v.FencedPaths = q.blocked()
	for _, a := range q.accounts {
		if v.Obstacle == view.NoObstacle && !a.stocked {
			v.Obstacle, v.Waiting = view.AwaitsSteward, "its first quota from steward "+q.name(a)
		}
		v.EndingFences = v.EndingFences || q.ending(a) != nil
		shown := view.Account{
			Steward: a.Group.Steward, Leader: a.Leader, CheckedIn: a.checkedIn, CutOff: a.end.Silent(q.clock.Mono()),
			Epoch: a.epoch, Horizon: a.horizon, Fenced: len(a.fences.list) > 0, Links: make([]view.Share, len(a.shares)),
		}
		for i, s := range a.shares {
			shown.Links[i] = view.Share{Link: s.link, Quota: s.quota(), Used: s.used, Fenced: s.fenced(), Full: s.full()}
			if s.of == s && !s.leaving {
				v.Links++
			}
		}
		v.Accounts = append(v.Accounts, shown)
	}
}

// blocked counts the links that a break has left overdrawn, and the paths on which it lets nothing be admitted.
func (q *quota) blocked() (links, paths int) {
	barred := map[unit.LinkID]bool{}
	for _, a := range q.accounts {
		if !a.checkedIn || q.settled(a) && len(a.fences.list) == 0 {
			continue
		}
		for _, s := range a.shares {
			switch {
			case s.of != s:
			case s.overdrawn():
				links, barred[s.link] = links+1, true
			case s.full() && s.slack() == 0 && (s.fenced() > 0 || a.fences.has(wire.BeforeRefounding)):
				barred[s.link] = true
			}
		}
	}
	if len(barred) == 0 {
		return 0, 0
	}
	for _, p := range q.plan.Nodes[q.self].Paths {
		if slices.ContainsFunc(p.Current(func(l unit.LinkID) bool { return q.share(l).down }), func(l unit.LinkID) bool { return barred[l] }) {
			paths++
		}
	}
	return links, paths
}

// condition is what the edge says of itself to an account's steward.
func (e *Edge) condition(a *account) *view.Condition {
	c := &view.Condition{
		Release: view.Release, Features: e.features, Plan: e.plan.Rank(), Rejects: e.rejects, Refused: e.quota.refusals(a), Paths: len(e.plan.Nodes[e.self].Paths),
		DiskStalled: e.stalled() || e.fillsDisk(), ClockSuspect: !e.clock.Trusted(), DiskTrusted: start.Distrust(e.plan, e.self) == "", InDoubt: e.state.Breaks.InDoubt,
	}
	c.BackupsUnsaving, c.BackupsBehind = e.shipper.Lagging(e.clock.Mono())
	c.Overdrawn, c.FencedPaths = e.quota.blocked()
	return c
}

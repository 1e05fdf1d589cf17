package quota

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

func (q *Accounts) name(a *account) string { return q.plan.Stewards[a.Group.Steward].Name }

// Describe adds the accounts to a view.
func (q *Accounts) Describe(v *view.Edge) {
	v.SpendsUntil = q.spendsUntil()
	v.AdmitsInPart = (q.admitsInPart() || v.SpendsUntil != 0 && (q.registered || v.Stage == view.Alone)) && v.Obstacle != view.Ended
	v.Moved, v.Refills, v.Fences, v.FencesUnheard = q.moved, q.refills, q.describeFences(), q.FencesUnheard()
	v.Paths = len(q.plan.Nodes[q.self].Paths)
	overdrawn, fenced := q.blocked()
	now := q.clock.Now()
	v.Overdrawn, v.FencedPaths = overdrawn, q.countPaths(fenced)
	v.DownPaths = q.countPaths(func(l unit.LinkID) bool { return q.Share(l).Down })
	v.BarredPaths = q.countPaths(func(l unit.LinkID) bool {
		return fenced(l) || q.Share(l).Bars(q.clock.Mono(), now, func() bool { return true }) != nil
	})
	for _, a := range q.accounts {
		if v.Obstacle == view.NoObstacle && !a.stocked {
			v.Obstacle, v.Waiting = view.AwaitsSteward, "its first quota from steward "+q.name(a)
		}
		v.EndingFences = v.EndingFences || q.ending(a) != nil
		shown := view.Account{
			Steward: a.Group.Steward, Leader: a.Leader, CheckedIn: a.checkedIn, Leased: !a.checkedIn && a.spendable(), CutOff: a.end.Silent(q.clock.Mono()),
			Epoch: a.epoch, Horizon: a.horizon, Soon: a.soon.at, Fenced: len(a.fences.list) > 0,
		}
		for _, s := range a.shares {
			line := view.Share{Link: s.Link, Quota: s.quota(), Used: s.used, Excused: s.excused, Fenced: s.fenced(), Full: s.Full(), Down: s.Down, LongSlack: q.longSlack(s)}
			if s.Of != s {
				shown.Limits = append(shown.Limits, line)
				continue
			}
			shown.Links = append(shown.Links, line)
			if !s.Leaving {
				v.Links++
			}
		}
		v.Accounts = append(v.Accounts, shown)
	}
}

// blocked counts the links that a break has left overdrawn for any class, and tells those on which it lets nothing be admitted.
func (q *Accounts) blocked() (links int, fenced func(unit.LinkID) bool) {
	overdrawn, barred := map[unit.LinkID]bool{}, map[unit.LinkID]bool{}
	for _, a := range q.accounts {
		if !a.checkedIn || q.settled(a) && len(a.fences.list) == 0 {
			continue
		}
		for _, s := range a.shares {
			if s.Lacking() {
				overdrawn[s.Of.Link] = true
			}
			fencedFull := s.Full() && s.Slack() == 0 && (s.fenced() > 0 || a.fences.has(wire.BeforeRefounding))
			if bindsAll := s.Rank == 0; bindsAll && (s.Lacking() || fencedFull) {
				barred[s.Of.Link] = true
			}
		}
	}
	return len(overdrawn), func(l unit.LinkID) bool { return barred[l] }
}

// countPaths counts those that now cross such a link.
func (q *Accounts) countPaths(such func(unit.LinkID) bool) (paths int) {
	for _, p := range q.plan.Nodes[q.self].Paths {
		if slices.ContainsFunc(p.Current(func(l unit.LinkID) bool { return q.Share(l).Down }), such) {
			paths++
		}
	}
	return paths
}

// Awaited names the first steward that has yet to check the run in, or nothing.
func (q *Accounts) Awaited() string {
	a := q.unchecked()
	if !q.registered {
		a = q.home
	}
	if a == nil {
		return ""
	}
	return q.name(a)
}

// conditionFor is what the edge says of itself to an account's steward.
func (q *Accounts) conditionFor(a *account) *view.Condition {
	c := q.edge.Condition()
	c.Refused, c.Paths = q.refusals(a), len(q.plan.Nodes[q.self].Paths)
	overdrawn, fenced := q.blocked()
	c.Overdrawn, c.FencedPaths = overdrawn, q.countPaths(fenced)
	return c
}

// ReportCondition has every steward told of the edge's condition now, and not only at its next renewal.
func (q *Accounts) ReportCondition() {
	for _, a := range q.accounts {
		a.renewAt, a.wake = 0, 0
	}
}

// admitsInPart reports whether the edge admits on some links, and waits only for stewards that are away.
func (q *Accounts) admitsInPart() bool {
	const patience = 10 // So many greetings take about four seconds, which is more than an election does.
	return q.registered && !slices.ContainsFunc(q.accounts, func(a *account) bool {
		return a.checkedIn && !a.stocked || !a.checkedIn && a.Greetings < patience
	})
}

package quota

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"time"

	"headroom/internal/core/disk"
	"headroom/internal/core/edge/record"
	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
)

// fenceList is what one steward holds for this edge's earlier incarnations, as far as the edge has heard.
type fenceList struct {
	heard bool
	list  []wire.Fence
	sums  map[unit.LinkID]unit.Kbps // It is nil until known has been asked about this list.

	leases map[unit.IncarnationID]unit.Mono // See hearFenceLeases.
}

// hear takes a statement's list. Within an epoch fences only end, so
// a late statement brings none back.
func (l *fenceList) hear(told []wire.Fence) (changed bool) {
	if !l.heard {
		l.heard, l.list, l.sums = true, slices.Clone(told), nil
		return true
	}
	left := l.list[:0]
	for _, f := range l.list {
		i := slices.IndexFunc(told, func(t wire.Fence) bool { return t.Name == f.Name && t.Until == f.Until })
		switch {
		case i < 0:
			changed = true
		case told[i].Lines != nil:
			left, changed = append(left, told[i]), true
		default:
			left = append(left, f)
		}
	}
	if l.list = left; changed {
		l.sums = nil
	}
	return changed
}

// known sums the amounts on each link, and leaves out those that are unknown.
func (l *fenceList) known() map[unit.LinkID]unit.Kbps {
	if l.sums != nil || len(l.list) == 0 {
		return l.sums
	}
	l.sums = map[unit.LinkID]unit.Kbps{}
	for _, f := range l.list {
		for _, line := range f.Lines {
			if line.Kbps != wire.Unknown {
				l.sums[line.Link] += line.Kbps
			}
		}
	}
	return l.sums
}

// fenced is what this edge's fences are known to hold of a share that has an account.
func (s *Share) fenced() unit.Kbps { return s.account.fences.known()[s.Link] }

func (q *Accounts) hearFences(a *account, told []wire.Fence) {
	if changed := a.fences.hear(told); changed {
		q.displaced.fencesStale = true
	}
	q.hearFenceLeases(a, told)
	if b := &q.state.Breaks; !b.InDoubt && q.fencedForABreak(a) { // The plan by which the doubt ended lacked this steward.
		b.InDoubt = true
		q.save()
	}
	if d := q.state.With(a.Group.Steward); d.Ending.Fences != nil && !slices.ContainsFunc(q.ending(a), a.fences.has) {
		d.Ending = record.FenceOrder{}
		q.save()
	}
}

// fencedForABreak reports whether a steward holds a fence for what this edge may have lost. A refounding's may stand only
// because no backup vouched for the run, which has then lost nothing of its own.
func (q *Accounts) fencedForABreak(a *account) bool {
	whole := q.settled(a) && q.state.Breaks.PutBackAt == 0
	return slices.ContainsFunc(a.fences.list, func(f wire.Fence) bool { return f.Name != wire.BeforeRefounding || !whole })
}

func (l *fenceList) has(name unit.IncarnationID) bool {
	return slices.ContainsFunc(l.list, func(f wire.Fence) bool { return f.Name == name })
}

// unfenced reports whether the steward has said that it holds no fence for the edge.
func (a *account) unfenced() bool { return a.checkedIn && a.fences.heard && len(a.fences.list) == 0 }

// settled reports whether all that is in use of an account's links is in the book, and has been covered by quota.
func (q *Accounts) settled(a *account) bool {
	incarnation := q.head().Incarnation
	return incarnation.Began() == 0 || q.state.With(a.Group.Steward).Settled == incarnation
}

func (q *Accounts) trySettle(a *account) {
	knowsEveryLink := !q.state.Plan.After(q.plan.Rank())
	if !q.settled(a) && knowsEveryLink && a.unfenced() && !slices.ContainsFunc(a.shares, (*Share).Overdrawn) {
		q.state.With(a.Group.Steward).Settled = q.head().Incarnation
		q.excuseAll(a)
		q.save()
	}
}

// OutlastsLedgers is when all has expired that was lost in a gap which ends at some time, even if no ledger remembers its quota.
func (q *Accounts) OutlastsLedgers(gapEnd unit.Time) unit.Time {
	if gapEnd <= q.state.Breaks.Attested {
		return 0
	}
	return gapEnd.Add(max(q.plan.MaxTTL, q.plan.EarlierReach(q.clock.Earliest())))
}

// ending lists the fences that an account's steward has been told to end, and is not known to have.
func (q *Accounts) ending(a *account) []unit.IncarnationID {
	if order := q.state.With(a.Group.Steward).Ending; order.Generation == a.Group.Generation {
		return order.Fences
	}
	return nil
}

// fenceOrder is what a report must ask of the account's steward, or nil.
func (q *Accounts) fenceOrder(a *account) *wire.FenceEnd {
	names := q.ending(a)
	if names == nil {
		return nil
	}
	a.gate = q.log.Latest()
	return &wire.FenceEnd{Fences: names, Keep: *a.keep((*Share).overdraft)}
}

func (a *account) keep(amount func(*Share) unit.Kbps) *wire.Keep {
	keep := &wire.Keep{}
	for _, s := range a.shares {
		keep.Amounts = append(keep.Amounts, wire.Amount{Link: s.Link, Kbps: amount(s)})
	}
	return keep
}

// EndFences logs an operator's order, which the reports then repeat until it has been carried out.
func (q *Accounts) EndFences(names []unit.IncarnationID, old disk.Fate) error {
	fences := q.describeFences()
	if len(names) == 0 {
		for _, f := range fences {
			if !f.Earlier {
				names = append(names, f.Name)
			}
		}
	}
	if len(names) == 0 && len(fences) > 0 {
		return errors.New("none of the edge's fences was named, and each is older than its last break; look at it again")
	}
	var leased time.Duration
	for _, f := range fences {
		if slices.Contains(names, f.Name) {
			leased = max(leased, f.Leased)
		}
	}
	if err := old.Allows(leased); err != nil {
		return err
	}
	q.CountWhole()
	all := true
	for _, a := range q.accounts {
		order := record.FenceOrder{Generation: a.Group.Generation}
		for _, f := range a.fences.list {
			if slices.Contains(names, f.Name) || slices.Contains(q.ending(a), f.Name) {
				order.Fences = append(order.Fences, f.Name)
			}
		}
		all = all && len(order.Fences) == len(a.fences.list)
		q.state.With(a.Group.Steward).Ending, a.renewAt, a.wake = order, 0, 0
	}
	if all {
		q.state.Breaks.Attested = q.state.Breaks.Gaps.Last().To
	}
	q.save()
	return nil
}

func (q *Accounts) FencesUnheard() bool {
	return slices.ContainsFunc(q.accounts, func(a *account) bool { return !a.fences.heard })
}

// describeFences lists the fences of all stewards by name, oldest first.
func (q *Accounts) describeFences() (shown []view.Fence) {
	for _, a := range q.accounts {
		for _, f := range a.fences.list {
			i := slices.IndexFunc(shown, func(v view.Fence) bool { return v.Name == f.Name })
			if i < 0 {
				i, shown = len(shown), append(shown, view.Fence{Name: f.Name})
			}
			shown[i].Leased = max(shown[i].Leased, a.fences.leases[f.Name].Sub(q.clock.Mono()))
			shown[i].Soon = max(shown[i].Soon, f.Soon)
			shown[i].Until, shown[i].LastHeard = max(shown[i].Until, f.Until), max(shown[i].LastHeard, f.Renewed)
		}
	}
	if len(shown) == 0 {
		return nil
	}
	previous := q.previousBreak(shown)
	for i := range shown {
		f := &shown[i]
		// A refounding's fence stands for every incarnation, so also for the one before that break.
		f.Earlier = f.Name.Began() < previous
		f.RestoredTo = q.state.Breaks.Gaps.Reach(f.Name)
		if f.Name == wire.BeforeRefounding {
			f.RestoredTo = q.RestoredTo()
		}
	}
	slices.SortFunc(shown, func(a, b view.Fence) int {
		return cmp.Or(cmp.Compare(a.LastHeard, b.LastHeard), cmp.Compare(a.Name, b.Name))
	})
	return shown
}

// openGaps lists the gaps whose tails may still be in use.
func (q *Accounts) openGaps() lineage.Gaps {
	b := &q.state.Breaks
	since := max(b.Attested, q.clock.Earliest().Add(-max(q.plan.Reach, q.plan.MaxTTL+q.plan.Lease)))
	return b.Gaps[sort.Search(len(b.Gaps), func(i int) bool { return b.Gaps[i].To > since }):]
}

// RestoredTo is the time up to which the log has all that may still be in use.
func (q *Accounts) RestoredTo() unit.Time {
	if open := q.openGaps(); len(open) > 0 {
		return open[0].From
	}
	return q.state.Breaks.Gaps.Last().From
}

// previousBreak returns the time of the break before the last, unless it is too old to matter or an operator has ended its fences.
// The log may lack that break, and a fence still tell of it.
func (q *Accounts) previousBreak(fences []view.Fence) (at unit.Time) {
	if open := q.openGaps(); len(open) > 1 {
		at = open[len(open)-2].To
	}
	for _, f := range fences {
		if f.Name.Began() > q.state.Breaks.Attested {
			at = max(at, f.Name.Began())
		}
	}
	return at
}

// UnfencedEverywhere reports whether every steward has said that it holds no fence for the edge.
func (q *Accounts) UnfencedEverywhere() bool {
	return !slices.ContainsFunc(q.accounts, func(a *account) bool { return !a.unfenced() })
}

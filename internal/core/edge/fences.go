package edge

import (
	"cmp"
	"slices"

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
}

// hear takes a statement's list, and reports whether it had news. Within an epoch fences only end, so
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

// until is when the last fence ends, or zero.
func (l *fenceList) until() (last unit.Time) {
	for _, f := range l.list {
		last = max(last, f.Until)
	}
	return last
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
func (s *share) fenced() unit.Kbps { return s.account.fences.known()[s.link] }

// covered lists the fences that an order ends.
func (l *fenceList) covered(order *fenceEnd) []wire.Fence {
	return slices.DeleteFunc(slices.Clone(l.list), func(f wire.Fence) bool { return !order.ends(f.Name) })
}

func (q *quota) hearFences(a *account, told []wire.Fence) {
	if !a.fences.hear(told) {
		return
	}
	q.recovery.DoubtUntil(a.fences.until())
	q.fencing.setCover(a)
}

func (q *quota) fencesUnheard() bool {
	return slices.ContainsFunc(q.accounts, func(a *account) bool { return !a.fences.heard })
}

// describeFences lists the fences of all stewards by name, oldest first.
func (q *quota) describeFences() (shown []view.Fence) {
	for _, a := range q.accounts {
		for _, f := range a.fences.list {
			i := slices.IndexFunc(shown, func(v view.Fence) bool { return v.Name == f.Name })
			if i < 0 {
				i, shown = len(shown), append(shown, view.Fence{Name: f.Name})
			}
			shown[i].Until, shown[i].LastHeard = max(shown[i].Until, f.Until), max(shown[i].LastHeard, f.Renewed)
		}
	}
	if len(shown) == 0 {
		return nil
	}
	last, record := q.lastDoubt(shown), q.recovery.Record()
	for i := range shown {
		f := &shown[i]
		// A refounding's fence stands for every incarnation, so also for the one before that doubt.
		f.Earlier = last != 0 && (f.Name == wire.BeforeRefounding || lineage.Precedes(f.Name, last))
		f.RestoredTo = record.Reaches(f.Name)
		if f.Name == wire.BeforeRefounding {
			f.RestoredTo = record.ReachesForAll()
		}
	}
	slices.SortFunc(shown, func(a, b view.Fence) int {
		return cmp.Or(cmp.Compare(a.LastHeard, b.LastHeard), cmp.Compare(a.Name, b.Name))
	})
	return shown
}

// lastDoubt returns the latest incarnation before this one that itself began in doubt, or zero
// if none is fenced or recent enough for what it had lost to be live. A doubt that an operator has ended does not count.
func (q *quota) lastDoubt(fences []view.Fence) (last unit.IncarnationID) {
	self := q.recovery.Head().Incarnation
	recently := q.clock.Earliest().Add(-max(q.plan.Reach, q.plan.MaxTTL+q.plan.Lease))
	for _, run := range q.recovery.Record().Lineage {
		if run.Incarnation != self && lineage.DatedAfter(run.Incarnation, recently) {
			last = max(last, run.Incarnation)
		}
	}
	for _, f := range fences {
		if lineage.DatedAfter(f.Name, 0) {
			last = max(last, f.Name)
		}
	}
	if last <= q.recovery.Record().Word.Before {
		return 0
	}
	return last
}

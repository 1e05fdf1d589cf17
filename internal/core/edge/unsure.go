package edge

import "headroom/internal/core/work"

// An expiry in a run that is not confirmed is unsure only until the run is. A doubt, or a steward that is away, keeps
// its endings for longer, so they must be told. See journal/bug-expiry-in-a-restart-stays-unsure.md.

// unsurePass is the one pass over the endings that follows a confirmation. A process that resumes a run makes it again.
type unsurePass struct {
	begun bool
	job   work.Job
}

func (e *Edge) confirmExpiries() {
	switch {
	case !e.recovery.Confirmed():
		e.unsure = unsurePass{}
	case !e.unsure.begun:
		e.unsure = unsurePass{begun: true, job: e.confirmingJob()}
	}
	e.advance(&e.unsure.job)
}

// confirmingJob takes the latest endings first. It leaves an earlier incarnation's alone, since that may have had a rival.
func (e *Edge) confirmingJob() work.Job {
	count, runs := e.endings.count(), e.recovery.Record().Lineage.Index()
	return work.Count(count, func(i int) {
		if count > e.endings.count() { // They have been forgotten.
			return
		}
		e.pacer.Spend(work.Lookup)
		end := *e.endings.list.At(uint32(count - 1 - i))
		if end.confirmed() || runs.Mark(end.at).Incarnation != e.recovery.Head().Incarnation {
			return
		}
		if other, found := e.endings.get(end.id.counterpart()); found && other.stamp() == end.at { // Either may be the id's own.
			e.records.recordEnding(end.asConfirmed(), endedSurely)
			e.records.recordEnding(other.asConfirmed(), endedSurely)
		}
	})
}

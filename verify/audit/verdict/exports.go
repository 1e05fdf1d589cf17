package verdict

import (
	"fmt"
	"slices"
	"strings"

	"headroom/verify/audit/history"
)

// beginsAgain is in what an export says when an edge does not know its cursor.
const beginsAgain = "begins again"

// checkExports holds what each target got against the events that each edge had at the end.
func (j *judge) checkExports() {
	for _, export := range j.Exports {
		for _, whole := range j.Feeds {
			if !whole.Whole {
				continue
			}
			gaps := export.Gaps[whole.Edge]
			got, why := j.delivered(export, whole.Edge)
			if why == "" {
				why = j.checkDelivered(whole, got, gaps, export.Undone[whole.Edge])
			}
			if why != "" {
				j.violate(WrongExport, "the export of %s to %s %s; it said %q", whole.Edge, export.Target, why, gaps)
			}
		}
	}
}

func mentions(lines []string, text string) bool {
	return slices.ContainsFunc(lines, func(line string) bool { return strings.Contains(line, text) })
}

// delivered gives an edge's events by sequence. But for repeats they must come in order, and an id must name one event for good.
func (j *judge) delivered(export history.Export, edge string) (got map[uint64]history.Event, why string) {
	got = map[uint64]history.Event{}
	ids, named := map[uint64]string{}, map[string]bool{}
	var last uint64
	for _, d := range export.Events {
		if d.Edge != edge {
			continue
		}
		before, repeat := got[d.Sequence]
		switch {
		case d.Sequence <= last && !repeat:
			return nil, fmt.Sprintf("gave %d first after %d", d.Sequence, last)
		case repeat && (before != d.Event || ids[d.Sequence] != d.ID):
			return nil, fmt.Sprintf("repeated %v as %s %v", before, d.ID, d.Event)
		case repeat:
			j.Evidence[ExportRepeats]++
		case named[d.ID]:
			return nil, "gave two events the id " + d.ID
		}
		got[d.Sequence], ids[d.Sequence], named[d.ID], last = d.Event, d.ID, true, max(last, d.Sequence)
	}
	return got, ""
}

// checkDelivered wants every event that survives, no other but those of a tail, and word of each gap and of nothing else.
func (j *judge) checkDelivered(whole history.Feed, got map[uint64]history.Event, gaps []string, undone []history.Tail) (why string) {
	takenBack := func(e history.Event) bool {
		return slices.ContainsFunc(undone, func(t history.Tail) bool { return t.First <= e.Sequence && e.Sequence <= t.Last })
	}
	var last uint64 // The export goes on after it.
	for i, e := range whole.Events {
		last = e.Sequence
		if got[e.Sequence] != e {
			return fmt.Sprintf("has %v for %s %v", got[e.Sequence], e.Got.ID, e)
		}
		if takenBack(e) {
			return fmt.Sprintf("took back an event that the edge has: %v", e)
		}
		delete(got, e.Sequence)
		j.Evidence[Exported]++
		if i == 0 || e.Sequence == whole.Events[i-1].Sequence+1 {
			continue
		}
		if !mentions(gaps, fmt.Sprint(" at ", e.Sequence)) && !mentions(gaps, beginsAgain) {
			return fmt.Sprintf("did not tell of the gap before %d", e.Sequence)
		}
		j.Evidence[GapsTold]++
	}
	for _, e := range got {
		if e.Sequence < last && !j.mayLose(whole.Edge, e.At, whole.To) {
			return fmt.Sprintf("has an event that the edge has not, and that was in no tail: %v", e)
		}
		if e.Sequence < last && !takenBack(e) {
			return fmt.Sprintf("did not take back an event that was undone: %v", e)
		}
	}
	if gaps != nil && j.lastLoss(whole.Edge, history.Never) == 0 {
		return "told of a gap, though no disk was lost"
	}
	return ""
}

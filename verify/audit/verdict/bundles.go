package verdict

import (
	"slices"

	"headroom/verify/audit/history"
)

// checkBundles wants every atomic batch to be all or nothing, in its answer and in its effect.
// That a failed one left nothing behind is for the checks on each id.
func (j *judge) checkBundles() {
	bundles := map[string][]story{} // each one's batches, in order
	for i := range j.Ops {
		op := &j.Ops[i]
		if op.Bundle == "" {
			continue
		}
		batches := bundles[op.Bundle]
		if op.Place == 1 {
			batches = append(batches, nil)
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], op)
		bundles[op.Bundle] = batches
	}
	for _, batches := range bundles {
		for i, batch := range batches {
			if batch[0].Atomic {
				j.checkResults(batch)
			} else if i > 0 {
				j.checkLook(batch, batches[:i])
			}
		}
	}
}

func (j *judge) checkResults(batch story) {
	counts := map[history.Outcome]int{}
	for _, op := range batch {
		counts[op.Outcome]++
	}
	switch done := counts[history.Live] + counts[history.Released]; {
	case done == len(batch):
	case done == 0 && counts[history.Aborted] == len(batch)-1:
		j.Evidence[FailedBatches]++
	case len(counts) == 1 && !batch[0].Decided(): // The call as a whole failed.
	default:
		j.violate(HalfBatch, "%s answered an atomic batch of %s with %v%v", batch[0].Edge, batch[0].Bundle, counts, batch)
	}
}

// checkLook wants a bundle's ids to look the same. The first is read again last, which shows whether a late batch came between the reads.
func (j *judge) checkLook(look story, earlier []story) {
	alike := func(a, b *history.Op) bool {
		return (a.Outcome == history.Live) == (b.Outcome == history.Live) && a.Got.Kbps == b.Got.Kbps && (a.Got.Expires-b.Got.Expires).Abs() <= rounding
	}
	unanswered := func(call history.Call) bool {
		return slices.ContainsFunc(earlier, func(b story) bool { return b[0].Call == call && b[0].Outcome == history.Uncertain })
	}
	first := look[0]
	switch {
	case slices.ContainsFunc(look, func(op *history.Op) bool { return !op.Decided() }), !alike(first, look[len(look)-1]):
		return
	case first.Outcome != history.Live && unanswered(history.Reserve) && unanswered(history.Release):
		return // Both may have come between the reads.
	}
	if i := slices.IndexFunc(look, func(op *history.Op) bool { return !alike(first, op) }); i >= 0 {
		var changes story
		for _, batch := range earlier {
			changes = append(changes, batch[0])
		}
		j.violate(HalfBatch, "%s shows %s and %s apart:%v\n      after%v", first.Edge, first.ID, look[i].ID, story{first, look[i]}, changes)
		return
	}
	for _, batch := range slices.Backward(earlier) {
		switch last := batch[0]; {
		case !last.Atomic && !last.Decided():
			continue
		case last.Atomic && last.Outcome == history.Uncertain:
			j.Evidence[UnansweredBatches]++
		case last.Atomic && mayHaveApplied(last) && j.mayForget(last, first):
			j.Evidence[TailBatches]++
		}
		return
	}
}

package edge

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"headroom/internal/core/backup"
	"headroom/internal/core/unit"
)

// This file decides when a backup's copy is read, and when it may be written over. A machine that is being replaced
// may add to the copy while it is read, so what counts is where the backup last said that it ends.

// readsBeforeVouch is how often a start waits for one copy. The second read finds the close of a machine that stopped
// during the first. One that writes on is stopped only by the check-in, so the rest of its log is read after that (behind.go).
const readsBeforeVouch = 2

// stopsWithin is how long after the vouch such a machine is expected to write. If it goes on, each read is finished all the same.
const stopsWithin = 10 * time.Second

// fetch begins to restore a node's copy if it has anything to restore, and reports whether the copy is still needed.
func (r *restorer) fetch(node unit.NodeID, has unit.Mark) bool {
	if !r.machine.TakesCopies() { // A copy that cannot be read does not keep its backup from serving for ever.
		r.fetchers = nil
	}
	if f := r.fetcher(node); f != nil && r.outgrown(f, has) {
		r.fetchers = slices.DeleteFunc(r.fetchers, func(other *backup.Fetcher) bool { return other == f })
		r.reads[node] = readsBeforeVouch
	}
	switch {
	case r.intake != nil && r.intake.from == node, r.fetcher(node) != nil:
	case !r.wants(node, has) && r.mayRestOnIntake(has):
		r.intake.twins[node] = has
	case !r.wants(node, has):
		r.spend(node)
		return false
	case r.starting() && r.reads[node] >= readsBeforeVouch:
		r.shipper.Shelve(node)
	default:
		r.fetchers = append(r.fetchers, backup.NewFetcher(r.clock.Mono(), node))
	}
	r.spent = slices.DeleteFunc(r.spent, func(n unit.NodeID) bool { return n == node })
	r.machine.NoteRead(node, false)
	r.offered[node] = offeredCopy{has, r.clock.Mono(), r.offered[node].stalls}
	return true
}

// mayRestOnIntake reports whether a copy may seem needless only because of another, which the log has yet to save.
func (r *restorer) mayRestOnIntake(has unit.Mark) bool {
	return r.intake != nil && has != unit.Mark{} && has.Incarnation != r.machine.Head().Incarnation
}

// releaseTwins judges those copies again, now that it has.
func (r *restorer) releaseTwins(in *intake) {
	for _, node := range slices.Sorted(maps.Keys(in.twins)) {
		if !r.fetch(node, cmp.Or(r.shipper.End(node), in.twins[node])) {
			r.shipper.Clear(node)
		}
	}
}

// outgrown reports whether a read is not worth finishing, because the copy has gone on past its end. A start's second read
// will then find no close. One that begins while the check-in is stopping the old machine would need another after it.
func (r *restorer) outgrown(f *backup.Fetcher, has unit.Mark) bool {
	again := r.starting() || r.clock.Now() < r.machine.Record().VouchedAt.Add(stopsWithin)
	return again && r.reads[f.Node] > 0 && !f.Done && f.Copy.Run == has.Run && f.Copy.Pos < has.Pos
}

// starting reports whether the run has yet to be vouched for.
func (r *restorer) starting() bool { return !r.machine.Stage().Rules().Show }

// release ends a read of a backup's copy, and lets it be written over unless it has grown meanwhile.
func (r *restorer) release(node unit.NodeID) {
	r.reads[node]++
	switch end := r.shipper.End(node); {
	case !r.wants(node, end):
		r.spend(node)
		r.shipper.Clear(node)
	case r.starting(): // Later there is no hurry, and the backup's next receipt begins the fetch.
		r.fetch(node, end)
	default:
		r.offered[node] = offeredCopy{end: end, at: r.clock.Mono()}
	}
}

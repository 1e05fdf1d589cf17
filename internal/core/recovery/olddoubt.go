package recovery

import (
	"slices"
	"time"

	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

// oldMergeWindow is how long into a doubt the releases up to format 3 restored copies, and kept tombstones against them.
const oldMergeWindow = 10 * time.Minute

// LacksEndings reports whether the log is in a doubt that such a release has kept.
func (r *Record) LacksEndings() bool { return r.Format <= 3 && r.Lost }

// SettleOldDoubt reports whether that release refused copies by the time that the log reaches. Its tombstones may then have
// gone, and nothing else says what was released, so the log stands for all earlier incarnations, in any later doubt too.
func (r *Record) SettleOldDoubt(reached unit.Time) (settled bool) {
	lostAt := r.migrated(false).LostAt
	settled = r.LacksEndings() && (r.Settled || lostAt != 0 && reached >= lostAt.Add(oldMergeWindow))
	if settled {
		r.shutEarlier()
	}
	return settled
}

func (r *Record) shutEarlier() {
	r.Word = r.Word.Join(lineage.Word{Shut: r.Lineage.Head().Incarnation})
}

// takenOf returns how much of a copy's extent a merge gives the log. It takes no entry of an incarnation that is shut out.
func (r *Record) takenOf(x Extent) Extent {
	if r.Word.Shut != 0 && lineage.Precedes(x.Incarnation, r.Word.Shut) {
		x.Reaches = 0
	}
	return x
}

// yieldTo gives up the extents of the incarnations that a copy is the first to shut out. Its merge has dropped
// whatever it lacks of them, so only its own extents say how much is left.
func (r *Record) yieldTo(theirs lineage.Word) {
	if theirs.Shut <= r.Word.Shut {
		return
	}
	shut := Record{Word: theirs}
	r.Extents = slices.Clone(r.Extents)
	for i, x := range r.Extents {
		r.Extents[i] = shut.takenOf(x)
	}
}

package recovery

import (
	"testing"

	"headroom/internal/core/lineage"
	"headroom/internal/core/unit"
)

func TestAnOldDoubtShutsCopiesOutWithoutSpeakingForAnOperator(t *testing.T) {
	const lostAt unit.Time = 1 << 40
	r := Record{Format: 3, Lost: true, LostAt: lostAt, Lineage: lineage.Lineage{{Incarnation: lineage.Dated(lostAt), Run: 1}}}
	if settled := r.SettleOldDoubt(lostAt.Add(oldMergeWindow)); !settled || !r.Word.Settles(lineage.Undated(0)) || r.Word.Before != 0 {
		t.Errorf("settled = %v, with the word %+v", settled, r.Word)
	}
}

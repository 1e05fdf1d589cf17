package planted

import (
	"cmp"
	"fmt"
	"os/exec"
	"testing"
	"time"
)

// limits are constants of the core that a chaos run's few reservations would never reach.
var limits = []struct {
	file, name string
	value      int
}{
	{"edge/durable/compaction.go", "compactionSlice", 3},
	{"edge/durable/compaction.go", "slackBytes", 1000},
	{"commitlog/blocks.go", "leastBlock", 256},
	{"commitlog/blocks.go", "largestBlock", 1024},
	{"edge/events/history.go", "eventsPerPage", 16},
	{"edge/events/pack.go", "blockSpan", 4},
	{"shelf/transfer.go", "leastPiece", 300},
	{"book/expiry.go", "expireRound", 2},
	{"work/work.go", "slice", 60},
	{"work/work.go", "leastTurn", 1},
	{"edge/admit/request.go", "maxWaiting", 12},
	{"edge/admit/wait.go", "maxKept", 3},
	{"edge/routes/move.go", "settlePiece", 1},
	{"edge/routes/move.go", "findPiece", 8},
	{"exchange/lines.go", "pageLines", 2},
	{"edge/quota/review.go", "promptReviews", 1},
	{"steward/adopt.go", "adoptPiece", 1},
	{"steward/deal.go", "promptDeals", 1},
	{"edge/plan.go", "promptAdoption", 1},
	{"edge/quota/account.go", "maxOutbox", 2},
	{"backup/shipper.go", "TailBytes", 4000},
	{"backup/shipper.go", "shipBytes", 300},
	{"backup/list.go", "stopAfter", int(400 * time.Millisecond)},
	{"backup/list.go", "stopAsks", 1},
	{"lineage/lineage.go", "maxRuns", 3},
	{"backup/loan.go", "chunkBytes", 300},
	{"backup/keeper.go", "maxUnsaved", 20000},
	{"steward/leader.go", "maxEntryOps", 4},
	{"planlog/planlog.go", "OutlineFrom", 1},
	{"planlog/planlog.go", "wholeEvery", 3},
	{"planlog/order.go", "largeOrder", 1},
	{"replica/store.go", "compactAfter", 2000},
	{"replica/store.go", "keptEntries", 4},
	{"replica/group.go", "maxAppendBytes", 400},
	{"replica/store.go", "maxHeld", 16},
}

func withTinyLimits(t *testing.T) sources {
	altered := sources{}
	for _, l := range limits {
		altered.replace(t, l.file, `\b`+l.name+`( [\w.]+)? += `, fmt.Sprint(l.name, " = ", l.value, " + 0*"))
	}
	return altered
}

// With these limits, logs are compacted, shipped and fetched in many pieces, and faults strike in between.
func TestPromisesHoldWithTinyLimits(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), withTinyLimits(t).build(t, "hunt", "build", "./testdata/hunt"), "-seeds", fmt.Sprint(cmp.Or(*census, 150))).CombinedOutput()
	if t.Logf("%s", out); err != nil {
		t.Error(err)
	}
}

package edge_test

import (
	"testing"

	"headroom/internal/core/call"
)

func TestKnownIssueARestartOnAFullDiskLosesEventsThatNoBackupTook(t *testing.T) {
	t.Parallel()
	f := keenReader{cluster: newCluster(t, network{})}
	f.blockPieces(everyPiece)
	f.restartOnAFullDisk(f.Machines[0].Kill)
	if events, gaps := f.readPastGaps(call.Request{}); len(withoutRenewals(events)) >= len(f.records) || len(gaps) == 0 {
		t.Errorf("a reader gets %d of %d records, and the gaps %v", len(withoutRenewals(events)), len(f.records), gaps)
	}
}

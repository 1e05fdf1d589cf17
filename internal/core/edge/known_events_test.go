package edge_test

import (
	"testing"
	"time"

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

func TestKnownIssueARestartOnAFullDiskLosesTheLatestRenewalsEvents(t *testing.T) {
	t.Parallel()
	const renewals = 12_000
	f := keenReader{cluster: newCluster(t, network{})}
	f.restartOnAFullDisk(func() { f.Run(time.Second); f.Machines[0].Kill() })
	f.expectEveryRecord()
	if events, gaps := f.readPastGaps(call.Request{}); len(events)-len(f.records) >= renewals || len(gaps) > 0 {
		t.Errorf("a reader gets %d events, and the gaps %v", len(events), gaps)
	}
}

package steward

import (
	"testing"
	"time"

	"headroom/internal/core/ledger"
)

func TestFullEntriesDoNotWaitForEarlierOnes(t *testing.T) {
	o := newOffice(t)
	o.stalled = true
	l := o.steward.leader
	for range (fullInFlight + 1) * maxEntryOps {
		l.do(ledger.Op{Tick: new(l.ahead.Stopwatch + 1)})
	}
	o.pass(renewalWait + time.Millisecond)
	if len(o.proposed) != fullInFlight {
		t.Errorf("%d full entries are in flight, not %d", len(o.proposed), fullInFlight)
	}
}

package main

import (
	"testing"
	"time"

	"headroom/internal/core/call"
	"headroom/internal/lab/record"
	"headroom/verify/doors/rig"
)

func TestMain(m *testing.M) { rig.Main(m) }

func TestACleanStopIsSparedOnlyTheCallsThatTheNextFaultCaught(t *testing.T) {
	const next, ms = 5 * time.Second, time.Millisecond
	stop := round{kind: cleanStop, began: 4 * time.Second, served: 4100 * ms, ended: next - ms}
	for name, c := range map[string]struct {
		call    record.Request
		charged int
	}{
		"caught in flight":        {record.Request{Sent: next - 2*ms, Answered: next + ms}, 0},
		"failed before the fault": {record.Request{Sent: next - 2*ms, Answered: next - ms}, 1},
		"stalled before it":       {record.Request{Sent: next - 200*ms, Answered: next + ms}, 1},
		"refused just after it":   {record.Request{Sent: next - 2*ms, Answered: next + ms, First: call.Rejected, Reason: call.CatchingUp}, 1},
	} {
		if cost, _ := stop.cost([]*record.Request{&c.call}, next); cost.refused != c.charged {
			t.Errorf("a call that was %s is charged %d times", name, cost.refused)
		}
	}
}

func TestEachKindOfTakeoverLosesNothing(t *testing.T) {
	r, err := run(t.Context(), options{binary: rig.Binary, dir: t.TempDir(), takeovers: len(faults), rate: 300, calm: 2 * time.Second, seed: 1})
	rig.Check(t, err)
	rig.Check(t, r.print(t.Output()))
	if r.liveReads == 0 || r.fullest < 0.9 {
		t.Error("the run has shown nothing: no live reservation was read back, or no link was nearly full")
	}
}

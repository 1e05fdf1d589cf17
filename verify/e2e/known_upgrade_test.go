package e2e

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"headroom/internal/host/bootmark"
	"headroom/internal/host/nodedir"
	"headroom/verify/doors/rig"
)

// An edge of 0.7.0 loses only power, and its cluster is then stopped and upgraded. The control upgrades before the loss too.
func TestKnownIssueAnUpgradeAfterAPowerLossAsksForDates(t *testing.T) {
	t.Parallel()
	old := buildRelease(t, "f3e7481d")
	rig.KnownIssue(t, func(t *testing.T, lostBeforeUpgrade bool) error {
		t.Parallel()
		f, program, asked := startFleetOn(t, old, 0), old, 0
		edge := f.edges[0]
		folder, err := nodedir.OpenCluster(f.dir)
		check(t, err)
		admitsUndated := func() error {
			asked++
			answer, err := edge.client.Admission.Reserve(t.Context(), request(fmt.Sprint("id-", asked), "wide"))
			return errors.Join(err, unless(answer.GetAdmitted() != nil, "a new id on an empty link gets %v", answer))
		}
		admitsSoon := func() error {
			for began := time.Now(); ; time.Sleep(50 * time.Millisecond) {
				if err := admitsUndated(); err == nil || time.Since(began) > 15*time.Second {
					return err
				}
			}
		}
		upgrade := func() {
			f.stop(f.edges...)
			program = binary
			f.start(program, f.edges...)
			f.awaitServing(f.edges...)
		}
		if check(t, admitsSoon()); !lostBeforeUpgrade {
			upgrade()
		}
		time.Sleep(3 * time.Second)
		_ = edge.process.stop(syscall.SIGKILL) // That is its exit status.
		check(t, bootmark.Forget(folder.Plan.Cluster, 0))
		f.start(program, edge)
		f.awaitServing(edge)
		check(t, admitsSoon())
		time.Sleep(2 * time.Second)
		upgrade()
		return admitsSoon()
	})
}

package edge_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/core/call"
)

func TestARegainKeepsALaterModifyThatItsCallerHasNotSeen(t *testing.T) {
	changes := map[string]call.Request{
		"a path": {Op: call.Modify, Path: "alt", Group: "news"},
		"links":  {Op: call.Modify, Links: []string{"spare"}},
	}
	for when, then := range map[string]func(*cluster){
		"at once":            func(*cluster) {},
		"after its minute":   func(c *cluster) { c.Run(2 * call.DeadTime) },
		"after a crash":      func(c *cluster) { c.Machines[0].Kill(); c.start(0); c.ready(0); c.Run(3 * time.Second) },
		"after a power loss": (*cluster).reboot,
		"after a lost disk":  func(c *cluster) { c.wipe(0) },
	} {
		for what, change := range changes {
			t.Run(what+" "+when, func(t *testing.T) {
				c := newCluster(t, network{untrusted: true})
				held, _ := c.modifyAfterALostExtension()
				change.ID = held.ID
				want := c.must(0, change)
				c.Run(30 * time.Second)
				then(c)
				for range 2 {
					got := c.must(0, regaining(held))
					if got.Rate != want.Rate || got.Path != want.Path || got.Group != want.Group || !slices.Equal(got.Links, want.Links) || !want.Revision.Before(got.Revision) {
						t.Fatalf("%+v is regained as %+v", want, got)
					}
				}
			})
		}
	}
}

func TestARegainFromTheLastRevisionSetsItsOwnTerms(t *testing.T) {
	c := newCluster(t, network{})
	_, modified := c.modifyAfterALostExtension()
	c.Run(30 * time.Second)
	modified.Rate = mbps
	if got := c.must(0, regaining(modified)); got.Rate != mbps {
		t.Fatalf("it is regained as %+v", got)
	}
}

// The terms are only in the lost disk's events, which a merge reads and does not log again.
func TestKnownIssueARegainAfterASecondLostDiskAndARestartUndoesAModify(t *testing.T) {
	c := newCluster(t, network{})
	held, _ := c.modifyAfterALostExtension()
	c.Run(30 * time.Second)
	c.wipe(0)
	c.Run(time.Second)
	c.reboot()
	if got := c.must(0, regaining(held)); got.Rate != held.Rate {
		t.Fatalf("it is regained as %+v, so this is no longer a known issue", got)
	}
	t.Log("expected to fail: it is regained at the rate from before the Modify")
}

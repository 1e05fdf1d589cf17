package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// In these stories an edge on a trusted disk has no word from its home, and reaches its backups.

func atEitherOutpost(t *testing.T, story func(c *outpost)) {
	t.Run("with steward machines", func(t *testing.T) { atOutpost(t, plan.TrustAlways, story) })
	t.Run("without", func(t *testing.T) {
		net := func() *topology.Topology {
			net := outposts(plan.TrustAlways)()
			net.Stewards = nil
			return net
		}
		scriptOn(t, net, 2, func(s *stage) {
			c := &outpost{stage: s, id: holder, m: s.Machines[holder], film: s.request("out", 50*unit.Mbps, outpostTTL)}
			s.obtain(time.Second, "the film starts", c.id, c.film)
			s.Run(3 * time.Second)
			story(c)
		})
	})
}

// onlyReaches lets the edge hear no steward, and only some of its backups.
func (c *outpost) onlyReaches(backups ...unit.NodeID) {
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		if m.Class() == wire.ClassBackup {
			return from == c.id && !slices.Contains(backups, to) || to == c.id && !slices.Contains(backups, from)
		}
		return from == c.id && is[*wire.TakeNumber](m) || to == c.id && (is[*wire.Standing](m) || is[*wire.Register](m))
	}
}

func (c *outpost) backups() []unit.NodeID { return c.Plan().Nodes[c.id].Backups }

// loseDisk starts the edge on an empty one, with every node in reach.
func (c *outpost) loseDisk() {
	c.t.Helper()
	c.m.PowerOff()
	c.Net.Blocked = nil
	c.m = c.Replace(c.id)
	c.StartOn(c.m)
	c.within(10*time.Second, "the edge breaks", c.inStage(c.id, view.InDoubt))
}

func (c *outpost) expectLive(r call.Request) {
	c.t.Helper()
	if a := c.get(c.id, r.ID); a.Outcome != call.OK {
		c.failf(check.Lost, "%s reads as %+v", r.ID, a)
	}
}

func TestWhatAnEdgeAnswersAloneOutlastsItsDisk(t *testing.T) {
	for _, reboots := range []int{1, 3} {
		atEitherOutpost(t, func(c *outpost) {
			c.onlyReaches(c.backups()...)
			var admitted []call.Request
			for range reboots {
				c.reboot(time.Second)
				admitted = append(admitted, c.small())
				c.obtain(time.Second, "it admits", c.id, admitted[len(admitted)-1])
			}
			c.obtain(time.Second, "the film ends", c.id, call.Request{Op: call.Release, ID: c.film.ID})
			c.Run(200 * time.Millisecond)
			c.loseDisk()
			for _, r := range admitted {
				c.expectLive(r)
			}
			if a := c.get(c.id, c.film.ID); a.Outcome == call.OK {
				c.failf(check.Revived, "the film is live again")
			}
		})
	}
}

// numberAlone has the edge go on alone, and then hear its home. Its start has a number and the first backup's word, and waits a second for the other.
func (c *outpost) numberAlone() {
	c.onlyReaches(c.backups()[0])
	c.reboot(time.Second)
	usual, numbered, heard := c.Net.Blocked, false, false
	c.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		numbered = numbered || is[*wire.Register](m)
		heard = heard || numbered && is[*wire.Sealed](m)
		return m.Class() == wire.ClassBackup && usual(from, to, m)
	}
	c.within(5*time.Second, "a backup answers the numbered start", func() bool { return heard })
}

func TestAnEdgeThatGoesOnAloneAfterAnUnfinishedStartStillShips(t *testing.T) {
	atEitherOutpost(t, func(c *outpost) {
		c.numberAlone()
		c.onlyReaches(c.backups()[0])
		c.reboot(time.Second)
		admitted := c.small()
		c.obtain(time.Second, "it admits", c.id, admitted)
		c.Run(2 * time.Second)
		c.loseDisk()
		c.expectLive(admitted)
	})
}

func TestAnEdgeThatHasGoneOnAloneShipsWhileItAwaitsItsVerdict(t *testing.T) {
	atEitherOutpost(t, func(c *outpost) {
		c.numberAlone()
		admitted := c.small()
		c.obtain(tick, "it admits", c.id, admitted)
		c.Run(200 * time.Millisecond)
		c.loseDisk()
		c.expectLive(admitted)
	})
}

func TestAnOldDiskWaitsForItsHomeBesideABackupThatKnowsBetter(t *testing.T) {
	atEitherOutpost(t, func(c *outpost) {
		image, later := c.m.Disk.Image(), c.small()
		c.obtain(time.Second, "a later film starts", c.id, later)
		c.awaitCaughtUp(c.id)
		c.onlyReaches(c.backups()[1])
		c.m.PowerOff()
		c.m.Disk.RollBack(image)
		c.Check.Excuse(c.id)
		c.StartOn(c.m)
		c.Run(2 * aloneWithin)
		c.expectToWait()
		c.Net.Blocked = nil
		c.within(10*time.Second, "the edge breaks", c.inStage(c.id, view.InDoubt))
		c.expectLive(later)
	})
}

// The snapshot breaks the operator's word, so only its Releases are asked for.
func TestTheCopyOfWhatASnapshotWritesAloneOutranksNoOther(t *testing.T) {
	atEitherOutpost(t, func(c *outpost) {
		lagging, current := c.backups()[0], c.backups()[1]
		c.onlyReaches(current)
		c.Run(100 * time.Millisecond)
		image, later := c.m.Disk.Image(), c.small()
		c.obtain(time.Second, "a later film starts", c.id, later)
		c.Run(200 * time.Millisecond)
		copied := c.Check.Edge(c.id).Saved
		c.m.PowerOff()
		c.Run(aloneLease)
		c.m.Disk.RollBack(image)
		c.Check.Excuse(c.id)
		c.onlyReaches(lagging)
		c.reboot(time.Second)
		for position(c.Check.Edge(c.id).Saved) <= position(copied)+10 {
			c.askHere(call.Request{Op: call.Release, ID: c.small().ID})
		}
		c.within(2*time.Second, "the lagging backup has the longer copy", func() bool { return position(c.Check.Edge(c.id).Backups[0].Has) > position(copied) })
		c.loseDisk()
		c.expectLive(later)
	})
}

func TestKnownIssueWhatAnEdgeAnswersAloneBeforeFinishUpgradeGoesWithItsDisk(t *testing.T) {
	scriptOn(t, outposts(plan.TrustAlways), 1, func(s *stage) {
		c := s.outpost()
		c.onlyReaches(c.backups()...)
		c.reboot(time.Second)
		admitted := c.small()
		c.obtain(time.Second, "it admits", c.id, admitted)
		c.Run(2 * time.Second)
		c.loseDisk()
		c.knownIssue(c.get(c.id, admitted.ID).Outcome != call.OK, "an admit goes with the disk, though both backups were in reach")
	}, func(s *stage) { s.Plan().Features = plan.GrowthFeatures })
}

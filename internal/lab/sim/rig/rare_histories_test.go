package rig_test

import (
	"slices"
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
)

// Chaos met each of these histories once in thousands of seeds. See journal/rare-seeds.md.

func TestQuickBreaksDoNotProlongTheDoubtOfAClusterOfOne(t *testing.T) {
	alone := func() *topology.Topology {
		net := oneLinkWith(0)
		net.Edges, net.MaxTTL, net.Lease, net.TrustDisk = net.Edges[:1], maxTTL, lease, plan.TrustNever
		return net
	}
	scriptOn(t, alone, 3, func(s *stage) {
		for range 40 {
			s.Machines[0].PowerOff()
			s.Start(0)
			s.within(1100*time.Millisecond, "it is ready", s.ready(0))
		}
		s.Run(maxTTL + lease + 3*time.Second)
		s.promise(!s.Check.Edge(0).InDoubt, refused, "it is still in doubt")
	})
}

// The removal may have been committed, and it leaves a pair, which needs both its members.
func TestKnownIssueAStewardThatHasBegunToShrinkToAPairNeedsBoth(t *testing.T) {
	knownBreach(t, func() *topology.Topology { return oneLinkWith(0) }, refused, func(s *stage, shrinks bool) {
		leader, _, _ := s.Leader(plan.Arbiter)
		dark, leaver := s.Others(leader)[0], s.Others(leader)[1]
		s.Machines[dark].PowerOff()
		if shrinks {
			s.edit(func(net *topology.Topology) { net.Edges = slices.Delete(net.Edges, int(leaver), int(leaver)+1) })
		}
		s.Run(time.Second)
		for _, id := range []unit.NodeID{leader, leaver} {
			s.Machines[id].PowerOff()
			s.Start(id)
		}
		s.promise(s.Await(30*time.Second, tick, s.ready(leader)), refused, "two of three members check no edge in")
	})
}

// Only the original of the edge's home has heard past the snapshot, and the edge asks the clone.
func TestKnownIssueATrustedDiskThatIsPutBackBesideItsHomesCloneRevivesAnID(t *testing.T) {
	knownBreach(t, func() *topology.Topology { return oneLinkWith(1) }, check.Revived, func(s *stage, cloned bool) {
		home, r := s.Plan().Hosts()[0], s.request("out", unit.Mbps, time.Minute)
		s.obtain(time.Second, "an admit", holder, r)
		s.Run(time.Second)
		original, putBack := s.Machines[home], s.snapshot(holder)
		if cloned {
			s.Replace(home).Disk.RollBack(original.Disk.Image())
		}
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return m.Class() == wire.ClassBackup || from != holder && to != holder
		}
		s.ask(holder, call.Request{Op: call.Release, ID: r.ID})
		s.Run(s.Plan().Renewal() + time.Second)
		if putBack(); cloned {
			original.Unplugged = true
			s.Start(home)
		}
		s.Net.Blocked = nil
		s.Start(holder)
		s.within(10*time.Second, "it is ready", s.ready(holder))
		s.Ask(holder, call.Request{Op: call.Get, ID: r.ID}, nil)
		s.Run(time.Second)
	})
}

// The original cannot tell its home's new leader from the thief of an edge's key. The fence covers it, as if it were cut off.
func TestAnOriginalThatMissedTheLastMachinesRemovalStaysFenced(t *testing.T) {
	untrusted := func() *topology.Topology {
		net := oneLinkWith(3)
		net.TrustDisk = plan.TrustNever
		return net
	}
	scriptOn(t, untrusted, 2, func(s *stage) {
		s.bookMost()
		original, machine := s.cloneBehindACut(holder), s.Plan().Hosts()[0]
		s.within(10*time.Second, "the clone is ready", s.ready(holder))
		s.edit(func(net *topology.Topology) { net.Stewards = nil })
		s.Run(10 * time.Second)
		var news *wire.Standing
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool {
			for _, part := range wire.Parts(m) {
				if standing, ok := part.(*wire.Standing); ok && to == holder {
					news = standing
				}
			}
			return false
		}
		s.bounce(holder)
		s.within(10*time.Second, "an edge that leads names the clone's run", func() bool { return news != nil })
		heeds := func(from unit.NodeID) bool {
			original.Do(func() { original.Process.Receive(from, news) })
			s.Run(time.Second)
			return !original.Up()
		}
		if heeds(rival) {
			s.fatalf("an edge's word has stopped the original")
		}
		if s.expectNoRoom(); !heeds(machine) {
			s.failf(check.Usurper, "the same word from a machine has not")
		}
	})
}

// The restored reservation fits the link a second time beside its fence, but not its class's limit, which goes with the link.
func TestRemovingALinkConfirmsWhatOnlyItsLimitHeldBack(t *testing.T) { removeLimitedLink(t, true) }

// The edge must keep its loan of the link, although a link that is removed drains.
func TestRemovingALinkConfirmsWhatItsLimitHeldBackInTheProcessThatBroke(t *testing.T) {
	removeLimitedLink(t, false)
}

func removeLimitedLink(t *testing.T, restarts bool) {
	limited := func() *topology.Topology {
		net := ranked()
		net.Classes[2].UpTo = plan.Whole * 3 / 10
		return net
	}
	scriptOn(t, limited, 2, func(s *stage) {
		edge, r := s.Others(s.leaderOf(core))[0], s.request("", 2*unit.Gbps, time.Hour)
		r.Links, r.Class = []string{"core"}, "tv"
		s.obtain(time.Second, "an admit", edge, r)
		s.AwaitBackups(backupLimit)
		s.wipe(edge)
		s.Start(edge)
		s.Run(5 * time.Second)
		if restarts {
			s.crashFor(time.Millisecond, edge)
			s.Run(5 * time.Second)
		}
		confirmed := func() bool {
			a := s.ask(edge, call.Request{Op: call.Get, ID: r.ID})
			return a.Outcome == call.OK && !a.Reservation.Unconfirmed
		}
		if confirmed() {
			s.fatalf("it is confirmed beyond the limit")
		}
		s.edit(func(net *topology.Topology) {
			net.Links = net.Links[1:]
			for i := range net.Edges {
				net.Edges[i].Paths = []topology.Path{{Name: "far", Links: []unit.LinkID{1}}, {Name: "side", Links: []unit.LinkID{0}}}
			}
		})
		s.within(time.Second, "it is confirmed", confirmed)
	})
}

// The steward has dropped the link's limits, and the edge's older plan still asks for quota of them.
func TestAnEdgeThatRebootsBeforeItHearsOfALinksRemovalConfirmsWhatLayUnderItsLimits(t *testing.T) {
	limited := func() *topology.Topology {
		net := ranked()
		net.Classes[2].UpTo, net.TrustDisk = plan.Whole*3/10, plan.TrustAlways
		return net
	}
	scriptOn(t, limited, 3, func(s *stage) {
		edge, r := s.bystander(), s.request("", unit.Mbps, time.Hour)
		r.Links, r.Class = []string{"core"}, "tv"
		s.obtain(time.Second, "an admit", edge, r)
		s.Net.Blocked = func(_, to unit.NodeID, m wire.Message) bool { return to == edge && is[*wire.NewPlan](m) }
		s.edit(func(net *topology.Topology) {
			net.Links = net.Links[1:]
			for i := range net.Edges {
				net.Edges[i].Paths = []topology.Path{{Name: "far", Links: []unit.LinkID{1}}, {Name: "side", Links: []unit.LinkID{0}}}
			}
		})
		s.Run(time.Second)
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.Run(5 * time.Second)
		a := s.ask(edge, call.Request{Op: call.Get, ID: r.ID})
		if a.Outcome != call.OK || a.Reservation.Unconfirmed {
			s.fatalf("it reads as %+v", a)
		}
		s.obtain(time.Millisecond, "a repeat", edge, r)
	})
}

package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// These stories are about the limits of the minute in which an edge that has lost its disk refuses new ids. All are expected to fail.

// Late copies of a released reservation's Extend and Reserve are the same requests to the same disks.
func TestKnownIssueALostSessionThatNamesNoRevisionWaitsForTheMinute(t *testing.T) {
	inVillage(t, func(e *estranged) {
		e.expectAdmits()
		e.settle()
		e.away = e.keepers
		r := e.request("out", unit.Mbps, 30*time.Second)
		e.obtain(time.Second, "an admit", e.id, r)
		lostReleases{estranged: e}.replaceAtOnce()
		lost := e.ask(e.id, call.Request{Op: call.Extend, ID: r.ID, TTL: r.TTL}).Outcome == call.MaybeLost
		regained := e.Await(r.TTL, time.Second, func() bool { return e.ask(e.id, r).Outcome != call.Rejected })
		e.knownIssue(lost && !regained, "the session is refused until after its expiry")
	})
}

// The new machine hears the same as if the old one had died, and the id had never been used.
func TestKnownIssueAReplacementAdmitsAnIDThatItsCutOffOriginalHasJustReleased(t *testing.T) {
	knownIssue(t, eveningNetwork(plan.TrustNever)(), func(s *stage) bool {
		edge, r := s.outsider(), s.request("out", unit.Mbps, time.Hour)
		heal, original := s.stock(edge, 10), s.Machines[edge]
		s.obtain(time.Second, "an admit", edge, r)
		original.Unplugged = true
		s.Replace(edge)
		heal()
		s.Start(edge)
		s.within(5*time.Second, "it is ready", s.ready(edge))
		released := s.admitsOn(original, call.Request{Op: call.Release, ID: r.ID})
		return released && s.Await(5*time.Second, tick, func() bool { return s.admitsOn(s.Machines[edge], r) })
	})
}

func TestKnownIssueAnEdgeThatFirstStartsFromAnIssuedFolderWaitsForTheMinute(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		net := placement.Topology(s.Plan())
		net.Edges = append(net.Edges, topology.Edge{ID: "added", Paths: net.Edges[holder].Paths})
		next, _, err := placement.Change(s.Plan(), net, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
		s.within(5*time.Second, "the plan is taken", func() bool { return s.Plan().Version == next.Version })
		added := s.Grow()[0]
		added.Disk.Wipe()
		s.Check.Excuse(added.ID)
		s.Start(added.ID)
		s.within(5*time.Second, "it is ready", s.ready(added.ID))
		r := s.request("out", unit.Mbps, time.Hour)
		admitted := s.Await(50*time.Second, time.Second, func() bool { return s.ask(added.ID, r).Outcome == call.OK })
		s.knownIssue(!admitted, "an edge that has released nothing refuses new ids")
		s.obtain(15*time.Second, "an admit after the minute", added.ID, r)
	})
}

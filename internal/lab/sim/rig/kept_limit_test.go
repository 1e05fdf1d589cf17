package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

func withLimitedTV() *topology.Topology {
	net := withUplinks()
	net.Classes = []plan.Class{{Name: "call", UpTo: plan.Whole}, {Name: "tv", UpTo: 30 * plan.Percent}}
	return net
}

func addFirstClass(net *topology.Topology) {
	net.Classes = append([]plan.Class{{Name: "emergency", UpTo: plan.Whole}}, net.Classes...)
}

func TestALimitThatIsKeptBindsTheSameClassesAtItsNewPlace(t *testing.T) {
	scriptOn(t, withLimitedTV, 2, func(s *stage) {
		open := s.openSessions(25)
		s.change(addFirstClass)
		for _, class := range []string{"emergency", "call"} {
			r := s.request("out", 200*unit.Mbps, time.Minute)
			r.Class = class
			s.obtain(time.Second, "an admit of "+class, open.edge, r)
		}
		tooMuch := s.request("out", 51*unit.Mbps, time.Minute)
		if s.Await(2*time.Second, 10*tick, func() bool { return s.ask(open.edge, tooMuch).Outcome == call.OK }) {
			s.fatalf("tv is above its limit")
		}
		s.obtain(time.Second, "the rest of the limit", open.edge, s.request("out", 50*unit.Mbps, time.Minute))
	})
}

func TestSessionsRenewAfterAClassIsAddedWhileTheirEdgeIsOff(t *testing.T) {
	scriptOn(t, withLimitedTV, 2, func(s *stage) {
		open := s.openSessions(5)
		for range 25 {
			r := s.request("out", sessionRate, time.Minute)
			r.Class = "call"
			s.obtain(time.Second, "a call", open.edge, r)
			open.ids = append(open.ids, r.ID)
		}
		s.Run(2 * time.Second)
		s.Machines[open.edge].PowerOff()
		s.edit(addFirstClass)
		s.Run(time.Second)
		open.restore()
		open.renewAll()
	})
}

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
	"headroom/internal/serve/operator"
)

// This file holds an edge whose backups a story turns on and off.

const (
	quarterHour = 15 * time.Minute
	pastDead    = call.DeadTime + 5*time.Second
)

// village is a network so small that long waits are cheap.
func village() *topology.Topology {
	net := eveningNetwork(plan.TrustNever)()
	net.Links, net.Edges = net.Links[:1], net.Edges[:5]
	for i := range net.Edges {
		net.Edges[i].Paths = []topology.Path{{Name: "out", Links: []unit.LinkID{core}}}
	}
	return net
}

// estranged is an edge that has no dealings with some of the nodes that keep its log.
type estranged struct {
	*stage
	id      unit.NodeID
	keepers []unit.NodeID
	away    []unit.NodeID
}

func inVillage(t *testing.T, story func(e *estranged)) {
	scriptOn(t, village, 1, func(s *stage) { story(s.estrange()) })
}

func (s *stage) estrange() *estranged {
	e := &estranged{stage: s, id: s.Others(s.leaderOf(core))[0]}
	e.keepers = s.Plan().Nodes[e.id].Backups
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		return m.Class() == wire.ClassBackup && (from == e.id && slices.Contains(e.away, to) || to == e.id && slices.Contains(e.away, from))
	}
	return e
}

// onlyWith has one backup take the log from now on, and waits until it has done so.
func (e *estranged) onlyWith(keeper int) {
	e.away = []unit.NodeID{e.keepers[1-keeper]}
	e.settle()
}

func (e *estranged) settle() { e.Run(backupLimit) }

func (e *estranged) withBoth() {
	e.away = nil
	e.settle()
}

// loseDisk replaces the edge's machine, and has the new one start with only one backup's copy. An operator gives up the other if need be.
func (e *estranged) loseDisk(keeper int) {
	e.settle()
	dark := e.keepers[1-keeper]
	e.replace(dark)
	if !e.Await(3*time.Second, tick, e.ready(e.id)) {
		e.giveUp(0, e.id, dark)
	}
	e.restart()
}

func (e *estranged) losePower() {
	e.Machines[e.id].PowerOff()
	e.restart()
}

func (e *estranged) restart() {
	e.Start(e.id)
	e.within(10*time.Second, "it is ready", e.ready(e.id))
}

// hideAdmits has the edge go on without some admits, which only the second backup holds.
func (e *estranged) hideAdmits() (ids []string) {
	e.onlyWith(1)
	ids = e.viewers(e.id, 3)
	e.loseDisk(0)
	return ids
}

func (e *estranged) release(ids ...string) {
	for _, id := range ids {
		e.obtain(time.Second, "a release", e.id, call.Request{Op: call.Release, ID: id})
	}
}

func (e *estranged) expectEnded(ids ...string) {
	e.t.Helper()
	for _, id := range ids {
		if a := e.get(e.id, id); a.Outcome != call.NotFound && a.Outcome != call.MaybeLost {
			e.failf(check.Revived, "%s has ended, and reads as %+v", id, a)
		}
	}
}

// forfeit cuts the power, and has an operator free the quota.
func (e *estranged) forfeit() {
	e.Machines[e.id].PowerOff()
	e.within(time.Minute, "its quota is freed", func() bool {
		e.Forfeit(e.id, func() {})
		e.Run(time.Second)
		quota, _ := e.held(e.id)
		return quota == 0
	})
}

func (e *estranged) endFences(choice operator.FenceChoice) {
	e.t.Helper()
	ended := false
	e.EndChosenFences(e.id, choice, func(err error) {
		if ended = true; err != nil {
			e.t.Error(err)
		}
	})
	e.within(5*time.Second, "the order is carried out", func() bool { return ended && !e.Check.Edge(e.id).EndingFences })
}

func (e *estranged) expectAdmits() {
	e.obtain(time.Second, "an admit of a new id", e.id, e.request("out", unit.Mbps, time.Hour))
}

// replace gives the edge a new machine, which has no dealings with some backups.
func (e *estranged) replace(away ...unit.NodeID) {
	e.Machines[e.id].PowerOff()
	e.Replace(e.id)
	e.away = away
	e.Start(e.id)
}

// loseTail makes changes that no backup hears of, and replaces the edge's machine.
func (e *estranged) loseTail(changes func()) {
	e.settle()
	e.away = e.keepers
	changes()
	e.replace()
	e.restart()
}

func (e *estranged) crash() {
	e.Machines[e.id].Kill()
	e.restart()
}

// inSmallVillage gives each edge room for about a thousand ended ids.
func inSmallVillage(t *testing.T, story func(e *estranged)) {
	scriptOn(t, village, 1, func(s *stage) { story(s.estrange()) }, func(s *stage) { s.Memory = 1 << 20 })
}

package operator

import (
	"errors"
	"testing"
	"time"

	v1 "headroom/api/headroomv1"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
)

func TestAnEdgeWhoseStandbyIsTakingOverIsNotCalledSilent(t *testing.T) {
	t.Parallel()
	own, standby := unit.NodeID(0), unit.NodeID(1)
	p := &plan.Plan{Nodes: []plan.Node{{Name: "e0", Standby: &standby}, {Name: "e0b", StandbyOf: &own}}}
	starting := heard{from: standby}
	starting.Edge = &view.Edge{Node: standby, Pair: &view.Pair{}}
	edges := []standing{{accounts: 1, silent: true}, {standby: true}}
	words := leadersWords(p, map[unit.NodeID]heard{own: {from: own, err: errors.New("refused")}, standby: starting}, edges)
	if word := words[own]; word.from != standby {
		t.Errorf("the edge's word is node %d's: %v", word.from, word.err)
	}
}

func TestAHalfThatDoesNotAnswerIsNotSaidToLead(t *testing.T) {
	t.Parallel()
	own, standby := unit.NodeID(0), unit.NodeID(1)
	p := &plan.Plan{Nodes: []plan.Node{{Name: "e0", Standby: &standby}, {Name: "e0b", StandbyOf: &own}}, Stewards: []plan.Steward{{}}}
	dead := func(id unit.NodeID) heard { return heard{from: id, err: errors.New("refused")} }
	says := func(e view.Edge) heard {
		e.Clock.Trusted = true
		return heard{from: e.Node, reply: reply{Edge: &e}}
	}
	for name, c := range map[string]struct {
		standby heard
		health  v1.Health
		leader  string
	}{
		"both are dead":              {dead(standby), v1.Health_HEALTH_SILENT, ""},
		"the standby cannot start":   {says(view.Edge{Node: standby, Pair: &view.Pair{}}), v1.Health_HEALTH_WAITING, ""},
		"the standby has taken over": {says(view.Edge{Node: standby, Ready: true, Pair: &view.Pair{Leads: true}}), v1.Health_HEALTH_UNPAIRED, "e0b"},
	} {
		edges := []standing{{accounts: 1}, {standby: true}} // The stewards have noticed nothing yet.
		addOwnWords(&search{canvass: &canvass{p: p}, words: map[unit.NodeID]heard{own: dead(own), standby: c.standby}}, edges)
		if e := edges[own].describe(p, own, time.Time{}); e.Health != c.health || e.Pair.Leader != c.leader || e.Pair.Paired {
			t.Errorf("%s: %v", name, e)
		}
	}
}

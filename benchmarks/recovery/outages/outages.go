package main

import (
	"slices"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/workload"
)

// victim is the edge that an outage strikes, or one of those that return from it.
const victim unit.NodeID = 3

// outage is one thing that can befall a cluster. It begins a minute into the run.
type outage struct {
	name   string
	length time.Duration
	script func(*script)
}

const usual = 11 * time.Minute

var outages = []outage{
	{"none", usual, func(s *script) { s.repaired(60) }},
	{"planned-move", usual, func(s *script) {
		s.do(60, workload.Stop, victim)
		s.do(70, workload.Wipe, victim)
		s.back(80, victim)
	}},
	{"dead-disk", usual, func(s *script) {
		s.do(60, workload.Impair, victim)
		s.do(70, workload.Stop, victim)
		s.do(75, workload.Wipe, victim)
		s.back(80, victim)
	}},
	{"destroyed", usual, destroyed},
	{"destroyed-fence-ended", usual, func(s *script) {
		destroyed(s)
		s.do(140, workload.Unfence, victim)
		s.repaired(140)
	}},
	{"blackout", usual, func(s *script) { s.trustDisks(); blackout(s) }},
	{"blackout-untrusted", usual, func(s *script) { blackout(s) }},
	{"blackout-fences-ended", usual, func(s *script) {
		s.do(140, workload.Unfence, blackout(s)...)
		s.repaired(140)
	}},
	{"crash-cut-off", usual, func(s *script) {
		s.do(60, workload.Cut, victim)
		s.back(70, victim)
		s.do(190, workload.Heal, victim)
	}},
	{"crash-backups-down", usual, func(s *script) {
		backups := s.plan.Nodes[victim].Backups
		s.do(60, workload.Kill, backups...)
		s.back(70, victim)
		s.do(190, workload.Restart, backups...)
	}},
	{"restart-all", usual, func(s *script) { s.back(60, everyEdge()...) }},
	{"power-loss", usual, func(s *script) {
		s.trustDisks()
		s.do(60, workload.PowerOff, victim)
		s.back(80, victim)
	}},
	{"power-loss-after-cut", usual, func(s *script) {
		s.trustDisks()
		s.do(60, workload.Cut, victim)
		s.do(70, workload.PowerOff, victim)
		s.do(75, workload.Heal, victim)
		s.back(80, victim)
	}},
	{"power-loss-fleet", usual, func(s *script) {
		s.trustDisks()
		s.do(60, workload.PowerOff, everyEdge()...)
		s.back(80, everyEdge()...)
	}},
	{"power-loss-untrusted", usual, func(s *script) {
		s.do(60, workload.PowerOff, victim)
		s.back(80, victim)
	}},
	{"stop-for-good", usual, func(s *script) {
		s.do(60, workload.Stop, victim)
		s.repaired(60)
	}},
	{"cut-for-an-hour", 66 * time.Minute, func(s *script) {
		s.do(60, workload.Cut, victim)
		s.do(3660, workload.Heal, victim)
		s.repaired(3660)
	}},
}

func destroyed(s *script) {
	s.do(60, workload.PowerOff, victim)
	s.do(70, workload.Wipe, victim)
	s.back(80, victim)
}

// blackout leaves dark the two edges of the victim's region that are members of most of the stewards that it needs.
func blackout(s *script) (returned []unit.NodeID) {
	region := everyEdge()[:edgesPerRegion]
	s.do(60, workload.PowerOff, region...)
	seats := func(e unit.NodeID) (n int) {
		for _, l := range s.Topology.Edges[victim].Paths[0].Links {
			if e != victim && slices.Contains(s.plan.Stewards[s.plan.Links[l].Steward].Founders, e) {
				n++
			}
		}
		return n
	}
	slices.SortStableFunc(region, func(a, b unit.NodeID) int { return seats(b) - seats(a) })
	returned = slices.Sorted(slices.Values(region[2:]))
	s.back(80, returned...)
	return returned
}

func everyEdge() (all []unit.NodeID) {
	for e := range unit.NodeID(edges) {
		all = append(all, e)
	}
	return all
}

// script adds an outage's events to a workload.
type script struct {
	*workload.Workload
	plan *plan.Plan
	from time.Duration // the time to full service counts from here
}

func newScript(w *workload.Workload) *script {
	w.Focus = &workload.Focus{Link: metroOf(victim), Edge: victim}
	return &script{Workload: w, plan: placement.Found(w.Topology, "simulated")}
}

func (s *script) trustDisks() { s.Topology.TrustDisk = plan.TrustAlways }

func (s *script) do(second int, action workload.Action, edges ...unit.NodeID) {
	for _, e := range edges {
		s.Events = append(s.Events, workload.Event{At: time.Duration(second) * time.Second, Action: action, Target: edgeName(e), Edges: []unit.NodeID{e}})
	}
}

// back starts edges again, killing any that run.
func (s *script) back(second int, edges ...unit.NodeID) {
	s.do(second, workload.Restart, edges...)
	s.repaired(second)
}

func (s *script) repaired(second int) {
	s.from = time.Duration(second) * time.Second
	s.Events = append(s.Events, workload.Event{At: s.from, Action: workload.Shift, Target: "repaired"})
}

package trial

import (
	"maps"
	"sync"

	"headroom/verify/audit/history"
)

// staleMajority cuts off a minority of a steward's voters while the others commit. One of those then
// loses its disk, by the label's means, and joins the minority. Together they must elect nobody.
// A trusted disk is put back across a reboot, so that only its backups can show it.
func (s *stage) staleMajority(label string) {
	voters := s.voters()
	half := len(voters) / 2
	ahead, spoilt, behind := voters[:half], voters[half], voters[half+1:]
	how := s.do("wipe", spoilt)
	if label == "rollback" {
		s.snapshot(spoilt)
		how = func() { s.must(s.cluster.rollBack(spoilt)) }
	}
	healBehind := s.cutEach(behind)
	s.wait(2.5)
	healAhead := s.cutEach(ahead)
	s.spoilAcross(label, spoilt, s.network.Edges[0].TrustDisk, how)
	healBehind()

	f := history.Fault{Kind: history.StaleMajority, Label: "stale majority", Edges: voters[half:], Link: "tight"}
	s.record(f, func() {}, func() { s.wait(4) }, func() {})
	healAhead()
}

// cutEach cuts each of the edges off from all others, until the result is called.
func (s *stage) cutEach(edges []string) (heal func()) {
	return s.untilCalled(edges, func(edge string, meanwhile func()) {
		s.during(history.Cut, "cut", edge, s.do("cut", edge), meanwhile, s.do("heal", edge))
	})
}

// untilCalled makes a fault on each of the edges at once, and keeps them in force until the result is called.
func (s *stage) untilCalled(edges []string, fault func(edge string, meanwhile func())) (repair func()) {
	var harmed, repaired sync.WaitGroup
	repairing := make(chan struct{})
	for _, edge := range edges {
		harmed.Add(1)
		repaired.Go(func() { fault(edge, func() { harmed.Done(); <-repairing }) })
	}
	harmed.Wait()
	return func() { close(repairing); repaired.Wait() }
}

// lower halves a link's capacity for a while.
func (s *stage) lower(id string, seconds float64) { s.lowerAround(id, func() { s.wait(seconds) }) }

func (s *stage) lowerAround(id string, meanwhile func()) {
	resize := func(capacity history.Kbps) func() {
		return func() {
			plan, link := s.plan, s.plan.Links[id]
			link.Capacity = capacity
			plan.Links = maps.Clone(plan.Links)
			plan.Links[id] = link
			s.apply(plan)
		}
	}
	whole := s.network.Links[id].Capacity
	s.record(history.Fault{Kind: history.Lowered, Label: "lowering", Link: id, Capacity: whole / 2}, resize(whole/2), meanwhile, resize(whole))
}

// limitAround holds the ordinary class to half of every link for the while.
func (s *stage) limitAround(meanwhile func()) {
	const half = 50
	limit := func(upTo history.Kbps) func() {
		return func() {
			plan := s.plan
			plan.UpTo = upTo
			s.apply(plan)
		}
	}
	s.record(history.Fault{Kind: history.Lowered, Label: "lower class limit", Link: "tight", UpTo: half}, limit(half), meanwhile, limit(s.network.UpTo))
}

// flood sends an edge more at once than it takes in flight.
func (s *stage) flood(edge string, meanwhile func()) {
	var flooding sync.WaitGroup
	s.during(history.Degrade, "flood", edge, func() { flooding.Go(func() { s.Flood(edge) }) }, meanwhile, flooding.Wait)
}

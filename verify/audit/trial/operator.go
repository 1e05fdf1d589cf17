package trial

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"headroom/verify/audit/history"
	"headroom/verify/audit/traffic"
	"headroom/verify/audit/verdict"
)

// The spare link is asked for about twice what it has, and is not thin.
const (
	spareLink                  = "spare"
	spareCapacity history.Kbps = 4_000_000
)

// operated are the trials of an operator's commands. Every attestation in them is true.
var operated = []Trial{
	{Name: "refounds", Needs: []string{verdict.Refoundings, verdict.StaleMajorities, verdict.FrozenWindows}, script: func(s *stage) {
		// The leader is lost with two others, and all three are back, empty, for the refounding.
		voters := s.voters()
		s.refuseToRefound()
		lost := s.lostWith(voters[:3])
		s.wipeEach(voters[:3])()
		s.wait(1)
		s.record(history.Fault{Kind: history.StaleMajority, Label: "empty majority", Edges: s.network.Members("all"), Link: "tight"}, func() {}, func() { s.wait(2) }, func() {})
		s.refound(lost)
		s.wait(pastHorizon + 2)

		// The leader survives, the three stay down, and a holder that is no voter sleeps through it.
		voters = s.voters()
		lost = s.lostWith(voters[2:])
		sleeper := slices.DeleteFunc(s.network.Members("all"), func(edge string) bool { return slices.Contains(voters, edge) })[0]
		restart := s.wipeEach(voters[2:])
		s.during(history.Pause, "pause", sleeper, s.do("pause", sleeper), func() {
			s.wait(2)
			s.refound(lost)
			s.wait(0.5)
		}, s.do("resume", sleeper))
		restart()
		s.wait(2)
		s.kill("all", 0.3)
		s.wait(pastHorizon + 2)
	}},
	{Name: "ruins", Needs: []string{verdict.Refoundings, verdict.KeptReads, verdict.FrozenWindows}, script: func(s *stage) {
		// Two stewards are lost at once, and refounded while a cut-off edge goes on admitting.
		gone := []string{"north-1", "north-2", "west-1"}
		lost := s.lostWith(gone)
		s.during(history.Cut, "cut", "south-3", s.do("cut", "south-3"), func() {
			s.wipeEach(gone)()
			s.wait(2)
			s.refound(lost)
			s.endFence("west-1") // which must not shorten what the refounding froze
			s.wait(2)
		}, s.do("heal", "south-3"))
		s.wait(1)
		// The new steward is lost as well, before its fence has ended.
		gone = s.voters()[:3]
		lost = s.lostWith(gone)
		s.wipeEach(gone)()
		s.wait(2)
		s.refound(lost)
		s.wait(pastHorizon + 2)
	}},
	{Name: "fences", Needs: []string{verdict.KeptReads, verdict.FrozenWindows, verdict.OrderedCalls}, script: func(s *stage) {
		s.Chain()
		// A fence stays ended through a crash.
		leader := s.Leader("tight")
		s.wipe(leader)
		s.endFence(leader)
		s.wait(0.5)
		s.kill(leader, 0.2)
		s.wait(settle + 2)
		// And through a second lost disk, whose own fence must hold.
		s.wipe("south-2")
		s.endFence("south-2")
		s.wait(1)
		s.wipe("south-2")
		s.wait(pastHorizon)
		// Another edge's fence stays, and every steward forgets what it had only in memory.
		s.wipe("west-2")
		s.wipe("north-3")
		s.endFence("north-3")
		s.kill("all", 0.2)
		s.wait(pastHorizon + 2)
	}},
	{Name: "plans", spare: true, Needs: []string{verdict.Moved, verdict.MovesBack, verdict.Departures, verdict.Drains, verdict.OrderedCalls}, script: func(s *stage) {
		s.Chain()
		detour := s.rerouted("south", "tight", "metro-south", spareLink)
		s.replan("detour", detour)
		s.wait(settle + 4)
		// The new link is removed and added again while it is full, and then with its holders away.
		s.replan("return", s.network)
		s.wait(1)
		s.replan("detour", detour)
		s.wait(3)
		s.during(history.Cut, "cut", "south-1", s.do("cut", "south-1"), func() {
			s.wait(1)
			s.replan("return", s.network)
			s.replan("detour", detour)
			s.wait(2)
		}, s.do("heal", "south-1"))
		s.wait(1)
		s.replan("return", s.network)
		s.kill("all", 0.2)
		s.wait(settle + 2)
		// A shorter lease leaves a sleeper's horizon as it was.
		s.during(history.Pause, "pause", "west-1", s.do("pause", "west-1"), func() {
			hasty := s.network
			hasty.Lease = time.Second
			s.replan("short lease", hasty)
			s.wait(3)
			s.replan("usual lease", s.network)
			s.wait(6)
		}, s.do("resume", "west-1"))
		s.wait(3)
		// A lowered capacity outlasts the leader's disk and everybody's memory.
		s.lowerAround("tight", func() {
			s.wipe(s.Leader("tight"))
			s.wait(1.5)
			s.kill("all", 0.2)
			s.wait(pastHorizon)
		})
		s.wait(settle)
	}},
	{Name: "retirements", Needs: []string{verdict.Departures, verdict.FrozenWindows}, script: func(s *stage) {
		// An edge is removed and brought back while it drains.
		s.replan("removal", s.without("south-1"))
		s.wait(3)
		s.replan("return", s.network)
		s.wait(settle)
		// The leader is retired with its reservations live, and comes back as a new edge.
		leader := s.Leader("tight")
		s.retire(leader)
		s.wait(settle)
		s.replan("addition", s.network)
		s.wait(settle + 2)
		// A holder is retired while it is cut off, and goes on admitting until its horizon.
		holder := slices.DeleteFunc([]string{"west-1", "north-1", "south-1"}, func(edge string) bool { return edge == leader || edge == s.Leader("tight") })[0]
		s.during(history.Cut, "cut", holder, s.do("cut", holder), func() { s.retire(holder) }, func() {})
		s.wait(settle + 2)
	}},
}

// voters are those of the steward of the link "tight".
func (s *stage) voters() []string {
	const link = "tight"
	voters, err := s.Voters(link)
	if want := min(5, len(s.network.Edges)); len(voters) != want {
		s.must(fmt.Errorf("the steward of %s has the voters %v, not %d: %w", link, voters, want, err))
		return s.network.Members("all")[:want]
	}
	return voters
}

// lostWith gives the stewards that have no majority without the edges.
func (s *stage) lostWith(edges []string) []traffic.Steward {
	stewards, err := s.Stewards()
	s.must(err)
	return slices.DeleteFunc(stewards, func(steward traffic.Steward) bool {
		left := slices.DeleteFunc(slices.Clone(steward.Voters), func(edge string) bool { return slices.Contains(edges, edge) })
		return 2*len(left) > len(steward.Voters)
	})
}

// wipeEach kills and wipes the edges, which stay down until the result is called.
func (s *stage) wipeEach(edges []string) (restart func()) {
	return s.untilCalled(edges, func(edge string, meanwhile func()) {
		s.spoil("wipe", edge, func() { s.do("wipe", edge)(); meanwhile() })
	})
}

func (s *stage) refuseToRefound() {
	for _, steward := range s.lostWith(s.network.Members("all")) {
		if s.cluster.command("refound", steward.ID, "--yes") == nil {
			s.must(errors.New("a steward was refounded though it had a leader: " + steward.ID))
		}
	}
}

func (s *stage) refound(stewards []traffic.Steward) {
	for _, steward := range stewards {
		f := history.Fault{Kind: history.Refounded, Label: "refounding"}
		if i := slices.IndexFunc(steward.Links, func(link string) bool { return s.network.Links[link].Baton != nil }); i >= 0 {
			f.Link = steward.Links[i]
		}
		s.operate(f, "refound", steward.ID, "--yes")
	}
}

// endFence leaves the edge a second to be fenced, while most of what it restores is still live.
func (s *stage) endFence(edge string) {
	s.wait(1)
	s.operate(history.Fault{Kind: history.FenceEnded, Label: "fence end", Edges: []string{edge}}, s.neverAgain("fence", "end", edge, "--yes")...)
}

func (s *stage) retire(edge string) {
	plan := s.without(edge)
	s.operate(history.Fault{Kind: history.Replanned, Label: "retirement", Edges: []string{edge}, Plan: &plan}, "retire", edge, "--wait", "30s")
}

func (s *stage) operate(f history.Fault, args ...string) {
	s.record(f, func() { s.must(s.cluster.command(args...)) }, func() {}, func() {})
}

func (s *stage) replan(label string, plan history.Network) {
	s.record(history.Fault{Kind: history.Replanned, Label: label, Plan: &plan}, func() { s.apply(plan) }, func() {}, func() {})
}

// change applies the last topology with one difference.
func (s *stage) change(label string, edit func(*history.Network)) {
	plan := s.plan
	edit(&plan)
	s.replan(label, plan)
}

func (s *stage) apply(plan history.Network) {
	s.mu.Lock()
	s.plan = plan
	s.mu.Unlock()
	s.insist(func() error { return s.cluster.apply(plan) })
}

// insist runs a command that is safe to repeat. It must succeed at once, unless random faults may have stopped its steward.
func (s *stage) insist(command func() error) {
	err := command()
	for giveUp := s.Now() + 30*time.Second; err != nil && s.stormy && s.Now() < giveUp && s.ctx.Err() == nil; err = command() {
		s.wait(0.2)
	}
	s.must(err)
}

func (s *stage) without(edge string) history.Network {
	plan := s.network
	plan.Edges = slices.DeleteFunc(slices.Clone(plan.Edges), func(e history.Edge) bool { return e.ID == edge })
	return plan
}

func (s *stage) rerouted(region, path string, links ...string) history.Network {
	plan := s.plan
	plan.Edges = slices.Clone(plan.Edges)
	for i, e := range plan.Edges {
		if e.Region == region {
			plan.Edges[i].Paths = maps.Clone(e.Paths)
			plan.Edges[i].Paths[path] = links
		}
	}
	return plan
}

// neverAgain spares a command the wait for a trusted disk's lease. That is true here, since each edge runs from the only disk that it has left.
func (s *stage) neverAgain(args ...string) []string {
	if s.network.Edges[0].TrustDisk {
		return append(args, "--never-again")
	}
	return args
}

package rig_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/ledger"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/planlog"
	"headroom/internal/core/steward"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/world"
)

// A refounded steward knows only what the edges and its founders tell it. In these stories they would tell it too little.

// dropCopies has an edge's backups lose its log.
func (s *stage) dropCopies(edge unit.NodeID) {
	for _, keeper := range s.Plan().Nodes[edge].Backups {
		s.Machines[keeper].Kill()
		s.Machines[keeper].Disk.Corrupt(disk.LogID{Kind: disk.Backup, N: uint32(edge)})
		s.Start(keeper)
	}
}

// Only the stewards heard of the run that followed the sealed log, and they are all refounded.
func TestAnOldSealedLogDoesNotLiftARefoundedStewardsFence(t *testing.T) {
	type story struct {
		trust  plan.Trust
		goBack func(s *stage, m *world.Machine, sealed *world.Image)
	}
	for name, c := range map[string]story{
		"put back":  {plan.TrustNever, func(_ *stage, m *world.Machine, sealed *world.Image) { m.Disk.RollBack(sealed) }},
		"trusted":   {plan.TrustAlways, func(_ *stage, m *world.Machine, sealed *world.Image) { m.Disk.RollBack(sealed) }},
		"copied":    {plan.TrustAlways, func(_ *stage, m *world.Machine, sealed *world.Image) { m.Disk.Restore(sealed) }},
		"inherited": {plan.TrustAlways, func(_ *stage, m *world.Machine, _ *world.Image) { m.Disk.Wipe() }},
		"as init made it": {plan.TrustAlways, func(s *stage, m *world.Machine, _ *world.Image) {
			m.Disk.RollBack(world.New(world.Config{}).Add().Disk.Image())
			s.dropCopies(m.ID)
		}},
		"restarted": {plan.TrustAlways, func(s *stage, m *world.Machine, sealed *world.Image) {
			m.Disk.Restore(sealed)
			s.Net.Blocked = func(_, to unit.NodeID, m2 wire.Message) bool { return to == m.ID && is[*wire.Standing](m2) }
			s.Start(m.ID)
			s.within(time.Second, "it is vouched for", s.inStage(m.ID, view.Judged))
			s.Run(100 * time.Millisecond)
			m.Kill()
			s.Net.Blocked = nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			evening(t, c.trust, func(s *stage) {
				edge := s.outsider()
				m := s.Machines[edge]
				s.stop(edge)
				sealed := m.Disk.Image()
				s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool { return from == edge && ships(m) }
				s.Start(edge)
				ids := s.viewers(edge, 20)
				m.PowerOff()
				s.Net.Blocked = nil
				s.Check.Excuse(edge)
				c.goBack(s, m, sealed)
				s.refoundAll(edge)
				s.Start(edge)
				s.expectHeld(edge, ids)
			})
		})
	}
}

func TestLateWordFromANewlyRefoundedStewardPutsNoLaterRunInDoubt(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 10)
		var replay []func()
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if standing, ok := m.(*wire.Standing); ok && to == edge && standing.Epoch == 0 {
				replay = append(replay, func() { s.Node(edge).Receive(from, standing) })
			}
			return false
		}
		s.refoundAll()
		if s.Net.Blocked = nil; len(replay) == 0 {
			s.fatalf("no steward greeted the edge")
		}
		s.stop(edge)
		s.Start(edge)
		for _, deliver := range replay {
			s.Machines[edge].Do(deliver)
		}
		s.expectNoFence()
		s.expectOrdinary(edge, ids)
	})
}

func TestAnEdgeInDoubtDoesNotLiftARefoundedStewardsFence(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 20)
		s.Machines[edge].PowerOff()
		s.refoundAll(edge)
		s.Start(edge)
		s.expectHeld(edge, ids)
	})
}

func TestReservationsThatAreBeingKeptOutliveARefounding(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge := s.outsider()
		ids := s.viewers(edge, 20)
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.expectHeld(edge, ids)
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			report, ok := m.(*wire.Report)
			return ok && from == edge && report.Group.Generation == 0
		}
		s.endEveryFence(edge)
		s.Run(100 * time.Millisecond)
		s.refoundAll()
		s.within(5*time.Second, "the order is over", func() bool { return s.ready(edge)() && !s.Check.Edge(edge).EndingFences })
		s.expectHeld(edge, ids) // The order did not name the refounding's fence.
		s.endEveryFence(edge)
		s.expectNoFence()
		s.expectOrdinary(edge, ids)
	})
}

// One steward has turned its fence into quota when it is refounded, and the other has yet to.
func TestQuotaThatIsSetAsideIsNotSpentAfterARefounding(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		edge, dead := s.outsider(), s.bystander()
		kept, id := s.request("out", most, time.Hour), s.Plan().Links[core].Steward
		s.obtain(2*time.Second, "an admit", edge, kept)
		s.obtain(2*time.Second, "an admit", dead, s.request("out", capacity/10, time.Hour))
		s.Machines[edge].PowerOff()
		s.Start(edge)
		s.within(time.Second, "it is ready", s.ready(edge))
		s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
			report, ok := m.(*wire.Report)
			return ok && from == edge && report.Group.Steward != id
		}
		s.endEveryFence(edge)
		s.within(time.Second, "the core's fence ends", func() bool { return s.Books(core).Fenced == 0 })
		s.Run(time.Second)
		s.Machines[dead].Kill()
		s.refound(id, dead)
		if a := s.ask(edge, onCore(s, most)); a.Outcome != call.Rejected {
			s.fatalf("it answers %+v", a)
		}
		s.Net.Blocked = nil
		s.Start(dead)
		s.expectNoFence()
		s.within(time.Second, "the order is carried out", func() bool { return !s.Check.Edge(edge).EndingFences })
		s.expectOrdinary(edge, []string{kept.ID})
	})
}

// One edge is dead with most of a class's limit in use. Another has much of the link, but none of that limit.
func TestAnEdgeClaimsOnlyWhatItHeldOfAClassLimit(t *testing.T) {
	withClasses := func() *topology.Topology {
		net := eveningNetwork(plan.TrustAlways)()
		net.Classes = []plan.Class{{Name: "emergency", UpTo: plan.Whole}, {Name: "tv", UpTo: 50 * plan.Percent}}
		return net
	}
	scriptOn(t, withClasses, 2, func(s *stage) {
		request := func(class string) call.Request {
			r := s.request("out", 4*unit.Gbps, time.Hour)
			r.Class = class
			return r
		}
		dead := s.outsider()
		other, urgent := s.region("south")[0], request("emergency")
		s.obtain(2*time.Second, "an admit", dead, request("tv"))
		s.obtain(2*time.Second, "an admit", other, urgent)
		s.Machines[dead].PowerOff()
		heal := s.Isolate([]unit.NodeID{other})
		s.refound(s.Plan().Links[core].Steward, dead, other)
		s.ask(other, call.Request{Op: call.Release, ID: urgent.ID})
		heal()
		for range 2000 {
			if a := s.ask(other, request("tv")); a.Outcome != call.Rejected {
				s.fatalf("it is answered %+v", a)
			}
			s.Run(tick)
		}
		s.obtain(time.Second, "an admit of the other class", other, s.request("home", unit.Mbps, time.Hour))
	})
}

func TestAFounderWhoseLogsWereDamagedDoesNotFoundAgain(t *testing.T) {
	evening(t, plan.TrustAlways, func(s *stage) {
		id := s.Plan().Links[core].Steward
		s.refound(id)
		s.Run(3 * time.Second)
		edge := s.Plan().Stewards[id].Founders[1]
		m := s.Machines[edge]
		s.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return from == edge || to == edge }
		m.PowerOff()
		m.Disk.Corrupt(disk.LogID{Kind: disk.Plan})
		m.Disk.Corrupt(disk.LogID{Kind: disk.Replica, N: uint32(id)})
		s.Check.Excuse(edge)
		for range 2 {
			s.Start(edge)
			s.Run(time.Second)
			m.Kill()
		}
		s.Start(edge)
		s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			return (from == edge || to == edge) && !is[*wire.NewPlan](m) && !is[*wire.Ping](m) && !is[*wire.Pong](m)
		}
		if s.Run(5 * time.Second); s.Node(edge).Plan().Rank() != s.Plan().Rank() {
			s.fatalf("it did not get the plan")
		}
		if slices.Contains(s.Node(edge).Hosted(), id) {
			s.fatalf("it founded the steward a second time, with an empty log")
		}
	})
}

func TestARefoundedStewardTakesUpTheStatesThatItsFoundersWereGiven(t *testing.T) {
	script(t, func(s *stage) {
		id := s.Plan().Links[core].Steward
		s.Check.LinkCut(core)
		for _, m := range s.Machines {
			m.Do(func() {
				s.Node(m.ID).Inherit(id, ledger.Inheritance{States: []wire.LinkState{{Link: core, Down: true, At: s.Time()}}})
			})
		}
		s.refound(id)
		s.within(5*time.Second, "the edges hear that the link is down", func() bool { return s.Books(core).Down && s.Share(0, core).Down })
	})
}

func TestFoundersThatLosePowerBeforeTheirFirstElectionKeepWhatTheyWereGiven(t *testing.T) {
	script(t, func(s *stage) {
		id := s.Plan().Links[north].Steward
		forfeit := lineage.LastRun{Node: 0, Mark: s.Check.Edge(0).Saved}
		next, err := placement.Refound(s.Plan(), id, append(s.members(plan.Arbiter), 0), s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		founders := next.Stewards[id].Founders
		s.Machines[0].PowerOff()
		s.Check.LinkCut(north)
		for _, founder := range founders {
			s.Machines[founder].Do(func() {
				s.Node(founder).Inherit(id, ledger.Inheritance{States: []wire.LinkState{{Link: north, Down: true, At: s.Time()}}, Forfeits: []lineage.LastRun{forfeit}})
			})
		}
		s.putOffElection(id)
		s.propose(next)
		s.Run(1500 * time.Millisecond)
		if s.Check.Ledger(id).Generation > 0 {
			s.fatalf("the steward has had its first election")
		}
		s.cutPower(founders)
		s.Net.Blocked = nil
		s.startAll(founders...)
		s.within(5*time.Second, "the new books have both words", func() bool {
			books := s.Check.Ledger(id)
			return books.Generation > 0 && s.Books(north).Down && slices.Contains(books.Forfeits, forfeit)
		})
	})
}

func TestMostMembersKnowAConfirmedOrderAfterARestartWithNoLeader(t *testing.T) {
	scriptOn(t, withMachines(1, 2, 3), 1, func(s *stage) {
		s.Run(5 * time.Second)
		id, leader := s.Plan().Links[core].Steward, s.leaderOf(core)
		members := s.members(id)
		var confirmed steward.Confirmation
		s.SetLinkDown(core, true)
		s.Machines[leader].Do(func() { confirmed, _ = s.Node(leader).Confirm(id) })
		s.within(time.Second, "the order is confirmed", func() (done bool) {
			s.Machines[leader].Do(func() { done, _ = confirmed() })
			return done
		})
		s.Net.Blocked = func(_, _ unit.NodeID, _ wire.Message) bool { return true }
		s.cutPower(members)
		knowing := 0
		for _, m := range members {
			s.Start(m)
			s.Run(100 * time.Millisecond)
			if slices.ContainsFunc(s.Node(m).LinkStates(id), func(l wire.LinkState) bool { return l.Link == core && l.Down }) {
				knowing++
			}
		}
		if 2*knowing <= len(members) {
			s.fatalf("%d of %d members could tell a refounding", knowing, len(members))
		}
		s.Net.Blocked = nil
	})
}

// No disk that is left differs from one of a cluster that was never changed.
func TestKnownIssueAChangeThatOnlyLostDisksHadIsGoneAfterARefounding(t *testing.T) {
	evening(t, plan.TrustNever, func(s *stage) {
		before, members := s.Plan(), s.members(plan.Arbiter)
		others := s.Others(members...)
		heal := s.sever(members, others)
		s.edit(func(net *topology.Topology) { net.Links[core].Capacity /= 2 })
		for _, id := range members {
			s.wipe(id)
		}
		heal()
		next, err := placement.Refound(before, plan.Arbiter, members, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.OrderFounders(next)
		s.Machines[others[0]].Do(func() { _ = s.Node(others[0]).ProposePlan(s.Sign(next)) })
		s.within(10*time.Second, "the steward is refounded", func() bool { return s.Check.Ledger(plan.Arbiter).Generation > 0 })
		for _, id := range members {
			s.Start(id)
		}
		s.Run(5 * time.Second)
		cut := slices.ContainsFunc(s.Active(), func(id unit.NodeID) bool {
			return s.Node(id).Plan().Links[core].Capacity != before.Links[core].Capacity
		})
		s.knownIssue(!cut, "every node has the capacity from before the change")
	})
}

// outlined is a network whose edges keep only an outline of the plan in memory.
func outlined() *topology.Topology {
	t := withMachines(1)()
	t.Links[core].Labels = []plan.Label{{Key: "padding", Value: strings.Repeat("x", planlog.OutlineFrom)}}
	return t
}

// An outline does not say who shares the links that its edge does not use.
func TestAStewardThatIsRefoundedOnEdgesWithOutlinesFencesEveryLink(t *testing.T) {
	scriptOn(t, outlined, 1, func(s *stage) {
		s.letEdgesSpeak()
		northern, southern := s.Plan().Links[north].Sharers, s.Plan().Links[south].Sharers
		holder, rival := southern[0], southern[1]
		s.obtain(2*time.Second, "an admit", holder, s.request("home", 6*unit.Gbps, maxTTL))
		s.Isolate([]unit.NodeID{holder})
		s.Machines[s.Plan().Hosts()[0]].PowerOff()
		if !s.Node(northern[0]).Plan().Outline {
			s.fatalf("the edges keep the whole plan")
		}

		for i, link := range []unit.LinkID{core, north, south} { // Each goes to a northern edge that has no replica yet.
			id := s.Plan().Links[link].Steward
			next, err := placement.Refound(s.Plan(), id, s.Others(northern[i]), s.Time())
			if err != nil {
				s.fatalf("%v", err)
			}
			s.Check.Proposed(next)
			s.propose(next)
			s.within(5*time.Second, "the steward is refounded", func() bool { return s.Check.Ledger(id).Generation > 0 })
			s.within(5*time.Second, "the next founder has the plan", func() bool { return s.Node(northern[i+1]).Plan().Version == next.Version })
		}
		s.expectRefused(rival, func() call.Request { return s.request("home", 6*unit.Gbps, time.Second) })
		s.obtain(2*time.Second, "an admit on a link whose edges have all reported", northern[0], s.request("home", 6*unit.Gbps, time.Second))
	})
}

// Only the late edge remembers that the link was cut. A leader that it has not checked in with does not believe it.
func TestALateEdgeAndARefoundedStewardAgreeOnALinksState(t *testing.T) {
	t.Parallel()
	for name, believed := range map[string]bool{"it is believed": true, "it is overruled": false} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, withMachines(1, 2, 3), 1, func(s *stage) {
				id, machines := s.Plan().Links[core].Steward, s.Plan().Hosts()
				heal := s.Isolate(append([]unit.NodeID{holder}, machines...))
				s.SetLinkDown(core, true)
				s.Run(time.Second)
				rejoin := s.Isolate([]unit.NodeID{holder})
				s.refound(id)
				heal()
				s.Run(2 * (maxTTL + lease))
				if rejoin(); !believed {
					s.Net.Blocked = func(from, _ unit.NodeID, m wire.Message) bool {
						return from == holder && slices.ContainsFunc(wire.Parts(m), is[*wire.Report])
					}
					s.Run(15 * time.Second)
					leader := s.leaderOf(core)
					s.Machines[leader].Kill()
					s.Start(leader)
					s.Net.Blocked = nil
				}
				s.Run(15 * time.Second)
				admits := s.ask(holder, s.request("out", unit.Mbps, time.Second)).Outcome == call.OK
				if down := s.Books(core).Down; down != believed || admits == down {
					s.fatalf("it is %v that the books have the link down, and %v that the edge admits on it", down, admits)
				}
			})
		})
	}
}

// In each of these the plan says that a reservation is over which is live, as when a newer plan spreads to nodes that were put back and have admitted.
var oversights = map[string]func(s *stage){
	"its max_ttl has lapsed": func(s *stage) {
		s.changeAnyway(func(n *topology.Topology) { n.MaxTTL = 2 * time.Second })
		s.propose(placement.Amend(s.Plan(), func(next *plan.Plan) { next.ReachEnds = s.Time() }))
	},
	"its edge is retired": func(s *stage) {
		s.drainHolder()
		s.Machines[holder].Pause()
		s.Run(2 * time.Second)
		next, err := placement.Retire(s.Plan(), holder)
		if err != nil {
			s.fatalf("%v", err)
		}
		s.propose(next)
	},
}

func hourLong() *topology.Topology { n := network(); n.MaxTTL = time.Hour; return n }

// refoundFromOldBooks declares the core's steward put back, and refounds it with its leader's legacy while the holder is silent.
func (s *stage) refoundFromOldBooks() {
	id, survivor := s.Plan().Links[core].Steward, s.leaderOf(core)
	s.Check.Excuse(survivor)
	s.Machines[survivor].Do(s.Node(survivor).DeclarePutBack)
	s.Run(tick)
	legacy := s.Node(survivor).Legacy(id, nil)
	s.Run(2 * time.Second)
	for _, founder := range s.Others(holder) {
		s.Node(founder).Inherit(id, legacy)
	}
	next, err := placement.Refound(s.Plan(), id, []unit.NodeID{holder}, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	next.AddArrears(legacy.Debts.Arrears)
	s.refoundBy(next, id)
	s.Run(2 * lease)
}

func TestARefoundingFencesWhatTheOldBooksChargedWhateverThePlanSays(t *testing.T) {
	t.Parallel()
	for name, overlook := range oversights {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, hourLong, 1, func(s *stage) {
				s.bookMost()
				overlook(s)
				s.Run(2 * time.Second)
				s.Machines[holder].Pause()
				s.Run(2 * time.Second)
				for range 2 {
					s.refoundFromOldBooks()
					s.expectNoRoom()
				}
			})
		})
	}
}

// Nothing then says that the plan is wrong.
func TestKnownIssueARefoundingThatNoBooksSurviveFencesByThePlanAlone(t *testing.T) {
	t.Parallel()
	for name, breach := range map[string]check.Name{"its max_ttl has lapsed": check.Outlasts, "its edge is retired": check.EarlyReclaim} {
		t.Run(name, func(t *testing.T) {
			knownBreach(t, hourLong, breach, func(s *stage, overlooked bool) {
				if s.bookMost(); overlooked {
					oversights[name](s)
				}
				s.Run(2 * time.Second)
				s.Machines[holder].Pause()
				s.Run(2 * time.Second)
				next, err := placement.Refound(s.Plan(), s.Plan().Links[core].Steward, []unit.NodeID{holder}, s.Time())
				if err != nil {
					s.fatalf("%v", err)
				}
				s.propose(next)
				s.Run(5 * time.Second)
			})
		})
	}
}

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

const (
	wideCore  = 100 * unit.Gbps
	edgeFloat = wideCore / 200
	smallCall = 50 * unit.Mbps
)

// floating is a nearly full core, whose grants are small enough to float.
type floating struct {
	*stage
	leader    unit.NodeID
	followers []unit.NodeID
	edges     []unit.NodeID // These are no members of the core's steward.
}

func afloat(t *testing.T, story func(f *floating)) {
	scriptOn(t, behindUplinks(4, wideCore), 2, func(s *stage) {
		s.reserveInTurn(s.Active(), 4*smallCall, 92*unit.Gbps, time.Hour)
		s.Run(time.Second)
		f := &floating{stage: s}
		f.findLeader()
		story(f)
	})
}

func (f *floating) findLeader() {
	leader, v, _ := f.Leader(f.Plan().Links[core].Steward)
	f.leader, f.edges = leader, f.Others(v.Voters...)
	f.followers = f.Others(append(slices.Clone(f.edges), leader)...)
}

// overspend cuts the leader off from its followers, and has an edge admit more than the committed ledger holds for it.
// It returns the last reservation. The cut may catch an operation that holds the edge's grants back, and is then made anew.
func (f *floating) overspend(edge unit.NodeID) (id string, rejoin func()) {
	f.t.Helper()
	for range 10 {
		rejoin = f.Cut([]unit.NodeID{f.leader}, f.followers)
		var ids []string
		for range 30 {
			r := f.request("out", smallCall, time.Hour)
			f.ask(edge, r)
			if held, _ := f.held(edge); f.Share(edge, core).Used > held {
				return r.ID, rejoin
			}
			ids = append(ids, r.ID)
			f.Run(2 * tick)
		}
		rejoin()
		for _, id := range ids {
			f.ask(edge, call.Request{Op: call.Release, ID: id})
		}
		f.Run(700 * tick)
	}
	f.fatalf("no grant floated")
	return "", nil
}

// loseGrant kills the leader after an edge has spent a grant that no follower has. The edge is cut off until heal is called.
func (f *floating) loseGrant(edge unit.NodeID) (id string, heal func()) {
	f.t.Helper()
	id, rejoin := f.overspend(edge)
	mute := f.Cut([]unit.NodeID{edge}, slices.DeleteFunc(slices.Clone(f.followers), func(n unit.NodeID) bool {
		return slices.Contains(f.Plan().Nodes[edge].Backups, n)
	}))
	f.Run(100 * tick) // The backups get the reservation.
	heal = f.Isolate([]unit.NodeID{edge})
	mute()
	f.replaceLeader()
	rejoin()
	return id, heal
}

// replaceLeader lets the old one back only once the new one has written over its log.
func (f *floating) replaceLeader() {
	old := f.leader
	f.Machines[old].Kill()
	f.Run(1500 * tick)
	f.findLeader()
	f.Start(old)
}

func (f *floating) fillWithout(edges ...unit.NodeID) unit.Kbps {
	return f.reserveInTurn(f.Others(edges...), smallCall, wideCore, time.Hour)
}

func (f *floating) expectNothingWithheld(limit time.Duration) {
	f.t.Helper()
	f.within(limit, "nothing is withheld", func() bool { return f.Books(core).Withheld == 0 })
}

func TestADarkEdgeKeepsALostGrantAndFreezesLittleElse(t *testing.T) {
	afloat(t, func(f *floating) {
		_, heal := f.loseGrant(f.edges[0])
		f.Run(3 * time.Second)
		if withheld := f.Books(core).Withheld; withheld == 0 || withheld > edgeFloat {
			f.failf(check.Stuck, "%d kbps are withheld for one edge", withheld)
		}
		if got := f.fillWithout(f.edges[0]); got < 3*unit.Gbps {
			f.fatalf("the others were refused below 95%%, after %d kbps more", got)
		}
		heal()
		f.expectNothingWithheld(3 * time.Second)
	})
}

func TestALeaderThatCannotCommitFloatsOnlyWhatTheBooksBound(t *testing.T) {
	afloat(t, func(f *floating) {
		f.Isolate(append(slices.Clone(f.edges), f.leader))
		f.reserveInTurn(f.edges[:1], smallCall, wideCore, time.Hour)
		f.reserveInTurn(f.edges, smallCall, wideCore, time.Hour)
		f.reserveInTurn(f.followers, smallCall, wideCore, time.Hour)
		if withheld := f.Books(core).Withheld; withheld > wideCore/50 {
			f.fatalf("%d kbps are withheld", withheld)
		}
		f.HealAll()
		f.expectNothingWithheld(3 * time.Second)
	})
}

func TestAnEdgeThatRebootsWithALostGrantStillVouchesForAll(t *testing.T) {
	afloat(t, func(f *floating) {
		edge := f.edges[0]
		id, heal := f.loseGrant(edge)
		f.Machines[edge].PowerOff()
		f.fillWithout(edge)
		heal()
		f.Start(edge)
		f.within(5*time.Second, "it is ready", f.ready(edge))
		if a := f.ask(edge, call.Request{Op: call.Extend, ID: id, TTL: time.Hour}); a.Outcome != call.OK {
			f.failf(check.Lost, "a renewal gives %+v", a)
		}
		f.expectNothingWithheld(3 * time.Second)
	})
}

func TestALostGrantIsCoveredThroughABreakAndTheEndOfItsFence(t *testing.T) {
	afloat(t, func(f *floating) {
		e := &estranged{stage: f.stage, id: f.edges[0]}
		id, heal := f.loseGrant(e.id)
		e.replace()
		heal()
		f.within(5*time.Second, "it is fenced", func() bool { return f.ShowsFence(e.id) && !f.Check.Edge(e.id).FencesUnheard })
		f.fillWithout(e.id)
		e.endFences(operator.FenceChoice{})
		f.obtain(5*time.Second, "a renewal", e.id, call.Request{Op: call.Extend, ID: id, TTL: time.Hour})
		f.expectNothingWithheld(f.Plan().Renewal() + time.Second)
	})
}

func TestALateGrantOfADeposedLeaderIsIgnoredEvenAfterACrash(t *testing.T) {
	afloat(t, func(f *floating) {
		edge := f.edges[0]
		rejoin := f.Cut([]unit.NodeID{f.leader}, f.followers)
		f.Net.Ordered, f.Machines[edge].LagIn = false, 8*time.Second
		cut, asked := f.Net.Blocked, false
		f.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
			if r, ok := m.(*wire.Report); ok && from == edge {
				asked = asked || slices.ContainsFunc(r.Lines, func(l wire.ReportLine) bool { return l.Link == core && l.Urgent })
			}
			return cut(from, to, m)
		}
		var ids []string
		f.within(time.Second, "the edge asks for more", func() bool {
			r := f.request("out", smallCall, time.Hour)
			f.ask(edge, r)
			ids = append(ids, r.ID)
			return asked
		})
		for _, id := range ids { // So it will ask the next leader for nothing.
			f.ask(edge, call.Request{Op: call.Release, ID: id})
		}
		f.Run(10 * tick)
		f.Machines[edge].LagIn = 0
		f.replaceLeader()
		rejoin()
		f.expectNothingWithheld(2 * time.Second)
		f.Isolate([]unit.NodeID{edge})
		f.Machines[edge].Kill()
		f.Start(edge)
		f.Run(100 * tick)
		had := f.Share(edge, core).Quota
		if f.Run(8 * time.Second); f.Share(edge, core).Quota > had {
			f.failf(check.UnbackedQuota, "it took the grant")
		}
	})
}

func TestAnEdgeHearsOfNoHorizonBeforeItsCommit(t *testing.T) {
	afloat(t, func(f *floating) {
		edge, turn := f.edges[0], 0
		for end := f.Now() + 2*f.Plan().Renewal(); f.Now() < end; f.Run(200 * tick) {
			turn++
			f.ask(f.edges[turn%len(f.edges)], f.request("out", 10*smallCall, 100*time.Millisecond))
			for _, a := range f.Check.Edge(edge).Accounts {
				if age := f.Time().Add(f.Plan().MaxTTL + f.Plan().Lease).Sub(a.Horizon); age > f.Plan().Renewal()*3/2 {
					f.fatalf("its horizon from s%d is %v old", a.Steward, age)
				}
			}
		}
	})
}

func TestANewLimitCountsALostGrant(t *testing.T) {
	afloat(t, func(f *floating) {
		_, heal := f.loseGrant(f.edges[0])
		f.changeAnyway(func(net *topology.Topology) {
			net.Classes = []plan.Class{{Name: "calls", UpTo: plan.Whole}, {Name: "tv", UpTo: 98 * plan.Percent}}
		})
		f.fillWithout(f.edges[0])
		heal()
		f.expectNothingWithheld(5 * time.Second)
	})
}

func TestAnElectionWithholdsNothingForAnEdgeThatWasDarkBefore(t *testing.T) {
	afloat(t, func(f *floating) {
		f.Machines[f.edges[0]].PowerOff()
		f.Run(2*f.Plan().Renewal() + 2*time.Second)
		f.replaceLeader()
		f.expectNothingWithheld(3 * time.Second)
	})
}

func TestADarkRegionThatHadTheLeaderLeavesMostOfALinkToTheOthers(t *testing.T) {
	scriptOn(t, behindUplinks(4, wideCore), 2, func(s *stage) {
		first := int(s.leaderOf(core)) / 4 * 4
		region := s.Active()[first : first+4]
		reserved := s.reserveInTurn(region, smallCall, 22*unit.Gbps, time.Hour)
		s.Run(5 * time.Second)
		for _, edge := range region {
			s.Machines[edge].PowerOff()
		}
		s.Run(5 * time.Second)
		reserved += s.reserveInTurn(s.Others(region...), smallCall, wideCore, time.Hour)
		if s.t.Logf("%d Mbps are reserved, and %d withheld", reserved/unit.Mbps, s.Books(core).Withheld/unit.Mbps); reserved < 85*unit.Gbps {
			s.t.Error("the others are refused too early")
		}
	})
}

func TestKnownIssueANewLimitChargesEachDarkEdgeForALostGrant(t *testing.T) {
	afloat(t, func(f *floating) {
		for _, edge := range f.edges {
			f.Machines[edge].PowerOff()
		}
		f.replaceLeader()
		f.Run(3 * time.Second)
		f.changeAnyway(func(net *topology.Topology) {
			net.Classes = []plan.Class{{Name: "calls", UpTo: plan.Whole}, {Name: "tv", UpTo: 98 * plan.Percent}}
		})
		f.Run(5 * time.Second)
		link, limit := f.Books(core), f.Check.Ledger(f.Plan().Links[core].Steward).Limits[0]
		if limit.Silent <= link.Silent {
			f.t.Errorf("the issue no longer shows: %d kbps of the limit are frozen, and %d of its link", limit.Silent, link.Silent)
		}
	})
}

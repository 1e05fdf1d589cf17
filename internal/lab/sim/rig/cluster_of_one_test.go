package rig_test

import (
	"testing"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/check"
)

// The node cannot tell this power loss from a snapshot that was put back. The checker would object to the old ledger at once.
func TestAClusterOfOneOnlyRenewsWhileItIsInDoubt(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 3, func(s *stage) {
		ids := s.viewers(holder, 2)
		s.cutPower([]unit.NodeID{holder})
		s.Start(holder)
		s.within(5*time.Second, "it is ready", s.ready(holder))
		s.obtain(time.Second, "a renewal", holder, call.Request{Op: call.Extend, ID: ids[0], TTL: time.Hour})
		fresh, raise := s.request("out", unit.Mbps, time.Hour), call.Request{Op: call.Modify, ID: ids[1], Rate: 100 * unit.Mbps}
		for range 20 {
			s.Run(100 * time.Millisecond)
			if a, b := s.ask(holder, fresh), s.ask(holder, raise); a.Outcome != call.Rejected || b.Outcome != call.Rejected {
				s.failf(check.Overbooked, "a Reserve is answered %+v, and a raise %+v", a, b)
			}
		}
		s.EndFences(holder, func(err error) {
			if err != nil {
				s.fatalf("%v", err)
			}
		})
		s.obtain(5*time.Second, "an admit once the fence has ended", holder, fresh)
	})
}

// The forgotten reservations may be on any link, so none that it has may come to take more of one, before or after its renewal.
func TestAClusterOfOneInDoubtLetsNoReservationTakeMoreOfAnyLink(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 3, func(s *stage) {
		var ids []string
		for _, group := range []string{"", "", "", "news", "news"} {
			r := s.request("home", 25*unit.Mbps, time.Hour)
			r.Group = group
			s.obtain(2*time.Second, "an admit", holder, r)
			ids = append(ids, r.ID)
		}
		s.cutPower([]unit.NodeID{holder})
		s.Start(holder)
		s.within(5*time.Second, "it is ready", s.ready(holder))
		refuses := func(what string, r call.Request) {
			if s.Await(2*time.Second, 10*tick, func() bool { return s.ask(holder, r).Outcome != call.Rejected }) {
				s.failf(check.Overbooked, "%s is not rejected", what)
			}
		}
		refuses("a change of path", call.Request{Op: call.Modify, ID: ids[0], Path: "out"})
		refuses("leaving a group", call.Request{Op: call.Modify, ID: ids[3], LeaveGroup: true})
		s.obtain(time.Second, "a renewal in a group", holder, call.Request{Op: call.Extend, ID: ids[3], TTL: time.Hour})
		refuses("leaving a group after a renewal", call.Request{Op: call.Modify, ID: ids[3], LeaveGroup: true})
		s.obtain(time.Second, "a lower rate", holder, call.Request{Op: call.Modify, ID: ids[1], Rate: unit.Mbps})

		s.changeAnyway(func(net *topology.Topology) { net.Edges[0].Paths[0].Links = []unit.LinkID{core} })
		refuses("a renewal that follows its path", call.Request{Op: call.Extend, ID: ids[2], TTL: time.Hour})
		if used := s.Share(holder, core).Used; used != 0 {
			s.failf(check.Overbooked, "%d kbps have followed their path", used)
		}
		s.EndFences(holder, func(err error) {
			if err != nil {
				s.fatalf("%v", err)
			}
		})
		s.within(10*time.Second, "all have moved once the fence has ended", func() bool { return s.Share(holder, core).Used == 76*unit.Mbps })
	})
}

func TestAClusterOfOneInDoubtRenewsNoTermsThatItsCallerHasLeftBehind(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 1, func(s *stage) {
		id := s.viewers(holder, 1)[0]
		restored := s.get(holder, id).Reservation.Revision
		s.cutPower([]unit.NodeID{holder})
		s.Start(holder)
		s.within(5*time.Second, "it is ready", s.ready(holder))
		renew := call.Request{Op: call.Extend, ID: id, TTL: time.Hour, Revision: restored.Next(s.Time())}
		if s.Await(2*time.Second, 10*tick, func() bool { return s.ask(holder, renew).Outcome != call.MaybeLost }) {
			s.failf(check.Overbooked, "a renewal that names a lost change is not told so")
		}
		s.obtain(time.Second, "the lost lowering", holder, call.Request{Op: call.Modify, ID: id, Rate: unit.Mbps, Revision: restored})
		renew.Revision = s.get(holder, id).Reservation.Revision
		s.obtain(time.Second, "a renewal after it", holder, renew)
	})
}

// The edge cannot tell this power loss from a put-back, and its peer has seen nothing. The checker would object to an old ledger at once.
func TestAClusterOfOneGrowsOnlyOnceItsDoubtHasEnded(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 3, func(s *stage) {
		kept := s.viewers(holder, 1)[0]
		s.edit(addEdge)
		added := s.Grow()[0].ID
		s.cutPower([]unit.NodeID{holder})
		s.startAll(holder, added)
		small := func(edge unit.NodeID) func() bool {
			r := s.request("out", unit.Mbps, time.Hour)
			return func() bool { return s.ask(edge, r).Outcome == call.OK }
		}
		for range 2 {
			s.within(5*time.Second, "it is ready", s.ready(holder))
			if s.Await(3*time.Second, 100*tick, small(holder)) || s.Await(3*time.Second, 100*tick, small(added)) {
				s.failf(check.Overbooked, "something new is admitted")
			}
			s.obtain(time.Second, "a renewal", holder, call.Request{Op: call.Extend, ID: kept, TTL: time.Hour})
			s.Machines[holder].Crash(powerLoss)
			s.Start(holder)
		}
		s.within(5*time.Second, "it is ready", s.ready(holder))
		s.EndFences(holder, func(err error) {
			if err != nil {
				s.fatalf("%v", err)
			}
		})
		s.within(10*time.Second, "the cluster has grown", func() bool { return s.Disorder() == "" })
		s.within(5*time.Second, "the first edge admits", small(holder))
		s.within(5*time.Second, "the second admits", small(added))
	})
}

// The plan that a refounding carries is not vetted for growth. After a declared put-back it need not be,
// since the old ledgers go, and the edge declares its doubt.
func TestAClusterOfOneThatGrowsByARefoundingGrantsNothingThatItHasForgotten(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 3, func(s *stage) {
		putBack := s.snapshot(holder)
		s.bookMost()
		s.edit(addEdge)
		added := s.Grow()[0].ID
		s.Run(time.Second)
		putBack()
		s.Machines[holder].Disk.PutBack = true
		s.Start(holder)
		s.Run(time.Second)
		next, err := placement.Refound(s.Plan(), plan.Arbiter, nil, s.Time())
		if err != nil {
			s.fatalf("%v", err)
		}
		s.Start(added)
		s.propose(next)
		for id := plan.Arbiter + 1; int(id) < len(next.Stewards); id++ {
			s.Run(2 * time.Second)
			if next, err = placement.Refound(s.Plan(), id, nil, s.Time()); err != nil {
				s.fatalf("%v", err)
			}
			s.propose(next)
		}
		s.within(10*time.Second, "the new edge checks in", s.ready(added))
		if s.admitsMost(added) {
			s.failf(check.Overbooked, "the link is granted twice")
		}
	})
}

func TestADoubtThatBeginsAfterARefoundingHasNoWitness(t *testing.T) {
	scriptOn(t, firstEdges(1, plan.TrustNever), 3, func(s *stage) {
		s.refoundAll()
		s.cutPower([]unit.NodeID{holder})
		s.Start(holder)
		s.within(5*time.Second, "it is ready", s.ready(holder))
		if !s.Node(holder).Edge().Unwitnessed {
			s.fatalf("its ledger is believed")
		}
	})
}

// Once the rival's quota is freed, the ledger names no other edge. But it is younger than the holder's doubt, and so has forgotten nothing.
func TestAStewardThatIsRefoundedOnAnEdgeInDoubtServesAReplacedOne(t *testing.T) {
	scriptOn(t, firstEdges(2, plan.TrustNever), 3, func(s *stage) {
		s.cutPower([]unit.NodeID{holder})
		s.Start(holder)
		s.within(10*time.Second, "the holder is ready", s.ready(holder))
		s.snapshot(rival)()
		s.Machines[rival].Disk.Wipe()
		s.Run(5 * time.Second)
		s.refoundAll(rival)
		for id := range unit.StewardID(len(s.Plan().Stewards)) {
			freed := false
			s.within(time.Minute, "the rival's quota is freed", func() bool {
				s.Machines[holder].Do(func() { freed = freed || s.Node(holder).Forfeit(id, rival, 0, disk.NeverAgain) == nil })
				return freed
			})
		}
		s.Run(time.Second)
		s.Machines[holder].Kill()
		s.startAll(holder, rival)
		s.within(10*time.Second, "the rival is ready", s.ready(rival))
	})
}

package rig_test

import (
	"slices"
	"strings"
	"time"

	"headroom/internal/config/placement"
	"headroom/internal/config/topology"
	"headroom/internal/core/backup"
	"headroom/internal/core/call"
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/check"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// This file holds the steps and the demands that several stories share.

func (s *stage) region(name string) []unit.NodeID {
	return slices.DeleteFunc(s.Others(), func(id unit.NodeID) bool { return s.Plan().Nodes[id].Region != name })
}

// viewers admits so many reservations of 25 Mbps that last the evening, and returns their ids.
func (s *stage) viewers(edge unit.NodeID, count int) (ids []string) {
	s.t.Helper()
	for range count {
		r := s.request("out", 25*unit.Mbps, eveningTTL/2)
		if !s.Await(2*time.Second, tick, func() bool { return s.ask(edge, r).Outcome == call.OK }) {
			s.fatalf("n%d does not admit a viewer: %+v", edge, s.ask(edge, r))
		}
		ids = append(ids, r.ID)
	}
	return ids
}

// stock leaves an edge with slack for so many viewers, which it keeps for as long as it is cut off from now on.
func (s *stage) stock(edge unit.NodeID, count int) (heal func()) {
	s.t.Helper()
	ids := s.viewers(edge, count)
	s.Run(2 * time.Second)
	heal = s.Isolate([]unit.NodeID{edge})
	for _, id := range ids {
		s.ask(edge, call.Request{Op: call.Release, ID: id})
	}
	return heal
}

func (s *stage) startAll(edges ...unit.NodeID) {
	for _, id := range edges {
		s.Start(id)
	}
}

// stop stops a process cleanly, and waits for it to end.
func (s *stage) stop(edge unit.NodeID) {
	s.t.Helper()
	m := s.Machines[edge]
	m.Stop(nil)
	s.within(5*time.Second, "it stops", func() bool { return !m.Up() })
}

// expectOrdinary demands that each reservation is live and confirmed.
func (s *stage) expectOrdinary(edge unit.NodeID, ids []string) {
	s.t.Helper()
	for _, id := range ids {
		if a := s.get(edge, id); a.Outcome != call.OK || a.Reservation.Unconfirmed {
			s.fatalf("n%d reads %s as %+v", edge, id, a)
		}
	}
}

// expectNoFence demands that the cluster is soon in order, which no fence of an evening would allow.
func (s *stage) expectNoFence() {
	s.t.Helper()
	if !s.Await(5*time.Second, tick, func() bool { return s.Disorder() == "" }) {
		s.failf(check.Stuck, "%s", s.Disorder())
	}
}

// expectHeld demands that the core's ledger fences the viewers' bandwidth, that nobody denies them,
// and that the other edges cannot take it. The checker fails one that is confirmed without new quota.
func (s *stage) expectHeld(edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.within(5*time.Second, "it is ready", s.ready(edge))
	need := unit.Kbps(len(ids)) * 25 * unit.Mbps
	if books := s.Books(core); books.Fenced < need {
		s.failf(check.EarlyReclaim, "%d kbps are live, but the core has %+v", need, books)
	}
	for _, id := range ids {
		if a := s.get(edge, id); a.Outcome != call.MaybeLost && a.Outcome != call.OK {
			s.fatalf("n%d reads %s as %+v", edge, id, a)
		}
	}
	greedy, rest := s.region("west")[0], capacity-s.Check.Live(core)
	for range 20 {
		if a := s.ask(greedy, onCore(s, rest+1)); a.Outcome != call.Rejected {
			s.fatalf("another edge is answered %+v", a)
		}
		s.Run(50 * time.Millisecond)
	}
}

// change applies an edited topology, and waits until every edge has it.
func (s *stage) change(edit func(*topology.Topology)) {
	s.t.Helper()
	next := s.edited(edit)
	s.propose(next)
	s.within(5*time.Second, "every edge has the plan", func() bool { return s.Plan().Version == next.Version && s.Disorder() == "" })
}

func (s *stage) ready(edges ...unit.NodeID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(edges, func(id unit.NodeID) bool { return !s.Node(id).Edge().Ready })
	}
}

// expectRefused asks again and again, so that any quota that the request could fetch has time to come.
func (s *stage) expectRefused(edge unit.NodeID, request func() call.Request) {
	s.t.Helper()
	for range 100 {
		if a := s.ask(edge, request()); a.Outcome != call.Rejected {
			s.fatalf("n%d answers %+v, while the core has %+v", edge, a, s.Books(core))
		}
		s.Run(20 * time.Millisecond)
	}
}

// changeAnyway applies an edited topology, and does not wait for links to drain or for stewards to take it up.
func (s *stage) changeAnyway(edit func(*topology.Topology)) {
	s.t.Helper()
	s.edit(edit)
	s.Run(2 * time.Second)
}

// holds picks an edge's charges that are not empty.
func holds(edge unit.NodeID) func(view.Holder) bool {
	return func(h view.Holder) bool { return h.Node == edge && h.Quota > 0 }
}

type narrowLine struct {
	carried int
	freeAt  time.Duration
	cut     bool // What is still queued is lost.
}

// narrow has the backups' messages between some nodes share one queue. Each goes to the newest machine of its node.
func (s *stage) narrow(bytesPerSecond int, between func(from, to unit.NodeID) bool) *narrowLine {
	line := new(narrowLine)
	s.Net.Blocked = func(from, to unit.NodeID, m wire.Message) bool {
		if m.Class() != wire.ClassBackup || !between(from, to) {
			return false
		}
		size, target := len(wire.Append(nil, m)), s.Machines[to]
		line.carried += size
		line.freeAt = max(line.freeAt, s.Now()) + time.Duration(size)*time.Second/time.Duration(bytesPerSecond)
		s.After(line.freeAt-s.Now()+s.Net.Hop.Max, func() {
			if !line.cut {
				target.Do(func() { target.Process.Receive(from, m) })
			}
		})
		return true
	}
	return line
}

func sizeOf(frames []disk.Frame) (size int) {
	for _, f := range frames {
		size += len(f.Data)
	}
	return size
}

// expectRestored wipes an edge, and demands that it gets the reservations back.
func (s *stage) expectRestored(edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.wipe(edge)
	s.Start(edge)
	s.Run(3 * time.Second)
	for _, id := range ids {
		if a := s.get(edge, id); a.Outcome != call.OK {
			s.failf(check.Lost, "an old admit reads as %+v", a)
		}
	}
}

// audience is viewers for a book that takes many frames and shipments to restate: about 400 bytes for each.
func (s *stage) audience(edge unit.NodeID, count int) (ids []string) {
	s.t.Helper()
	padding := strings.Repeat("-", 110)
	var admit func(call.Request)
	admit = func(r call.Request) {
		s.Ask(edge, r, func(a *call.Answer) {
			if a.Outcome == call.OK {
				ids = append(ids, r.ID)
			} else {
				s.After(20*tick, func() { admit(r) })
			}
		})
	}
	for i := range count {
		r := s.request("out", 10, eveningTTL/2)
		r.ID += padding
		r.Owner, r.Group = r.ID, r.ID
		if admit(r); i%50 == 0 {
			s.Run(tick)
		}
	}
	s.within(5*time.Second, "the audience is admitted", func() bool { return len(ids) == count })
	return ids
}

func (s *stage) awaitCaughtUp(edge unit.NodeID) {
	s.t.Helper()
	s.AwaitBackups(backupLimit)
	s.within(backupLimit, "status calls the backups caught up", s.caughtUp(edge))
}

func (s *stage) caughtUp(edge unit.NodeID) func() bool {
	return func() bool {
		return !slices.ContainsFunc(s.Node(edge).Edge().Backups, func(b view.Backup) bool { return !b.CaughtUp })
	}
}

// swapDisk stops a node cleanly, and starts it from a new folder.
func (s *stage) swapDisk(id unit.NodeID) {
	s.t.Helper()
	s.stop(id)
	s.Replace(id)
	s.Start(id)
	s.within(5*time.Second, "it serves from its new folder", s.inStage(id, view.Serving))
}

// expectBook demands that within limit an edge is ready and holds all the reservations.
func (s *stage) expectBook(limit time.Duration, edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.within(limit, "it is ready", s.ready(edge))
	s.expectLive(edge, ids)
}

// dismissBackups removes an edge's backups from the topology, and waits until they know it. They run on.
func (s *stage) dismissBackups(edge unit.NodeID) (former []unit.NodeID) {
	s.t.Helper()
	p := s.Plan()
	former, net := p.Nodes[edge].Backups, placement.Topology(p)
	net.Edges = slices.DeleteFunc(net.Edges, func(e topology.Edge) bool {
		return slices.ContainsFunc(former, func(id unit.NodeID) bool { return p.Nodes[id].Name == e.ID })
	})
	next, _, err := placement.Change(p, net, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.propose(next)
	s.within(10*time.Second, "the former backups have the plan", func() bool {
		return !slices.ContainsFunc(former, func(id unit.NodeID) bool { return s.Node(id).Plan().Version != next.Version })
	})
	return former
}

func (s *stage) frames(edge unit.NodeID) []disk.Frame {
	return s.Machines[edge].Disk.Synced(disk.LogID{Kind: disk.Edge})
}

func (s *stage) expectLive(edge unit.NodeID, ids []string) {
	s.t.Helper()
	s.within(time.Second, "the edge answers", func() bool { return s.get(edge, ids[0]).Outcome != call.Unavailable })
	for i, id := range ids {
		if a := s.get(edge, id); a.Outcome != call.OK {
			s.fatalf("reservation %d reads as %+v", i, a)
		}
	}
}

const most = capacity * 6 / 10 // two edges cannot both have this much

func onCore(s *stage, rate unit.Kbps) call.Request {
	r := s.request("", rate, maxTTL)
	r.Links = []string{"core"}
	return r
}

// keepAlive extends a reservation for as long as the script runs.
func keepAlive(s *stage, edge unit.NodeID, id string) {
	s.After(maxTTL/2, func() {
		s.Ask(edge, call.Request{Op: call.Extend, ID: id, TTL: maxTTL}, nil)
		keepAlive(s, edge, id)
	})
}

func powerLoss(disk.LogID, int) int { return 0 }

// admitsOn reports whether a machine admits a request, which the checker may take for a violation.
func (s *stage) admitsOn(m *world.Machine, r call.Request) (admitted bool) {
	s.AskOn(m, r, func(a *call.Answer) { admitted = a.Outcome == call.OK })
	s.Run(100 * time.Millisecond)
	return admitted
}

// readOn follows a cursor until it has caught up or is refused.
func (s *stage) readOn(edge unit.NodeID, cursor call.EventCursor) (events []call.Event, outOfRange bool) {
	s.within(time.Minute, "the reader is done", func() bool {
		a := s.ask(edge, call.Request{Op: call.ListEvents, After: cursor})
		if outOfRange = a.Outcome == call.OutOfRange; a.Outcome != call.OK {
			return outOfRange
		}
		events, cursor = append(events, a.Page.Events...), a.Page.After
		return len(a.Page.Events) == 0
	})
	return events, outOfRange
}

func (s *stage) admitsMost(taker unit.NodeID) bool {
	r := s.request("out", most, time.Hour)
	admitted := false
	s.Await(10*time.Second, 100*time.Millisecond, func() bool {
		s.Ask(taker, r, func(a *call.Answer) { admitted = admitted || a.Outcome == call.OK })
		return admitted
	})
	return admitted
}

// admitsSoon reports whether a request is admitted within ten seconds of tries.
func (s *stage) admitsSoon(edge unit.NodeID, r call.Request) bool {
	return s.Await(10*time.Second, 100*time.Millisecond, func() bool { return s.ask(edge, r).Outcome == call.OK })
}

func (s *stage) wipe(edge unit.NodeID) {
	s.Machines[edge].Crash(powerLoss)
	s.Machines[edge].Disk.Wipe()
	s.Check.Excuse(edge)
}

func (s *stage) get(edge unit.NodeID, id string) *call.Answer {
	s.t.Helper()
	return s.ask(edge, call.Request{Op: call.Get, ID: id})
}

// session admits a reservation, and returns the Reserve with which its caller would ask for it back.
func (s *stage) session(edge unit.NodeID, r call.Request) call.Request {
	s.t.Helper()
	s.obtain(2*time.Second, "an admit", edge, r)
	r.Revision = s.get(edge, r.ID).Reservation.Revision
	return r
}

func (s *stage) expectOutcome(edge unit.NodeID, r call.Request, want call.Outcome) {
	s.t.Helper()
	if a := s.ask(edge, r); a.Outcome != want {
		s.fatalf("%+v should have the outcome %d, and is answered %+v", r, want, a)
	}
}

// expectVerdict demands that an edge is soon ready, and that its start ended in one way.
func (s *stage) expectVerdict(edge unit.NodeID, want view.Verdict) {
	s.t.Helper()
	s.within(5*time.Second, "it is ready", s.ready(edge))
	if v := s.Check.Edge(edge); v.Verdict != want {
		s.fatalf("the verdict is %q, not %q: %s", v.Verdict, want, v.Start)
	}
}

func (s *stage) awaits(edge, backup unit.NodeID) func() bool {
	return func() bool { return slices.Contains(s.Node(edge).Edge().Awaited, backup) }
}

// giveUp has an operator give up a backup, which the edge must name within limit as one that it waits for.
func (s *stage) giveUp(limit time.Duration, edge, backup unit.NodeID) {
	s.t.Helper()
	s.within(limit, "it names the backup that it waits for", s.awaits(edge, backup))
	s.Machines[edge].Do(func() { s.Node(edge).GiveUpBackups([]unit.NodeID{backup}) })
}

// expectSilent demands that for some time an edge neither renews nor denies a reservation.
func (s *stage) expectSilent(d time.Duration, edge unit.NodeID, id string) {
	s.t.Helper()
	const asks = 50
	for range asks {
		s.Run(d / asks)
		s.expectOutcome(edge, call.Request{Op: call.Extend, ID: id, TTL: time.Second}, call.Unavailable)
	}
}

// copyOf names the log that has a backup's whole copy, and returns its frames.
func (s *stage) copyOf(edge, keeper unit.NodeID) (disk.LogID, []disk.Frame) {
	s.t.Helper()
	for _, log := range backup.Logs(edge) {
		if frames := s.Machines[keeper].Disk.Synced(log); rig.WholeTo(frames) != (unit.Mark{}) {
			return log, frames
		}
	}
	s.fatalf("n%d has no whole copy of the log of n%d", keeper, edge)
	return disk.LogID{}, nil
}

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
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/core/wire"
	"headroom/internal/lab/sim/rig"
	"headroom/internal/lab/sim/world"
)

// This file holds the requests, faults and orders that several stories share.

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

// change applies an edited topology, and waits until every edge has it.
func (s *stage) change(edit func(*topology.Topology)) {
	s.t.Helper()
	next := s.edited(edit)
	s.propose(next)
	s.within(5*time.Second, "every edge has the plan", func() bool { return s.Plan().Version == next.Version && s.Disorder() == "" })
}

// changeAnyway applies an edited topology, and does not wait for links to drain or for stewards to take it up.
func (s *stage) changeAnyway(edit func(*topology.Topology)) {
	s.t.Helper()
	s.edit(edit)
	s.Run(2 * time.Second)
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

// swapDisk stops a node cleanly, and starts it from a new folder.
func (s *stage) swapDisk(id unit.NodeID) {
	s.t.Helper()
	s.stop(id)
	s.Replace(id)
	s.Start(id)
	s.within(5*time.Second, "it serves from its new folder", s.inStage(id, view.Serving))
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

// giveUp has an operator give up a backup, which the edge must name within limit as one that it waits for.
func (s *stage) giveUp(limit time.Duration, edge, backup unit.NodeID) {
	s.t.Helper()
	s.within(limit, "it names the backup that it waits for", s.awaits(edge, backup))
	s.Machines[edge].Do(func() { s.Node(edge).GiveUpBackups([]unit.NodeID{backup}) })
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

// is reports whether a message has a type.
func is[M wire.Message](m wire.Message) bool {
	_, ok := m.(M)
	return ok
}

// ships reports whether a message gives a backup any of a log.
func ships(m wire.Message) bool {
	ship, ok := m.(*wire.Ship)
	return ok && len(ship.Parts) > 0
}

// outsider is an edge that is no steward's member.
func (s *stage) outsider() unit.NodeID {
	s.t.Helper()
	for _, id := range slices.Backward(s.Others()) {
		if len(s.Node(id).Hosted()) == 0 {
			return id
		}
	}
	s.fatalf("every edge holds a replica")
	return 0
}

func (s *stage) endEveryFence(edge unit.NodeID) {
	s.t.Helper()
	s.EndFences(edge, func(err error) {
		if err != nil {
			s.t.Error(err)
		}
	})
}

// refound gives a steward a new generation, whose founders are none of the edges that are away.
func (s *stage) refound(id unit.StewardID, away ...unit.NodeID) {
	s.t.Helper()
	next, err := placement.Refound(s.Plan(), id, away, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	s.refoundBy(next, id)
}

func (s *stage) refoundBy(next *plan.Plan, id unit.StewardID) {
	s.t.Helper()
	s.propose(next)
	s.within(5*time.Second, "the steward is refounded", func() bool { return s.Check.Ledger(id).Generation >= next.Stewards[id].Generation })
	s.Run(time.Second)
}

func (s *stage) refoundAll(away ...unit.NodeID) {
	s.t.Helper()
	for id := range unit.StewardID(len(s.Plan().Stewards)) {
		s.refound(id, away...)
	}
}

// snapshot copies some disks, and returns how to power their machines off and put them back.
func (s *stage) snapshot(nodes ...unit.NodeID) (putBack func()) {
	images := map[unit.NodeID]*world.Image{}
	for _, id := range nodes {
		images[id] = s.Machines[id].Disk.Image()
	}
	return func() {
		for _, id := range nodes {
			s.Machines[id].PowerOff()
			s.Machines[id].Disk.RollBack(images[id])
			s.Check.Excuse(id)
		}
	}
}

// putBack reverts a machine's disk across a reboot.
func (s *stage) putBack(id unit.NodeID, image *world.Image) {
	s.Machines[id].PowerOff()
	s.Machines[id].Disk.RollBack(image)
	s.Check.Excuse(id)
	s.Start(id)
}

func (s *stage) cutPower(nodes []unit.NodeID) {
	for _, id := range nodes {
		s.Machines[id].Crash(powerLoss)
	}
}

// edit applies such a change, and waits for no node to follow it.
func (s *stage) edit(change func(*topology.Topology)) {
	next := s.edited(change)
	s.propose(next)
	s.within(5*time.Second, "the plan is taken", func() bool { return s.Plan().Version == next.Version })
}

// edited is the plan that follows the present one after a change of its topology.
func (s *stage) edited(change func(*topology.Topology)) *plan.Plan {
	net := placement.Topology(s.Plan())
	change(net)
	next, _, err := placement.Change(s.Plan(), net, s.Time())
	if err != nil {
		s.fatalf("%v", err)
	}
	return next
}

// members lists the voters of a steward, with its leader first.
func (s *stage) members(id unit.StewardID) []unit.NodeID {
	s.t.Helper()
	leader, v, led := s.Leader(id)
	if !led {
		s.fatalf("s%d has no leader", id)
	}
	return append([]unit.NodeID{leader}, slices.DeleteFunc(v.Voters, func(id unit.NodeID) bool { return id == leader })...)
}

func (s *stage) bookMost() call.Request {
	r := s.request("out", most, time.Hour)
	s.obtain(2*time.Second, "most of the link is booked", holder, r)
	return r
}

func (s *stage) refillOfCore(limit time.Duration, edge unit.NodeID) {
	s.t.Helper()
	r := s.request("", 6*unit.Gbps, 100*tick)
	r.Links = []string{"core"}
	s.obtain(limit, "a refill", edge, r)
}

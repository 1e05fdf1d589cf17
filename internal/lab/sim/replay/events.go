package replay

import (
	"headroom/internal/core/disk"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/record"
	"headroom/internal/lab/sim/world"
	"headroom/internal/lab/workload"
)

// faults is what events leave in force.
type faults struct {
	sides    []int // by node: only nodes of one side reach each other; zero unless it is cut off
	cuts     int
	applying bool // some events are still to come
	copies   map[unit.NodeID]*world.Image
}

// applyEvents does the events in order, each on time unless a stop before it is still under way.
func (p *player) applyEvents(events []workload.Event) {
	if p.applying = len(events) > 0; p.applying {
		p.After(max(events[0].At-p.now(), 0), func() { p.apply(events[0], func() { p.applyEvents(events[1:]) }) })
	}
}

// apply does an event, and calls next once the following one may begin.
func (p *player) apply(e workload.Event, next func()) {
	n := len(p.rec.Events)
	p.rec.Events = append(p.rec.Events, record.Event{At: p.now(), Action: e.Action, Target: e.Target, Edges: e.Edges})
	done := func() { p.rec.Events[n].Done = p.now() }
	if p.sides == nil {
		p.sides, p.copies = make([]int, len(p.Machines)), map[unit.NodeID]*world.Image{}
		p.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return p.sides[from] != p.sides[to] }
	}
	switch e.Action {
	case workload.Stop:
		p.stop(e.Edges, func() { done(); next() })
		return
	case workload.Kill, workload.Restart:
		p.kill(e.Edges)
	case workload.PowerOff:
		for _, id := range e.Edges {
			p.Machines[id].Crash(func(disk.LogID, int) int { return 0 })
		}
		p.abandonEdges(e.Edges)
	case workload.Unfence:
		p.insist(e, func() bool { return p.endFences(e.Edges) }, done)
	case workload.LinkDown, workload.LinkUp:
		link, _ := p.rec.Network.FindLink(e.Target)
		p.insist(e, func() bool { return p.setLink(link, e.Action == workload.LinkDown) }, done)
	}
	p.cuts++
	for _, id := range e.Edges {
		p.applyTo(p.Machines[id], e)
	}
	if e.Action == workload.Restart {
		p.resendReleases()
	}
	next()
}

func (p *player) kill(edges []unit.NodeID) {
	for _, id := range edges {
		if m := p.Machines[id]; m.Up() {
			m.Kill()
			m.HangUp()
		}
	}
	p.abandonEdges(edges)
}

// stop calls done once the last of the edges has exited.
func (p *player) stop(edges []unit.NodeID, done func()) {
	left := len(edges)
	for _, id := range edges {
		p.Machines[id].Resume()
		p.Machines[id].Stop(func() {
			p.abandonEdges([]unit.NodeID{id})
			if left--; left == 0 {
				done()
			}
		})
	}
}

func (p *player) applyTo(m *world.Machine, e workload.Event) {
	switch e.Action {
	case workload.Restart:
		p.boot(m)
	case workload.Pause:
		m.Pause()
	case workload.Resume:
		m.Resume()
	case workload.Cut:
		if e.Target == workload.All { // nothing is outside it, so it parts every node from every other
			p.cuts++
		}
		p.sides[m.ID] = p.cuts
	case workload.Slow:
		m.Lag = e.Amount
	case workload.Heal:
		p.sides[m.ID], m.Lag = 0, 0
	case workload.Wipe:
		m.PowerOff()
		m.Disk.Wipe()
	case workload.Copy:
		p.copies[m.ID] = m.Disk.Image()
	case workload.Restore:
		m.PowerOff()
		m.Disk.Restore(p.copies[m.ID])
	case workload.Impair:
		m.Disk.SetHealth(world.Full)
	case workload.Repair:
		m.Disk.SetHealth(world.Healthy)
	case workload.Clock:
		m.Clock.Step += e.Amount
	}
}

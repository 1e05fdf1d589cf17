package replay

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/lab/record"
	"headroom/internal/lab/sim/world"
	"headroom/internal/lab/workload"
)

// faults is what events leave in force.
type faults struct {
	sides  []int // by node: only nodes of one side reach each other; zero unless it is cut off
	cuts   int
	copies map[unit.NodeID]*world.Image
}

func (p *player) apply(e workload.Event) {
	p.rec.Events = append(p.rec.Events, record.Event{At: p.now(), Action: e.Action, Target: e.Target, Edges: e.Edges})
	if p.sides == nil {
		p.sides, p.copies = make([]int, len(p.Machines)), map[unit.NodeID]*world.Image{}
		p.Net.Blocked = func(from, to unit.NodeID, _ wire.Message) bool { return p.sides[from] != p.sides[to] }
	}
	if e.Action == workload.Kill || e.Action == workload.Restart {
		for _, id := range e.Edges {
			if m := p.Machines[id]; m.Up() {
				m.Kill()
				m.HangUp()
			}
		}
		p.abandonEdges(e.Edges)
	}
	p.cuts++
	for _, id := range e.Edges {
		p.applyTo(p.Machines[id], e)
	}
	if e.Action == workload.Restart {
		p.resendReleases()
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
		m.Disk.Wipe()
	case workload.Copy:
		p.copies[m.ID] = m.Disk.Image()
	case workload.Restore:
		m.Disk.Restore(p.copies[m.ID])
	case workload.Clock:
		m.Clock.Step += e.Amount
	}
}

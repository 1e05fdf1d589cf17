package replay

import (
	"headroom/internal/core/node"
	"headroom/internal/core/unit"
	"headroom/internal/lab/sim/world"
)

// leadingHalf returns the machine that an edge's clients call. Of a pair, that is the half which leads in the later run.
func (p *player) leadingHalf(edge unit.NodeID) *world.Machine {
	own := p.Machines[edge]
	if standby := p.plan.Nodes[edge].Standby; standby != nil && leadOf(p.Machines[*standby]) > leadOf(own) {
		return p.Machines[*standby]
	}
	return own
}

func leadOf(m *world.Machine) (run unit.RunNumber) {
	if n, isOurs := m.Process.(*node.Node); isOurs && m.Up() { // A rival policy has no standbys.
		run, _ = n.Lead()
	}
	return run
}

func (p *player) edgeOf(i uint32) unit.NodeID {
	return p.rec.Network.Paths[p.rec.Requests[i].Path].Edge
}

// route returns the machine for a request's next call.
func (p *player) route(i uint32) *world.Machine {
	edge := p.edgeOf(i)
	m := p.leadingHalf(edge)
	if p.plan.Nodes[edge].Standby != nil {
		p.halfCalled[i] = m.ID
	}
	return m
}

func (p *player) lastCalled(i uint32) unit.NodeID {
	if half, ofPair := p.halfCalled[i]; ofPair {
		return half
	}
	return p.edgeOf(i)
}

// hasStarted counts a half that stands by only once it could take over.
func hasStarted(m *world.Machine) bool {
	if !m.Up() {
		return false
	}
	e := m.Process.(edgeProcess).Edge()
	return e.Ready || e.StandsBy() && e.Pair.Paired
}

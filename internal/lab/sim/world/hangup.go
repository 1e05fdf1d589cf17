package world

import (
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// HangUp tells the machine's peers that their connections with it have ended, as after SIGKILL or a reset.
// If it is down, it also refuses replicas' messages until it starts. A machine that loses power does neither.
func (m *Machine) HangUp() {
	m.refusesAfter = m.Starts
	for _, other := range m.world.Machines {
		if _, connected := m.Peers[other.ID]; connected {
			m.hangUpOn(other.ID)
		}
	}
}

// refuse handles a message that found no process.
func (m *Machine) refuse(in *input) {
	if m.Starts > 0 && m.refusesAfter == m.Starts && in.message.Class() == wire.ClassRaft {
		m.hangUpOn(in.from.ID)
	}
}

func (m *Machine) hangUpOn(peer unit.NodeID) {
	if net, hint := &m.world.Net, new(wire.HungUp); !net.blocks(m, peer, hint) {
		net.carry(m, peer, hint)
	}
}

package start

import (
	"headroom/internal/core/backup"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Register returns what home has said of the edge, or nil.
func (m *Machine) Register() *wire.Register { return m.register }

// Proven returns as much of a backup's message as it can prove to a run with some number, or nil. Only a mark of a later run proves that there is one.
func Proven(key *wire.LogKey, own unit.RunNumber, message wire.Message) wire.Message {
	var (
		heard *unit.Mark
		tag   proof.Tag
		seal  unit.RunNumber
	)
	switch m := message.(type) {
	case *wire.Receipt:
		m = new(*m)
		message, heard, tag, seal = m, &m.Heard, m.Proof, m.Seal
	case *wire.Sealed:
		m = new(*m)
		message, heard, tag, seal = m, &m.Heard, m.Proof, m.Seal
	case *wire.FormerCopy:
		m = new(*m)
		message, heard, tag = m, &m.Heard, m.Proof
	default:
		return message
	}
	if !backup.Proves(key, *heard, tag) {
		*heard = unit.Mark{}
	}
	if seal > own && heard.Number <= own {
		return nil
	}
	return message
}

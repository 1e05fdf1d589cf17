package plan

import "headroom/internal/core/unit"

// Refounds reports whether p gives one of an older plan's stewards a new generation.
func (p *Plan) Refounds(old *Plan, id unit.StewardID) bool {
	return int(id) < min(len(p.Stewards), len(old.Stewards)) && p.Stewards[id].Generation > old.Stewards[id].Generation
}

// SoleFounder returns the node on which a steward was refounded, if it was on only one. That node founds
// the steward only if it has been given the order itself.
func (s *Steward) SoleFounder() (node unit.NodeID, alone bool) {
	if s.Generation == 0 || len(s.Founders) != 1 {
		return 0, false
	}
	return s.Founders[0], true
}

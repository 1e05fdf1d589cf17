package plan

import "headroom/internal/core/unit"

// Refounds reports whether p gives one of an older plan's stewards a new generation.
func (p *Plan) Refounds(old *Plan, id unit.StewardID) bool {
	return int(id) < min(len(p.Stewards), len(old.Stewards)) && p.Stewards[id].Generation > old.Stewards[id].Generation
}

// Refounded lists the stewards to which p gives a new generation.
func (p *Plan) Refounded(old *Plan) (stewards []*Steward) {
	for i := range p.Stewards {
		if p.Refounds(old, unit.StewardID(i)) {
			stewards = append(stewards, &p.Stewards[i])
		}
	}
	return stewards
}

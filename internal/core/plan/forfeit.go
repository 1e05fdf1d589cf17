package plan

import (
	"slices"

	"headroom/internal/core/unit"
)

// Forfeit records that a steward freed a dead edge's quota, so that the order outlasts all of that steward's disks.
// It stays after the edge has heard of it, since the edge can tell that it has. The fields are as in lineage.LastRun.
type Forfeit struct {
	Steward unit.StewardID  `pb:"1" since:"7"`
	Mark    unit.Mark       `pb:"2" since:"7"`
	Unmet   unit.Generation `pb:"3" since:"7"`
	At      unit.Time       `pb:"4" since:"7"`
}

// replaces reports whether the edge has checked in between an old forfeit and this one, which so ends all that the old one could.
func (f Forfeit) replaces(old Forfeit) bool {
	return f.Steward == old.Steward && f.Unmet == 0 && old.Unmet == 0 && f.Mark.CompareRuns(old.Mark) > 0
}

// WithForfeits returns what an edge's list becomes with some more, and whether that differs.
func (p *Plan) WithForfeits(edge unit.NodeID, more []Forfeit) (list []Forfeit, changed bool) {
	if p.Retired(edge) {
		return nil, false
	}
	list = slices.Clone(p.Nodes[edge].Forfeits)
	for _, f := range more {
		if !slices.ContainsFunc(list, func(has Forfeit) bool { return has == f || has.replaces(f) }) {
			list, changed = append(slices.DeleteFunc(list, f.replaces), f), true
		}
	}
	return list, changed
}

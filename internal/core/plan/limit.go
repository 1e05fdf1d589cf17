package plan

import (
	"cmp"
	"slices"

	"headroom/internal/core/unit"
)

// FirstLimit is the id of a cluster's first limit. The ids of links all lie below it.
const FirstLimit unit.LinkID = 1 << 31

// Limit is what a class and all later ones may hold of one link together. The link's steward
// escrows it exactly as it does a link, under an id of its own, and a reservation takes quota
// of every limit that binds its class.
//
// An id always stands for the same link and the same classes, and is never reused.
type Limit struct {
	ID       unit.LinkID
	Link     unit.LinkID
	Class    int // The place in Plan.Classes of the first class that the limit binds.
	Capacity unit.Kbps
}

// IsLimit reports whether an id is a limit's rather than a link's.
func IsLimit(id unit.LinkID) bool { return id >= FirstLimit }

// Limit returns the limit with this id, or nil.
func (p *Plan) Limit(id unit.LinkID) *Limit {
	i, ok := slices.BinarySearchFunc(p.Limits, id, func(l Limit, id unit.LinkID) int { return cmp.Compare(l.ID, id) })
	if !ok {
		return nil
	}
	return &p.Limits[i]
}

// Sharers returns the edges with a path over a link, or over the link of a limit. It is empty for an unknown id.
func (p *Plan) Sharers(id unit.LinkID) []unit.NodeID {
	if l := p.Limit(id); l != nil {
		id = l.Link
	}
	if int(id) >= len(p.Links) {
		return nil
	}
	return p.Links[id].Sharers
}

// DeriveLimits sets the limits of a plan that is being drafted to follow old. A class gets a limit on
// a link only where it may hold less than the class before it. Limits keep their ids unless the
// list of classes has changed, since the reservations that they bind are then other ones.
func (p *Plan) DeriveLimits(old *Plan) {
	type place struct {
		link  unit.LinkID
		class int
	}
	kept := map[place]unit.LinkID{}
	if slices.EqualFunc(p.Classes, old.Classes, func(a, b Class) bool { return a.Name == b.Name }) {
		for _, l := range old.Limits {
			kept[place{l.Link, l.Class}] = l.ID
		}
	}
	p.Limits, p.LimitsMade = nil, old.LimitsMade
	for i := range p.Links {
		link, above := unit.LinkID(i), p.Links[i].Capacity
		for class, capacity := range p.ClassLimits(link) {
			if capacity == above {
				continue
			}
			id, ok := kept[place{link, class}]
			if !ok {
				id = FirstLimit + unit.LinkID(p.LimitsMade)
				p.LimitsMade++
			}
			p.Limits, above = append(p.Limits, Limit{ID: id, Link: link, Class: class, Capacity: capacity}), capacity
		}
	}
	slices.SortFunc(p.Limits, func(a, b Limit) int { return cmp.Compare(a.ID, b.ID) })
}

// limitsClosed reports whether the limits are in order, and refer only to what the plan lists.
func (p *Plan) limitsClosed() bool {
	next := FirstLimit
	for _, l := range p.Limits {
		if l.ID < next || uint32(l.ID-FirstLimit) >= p.LimitsMade || int(l.Link) >= len(p.Links) ||
			l.Class < 0 || l.Class >= len(p.Classes) || l.Capacity < 0 {
			return false
		}
		next = l.ID + 1
	}
	return true
}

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
// An id always stands for the same link, and is never reused. It never comes to bind a class that was free
// of it, so an edge with an older plan charges it with all that a newer plan would.
type Limit struct {
	ID       unit.LinkID `pb:"1"`
	Link     unit.LinkID `pb:"2"`
	Class    int         `pb:"3"` // The place in Plan.Classes of the first class that the limit binds.
	Capacity unit.Kbps   `pb:"4"`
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
// a link only where it may hold less than the class before it. A limit keeps its id, and so its books,
// if it binds the same of the old classes as before. Of several that do, the narrowest keeps it.
func (p *Plan) DeriveLimits(old *Plan) {
	type place struct {
		link  unit.LinkID
		class int
	}
	kept, former := map[place]unit.LinkID{}, p.formerPlaces(old)
	for _, l := range old.Limits {
		kept[place{l.Link, l.Class}] = l.ID
	}
	p.Limits, p.LimitsMade = nil, old.LimitsMade
	for i := range p.Links {
		link, above := unit.LinkID(i), p.Links[i].Capacity
		for class, capacity := range p.ClassLimits(link) {
			if capacity != above {
				p.Limits, above = append(p.Limits, Limit{Link: link, Class: class, Capacity: capacity}), capacity
			}
		}
	}
	was := func(l Limit) place { return place{l.Link, former[l.Class]} }
	for i, l := range p.Limits {
		id, ok := kept[was(l)]
		if !ok || i+1 < len(p.Limits) && was(p.Limits[i+1]) == was(l) {
			id = FirstLimit + unit.LinkID(p.LimitsMade)
			p.LimitsMade++
		}
		p.Limits[i].ID = id
	}
	slices.SortFunc(p.Limits, func(a, b Limit) int { return cmp.Compare(a.ID, b.ID) })
}

// formerPlaces returns, for a limit on each class, the place in old's list at which a limit binds the same of old's classes, or -1.
// A class that has been removed ranks last, so every limit binds it.
func (p *Plan) formerPlaces(old *Plan) []int {
	places := make([]int, len(p.Classes))
	for class := range places {
		free := func(c Class) bool { place, stays := p.ClassNamed(c.Name); return stays && place < class }
		first := 0
		for first < len(old.Classes) && free(old.Classes[first]) {
			first++
		}
		if places[class] = first; slices.ContainsFunc(old.Classes[first:], free) {
			places[class] = -1
		}
	}
	return places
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

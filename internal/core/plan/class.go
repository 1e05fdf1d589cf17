package plan

import (
	"hash/fnv"
	"math/bits"
	"slices"

	"headroom/internal/core/unit"
)

// MaxClasses is how many classes a plan may have. It is RFC 4124's number of class types.
const MaxClasses = 8

// Share is a part of a link's capacity, in millionths.
type Share uint32

// Units of a Share.
const (
	Percent Share = 10_000
	Whole         = 100 * Percent
)

// Of returns that part of a capacity, rounded down.
func (s Share) Of(capacity unit.Kbps) unit.Kbps {
	hi, lo := bits.Mul64(uint64(capacity), uint64(s))
	part, _ := bits.Div64(hi, lo, uint64(Whole))
	return unit.Kbps(part)
}

// Class is one priority of traffic. UpTo is what it and all later classes may hold of a link
// together, as in RFC 4127.
type Class struct {
	Name string `pb:"1"`
	UpTo Share  `pb:"2"`
}

// Ranking names a list of classes by their ids, and so says what each place stands for. It is zero where that is not said.
type Ranking uint64

// Ranking names the plan's list.
func (p *Plan) Ranking() Ranking {
	sum := fnv.New64a()
	for _, c := range p.Classes {
		sum.Write(append([]byte(c.Name), 0))
	}
	return Ranking(sum.Sum64() | 1)
}

// RanksAs is false if a ranking is known to be of another list than the plan's.
func (p *Plan) RanksAs(r Ranking) bool { return r == 0 || r == p.Ranking() }

// ClassNamed returns a class's place in Plan.Classes. The empty name is the last class. Places
// change when the operator edits the list, so only the name may be stored.
func (p *Plan) ClassNamed(name string) (place int, ok bool) {
	if name == "" {
		return max(0, len(p.Classes)-1), true
	}
	place = slices.IndexFunc(p.Classes, func(c Class) bool { return c.Name == name })
	return place, place >= 0
}

// CountsAs returns the class that a reservation is in, given the one that it named: the last, unless the plan has that one.
// It is empty if the plan has no classes.
func (p *Plan) CountsAs(name string) string {
	if len(p.Classes) == 0 {
		return ""
	}
	place, known := p.ClassNamed(name)
	if !known {
		place = len(p.Classes) - 1
	}
	return p.Classes[place].Name
}

// ClassLimits returns, for each of the plan's classes, what it and all later ones may hold of the
// link together. The limits never rise along the list, and the list is empty without classes.
func (p *Plan) ClassLimits(link unit.LinkID) []unit.Kbps {
	return p.classLimitsOf(&p.Links[link], p.Links[link].Capacity)
}

func (p *Plan) classLimitsOf(l *Link, capacity unit.Kbps) []unit.Kbps {
	return LimitsOf(p.Classes, l.UpTo, capacity)
}

// LimitsOf is ClassLimits for a link of some capacity, which may have limits of its own.
func LimitsOf(classes, upTo []Class, capacity unit.Kbps) []unit.Kbps {
	var limits []unit.Kbps
	share := Whole
	for _, c := range classes {
		if i := slices.IndexFunc(upTo, func(own Class) bool { return own.Name == c.Name }); i >= 0 {
			c = upTo[i]
		}
		share = min(share, c.UpTo)
		limits = append(limits, share.Of(capacity))
	}
	return limits
}

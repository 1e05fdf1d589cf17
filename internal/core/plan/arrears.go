package plan

import (
	"slices"

	"headroom/internal/core/unit"
)

// Arrear is what a steward's old books charged an edge on links that the plan has forgotten, which happens only if those books had gone back.
// Such a link may return under any number and any steward, so the plan carries the charge by name until it expires.
type Arrear struct {
	Node        unit.NodeID        `pb:"1" since:"7"`
	Incarnation unit.IncarnationID `pb:"2" since:"7"`
	Until       unit.Time          `pb:"3" since:"7"`
	Since       Rank               `pb:"4" since:"7"` // This is the first plan that has it.
	Amounts     []NamedAmount      `pb:"5" since:"7"`
}

// NamedAmount is some of the link that had a name.
type NamedAmount struct {
	Link string    `pb:"1" since:"7"`
	Kbps unit.Kbps `pb:"2" since:"7"`
}

// AddArrears adds some to a plan that is not shared yet.
func (p *Plan) AddArrears(arrears []Arrear) {
	p.Arrears = slices.Clip(p.Arrears)
	for _, a := range arrears {
		a.Since = p.Rank()
		p.Arrears = append(p.Arrears, a)
	}
}

// Names lists each name that the link has had, once.
func (l *Link) Names() []string {
	names := slices.Compact(slices.Sorted(slices.Values(append([]string{l.Name, l.Was, l.FirstName}, l.Between...))))
	return slices.DeleteFunc(names, func(name string) bool { return name == "" })
}

// CompleteFrom copies what the node that commits a plan adds to a command's proposal. The plan must not be shared yet.
func (p *Plan) CompleteFrom(other *Plan) {
	earlier, _ := p.History.splitAt(p.Version)
	_, own := other.History.splitAt(p.Version)
	p.Author, p.Arrears, p.History = other.Author, other.Arrears, slices.Concat(earlier, own)
}

package ledger

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// This file keeps track of which link a charge is for. A plan forgets a link once its books show nothing held, and may give its number to
// another. Books that have gone back can still charge for it, and are then all that is left of its name.

// Naming says which link has a number. It is zero in books that have yet to be converted.
type Naming struct {
	Name   string `pb:"1" since:"7"`
	Reuses uint32 `pb:"2" since:"7"` // As in plan.Link.
}

// NamingIn returns the naming of a number in a plan.
func NamingIn(p *plan.Plan, id unit.LinkID) Naming {
	return Naming{Name: p.Links[id].Name, Reuses: p.Links[id].Reuses}
}

// Claim says that what an edge is charged on a number may be for the link with some naming.
type Claim struct {
	Node   unit.NodeID `pb:"1" since:"7"`
	Link   unit.LinkID `pb:"2" since:"7"`
	Naming Naming      `pb:"3" since:"7"`
}

// rename keeps a claim for each edge that is still charged for a link when that is forgotten.
func (l *Ledger) rename(link *Link, to Naming) {
	if to.Reuses > link.Naming.Reuses && link.Naming.Name != "" {
		for c := range l.charges {
			if c.Total(link.ID).Quota() > 0 {
				l.Claims = append(l.Claims, Claim{Node: c.Node, Link: link.ID, Naming: link.Naming})
			}
		}
	}
	link.Naming = to
}

// settled reports whether a claim's edge is charged nothing on its number.
func (l *Ledger) settled(c Claim) bool {
	if a := l.Account(c.Node); a != nil && a.Total(c.Link).Quota() > 0 {
		return false
	}
	return !slices.ContainsFunc(l.FencesOf(c.Node), func(f *Fence) bool { return f.Total(c.Link).Quota() > 0 })
}

// allClaims lists every link that each charge may be for.
func (l *Ledger) allClaims() []Claim {
	claims := slices.Clone(l.Claims)
	for c := range l.charges {
		for _, held := range c.amounts(whole) {
			if naming := l.Link(held.Link).Naming; naming.Name != "" {
				claims = append(claims, Claim{Node: c.Node, Link: held.Link, Naming: naming})
			}
		}
	}
	return claims
}

// straysIn reports whether a plan has forgotten the claim's link, and has not given it the same number again.
func (c Claim) straysIn(p *plan.Plan) bool {
	return int(c.Link) < len(p.Links) && p.Links[c.Link].Reuses > c.Naming.Reuses && !slices.Contains(p.Links[c.Link].Names(), c.Naming.Name)
}

// arrearsUnder names what is charged on the links that a plan has forgotten.
func (d Debts) arrearsUnder(p *plan.Plan) (arrears []plan.Arrear) {
	type share struct {
		node unit.NodeID
		link unit.LinkID
	}
	names := map[share][]string{}
	for _, c := range d.Claims {
		if s := (share{c.Node, c.Link}); c.straysIn(p) && !slices.Contains(names[s], c.Naming.Name) {
			names[s] = append(names[s], c.Naming.Name)
		}
	}
	for _, f := range d.Fences {
		arrear := plan.Arrear{Node: f.Node, Incarnation: f.Name, Until: f.Deadline.Horizon}
		for _, held := range f.amounts(whole) {
			for _, name := range names[share{f.Node, held.Link}] {
				arrear.Amounts = append(arrear.Amounts, plan.NamedAmount{Link: name, Kbps: held.Kbps})
			}
		}
		if len(arrear.Amounts) > 0 {
			arrears = append(arrears, arrear)
		}
	}
	return arrears
}

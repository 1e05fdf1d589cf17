package steward

import (
	"slices"

	"headroom/internal/core/ledger"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// arrears finds a plan's arrears by the names of their links.
type arrears map[string][]arrear

type arrear struct {
	*plan.Arrear
	kbps unit.Kbps
}

func arrearsOf(p *plan.Plan) arrears {
	byName := arrears{}
	for i := range p.Arrears {
		for _, amount := range p.Arrears[i].Amounts {
			byName[amount.Link] = append(byName[amount.Link], arrear{&p.Arrears[i], amount.Kbps})
		}
	}
	return byName
}

// unfenced returns a fence for each arrear on a link, unless the books have had both before. So one that an operator has ended stays ended.
func (a arrears) unfenced(books *ledger.Ledger, id unit.LinkID, link *plan.Link) (fences []*ledger.Fence) {
	if len(a) == 0 {
		return nil
	}
	had := books.Link(id)
	isNew := had == nil || had.Naming.Name == "" || had.Naming.Reuses != link.Reuses
	for _, name := range link.Names() {
		for _, owed := range a[name] {
			if isNew || owed.Since.After(books.Plan) {
				charge := ledger.Charge{Node: owed.Node, Deadline: ledger.Deadline{Horizon: owed.Until}, Totals: []ledger.Total{{Link: id, Granted: owed.kbps}}}
				fences = append(fences, &ledger.Fence{Charge: charge, Name: owed.Incarnation, Stray: owed.Incarnation != wire.BeforeRefounding})
			}
		}
	}
	return fences
}

// notAmong leaves out the arrears that the last generation had fenced, and has handed on among its debts. Each debt stands for only one.
func notAmong(debts, owed []*ledger.Fence) []*ledger.Fence {
	var taken []*ledger.Fence
	return slices.DeleteFunc(owed, func(f *ledger.Fence) bool {
		amount := f.Totals[0]
		i := slices.IndexFunc(debts, func(d *ledger.Fence) bool {
			same := d.Stray && d.Node == f.Node && d.Name == f.Name && d.Total(amount.Link).Quota() == amount.Quota()
			return same && d.Deadline.Horizon >= f.Deadline.Horizon && !slices.Contains(taken, d)
		})
		if i >= 0 {
			taken = append(taken, debts[i])
		}
		return i >= 0
	})
}

package ledger

import (
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A leader may float a grant, that is, tell the edge of it before it is committed. An election can then lose it.
// The invariant is that the books bound all such grants, whichever of the leader's operations are lost:
//
//  1. A grant floats only to an account that is Afloat, out of the pool as committed, and within the two caps.
//  2. The next leader's first operation makes those accounts Unreported, and withholds as much of each pool as they may have.
//  3. A charge stays Unreported until its edge has said what it holds, and can take nothing more from an earlier leader.
//
// So the books always fit, and no edge has to give anything back. verify/model/float.pml has the model, and journal/float.md the reasons.

// The caps, as parts of a link's capacity. They are the most that an election can freeze, for all dark edges and for one.
const (
	floatParts     = 50
	edgeFloatParts = 200
	leastEdgeFloat = 50 * unit.Mbps // On a small link an edge's part would be less than one usual grant.
)

// Mooring says whether an edge may hold more than a charge shows.
type Mooring uint8

// The moorings.
const (
	Moored     Mooring = iota // It may not.
	Afloat                    // The present leader may float grants to it.
	Unreported                // An earlier leader may have.
)

// Withholding is the part of a link that covers the grants which elections may have lost.
type Withholding struct {
	Kbps    unit.Kbps `pb:"1" since:"6"`
	Holders int       `pb:"2" since:"6"` // So many Unreported charges have a total on the link,
	Each    unit.Kbps `pb:"3" since:"6"` // and none of them lacks more than this.
}

// Float is the most that may be floated and withheld of the link together. Each of its stewards has an equal part of the cap.
func (l *Link) Float() unit.Kbps { return l.Capacity / floatParts / unit.Kbps(1+l.Deputies) }

// EdgeFloat is the most of that which may be floated to one edge.
func (l *Link) EdgeFloat() unit.Kbps {
	return min(max(l.Capacity/edgeFloatParts, leastEdgeFloat), l.Float())
}

// Launching lets grants float to an account, or stops that.
type Launching struct {
	Node   unit.NodeID `pb:"1" since:"6"`
	Afloat bool        `pb:"2" since:"6"`
}

// Tally is a run's word for its granted totals, given in the present leader's term.
type Tally struct {
	Caller  Caller        `pb:"1" since:"6"`
	Granted []wire.Amount `pb:"2" since:"6"`
}

// MayFloat reports whether these books, as committed, bound a grant that is not. The link's uncommitted grants add up to drawn,
// this one included. No other uncommitted operation may take from a pool, or change a mooring or a capacity.
func (l *Ledger) MayFloat(t *Transfer, drawn unit.Kbps) bool {
	a, link := l.Current(t.Caller), l.Link(t.Link)
	if a == nil || a.Mooring != Afloat {
		return false
	}
	i, holds := a.findTotal(t.Link) // Only a holder of the link is waited for.
	return holds && drawn <= link.Pool() && drawn+link.Withheld.Kbps <= link.Float() && t.Total-a.Totals[i].Granted <= link.EdgeFloat()
}

// succeed begins a leader's term.
func (l *Ledger) succeed() (changed bool) {
	for _, a := range l.Accounts {
		if a.Mooring == Afloat {
			l.setMooring(&a.Charge, Unreported)
			l.promise(a.Node) // A floated grant is numbered as the last commit before it.
			changed = true
		}
	}
	if !changed {
		return false
	}
	for _, link := range l.Links {
		w := &link.Withheld
		w.Kbps = max(w.Kbps, min(w.Kbps+link.Pool(), link.Float()))
		w.Each = max(w.Each, link.EdgeFloat())
		w.trim()
	}
	return true
}

func (w *Withholding) trim() {
	w.Kbps = min(w.Kbps, w.Each*unit.Kbps(w.Holders))
	w.Each = min(w.Each, w.Kbps)
}

// setMooring is the one place where a mooring changes.
func (l *Ledger) setMooring(c *Charge, to Mooring) {
	from := c.Mooring
	c.Mooring = to
	if (from == Unreported) == (to == Unreported) {
		return
	}
	for _, t := range c.Totals {
		link := l.Link(t.Link)
		if to == Unreported {
			link.Withheld.Holders++
			continue
		}
		was := link.Withheld.Kbps
		link.Withheld.Holders--
		link.Withheld.trim()
		if link.Withheld.Kbps < was {
			l.effect.links = append(l.effect.links, link)
		}
	}
}

func (l *Ledger) launch(m *Launching) bool {
	a, from, to := l.Account(m.Node), Afloat, Moored
	if m.Afloat {
		from, to = Moored, Afloat
	}
	if l.Features < plan.FrontDoorFeatures || a == nil || !a.Open || a.Mooring != from {
		return false
	}
	l.setMooring(&a.Charge, to)
	return true
}

func (l *Ledger) tally(t *Tally) bool {
	a := l.Current(t.Caller)
	if a == nil || a.Mooring != Unreported {
		return false
	}
	l.recoverGrants(a, t.Granted, func(t Total) unit.Kbps { return t.Granted })
	return true
}

// recoverUse ends the wait for a run that another has continued. That one has the reservations, and not the totals.
func (l *Ledger) recoverUse(a *Account, use *wire.Use) {
	switch {
	case a.Mooring == Afloat:
		l.setMooring(&a.Charge, Moored)
	case a.Mooring == Unreported && use.Covered:
		l.recoverGrants(a, use.Amounts, Total.Quota)
	}
}

// recoverGrants raises an account, out of what is withheld, by as much as its edge's figures exceed the ledger's.
func (l *Ledger) recoverGrants(a *Account, figures []wire.Amount, booked func(Total) unit.Kbps) {
	for _, m := range figures {
		if link := l.Link(m.Link); link != nil {
			l.recoverGrant(a, link, m.Kbps-booked(a.Total(m.Link)))
		}
	}
	l.setMooring(&a.Charge, Moored)
}

// recoverRestored gives restored reservations what they need beyond the amounts of a fence that has ended. Some may have been
// released, so they get only what is withheld for no other edge, and the account stays Unreported.
func (l *Ledger) recoverRestored(a *Account, needed []wire.Amount, fenced needs) {
	for _, m := range needed {
		if link := l.Link(m.Link); link != nil {
			w := link.Withheld
			l.recoverGrant(a, link, min(m.Kbps-fenced[m.Link], w.Kbps-w.Each*unit.Kbps(w.Holders-1)))
		}
	}
}

// recoverGrant moves up to some amount from what is withheld of a link to an account.
func (l *Ledger) recoverGrant(a *Account, link *Link, upTo unit.Kbps) {
	if lost := min(upTo, a.MayLack(link)); lost > 0 {
		l.raise(&a.Charge, []wire.Amount{{Link: link.ID, Kbps: lost}}, a.Deadline, &a.Charge)
		link.Withheld.Kbps -= lost
		link.Withheld.trim()
	}
}

// MayLack is the most that elections may have lost of a charge's grants on a link.
func (c *Charge) MayLack(link *Link) unit.Kbps {
	if _, holds := c.findTotal(link.ID); !holds || c.Mooring != Unreported {
		return 0
	}
	return link.Withheld.Each
}

// mayHold is the most of a link that a charge's edge can have, counting the grants that these books lack.
func (l *Ledger) mayHold(c *Charge, id unit.LinkID) unit.Kbps {
	i, holds := c.findTotal(id)
	switch {
	case !holds:
		return 0
	case c.Mooring == Afloat:
		return c.Totals[i].Quota() + l.Link(id).EdgeFloat()
	}
	return c.Totals[i].Quota() + c.MayLack(l.Link(id))
}

// atMost returns a charge for all that the edge of another can have.
func (l *Ledger) atMost(c *Charge) *Charge {
	most := &Charge{Node: c.Node, Deadline: c.Deadline}
	for _, t := range c.Totals {
		most.Totals = append(most.Totals, Total{Link: t.Link, Granted: l.mayHold(c, t.Link)})
	}
	return most
}

// passMooring keeps withheld for one charge what is for another, whose reservations it takes over.
func (l *Ledger) passMooring(from, to *Charge) {
	if from.Mooring != Unreported {
		return
	}
	l.setMooring(to, Unreported)
	for _, t := range from.Totals {
		l.openTotal(to, t.Link)
	}
	to.Deadline = to.Deadline.orLater(from.Deadline)
}

// openTotal returns the index of a charge's total on a link, which it adds if there is none.
func (l *Ledger) openTotal(c *Charge, link unit.LinkID) int {
	i, holds := c.findTotal(link)
	if holds {
		return i
	}
	c.Totals = slices.Insert(c.Totals, i, Total{Link: link})
	if c.Mooring == Unreported {
		l.Link(link).Withheld.Holders++
	}
	return i
}

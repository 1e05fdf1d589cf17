package ledger

import (
	"slices"

	"headroom/internal/core/invariant"
	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
)

// Apply performs an operation if the rules allow it, and reports whether it did.
func (l *Ledger) Apply(op Op) bool {
	ok := l.perform(op)
	if ok {
		l.Applied++
	}
	return ok
}

func (l *Ledger) perform(op Op) bool {
	switch {
	case op.Grant != nil:
		return l.grant(op.Grant)
	case op.Return != nil:
		return l.takeBack(op.Return)
	case op.Tick != nil:
		l.Stopwatch = max(l.Stopwatch, *op.Tick)
		return true
	case op.Renew != nil:
		return l.renew(op.Renew)
	case op.CheckIn != nil:
		return l.checkIn(op.CheckIn)
	case op.Reclaim != nil:
		return l.reclaim(op.Reclaim)
	case op.Lapse != nil:
		return l.lapse(*op.Lapse)
	case op.EndFences != nil:
		return l.Current(*op.EndFences) != nil && l.endFences(func(f Fence) bool { return f.Node == op.EndFences.Node })
	case op.Unfence != nil:
		return l.unfence(op.Unfence)
	case op.Lift != nil:
		return l.lift(*op.Lift)
	case op.Offer != nil:
		return l.offer(op.Offer)
	case op.Accept != nil:
		return l.accept(op.Accept.Node)
	case op.Forfeit != nil:
		return l.forfeit(op.Forfeit)
	case op.Adopt != nil:
		return l.adopt(op.Adopt)
	case op.Order != nil:
		return l.order(op.Order)
	case op.SetState != nil:
		return l.setState(*op.SetState)
	}
	return false
}

// Current returns the caller's account if the caller is its current epoch and run, or else nil.
func (l *Ledger) Current(c Caller) *Account {
	a := l.Account(c.Node)
	if a == nil || !a.Open || a.Epoch != c.Epoch || a.Mark.Run != c.Run {
		return nil
	}
	return a
}

func (l *Ledger) grant(t *Transfer) bool {
	a, link := l.Current(t.Caller), l.Link(t.Link)
	if a == nil || link == nil || l.OfferOf(a.Node) != nil {
		return false
	}
	granted := a.Total(t.Link).Granted
	if t.Total <= granted || t.Total-granted > link.Pool() {
		return false
	}
	a.credit(link, t.Total-granted)
	invariant.Check(link.Quota+link.Fenced+link.Unowned <= link.Capacity, "a grant leaves quota and fences within the capacity")
	return true
}

func (a *Account) credit(link *Link, amount unit.Kbps) {
	i, ok := a.findTotal(link.ID)
	if !ok {
		a.Totals = slices.Insert(a.Totals, i, Total{Link: link.ID})
	}
	a.Totals[i].Granted += amount
	link.Quota += amount
}

func (l *Ledger) takeBack(t *Transfer) bool {
	a := l.Current(t.Caller)
	if a == nil {
		return false
	}
	i, ok := a.findTotal(t.Link)
	if !ok || t.Total <= a.Totals[i].Returned || t.Total > a.Totals[i].Granted {
		return false
	}
	l.debit(&a.Totals[i], t.Total-a.Totals[i].Returned)
	a.Mark.Pos = max(a.Mark.Pos, t.Caller.Pos)
	return true
}

func (l *Ledger) debit(t *Total, amount unit.Kbps) {
	link := l.Link(t.Link)
	t.Returned, link.Quota = t.Returned+amount, link.Quota-amount
	invariant.Check(t.Quota() >= 0 && link.Quota >= 0, "no more quota comes back than was granted")
}

func (l *Ledger) renew(r *Renew) bool {
	a := l.Current(r.Caller)
	if a == nil {
		return false
	}
	l.extend(&a.Deadline, r.Term)
	a.Mark.Pos = max(a.Mark.Pos, r.Caller.Pos)
	return true
}

func (l *Ledger) extend(d *Deadline, t Term) {
	d.Horizon = max(d.Horizon, t.Now.Add(t.Length))
	d.Stopwatch = max(d.Stopwatch, l.Stopwatch+t.Length)
}

func (l *Ledger) checkIn(c *CheckIn) bool {
	i, known := l.findAccount(c.Node)
	a := &Account{Node: c.Node}
	if known {
		a = l.Accounts[i]
	}
	r := &c.Request
	if a.Epoch != r.SeenEpoch || a.Mark != r.SeenMark || r.Mark.Run == 0 || r.Forfeited != slices.Contains(l.Forfeited, c.Node) {
		return false
	}
	switch {
	case !known:
		l.Accounts = slices.Insert(l.Accounts, i, a)
		a.Epoch = 1
		l.claim(a, c)
		l.claimLimits(a, c)
	case a.Mark.Incarnation != r.Mark.Incarnation:
		l.fence(a)
	}
	a.Mark, a.Open = r.Mark, true
	l.withdrawOffer(c.Node)
	l.Forfeited = slices.DeleteFunc(l.Forfeited, func(n unit.NodeID) bool { return n == c.Node })
	l.extend(&a.Deadline, c.Term)
	return true
}

// fence ends the epoch of an account whose disk was lost. Nobody knows how its quota was
// last spent, so all of it stays held.
func (l *Ledger) fence(a *Account) {
	f := Fence{Node: a.Node, Epoch: a.Epoch, Deadline: a.Deadline}
	for _, t := range a.Totals {
		if t.Quota() > 0 {
			l.Link(t.Link).Fenced += t.Quota()
			f.Totals = append(f.Totals, t)
		}
	}
	if len(f.Totals) > 0 {
		l.Fences = append(l.Fences, f)
	}
	l.endEpoch(a)
}

func (l *Ledger) endEpoch(a *Account) {
	for _, t := range a.Totals {
		l.Link(t.Link).Quota -= t.Quota()
	}
	a.Totals, a.Open = nil, false
	a.Epoch++
}

func (l *Ledger) reclaim(r *Reclaim) bool {
	a := l.Account(r.Node)
	if a == nil || !a.Open || a.Deadline.Horizon != r.Horizon || a.Deadline.Left(r.Now, l.Stopwatch) > 0 {
		return false
	}
	l.endEpoch(a)
	return true
}

func (l *Ledger) lapse(now unit.Time) bool {
	changed := l.endFences(func(f Fence) bool { return f.Deadline.Left(now, l.Stopwatch) <= 0 })
	if l.Unowned.Horizon != 0 && l.Unowned.Left(now, l.Stopwatch) <= 0 {
		for _, link := range l.Links {
			link.Unowned, link.Awaited = 0, nil
		}
		l.Unowned, l.Unclaimed, changed = Deadline{}, nil, true
	}
	return changed
}

func (l *Ledger) endFences(ends func(Fence) bool) bool {
	before := len(l.Fences)
	l.Fences = slices.DeleteFunc(l.Fences, func(f Fence) bool {
		if !ends(f) {
			return false
		}
		for _, t := range f.Totals {
			l.Link(t.Link).Fenced -= t.Quota()
		}
		return true
	})
	return len(l.Fences) < before
}

func (l *Ledger) order(next *plan.Plan) bool {
	if next.Version != l.Plan.Version+1 || l.Ordered != nil && l.Ordered.Version >= next.Version {
		return false
	}
	l.Ordered = next
	return true
}

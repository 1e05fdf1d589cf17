package ledger

import (
	"slices"

	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// Apply performs an operation if the rules allow it, and reports whether it did.
func (l *Ledger) Apply(op Op) (ok bool) {
	if op.Restate != nil {
		*l = *op.Restate.Clone()
		return true
	}
	l.effect = effect{links: l.effect.links[:0], drawn: l.effect.drawn[:0]}
	ok = l.perform(op)
	l.check()
	if ok {
		l.Applied++
		l.number(&op)
	}
	return ok
}

func (l *Ledger) perform(op Op) bool {
	switch {
	case l.Void:
	case op.Refute != nil:
		return l.refute(op.Refute)
	case op.SetSecret != nil:
		return l.setSecret(*op.SetSecret)
	case op.Disown != nil:
		return l.disown(op.Disown)
	case op.Seat != nil:
		return l.seat(op.Seat)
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
	case op.TakeNumber != nil:
		return l.takeNumber(op.TakeNumber)
	case op.Pair != nil:
		return l.pair(op.Pair)
	case op.List != nil:
		return l.list(op.List)
	case op.Reclaim != nil:
		return l.reclaim(op.Reclaim)
	case op.Allow != nil:
		return l.allow(op.Allow, wire.Allowance{Raised: op.Allow.Total})
	case op.Forgo != nil:
		return l.allow(op.Forgo, wire.Allowance{Lowered: op.Forgo.Total})
	case op.Shrink != nil:
		return l.shrinkAccount(op.Shrink)
	case op.Lapse != nil:
		return l.lapse(*op.Lapse)
	case op.Attest != nil:
		return l.attest(op.Attest)
	case op.Keep != nil:
		return l.keep(*op.Keep)
	case op.Offer != nil:
		return l.offer(op.Offer)
	case op.Accept != nil:
		return l.accept(op.Accept.Node)
	case op.Forfeit != nil:
		return l.forfeit(op.Forfeit)
	case op.Bequeath != nil:
		return l.bequeath(*op.Bequeath)
	case op.Adopt != nil:
		return l.adopt(op.Adopt)
	case op.Order != nil:
		return l.order(op.Order)
	case op.Choose != nil:
		return l.choose(*op.Choose)
	case op.SetState != nil:
		return l.setState(*op.SetState)
	}
	return false
}

// Current returns the caller's account if the caller is its current epoch and run, and no later run is known, or else nil.
func (l *Ledger) Current(c Caller) *Account {
	a := l.Account(c.Node)
	if a == nil || !a.Open || a.Epoch != c.Epoch || a.Mark.Run != c.Run || l.superseded(c.Node, a.Mark) {
		return nil
	}
	return a
}

// hear notes how far the account's run has got.
func (a *Account) hear(c Caller) { a.Mark = a.Mark.Heard(c.Run, c.Pos) }

func (l *Ledger) grant(t *Transfer) bool {
	a := l.Current(t.Caller)
	if a == nil || l.OfferOf(a.Node) != nil {
		return false
	}
	more := []wire.Amount{{Link: t.Link, Kbps: t.Total - a.Total(t.Link).Granted}}
	return l.raise(&a.Charge, more, a.Deadline, fromPool)
}

func (l *Ledger) takeBack(t *Transfer) bool {
	a := l.Current(t.Caller)
	if a == nil {
		return false
	}
	less := []wire.Amount{{Link: t.Link, Kbps: t.Total - a.Total(t.Link).Returned}}
	if !l.lower(&a.Charge, less, a.Deadline, evidence{kind: returned}) {
		return false
	}
	a.hear(t.Caller)
	return true
}

func (l *Ledger) renew(r *Renew) bool {
	a := l.Current(r.Caller)
	if a == nil {
		return false
	}
	a.hear(r.Caller)
	a.Renewed = r.Term.Now
	return l.putOff(a, r.Term)
}

func (l *Ledger) putOff(a *Account, t Term) bool {
	ok := l.raise(&a.Charge, nil, l.deadline(t), fromPool)
	l.putOffSoon(&a.Charge, t)
	a.Lease = a.Lease.orLater(l.lease(t))
	return ok
}

func (l *Ledger) deadline(t Term) Deadline {
	return Deadline{Horizon: t.Now.Add(t.Length), Stopwatch: l.Stopwatch + t.Length}
}

func (l *Ledger) checkIn(c *CheckIn) bool {
	i, known := l.findAccount(c.Node)
	a := &Account{Charge: Charge{Node: c.Node}}
	if known {
		a = l.Accounts[i]
	}
	r := &c.Request
	switch {
	case r.Mark.Run == 0, r.Mark.Incarnation == wire.BeforeRefounding, l.superseded(c.Node, r.Mark):
		return false
	case a.Epoch != r.SeenEpoch, a.Mark != r.SeenMark, r.Forfeited != slices.Contains(l.Forfeited, c.Node):
		return false // The edge has judged its log by something else than the account now says.
	case !known:
		l.Accounts = slices.Insert(l.Accounts, i, a)
		a.Epoch = 1
		l.declare(a, c)
	case a.Mark.Incarnation != r.Mark.Incarnation:
		l.fence(a)
	}
	if a.Mark.Run != r.Mark.Run {
		l.beginAlone(c.Node)
	}
	a.Mark, a.Open, a.Renewed, a.ShrankAt = r.Mark, true, c.Term.Now, 0
	l.withdrawOffer(c.Node)
	l.Bequests, l.FirstForfeits = slices.DeleteFunc(l.Bequests, about(c.Node)), slices.DeleteFunc(l.FirstForfeits, about(c.Node))
	l.Forfeited = slices.DeleteFunc(l.Forfeited, func(n unit.NodeID) bool { return n == c.Node })
	return l.putOff(a, c.Term)
}

// endEpoch empties an account, whose totals then start from zero.
func (l *Ledger) endEpoch(a *Account, why evidence) bool {
	if !l.empty(&a.Charge, why) {
		return false
	}
	a.Totals, a.Open, a.Soon, a.ShrankAt = nil, false, Deadline{}, 0
	a.Epoch++
	return true
}

func (l *Ledger) reclaim(r *Reclaim) bool {
	a := l.Account(r.Node)
	return a != nil && a.Holds() && a.Deadline.Horizon == r.Horizon && l.endEpoch(a, evidence{kind: expired, now: r.Now})
}

func (l *Ledger) order(next *wire.Order) bool {
	if next.Rank.Version != l.Plan.Version+1 || l.Ordered != nil && l.Ordered.Rank.Version >= next.Rank.Version {
		return false
	}
	l.Ordered = next
	return true
}

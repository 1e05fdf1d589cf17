package steward

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/ledger"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file moves the free capacity of a link between its stewards. The ledger checks each payment.

// roundGap is the least time between two looks at how a link's free capacity is spread. See journal/loans.md.
const roundGap = 20 * time.Millisecond

// lending is the leader's soft state for the links that have other stewards too.
type lending struct {
	office    wire.Nonce
	partners  []*partner
	blocks    []*block // They are in the order of their links.
	byLink    map[unit.LinkID]*block
	changedAt uint64       // Partners hear nothing until so many operations are committed.
	witnessed wire.Promise // Some edge remembers this promise, so the books cannot go back past it unnoticed.

	stirred           bool // Some block is.
	roundAt, surveyAt unit.Mono
}

// loan is what the leader knows of a loan beyond its totals.
type loan struct {
	id          ledger.LoanID
	partner     *partner
	unanswered  bool         // It is older than this leader, who has yet to hear the partner's totals.
	since       wire.Promise // Any later promise was made by books that have the loan.
	portion     policy.Portion
	heard, told wire.LoanLine
}

// followLoans brings the soft state into line with the ledger's loans. Those that a leader finds at its election are inherited.
func (l *leader) followLoans(inherited bool) {
	old, k := l.lending, &l.lending
	if len(l.ahead.Loans) == 0 {
		return
	}
	if k.office == 0 {
		k.office = l.nonce()
	}
	known := map[ledger.LoanID]*loan{}
	for _, p := range k.partners {
		for _, n := range p.loans {
			known[n.id] = n
		}
		p.loans = nil
	}
	k.blocks, k.byLink, k.surveyAt = nil, map[unit.LinkID]*block{}, 0
	l.site.Pacer.Spend(work.Cost(len(l.ahead.Loans)) * work.Change)
	for _, booked := range l.ahead.Loans {
		n, p := known[booked.ID()], l.findPartner(booked.Peer)
		if n == nil {
			n = &loan{id: booked.ID(), unanswered: inherited, since: wire.Promise(l.ahead.Applied)}
		}
		if p == nil {
			p = &partner{group: booked.Peer, challenge: l.nonce()}
			k.partners = append(k.partners, p)
		}
		b := k.byLink[booked.Link]
		if b == nil {
			if b = old.byLink[booked.Link]; b == nil {
				b = &block{link: l.ahead.Link(booked.Link)}
			}
			b.loans, k.blocks, k.byLink[booked.Link] = nil, append(k.blocks, b), b
		}
		n.partner, p.loans, p.news, b.loans = p, append(p.loans, n), true, append(b.loans, n)
	}
	k.partners = slices.DeleteFunc(k.partners, func(p *partner) bool { return p.loans == nil })
}

// awaitsPartner reports whether the leader must leave a link's pool alone. A limit's loan may be a copy of its link's.
func (l *leader) awaitsPartner(link *ledger.Link) bool {
	unanswered := func(id unit.LinkID) bool {
		b := l.lending.byLink[id]
		return b != nil && slices.ContainsFunc(b.loans, func(n *loan) bool { return n.unanswered })
	}
	return link.Loans.Count > 0 && (unanswered(link.ID) || unanswered(link.Of))
}

// book is do for an operation on a loan.
func (l *leader) book(op ledger.Op) {
	if l.free(op) {
		l.lending.changedAt = l.ahead.Applied
	}
}

func (l *leader) hearLoan(n *loan, line wire.LoanLine) {
	b := l.lending.byLink[n.id.Link]
	if l.ahead.Loan(n.id).Answered(line.Balance) {
		l.book(ledger.Op{Reconcile: &ledger.LoanNews{Loan: n.id, Theirs: line.Balance}})
		if n.unanswered || line != n.heard {
			l.redeal(l.allocation(n.id.Link))
		}
		n.heard, n.unanswered = line, false
		if b.link.Loans.Borrows {
			b.portion = line.Portion
			l.borrow(l.site.Clock.Mono(), b)
		}
	}
}

func (l *leader) loanLine(n *loan) wire.LoanLine {
	b := l.lending.byLink[n.id.Link]
	line := wire.LoanLine{Link: n.id.Link, Balance: l.ahead.Loan(n.id).Balance, Portion: n.portion}
	if b.link.Loans.Borrows {
		line.Demand, line.Reserved, line.Stuck = b.demand, b.reserved, b.stuck
	} else {
		line.Balance.State = b.link.State()
	}
	return line
}

// lend does what is due for the links that have other stewards, and returns when to call it again.
func (l *leader) lend(now unit.Mono) unit.Mono {
	k := &l.lending
	if len(k.blocks) == 0 || !l.hasWholePlan() {
		return unit.Never
	}
	if now >= k.surveyAt {
		k.surveyAt = now.Add(partnerBeat)
		for _, b := range k.blocks {
			l.survey(b)
			b.stirred, k.stirred = true, true
		}
	}
	if k.stirred && now >= k.roundAt {
		k.stirred, k.roundAt = false, now.Add(roundGap)
		for _, b := range k.blocks {
			if b.stirred {
				l.evenOut(now, b)
			}
		}
	}
	return min(k.surveyAt, l.tellPartners(now))
}

// nextRound is when lend must be called for the deals so far.
func (k *lending) nextRound() unit.Mono {
	if k.stirred {
		return k.roundAt
	}
	return unit.Never
}

func (l *leader) evenOut(now unit.Mono, b *block) {
	t, before := l.allocation(b.link.ID), b.portion
	l.site.Pacer.Spend(work.Cost(2+len(b.loans)) * work.Change)
	b.measured, b.stirred, b.demand = true, false, b.measure(t)
	if b.link.Loans.Borrows {
		l.borrow(now, b)
	} else {
		l.apportion(now, b, t)
	}
	if !l.awaitsPartner(b.link) && !t.crowded() {
		l.swap(b, t)
	}
	if b.portion != before {
		l.redeal(t)
	}
	for _, n := range b.loans {
		n.partner.news = n.partner.news || worthTelling(n.told, l.loanLine(n), n.step(b.link))
	}
}

// step is the least change in a deputy's figures that cannot wait for the next beat. None matters while it has the whole link.
func (n *loan) step(link *ledger.Link) unit.Kbps {
	if portion := cmp.Or(n.portion, n.heard.Portion); portion.Target < link.Capacity {
		return portion.Step()
	}
	return wire.MaxAmount
}

func worthTelling(was, is wire.LoanLine, step unit.Kbps) bool {
	differs := func(a, b unit.Kbps) bool { return max(a-b, b-a) >= step }
	switch {
	case was.Balance != is.Balance, was.Stuck != is.Stuck, was.Demand.Edges != is.Demand.Edges, was.Portion.Capacity != is.Portion.Capacity:
		return true
	case was.Demand.HasSenior != is.Demand.HasSenior, was.Demand.Senior != is.Demand.Senior:
		return true
	case was.Portion.Yields != is.Portion.Yields, was.Portion.Senior != is.Portion.Senior:
		return true
	case differs(was.Demand.Taken, is.Demand.Taken), differs(was.Demand.Lacks, is.Demand.Lacks), differs(was.Demand.Hinted, is.Demand.Hinted):
		return true
	}
	return differs(was.Portion.Target, is.Portion.Target) || differs(was.Portion.Free, is.Portion.Free)
}

// borrow is a deputy's part of a round.
func (l *leader) borrow(now unit.Mono, b *block) {
	n := b.loans[0]
	l.book(ledger.Op{Declare: new(n.id)})
	if n.partner.silent(now) { // Nothing that it repaid would come back.
		b.portion.Target, b.portion.Beyond = b.link.Room(), 0
	}
	if excess := min(b.link.Loans.Amount-b.portion.Target, b.link.Payable()); excess > 0 && n.heard.Balance.State >= wire.Draining && !l.awaitsPartner(b.link) {
		l.book(ledger.Op{Pay: &ledger.Payment{Loan: n.id, Kbps: excess}})
		n.partner.news = true
	}
}

// apportion is the root's part of a round.
func (l *leader) apportion(now unit.Mono, b *block, t *allocation) {
	link, demands, holdings := b.link, []policy.Demand{b.demand}, []unit.Kbps{b.link.Room()}
	for _, n := range b.loans {
		demands, holdings = append(demands, l.demandOf(now, n, t)), append(holdings, l.ahead.Loan(n.id).Balance.Amount())
	}
	if !slices.ContainsFunc(demands, func(d policy.Demand) bool { return d.Edges > 0 }) {
		demands[0].Edges = 1 // What nobody wants stays with the root.
	}
	portions := policy.Apportion(link.Capacity, demands, holdings)
	b.portion = portions[0]
	for i, n := range b.loans {
		n.portion = portions[1+i]
	}
	if l.awaitsPartner(link) {
		return
	}
	for _, n := range b.loans {
		more := min(n.portion.Target-l.ahead.Loan(n.id).Balance.Amount(), link.Room()-b.portion.Target, link.Payable())
		l.book(ledger.Op{Pay: &ledger.Payment{Loan: n.id, Kbps: more}})
	}
}

// demandOf is what the root goes by for a deputy.
func (l *leader) demandOf(now unit.Mono, n *loan, t *allocation) policy.Demand {
	balance := l.ahead.Loan(n.id).Balance
	switch {
	case n.partner.silent(now), n.heard.Balance.State == wire.Undeclared, t.link.Unknown > 0:
		return policy.Demand{Taken: balance.Amount()}
	case balance.Lent+balance.Declared == 0 && l.lending.witnessed <= n.since:
		return policy.Demand{} // Books that went back to before the loan would not wait for the deputy's answer.
	case t.crowded():
		return policy.Demand{Taken: max(n.heard.Demand.Taken, 0)} // Its edges are coming back to the root.
	}
	return n.heard.Demand
}

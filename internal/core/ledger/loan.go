package ledger

import (
	"cmp"
	"slices"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// A loan is the root's charge for all that a deputy may grant, and the deputy's own charges always fit in it.
// It keeps the rule of charge.go, but has no deadline: it rises from the root's pool, and falls when the deputy has repaid from its own.
// If either steward is refounded, the loan is of unknown amount until the deputy has declared what its edges hold.

// Loan is one side's record of a loan of a link or a class limit.
type Loan struct {
	Link    unit.LinkID  `pb:"1" since:"6"`
	Peer    wire.Group   `pb:"2" since:"6"` // This is the other side.
	Borrows bool         `pb:"3" since:"6"` // This side is the deputy.
	Balance wire.Balance `pb:"4" since:"6"`
}

// Loaned is the sum of the loans of one link.
type Loaned struct {
	Count    int       `pb:"1" since:"6"`
	Amount   unit.Kbps `pb:"2" since:"6"`
	Borrows  bool      `pb:"3" since:"6"`
	Recalled bool      `pb:"4" since:"6"` // The root has said that the link is draining.
}

// Partners are the other stewards of a link, as a plan has them.
type Partners struct {
	Peers     []wire.Group `pb:"1" since:"6"`
	Borrows   bool         `pb:"2" since:"6"` // The one peer is the root.
	Refounded bool         `pb:"3" since:"6"` // An earlier generation may have lent them anything.
	Deputies  int          `pb:"4" since:"6"` // The link has so many in all.
}

// LoanID names a loan within a ledger.
type LoanID struct {
	Link unit.LinkID    `pb:"1" since:"6"`
	Peer unit.StewardID `pb:"2" since:"6"`
}

// Payment hands capacity that nobody holds to the other side of a loan.
type Payment struct {
	Loan LoanID    `pb:"1" since:"6"`
	Kbps unit.Kbps `pb:"2" since:"6"`
}

// LoanNews is the other side's committed record of a loan.
type LoanNews struct {
	Loan   LoanID       `pb:"1" since:"6"`
	Theirs wire.Balance `pb:"2" since:"6"`
}

// ID returns the loan's name.
func (n *Loan) ID() LoanID { return LoanID{n.Link, n.Peer.Steward} }

// Room is how much of the link this steward has for its own edges. It is negative if the loans exceed a lowered capacity.
func (l *Link) Room() unit.Kbps {
	if l.Loans.Borrows {
		return min(l.Loans.Amount, l.Capacity)
	}
	return l.Capacity - l.Loans.Amount
}

// Lent is how much of the link a root's deputies have.
func (l *Link) Lent() unit.Kbps {
	if l.Loans.Borrows {
		return 0
	}
	return l.Loans.Amount
}

// Payable is the most that a Payment can hand over. Unlike the pool, a deputy's is not empty while the link drains.
func (l *Link) Payable() unit.Kbps {
	whole := *l
	if l.Loans.Borrows {
		whole.Capacity, whole.Loans.Recalled = l.Loans.Amount, false
	}
	return whole.Pool()
}

// State is what a root tells its deputies of the whole link.
func (l *Link) State() wire.LoanState {
	switch {
	case l.Draining():
		return wire.Draining
	case l.Unknown > 0:
		return wire.Frozen
	}
	return wire.Sound
}

func (l *Link) countLoan(n *Loan, sign int) {
	l.Loans.Count += sign
	l.Loans.Amount += unit.Kbps(sign) * n.Balance.Amount()
	l.Loans.Borrows, l.Loans.Recalled = n.Borrows, n.Balance.State == wire.Draining
	if n.Balance.State == wire.Undeclared || n.Balance.State == wire.Frozen {
		l.Unknown += sign
	}
}

// Loan returns a loan, or nil. It is valid until the next operation.
func (l *Ledger) Loan(id LoanID) *Loan {
	if i, ok := l.findLoan(id); ok {
		return &l.Loans[i]
	}
	return nil
}

func (l *Ledger) findLoan(id LoanID) (int, bool) {
	return slices.BinarySearchFunc(l.Loans, id, func(n Loan, id LoanID) int {
		return cmp.Or(cmp.Compare(n.Link, id.Link), cmp.Compare(n.Peer.Steward, id.Peer))
	})
}

// LoansOf returns the loans of a link. The list is valid until the next operation.
func (l *Ledger) LoansOf(link *Link) []Loan {
	first, _ := l.findLoan(LoanID{Link: link.ID})
	return l.Loans[first : first+link.Loans.Count]
}

func (l *Ledger) openLoan(n Loan) {
	at, _ := l.findLoan(n.ID())
	l.Loans = slices.Insert(l.Loans, at, n)
	l.Link(n.Link).countLoan(&n, +1)
}

// rebalance is the one place where a loan's totals and its link's sums change.
func (l *Ledger) rebalance(n *Loan, to wire.Balance) {
	link := l.Link(n.Link)
	link.countLoan(n, -1)
	n.Balance = to
	link.countLoan(n, +1)
	link.Lowered = link.Lowered && link.Unknown > 0
	l.effect.links = append(l.effect.links, link)
}

// HasPartners reports whether a link's loans are with these generations of its other stewards.
func (l *Ledger) HasPartners(link unit.LinkID, p Partners) bool {
	return l.Link(link).Deputies == p.Deputies && !slices.ContainsFunc(p.Peers, func(peer wire.Group) bool {
		n := l.Loan(LoanID{link, peer.Steward})
		return n == nil || n.Peer != peer
	})
}

// setPartners gives a link and its limits a loan with each of its other stewards.
func (l *Ledger) setPartners(link *Link, p Partners) {
	for _, peer := range p.Peers {
		l.setPartner(link, peer, p)
		for _, limit := range l.Limits() {
			if limit.Of == link.ID {
				l.setPartner(limit, peer, p)
			}
		}
	}
}

func (l *Ledger) setPartner(link *Link, peer wire.Group, p Partners) {
	link.Deputies = p.Deputies
	switch n := l.Loan(LoanID{link.ID, peer.Steward}); {
	case n == nil && (p.Borrows || p.Refounded):
		l.openLoan(Loan{Link: link.ID, Peer: peer, Borrows: p.Borrows})
	case n == nil:
		l.openLoan(Loan{Link: link.ID, Peer: peer, Balance: wire.Balance{State: wire.Sound}})
	case n.Peer != peer && !p.Borrows: // The deputy has lost its totals.
		n.Peer, link.Lowered = peer, link.Draining()
		l.rebalance(n, wire.Balance{State: wire.Undeclared})
	default:
		n.Peer = peer
	}
}

// copyLoans gives a new limit the loans of its link, once it has that link's other charges. A deputy may have repaid
// some of the link since the root made its copy, or be about to get more, so it counts only on what its edges hold.
func (l *Ledger) copyLoans(limit *Link) {
	limit.Deputies = l.Link(limit.Of).Deputies
	for _, n := range slices.Clone(l.LoansOf(l.Link(limit.Of))) {
		n.Link, n.Balance = limit.ID, wire.Balance{Declared: n.Balance.Amount(), State: n.Balance.State}
		if n.Borrows && limit.Held() > n.Balance.Declared { // The copies of unreported charges are generous.
			n.Balance.State = min(n.Balance.State, wire.Frozen)
		}
		if n.Borrows {
			n.Balance.Declared = limit.Held()
		}
		l.openLoan(n)
	}
}

// declareLoan begins a deputy's totals with what its edges hold, once all of that is known.
func (l *Ledger) declareLoan(id LoanID) bool {
	n, link := l.Loan(id), l.Link(id.Link)
	if n == nil || !n.Borrows || n.Balance.State != wire.Undeclared || link.Unknown > 1 {
		return false
	}
	l.rebalance(n, wire.Balance{Declared: link.Held(), State: wire.Frozen})
	return true
}

func (l *Ledger) pay(p *Payment) bool {
	n := l.Loan(p.Loan)
	if n == nil || p.Kbps <= 0 || p.Kbps > l.Link(n.Link).Payable() {
		return false
	}
	b := n.Balance
	if n.Borrows {
		b.Repaid += p.Kbps
	} else {
		b.Lent += p.Kbps
	}
	l.rebalance(n, b)
	return true
}

// reconcile takes the other side's totals. If those show a payment that this ledger has forgotten making, it is void.
func (l *Ledger) reconcile(news *LoanNews) (changed bool) {
	n, theirs := l.Loan(news.Loan), news.Theirs
	if n == nil || !n.Answered(theirs) {
		return false
	}
	ours := n.Balance
	if l.Void = n.Borrows && theirs.Repaid > ours.Repaid || !n.Borrows && ours.State != wire.Undeclared && theirs.Lent > ours.Lent; l.Void {
		return true
	}
	next := wire.Balance{Declared: max(ours.Declared, theirs.Declared), Lent: max(ours.Lent, theirs.Lent), Repaid: max(ours.Repaid, theirs.Repaid)}
	switch {
	case !n.Borrows:
		next.State = wire.Sound
	case theirs.State == wire.Undeclared, theirs.Declared < ours.Declared: // The root has yet to count all that is held here.
		next.State = wire.Frozen
	default:
		next.State = theirs.State
	}
	if next == ours {
		return false
	}
	link := l.Link(n.Link)
	link.Lowered = link.Draining() // An unknown amount must not hide that.
	l.rebalance(n, next)
	return true
}

// Answered reports whether the other side's totals can be compared with these, which needs the deputy's declaration.
func (n *Loan) Answered(theirs wire.Balance) bool {
	if n.Borrows {
		return n.Balance.State != wire.Undeclared
	}
	return theirs.State != wire.Undeclared
}

// PartnersIn returns a steward's partners on one of the links that it keeps.
func PartnersIn(p *plan.Plan, id unit.LinkID, self unit.StewardID) Partners {
	link := &p.Links[id]
	group := func(s unit.StewardID) wire.Group { return wire.Group{Steward: s, Generation: p.Stewards[s].Generation} }
	if link.Steward != self {
		return Partners{Peers: []wire.Group{group(link.Steward)}, Borrows: true, Deputies: len(link.Blocks)}
	}
	deputies := Partners{Deputies: len(link.Blocks)}
	for _, b := range link.Blocks {
		deputies.Peers = append(deputies.Peers, group(b.Steward))
	}
	return deputies
}

package ledger

import (
	"testing"

	"headroom/internal/core/plan"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
)

// lenders are the two ledgers of a link of 100.
type lenders struct {
	t            *testing.T
	root, deputy *Ledger
}

const link unit.LinkID = 0

var toDeputy, toRoot = LoanID{link, 1}, LoanID{link, 0}

func withPartner(op Op, peer wire.Group, refounded bool) Op {
	op.Adopt.Links[0].Partners = Partners{Peers: []wire.Group{peer}, Borrows: peer.Steward == toRoot.Peer, Refounded: refounded}
	return op
}

// lent returns ledgers in which the deputy has borrowed 60.
func lent(t *testing.T) *lenders {
	s := &lenders{t, New(), New()}
	expect(t, s.root, withPartner(adopt(1, 100), wire.Group{Steward: 1}, false), true, "the root's plan")
	expect(t, s.deputy, withPartner(adopt(1, 100), wire.Group{}, false), true, "the deputy's plan")
	expect(t, s.deputy, Op{Declare: &toRoot}, true, "a declaration")
	expect(t, s.root, Op{Pay: &Payment{toDeputy, 60}}, true, "a loan")
	s.expectPools(40, 0)
	s.talk()
	s.expectPools(40, 60)
	return s
}

func (s *lenders) talk() {
	s.root.Apply(Op{Reconcile: &LoanNews{toDeputy, s.deputy.Loan(toRoot).Balance}})
	theirs := s.root.Loan(toDeputy).Balance
	theirs.State = s.root.Link(link).State()
	s.deputy.Apply(Op{Reconcile: &LoanNews{toRoot, theirs}})
}

func (s *lenders) expectPools(root, deputy unit.Kbps) {
	s.t.Helper()
	for l, want := range map[*Ledger]unit.Kbps{s.root: root, s.deputy: deputy} {
		restored, err := Restore(l.Snapshot())
		if err != nil {
			s.t.Fatal(err)
		}
		expectPool(s.t, restored, want)
	}
}

func TestAPaymentComesFromThePoolAndCountsOnce(t *testing.T) {
	s := lent(t)
	expect(t, s.root, Op{Pay: &Payment{toDeputy, 41}}, false, "a loan beyond the pool")
	expect(t, s.deputy, Op{Pay: &Payment{toRoot, 61}}, false, "a repayment beyond the pool")
	expect(t, s.deputy, Op{Pay: &Payment{toRoot, 10}}, true, "a repayment")
	s.talk()
	s.talk()
	s.expectPools(50, 50)
}

func TestALoweredLinkStopsItsDeputyUntilItFits(t *testing.T) {
	s := lent(t)
	expect(t, s.root, adopt(2, 50), true, "a lower capacity")
	expect(t, s.deputy, adopt(2, 50), true, "a lower capacity")
	s.talk()
	s.expectPools(0, 0)
	expect(t, s.deputy, Op{Pay: &Payment{toRoot, 55}}, true, "a repayment while the link drains")
	s.talk()
	s.expectPools(45, 5)
}

func TestARefoundedRootGrantsNothingUntilItsDeputyHasDeclared(t *testing.T) {
	s := lent(t)
	s.root = New()
	expect(t, s.root, withPartner(adopt(2, 100), wire.Group{Steward: 1}, true), true, "a refounding")
	s.expectPools(0, 60)
	s.talk()
	s.expectPools(40, 60)
}

func TestARefoundedDeputyFreezesTheLinkUntilItsEdgesAreKnown(t *testing.T) {
	const awaited = 3
	s := lent(t)
	s.deputy = New()
	expect(t, s.deputy, withPartner(adopt(2, 100, awaited), wire.Group{}, true), true, "a refounding")
	expect(t, s.root, withPartner(adopt(2, 100), wire.Group{Steward: 1, Generation: 1}, false), true, "the news of it")
	expect(t, s.deputy, Op{Declare: &toRoot}, false, "a declaration while an edge is awaited")
	s.talk()
	s.expectPools(0, 0)
	op := checkIn(s.deputy, awaited, 1, 1)
	op.CheckIn.Request.Claims = []wire.Claim{{Link: link, Used: 25, Quota: 25}}
	expect(t, s.deputy, op, true, "the edge's check-in")
	expect(t, s.deputy, Op{Declare: &toRoot}, true, "the declaration")
	s.talk()
	s.expectPools(75, 0)
}

func TestBooksThatHaveForgottenAPaymentAreVoid(t *testing.T) {
	for _, forgetful := range []LoanID{toDeputy, toRoot} {
		s := lent(t)
		side, other := &s.root, &s.deputy
		if forgetful == toRoot {
			side, other = other, side
		}
		snapshot := (*side).Clone()
		expect(t, *side, Op{Pay: &Payment{forgetful, 10}}, true, "a payment")
		s.talk()
		*side = snapshot
		if s.talk(); !(*side).Void || (*other).Void {
			t.Errorf("with %+v forgotten, its payer's being void is %t, and the other's %t", forgetful, (*side).Void, (*other).Void)
		}
	}
}

func TestADeputyWaitsUntilTheRootHasCountedItsDeclaration(t *testing.T) {
	s := lent(t)
	s.deputy.rebalance(s.deputy.Loan(toRoot), wire.Balance{Declared: 30, State: wire.Frozen})
	s.deputy.Apply(Op{Reconcile: &LoanNews{toRoot, wire.Balance{State: wire.Sound}}})
	expectPool(t, s.deputy, 0)
}

const splitCapacity = 900 * unit.Mbps

// splitAmong returns a plan whose one link has so many deputies.
func splitAmong(deputies unit.StewardID) *plan.Plan {
	p := &plan.Plan{Version: plan.Version(1 + deputies), Stewards: make([]plan.Steward, 1+deputies), Links: make([]plan.Link, 1)}
	for s := range deputies {
		p.Links[link].Blocks = append(p.Links[link].Blocks, plan.Block{Steward: s + 1})
	}
	return p
}

func adoptAt(t *testing.T, l *Ledger, s unit.StewardID, p *plan.Plan) {
	op := adopt(p.Version, splitCapacity)
	op.Adopt.Features, op.Adopt.Links[0].Partners = plan.FrontDoorFeatures, PartnersIn(p, link, s)
	op.Adopt.Limits = []Limit{{ID: plan.FirstLimit, Of: link, Capacity: splitCapacity / 2}}
	expect(t, l, op, true, "a plan")
}

// goDark has many edges fall silent with their leader. A deputy first borrows a third of everything.
func goDark(t *testing.T, l *Ledger) {
	for _, k := range l.Links {
		l.Apply(Op{Declare: &LoanID{Link: k.ID}})
		l.Apply(Op{Reconcile: &LoanNews{LoanID{Link: k.ID}, wire.Balance{Lent: k.Capacity / 3, State: wire.Sound}}})
	}
	for node := range unit.NodeID(8) {
		l.Apply(checkIn(l, node, 1, 1))
		l.Apply(Op{Launch: &Launching{Node: node, Afloat: true}})
		for _, k := range l.Links {
			expect(t, l, Op{Grant: &Transfer{Caller: caller(l, node), Link: k.ID, Total: 1}}, true, "a grant")
		}
	}
	l.Apply(Op{Succeed: new(unit.Term(2))})
}

func TestTheStewardsOfASplitLinkTogetherWithholdNoMoreThanOneWould(t *testing.T) {
	books, p := []*Ledger{New(), New(), New()}, splitAmong(2)
	if adoptAt(t, books[1], 1, splitAmong(1)); books[1].HasPartners(link, PartnersIn(p, link, 1)) {
		t.Error("the first deputy need not adopt the plan that adds a second")
	}
	withheld := map[unit.LinkID]unit.Kbps{}
	for s, l := range books {
		adoptAt(t, l, unit.StewardID(s), p)
		goDark(t, l)
		for _, k := range l.Links {
			withheld[k.ID] += k.Withheld.Kbps
		}
	}
	for _, k := range books[0].Links {
		if withheld[k.ID] != k.Capacity/50 {
			t.Errorf("%d kbps of %d are withheld", withheld[k.ID], k.Capacity)
		}
	}
}

func TestKnownIssueAStewardThatIsAddedToALinkFreezesMoreOfIt(t *testing.T) {
	var withheld unit.Kbps
	for s := range unit.StewardID(2) {
		l := New()
		adoptAt(t, l, s, splitAmong(s))
		goDark(t, l)
		withheld += l.Link(link).Withheld.Kbps
	}
	if withheld != splitCapacity*3/100 {
		t.Errorf("%d kbps are withheld, and not 3%% of the link", withheld)
	}
}

package steward

import (
	"cmp"

	"headroom/internal/core/ledger"
	"headroom/internal/core/lineage"
	"headroom/internal/core/plan"
	"headroom/internal/core/proof"
	"headroom/internal/core/unit"
	"headroom/internal/core/work"
)

// adoptPiece is about how much one operation may cost while a plan is adopted.
const adoptPiece work.Cost = 10_000

// adopt takes up the node's plan, and gives the ledger a turn at following it. It waits for the rest of
// an outline, by which a refounding would fence only the links of this node's own edge.
func (l *leader) adopt() {
	p := l.site.Plan
	refounding := l.name.Generation > 0 && l.ahead.Plan.Version == 0
	if l.plan != p && !p.Outline && (!refounding || l.site.Clock.Trusted()) {
		l.plan = p
		if p.WantsProof() && !l.ahead.HasSecret() {
			l.do(ledger.Op{SetSecret: new(cmp.Or(l.ahead.Inherited.Secret, proof.Draw(l.site.Rand)))})
		}
		if refounding {
			l.refound()
		}
		l.inherit()
		l.adopting = (&adoption{leader: l, piece: &ledger.Adopt{}, arrears: arrearsOf(p)}).job()
	}
	if l.adopting != nil && l.site.Pacer.Run(l.adopting) {
		l.adopting = nil
	}
}

// adoptNow is adopt for a caller that needs the whole plan in the ledger.
func (l *leader) adoptNow() {
	l.adopt()
	for l.adopting != nil {
		if l.adopting() {
			l.adopting = nil
		}
	}
}

// refound opens a new generation's books in one operation, so that no link is ever without its fences.
func (l *leader) refound() {
	p := l.plan
	l.closeFoundings()
	l.tick()
	now, debts := l.site.Clock.Now(), l.ahead.Inherited.Debts.OverlookedBy(p)
	op := &ledger.Adopt{Plan: p.Rank(), Features: p.FeatureVersion(), Term: ledger.Term{Now: now, Length: max(l.reach(), debts.Until.Sub(now)), Lease: p.LongestLease()}, Debts: debts.Fences}
	arrears := arrearsOf(p)
	for id := range unit.LinkID(len(p.Links)) {
		if link := &p.Links[id]; link.Steward == l.name.Steward {
			s := l.setting(id)
			s.Awaited = link.Holders()
			op.Links, op.Debts = append(op.Links, s), append(op.Debts, notAmong(debts.Fences, arrears.unfenced(l.ahead, id, link))...)
		}
	}
	for _, m := range p.Limits {
		if p.Links[m.Link].Steward == l.name.Steward {
			op.Limits = append(op.Limits, limitOf(m))
		}
	}
	l.do(ledger.Op{Adopt: op})
}

// inherit proposes what the ledger lacks of the last generation's words. Every leader does, since the first may have died halfway.
func (l *leader) inherit() {
	for _, state := range l.ahead.Inherited.States {
		l.setState(state)
	}
	if l.name.Generation == 0 {
		return
	}
	for _, forfeit := range append(lineage.ForfeitsIn(l.plan, l.name.Steward), l.ahead.Inherited.Forfeits...) {
		l.do(ledger.Op{Bequeath: &forfeit})
	}
}

func (l *leader) setting(id unit.LinkID) ledger.Setting {
	return ledger.Setting{Link: id, Naming: ledger.NamingIn(l.plan, id), Capacity: l.plan.Links[id].Capacity}
}

func limitOf(m plan.Limit) ledger.Limit {
	return ledger.Limit{ID: m.ID, Of: m.Link, Capacity: m.Capacity}
}

// adoption gives the ledger what a plan changes, a piece at a time.
type adoption struct {
	*leader
	piece   *ledger.Adopt
	arrears arrears
}

// job goes in an order in which no class ever has more room than under either plan: a new limit binds
// before its link is raised, and an old one until those that replace it do.
func (a *adoption) job() work.Job {
	return work.InOrder(
		a.eachDetour(), a.eachLink(a.openLink), work.Each(a.plan.Limits, a.setLimit), a.eachLink(a.resizeLink),
		work.Each(append([]*ledger.Link(nil), a.ahead.Limits()...), a.dropLimit), a.eachResident(), a.finish, a.recallStates(),
	)
}

func (a *adoption) eachLink(visit func(unit.LinkID, *plan.Link)) work.Job {
	links, next := a.plan.Links, 0
	return func() bool {
		if next < len(links) && links[next].Steward == a.name.Steward {
			a.site.Pacer.Spend(work.Lookup)
			visit(unit.LinkID(next), &links[next])
		}
		next++
		return next >= len(links)
	}
}

// eachResident opens a session with each edge whose home this is, even if it has no link here.
func (a *adoption) eachResident() work.Job {
	next := 0
	return func() bool {
		a.site.Pacer.Spend(work.Glance)
		if node := unit.NodeID(next); a.isHomeOf(node) {
			a.session(node)
		}
		next++
		return next >= len(a.plan.Nodes)
	}
}

func (a *adoption) openLink(id unit.LinkID, link *plan.Link) {
	holders := link.Holders()
	a.site.Pacer.Spend(work.Cost(len(holders)) * work.Glance)
	for _, node := range holders {
		a.session(node)
	}
	a.forgetDemand(id, link)
	a.piece.Debts = append(a.piece.Debts, a.arrears.unfenced(a.ahead, id, link)...)
	if a.ahead.Link(id) == nil {
		a.setLink(a.setting(id))
	}
}

func (a *adoption) resizeLink(id unit.LinkID, _ *plan.Link) {
	if books, s := a.ahead.Link(id), a.setting(id); books != nil && (books.Capacity != s.Capacity || books.Naming != s.Naming) {
		a.setLink(s)
	}
}

func (a *adoption) setLink(s ledger.Setting) {
	a.piece.Links = append(a.piece.Links, s)
	a.sendIfFull()
}

func (a *adoption) setLimit(m plan.Limit) {
	if a.plan.Links[m.Link].Steward != a.name.Steward {
		return
	}
	a.site.Pacer.Spend(work.Lookup)
	if books := a.ahead.Link(m.ID); books == nil || books.Capacity != m.Capacity {
		a.piece.Limits = append(a.piece.Limits, limitOf(m))
		a.sendIfFull()
	}
}

// dropLimit leaves all that go to the last piece, since dropping any reads every charge.
func (a *adoption) dropLimit(books *ledger.Link) {
	a.site.Pacer.Spend(work.Lookup)
	if a.plan.Limit(books.ID) == nil {
		a.piece.Dropped = append(a.piece.Dropped, books.ID)
	}
}

func (a *adoption) sendIfFull() {
	if adoptCost(a.piece, a.ahead) >= adoptPiece {
		a.piece.More = true
		a.sendPiece()
	}
}

func (a *adoption) sendPiece() {
	a.piece.Plan, a.piece.Features = a.plan.Rank(), a.plan.FeatureVersion()
	if len(a.piece.Debts) > 0 {
		a.tick()
		a.piece.Term.Now = a.site.Clock.Earliest()
	}
	a.site.Pacer.Spend(adoptCost(a.piece, a.ahead))
	a.do(ledger.Op{Adopt: a.piece})
	a.piece = &ledger.Adopt{}
}

func (a *adoption) finish() bool {
	a.sendPiece()
	for _, account := range a.ahead.Accounts {
		a.session(account.Node)
	}
	for _, fence := range a.ahead.Fences {
		a.session(fence.Node)
	}
	a.setAllocations()
	a.patrolAt = 0
	return true
}

// adoptCost counts each limit as new, and so as seeded from every charge.
func adoptCost(op *ledger.Adopt, l *ledger.Ledger) work.Cost {
	charges := work.Cost(len(l.Accounts) + len(l.Fences))
	return work.Cost(len(op.Links))*2*work.Change + work.Cost(len(op.Limits))*(2*work.Change+charges*work.Lookup) + work.Cost(len(op.Dropped))*work.Lookup
}

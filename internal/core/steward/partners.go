package steward

import (
	"cmp"
	"slices"
	"time"

	"headroom/internal/core/ledger"
	"headroom/internal/core/unit"
	"headroom/internal/core/wire"
	"headroom/internal/core/work"
)

// This file is a leader's conversation with the leaders of the stewards that it lends to or borrows from.
//
// No edge witnesses a payment between two stewards, so books that have gone back could spend one twice. A new leader
// therefore draws on a link's pool only once each partner has answered its challenge, with totals that its books agree with.

const (
	// Each message says everything, so the next one repairs a loss.
	partnerBeat = 250 * time.Millisecond
	// A partner that has not answered for so long is looked for elsewhere, and keeps what it has.
	partnerSilence = 3 * partnerBeat
)

// partner is another steward of some of the ledger's links.
type partner struct {
	group wire.Group
	loans []*loan

	leader            unit.NodeID // It is known once office is.
	office, challenge wire.Nonce  // That leader's office, and what it must echo.
	echo              wire.Nonce
	heardAt, beatAt   unit.Mono
	searches          int
	news              bool
}

func (p *partner) silent(now unit.Mono) bool {
	return p.office == 0 || now.Sub(p.heardAt) > partnerSilence
}

func (l *leader) nonce() wire.Nonce { return wire.Nonce(l.site.Rand.Uint64() | 1) }

func (l *leader) findPartner(group wire.Group) *partner {
	if i := slices.IndexFunc(l.lending.partners, func(p *partner) bool { return p.group == group }); i >= 0 {
		return l.lending.partners[i]
	}
	return nil
}

// commitFirst makes whatever partners are told next wait for all operations so far, and for an entry of this term.
func (l *leader) commitFirst() {
	l.doWithin(ledger.Op{Tick: new(l.stopwatch())}, 0)
	l.lending.changedAt = l.ahead.Applied
}

// HearLoans takes another leader's message. Only a leader may be given one.
func (s *Steward) HearLoans(m *wire.Loans) {
	l := s.leader
	l.adopt()
	p, now := l.findPartner(m.From), l.site.Clock.Mono()
	if p == nil || !l.hasWholePlan() || m.Plan != l.ahead.Plan {
		return
	}
	if p.office != 0 && p.office != m.Office { // What the last leader still has on its way would be news to this one.
		p.challenge, p.news = l.nonce(), true
	}
	if p.echo != m.Challenge { // A leader that has been deposed must not answer.
		p.echo, p.news = m.Challenge, true
		l.commitFirst()
	}
	p.leader, p.office, p.heardAt = m.Leader, m.Office, now
	if m.Echo != p.challenge {
		return
	}
	l.site.Pacer.Spend(work.Cost(len(m.Lines)) * work.Change)
	for _, line := range m.Lines {
		if i, shared := slices.BinarySearchFunc(p.loans, line.Link, func(n *loan, id unit.LinkID) int { return cmp.Compare(n.id.Link, id) }); shared {
			l.hearLoan(p.loans[i], line)
		}
	}
}

// hasWholePlan reports whether the ledger has the leader's plan and no part of any other. Two such ledgers have the same limits and generations.
func (l *leader) hasWholePlan() bool {
	return l.plan != nil && l.adopting == nil && l.ahead.Plan == l.plan.Rank() && l.ahead.Begun == l.ahead.Plan && !l.ahead.Void
}

// tellPartners sends the messages that are due, and returns when the next will be.
func (l *leader) tellPartners(now unit.Mono) unit.Mono {
	wake := unit.Never
	for _, p := range l.lending.partners {
		if p.news || now >= p.beatAt {
			p.news, p.beatAt = false, now.Add(partnerBeat)
			l.tellPartner(now, p)
		}
		wake = min(wake, p.beatAt)
	}
	return wake
}

func (l *leader) tellPartner(now unit.Mono, p *partner) {
	m := &wire.Loans{From: l.name, To: p.group, Leader: l.site.Self, Plan: l.ahead.Plan, Office: l.lending.office, Challenge: p.challenge, Echo: p.echo}
	l.site.Pacer.Spend(work.Cost(1+len(p.loans)) * 2 * work.Change)
	for _, n := range p.loans {
		line := l.loanLine(n)
		if line.Balance.State != n.told.Balance.State {
			l.commitFirst()
		}
		n.told, m.Lines = line, append(m.Lines, line)
	}
	hearers := []unit.NodeID{p.leader}
	if p.silent(now) {
		hearers = l.whereabouts(p)
	}
	for _, to := range hearers {
		l.sendAfter(l.lending.changedAt, &session{node: to}, m)
	}
}

// whereabouts lists the partner's likely members, and one other host in turn in case all of those have been replaced.
func (l *leader) whereabouts(p *partner) []unit.NodeID {
	nodes := slices.DeleteFunc(slices.Clone(l.plan.Stewards[p.group.Steward].Likely()), l.plan.Retired)
	p.searches++
	if hosts := l.plan.Hosts(); len(hosts) > 0 && !slices.Contains(nodes, hosts[p.searches%len(hosts)]) {
		nodes = append(nodes, hosts[p.searches%len(hosts)])
	}
	return nodes
}

package rival

import (
	"time"

	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// steward keeps the books of the links that one node leads.
type steward struct {
	node       *Node
	commit     time.Duration
	accounts   []*account
	byLink     map[unit.LinkID]*account
	askedAt    map[unit.NodeID]unit.Mono
	wake       unit.Mono
	orders     []policy.Order
	statements outbox[statement]
	committing []pending // oldest first
}

// account is one link's books.
type account struct {
	allocator
	link  unit.LinkID
	pool  unit.Kbps
	quota map[unit.NodeID]unit.Kbps
	next  unit.Mono
}

type pending struct {
	due       unit.Mono
	to        unit.NodeID
	statement *statement
}

func newSteward(n *Node, commit time.Duration, newAllocator func() allocator) *steward {
	s := &steward{
		node: n, commit: commit, wake: unit.Never,
		byLink: map[unit.LinkID]*account{}, askedAt: map[unit.NodeID]unit.Mono{},
	}
	for id, l := range n.plan.Links {
		if link := unit.LinkID(id); leaderOf(n, link) == n.self {
			s.byLink[link] = &account{newAllocator(), link, l.Capacity, map[unit.NodeID]unit.Kbps{}, unit.Never}
			s.accounts = append(s.accounts, s.byLink[link])
		}
	}
	return s
}

func (s *steward) hear(from unit.NodeID, r *report) {
	now := s.node.now.Mono
	for _, line := range r.lines {
		a := s.byLink[line.link]
		a.pool += line.returned
		a.quota[from] -= line.returned
		a.Hear(now, from, line.signal, line.used, a.quota[from], line.urgent)
		a.next, s.wake = now, now
		if line.urgent {
			s.askedAt[from] = r.sentAt
		}
	}
}

func (s *steward) flush() unit.Mono {
	now := s.node.now.Mono
	if now >= s.wake {
		s.wake = unit.Never
		for _, a := range s.accounts {
			if a.next <= now {
				s.deal(now, a)
			}
			s.wake = min(s.wake, a.next)
		}
		s.statements.drain(func(to unit.NodeID, m *statement) {
			m.askedAt = s.askedAt[to]
			delete(s.askedAt, to)
			s.committing = append(s.committing, pending{now.Add(s.commit), to, m})
		})
	}
	for ; len(s.committing) > 0; s.committing = s.committing[1:] {
		p := s.committing[0]
		if p.due > now {
			return min(s.wake, p.due)
		}
		s.node.env.Send(p.to, p.statement)
	}
	return s.wake
}

func (s *steward) deal(now unit.Mono, a *account) {
	l := &s.node.plan.Links[a.link]
	s.orders, a.next = a.Allocate(now, policy.Books{Capacity: l.Capacity, Pool: a.pool}, len(l.Sharers), s.orders[:0])
	for _, o := range s.orders {
		o.Grant = min(o.Grant, a.pool)
		a.pool -= o.Grant
		a.quota[o.Node] += o.Grant
		m := s.statements.to(o.Node)
		m.lines = append(m.lines, statementLine{a.link, o})
	}
}

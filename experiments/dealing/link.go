package main

import (
	"time"

	"headroom/internal/core/exchange"
	"headroom/internal/core/policy"
	"headroom/internal/core/unit"
)

// link is one link and its steward's books.
type link struct {
	name                 string
	capacity, pool, used unit.Kbps
	ideal                unit.Kbps // used under the ideal broker
	thin                 bool
	steward              unit.StewardID
	allocator            policy.Allocator
	dealAt               unit.Mono
	shares               map[unit.NodeID]*share
	missed               int
}

// share is one edge's part of a link.
type share struct {
	link                 *link
	node                 unit.NodeID
	estimator            policy.Estimator
	quota, booked, used  unit.Kbps // booked is the quota as the steward has it
	advice               policy.Advice
	reviewAt, admittedAt unit.Mono
	end                  *exchange.End // It times the refills of all of the edge's shares with one steward.
	changes              []change
	sightings            []sighting
	sentUntil            unit.Mono // Its reports arrive in order, so none arrives before this.
	batched              int       // its statements in a batch
	gate                 unit.Mono // no statement arrives before this
}

func (s *share) slack() unit.Kbps { return s.quota - s.used }

func (r *run) review(s *share) { r.answer(s, false) }

// answer reviews a share, which sends its line in any case if it has been recalled.
func (r *run) answer(s *share, recalled bool) {
	m := s.estimator.Review(r.now, s.used, s.slack())
	if m.Next < s.reviewAt {
		s.reviewAt = m.Next
		r.at(m.Next, func() {
			if s.reviewAt == m.Next {
				s.reviewAt = unit.Never
				r.review(s)
			}
		})
	}
	switch {
	case recalled:
		r.send(s, m.Return, m.Send == policy.Urgent, "recalled")
	case m.Send == policy.Urgent && s.slack() > s.advice.High:
		r.send(s, m.Return, true, "offer")
	case m.Send == policy.Urgent:
		r.send(s, m.Return, true, "ask")
	case m.Send == policy.Quiet:
		r.send(s, m.Return, false, "return")
	}
}

func (r *run) send(s *share, back unit.Kbps, urgent bool, kind string) {
	l, used := s.link, s.used
	s.quota -= back
	signal := s.estimator.Signal(r.now, used)
	header := s.end.Next(r.now, urgent)
	r.countLine(s, true, kind)
	s.sentUntil = max(s.sentUntil, r.now.Add(r.hop()))
	r.at(s.sentUntil, func() {
		l.pool, s.booked = l.pool+back, s.booked-back
		l.allocator.Hear(r.now, s.node, signal, used, s.booked, urgent)
		if urgent {
			r.deal(l, s, header.Seq)
		} else {
			r.deal(l, nil, 0)
		}
	})
}

func (r *run) deal(l *link, asker *share, asked uint64) {
	orders, next := l.allocator.Allocate(r.now, policy.Books{Capacity: l.capacity, Pool: l.pool}, len(l.shares), nil)
	if next < l.dealAt {
		l.dealAt = next
		r.at(next, func() {
			if l.dealAt == next {
				l.dealAt = unit.Never
				r.deal(l, nil, 0)
			}
		})
	}
	for _, o := range orders {
		s, arrives, kind := l.shares[o.Node], r.now.Add(r.hop()), "push"
		if o.Grant > 0 {
			l.pool, s.booked, arrives = l.pool-o.Grant, s.booked+o.Grant, arrives.Add(r.hop()+r.hop()+r.sync)
		}
		if s == asker {
			kind = "answer"
		} else if o.Send == policy.Urgent {
			kind = "recall"
		}
		r.countLine(s, false, kind)
		send := func(late time.Duration) {
			s.gate = max(s.gate, arrives.Add(late))
			r.at(s.gate, func() {
				s.quota, s.advice = s.quota+o.Grant, o.Advice
				var took time.Duration
				if s == asker {
					r.statements++
					s.end.Receive(r.now, exchange.Header{Seq: r.statements, Ack: asked, Full: true, Deferred: late})
					took = s.end.Trip()
				}
				s.estimator.Advised(r.now, o.Advice, took)
				r.answer(s, o.Send == policy.Urgent)
			})
		}
		if b := r.batches[l.steward]; o.Grant == 0 && s.batched == 0 {
			send(0)
		} else {
			ordered := r.now
			s.batched++
			b.sends = append(b.sends, func() { s.batched--; send(r.now.Sub(ordered)) })
			if o.Grant > 0 {
				r.commit(b, r.now)
			}
		}
	}
}

// batch is the statements that wait for a steward's next Raft entry.
type batch struct {
	sends []func()
	due   unit.Mono
}

// commit proposes a batch by the given time.
func (r *run) commit(b *batch, due unit.Mono) {
	if due >= b.due {
		return
	}
	b.due = due
	r.at(due, func() {
		if b.due != due {
			return
		}
		for _, send := range b.sends {
			send()
		}
		b.sends, b.due = nil, unit.Never
		r.countEntry()
	})
}

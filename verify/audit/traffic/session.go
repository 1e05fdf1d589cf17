package traffic

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"headroom/verify/audit/history"
)

// session is the life of one id.
type session struct {
	caller
	random  *rand.Rand
	reserve history.Op
}

func (l *Load) newSession(c *conn, id string, seed uint64) *session {
	s := &session{caller: caller{Load: l, conn: c, send: (*conn).unary, id: history.Qualified(c.tenant, id), timeout: 2 * time.Second}, random: rand.New(rand.NewPCG(seed, 0))}
	switch s.random.IntN(8) {
	case 0:
		s.send = (*conn).overJSON
	case 1, 2:
		s.send = (*conn).overStream
	}
	if s.chance(50) {
		s.timeout = 20 * time.Second // outlasts every pause, so that the edge wakes with callers waiting
	}
	s.reserve = history.Op{Call: history.Reserve, Asked: s.terms(), TTL: s.ttl()}
	if l.network.UpTo != 0 {
		s.enrich()
	}
	return s
}

func (s *session) chance(percent int) bool { return s.random.IntN(100) < percent }

func (s *session) between(low, high time.Duration) time.Duration {
	return (low + time.Duration(s.random.Int64N(int64(high-low)))).Truncate(time.Millisecond)
}

func (s *session) ttl() time.Duration {
	switch {
	case s.chance(20):
		return longestTTL
	case s.chance(10):
		return s.between(200*time.Millisecond, time.Second) // still fits just before a horizon
	default:
		return s.between(longestTTL/2, longestTTL)
	}
}

func (s *session) terms() history.Terms {
	terms := history.Terms{Kbps: 2000 + history.Kbps(s.random.IntN(23_001))}
	switch n := s.random.IntN(100); {
	case n < 45:
		terms.Path = "tight"
	case n < 73:
		terms.Path = "local"
	case n < 93:
		terms.Path = "wide"
	default:
		terms.Path = "thin"
	}
	return terms
}

func (s *session) run(due time.Duration) {
	if s.chance(2) { // the Release overtakes its Reserve
		s.release()
		s.afterwards()
		return
	}
	first := s.reserve
	first.First, first.Due = first.Wait == 0, due
	if s.hinting.Load() && s.chance(60) {
		first.Foretold = s.foretell()
		first.Due = s.Now()
	}
	answer := s.call(first)
	unsure := answer.Outcome == history.Uncertain
	if (unsure || answer.Outcome == history.Rejected && s.chance(20)) && s.sleep(s.between(0, time.Second)) {
		answer = s.call(s.reserve)
	}
	switch {
	case answer.Outcome == history.Live:
		s.hold(answer.Got)
		s.afterwards()
	case unsure || answer.Outcome == history.Uncertain:
		s.release()
		s.afterwards()
	case answer.Outcome == history.Rejected && s.chance(20):
		s.call(history.Op{Call: history.Get})
	}
}

// hold reads and changes the reservation until it is released or expires. Half of the sessions
// name the last revision that they were shown, and ask for the reservation again with it after data_loss.
func (s *session) hold(admitted history.Reservation) {
	expires, revision, careful := admitted.Expires, admitted.Revision, s.chance(50)
	releaseAt := history.Never
	if s.chance(60) {
		releaseAt = s.Now() + s.between(0, s.reserve.TTL)
	}
	mayModify := s.network.Protect[s.reserve.Asked.Path] == nil && s.reserve.Tags.Class != history.Urgent
	for {
		next := s.Now() + s.between(0, 2*time.Second)
		if releaseAt < min(next, expires) {
			s.sleep(releaseAt - s.Now())
			s.release()
			return
		}
		if next > expires { // one last look, close to the expiry on either side
			if s.sleep(expires - 150*time.Millisecond + s.between(0, 300*time.Millisecond) - s.Now()) {
				s.call(history.Op{Call: history.Get})
			}
			return
		}
		if !s.sleep(next - s.Now()) {
			return
		}
		if s.network.Tenants != nil && s.chance(3) {
			s.intrude()
		}
		if s.conn.tenant != "" && s.chance(3) {
			s.stray()
		}
		op := s.nextCall(mayModify)
		if careful && (op.Call == history.Extend || op.Call == history.Modify) {
			op.Revision = revision
		}
		answer := s.call(op)
		if careful && answer.Outcome == history.DataLoss {
			again := s.reserve
			again.Revision = revision
			answer = s.call(again)
		}
		if answer.Outcome == history.Live {
			expires, revision = answer.Got.Expires, answer.Got.Revision
		}
		if answer.Call == history.Modify && answer.Outcome == history.Uncertain {
			mayModify = false // it could land after a later one
		}
	}
}

func (s *session) nextCall(mayModify bool) history.Op {
	switch n := s.random.IntN(100); {
	case n < 5:
		return history.Op{Call: history.Extend, TTL: s.ttl()}
	case n < 10:
		return history.Op{Call: history.Extend, Until: s.Now() + s.between(time.Second, longestTTL-time.Second)}
	case n < 20 && mayModify:
		modify := history.Op{Call: history.Modify, Asked: s.terms()}
		if s.network.UpTo != 0 {
			s.vary(&modify)
		}
		return modify
	case n < 30:
		return s.reserve
	case n < 32:
		other := s.reserve
		other.Asked.Kbps++
		return other
	default:
		return history.Op{Call: history.Get}
	}
}

// afterwards tries to bring an ended id back, often late enough for a fault to come between.
func (s *session) afterwards() {
	delay := s.between(0, 3*time.Second)
	if s.chance(10) {
		delay = s.between(0, 50*time.Second)
	}
	if s.chance(40) || !s.sleep(delay) {
		return
	}
	if s.hinting.Load() {
		s.hint()
	}
	switch s.random.IntN(5) {
	case 0, 1:
		s.call(s.reserve)
	case 2:
		s.call(history.Op{Call: history.Extend, TTL: longestTTL})
	default:
		s.call(history.Op{Call: history.Get})
	}
}

// Stand places count reservations on an edge, and leaves them.
func (l *Load) Stand(edge string, count int, terms history.Terms, ttl time.Duration) {
	const callers = 50
	var placing sync.WaitGroup
	for first := range callers {
		placing.Go(func() {
			for n := first; n < count; n += callers {
				c := caller{l, l.conns[edge], (*conn).overStream, fmt.Sprint("s", n), 2 * time.Second}
				reserve := history.Op{Call: history.Reserve, Asked: terms, TTL: ttl}
				for tries := 0; tries < 10 && c.call(reserve).Outcome != history.Live; tries++ {
					l.sleep(20 * time.Millisecond)
				}
			}
		})
	}
	placing.Wait()
}

// passBaton has two edges take 60% of a link in turn. Each starts asking before the other lets go.
func (l *Load) passBaton(id string, link history.Link) {
	reserve := history.Op{Call: history.Reserve, Asked: history.Terms{Path: id, Kbps: link.Capacity * 6 / 10}, TTL: 3 * time.Second}
	for n := 0; l.ctx.Err() == nil; n++ {
		edge := l.conns[link.Baton[n%2]]
		c := caller{l, edge, (*conn).unary, fmt.Sprint(id, "-", n), 2 * time.Second}
		for giveUp := l.Now() + 5*time.Second; l.Now() < giveUp && l.sleep(25*time.Millisecond); {
			if c.call(reserve).Outcome == history.Live {
				break
			}
		}
		l.workers.Go(func() {
			l.sleep(100 * time.Millisecond)
			c.release()
		})
	}
}

package traffic

import (
	"fmt"
	"math/rand/v2"
	"time"

	"headroom/verify/audit/history"
)

const (
	keepersPerEdge = 60
	// An id stays dead for only a minute, so the judge reads a Reserve after that as a new one.
	// A keeper never repeats its Reserve once it is admitted, and so may live longer.
	callsPerKeeper = 100
)

// Keep has each edge hold reservations of the network's longest ttl from now on, which their owners
// read and renew. They outlive faults that the short sessions do not.
func (l *Load) Keep() {
	for i, edge := range l.network.Edges {
		for keeper := range keepersPerEdge {
			c, number := l.door(edge.ID, keeper)
			random := rand.New(rand.NewPCG(uint64(i), uint64(keeper)))
			l.workers.Go(func() {
				for n := 0; l.ctx.Err() == nil; n++ {
					s := l.newSession(c, fmt.Sprint("k", number, "-", n), random.Uint64())
					s.keep([]string{"wide", "tight"}[keeper%2])
				}
			})
		}
	}
}

func (s *session) keep(path string) {
	if !s.sleep(s.between(0, time.Second)) {
		return
	}
	ttl := s.network.MaxTTL
	answer := s.call(history.Op{Call: history.Reserve, Tags: s.reserve.Tags, Asked: history.Terms{Path: path, Kbps: 2000}, TTL: ttl})
	if answer.Outcome == history.Rejected || answer.Outcome == history.Unsent {
		return
	}
	defer s.release()
	expires := answer.Got.Expires
	for calls := s.random.IntN(callsPerKeeper); calls < 2*callsPerKeeper && s.sleep(s.between(0, 2*time.Second)) && s.Now() < expires; calls++ {
		next := history.Op{Call: history.Get}
		if s.chance(40) {
			next = history.Op{Call: history.Extend, TTL: ttl}
		}
		if answer = s.call(next); answer.Outcome == history.Live {
			expires = answer.Got.Expires
		}
	}
}

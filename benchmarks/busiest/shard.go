//go:build linux

package main

import (
	"cmp"
	"container/heap"
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"headroom/internal/core/call"
	"headroom/internal/core/unit"
	"headroom/internal/core/view"
	"headroom/internal/lab/workload"
)

const (
	nap = 50 * time.Microsecond

	// Standing reservations are offered a few at a time, until none is left or none has fitted for a while.
	placeEvery    = 20 * time.Millisecond
	placeAtOnce   = 48
	placePatience = 2 * time.Second
)

// shard is one thread, and the nodes that it runs.
type shard struct {
	*crowd
	members []*member

	rows     []workload.Row
	timeline []step
	zero     unit.Mono
	admitAt  unit.Mono    // the last standing reservation's
	earlier  view.Refills // those before the zero
	events   events
	posted   uint64

	mu    sync.Mutex
	inbox []event
}

// step is a timed reserve or release.
type step struct {
	at  time.Duration
	row uint32
	op  call.Op
}

type event struct {
	at    unit.Mono
	order uint64
	do    func()
}

type events []event

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at < e[j].at || e[i].at == e[j].at && e[i].order < e[j].order
}
func (e *events) Push(any) {}
func (e *events) Pop() any { return nil }

func (s *shard) load(w *workload.Workload) error {
	rows, err := w.OpenEdges(func(id unit.NodeID) bool { m := s.crowd.members[id]; return m != nil && m.shard == s })
	if err != nil {
		return err
	}
	defer rows.Close()
	for row, ok := rows.Next(); ok; row, ok = rows.Next() {
		if !slices.ContainsFunc(w.Links(row), s.near) {
			continue
		}
		i := uint32(len(s.rows))
		s.rows = append(s.rows, row)
		if m := s.crowd.members[row.Edge]; row.Standing() {
			m.standing = append(m.standing, i)
		} else {
			s.timeline = append(s.timeline, step{row.At, i, call.Reserve})
		}
		if at, ok := row.ReleaseAt(); ok && at < w.Duration {
			s.timeline = append(s.timeline, step{at, i, call.Release})
		}
	}
	slices.SortFunc(s.timeline, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	return rows.Err()
}

// post may be called from any goroutine.
func (s *shard) post(at unit.Mono, do func()) {
	s.mu.Lock()
	s.posted++
	s.inbox = append(s.inbox, event{at, s.posted, do})
	s.mu.Unlock()
}

func (s *shard) run(ctx context.Context) {
	for pause := unix.NsecToTimespec(int64(nap)); ctx.Err() == nil; _ = unix.Nanosleep(&pause, nil) {
		s.mu.Lock()
		for _, e := range s.inbox {
			s.events = append(s.events, e)
			heap.Fix(&s.events, len(s.events)-1)
		}
		clear(s.inbox)
		s.inbox = s.inbox[:0]
		s.mu.Unlock()

		now := s.now().Mono
		for len(s.events) > 0 && s.events[0].at <= now {
			e, last := s.events[0], len(s.events)-1
			s.events[0], s.events[last] = s.events[last], event{}
			if s.events = s.events[:last]; last > 0 {
				heap.Fix(&s.events, 0)
			}
			e.do()
		}
		for s.zero != unit.Never && len(s.timeline) > 0 && s.zero.Add(s.timeline[0].at) <= now {
			next := s.timeline[0]
			s.timeline = s.timeline[1:]
			s.crowd.members[s.rows[next.row].Edge].turn(func(m *member) { s.submit(m, next.row, next.op) })
		}
		for _, m := range s.members {
			if m.wake <= now {
				m.turn(func(*member) {})
			}
		}
		s.lag.Store(max(s.lag.Load(), int64(s.now().Mono.Sub(now))))
	}
}

func (s *shard) refills() (sum view.Refills) {
	for _, m := range s.members {
		if m.node == nil {
			continue
		}
		for i, n := range m.node.Edge().Refills.Within {
			sum.Within[i] += n
		}
	}
	return sum
}

func (s *shard) submit(m *member, i uint32, op call.Op) {
	r := call.Request{Op: op, ID: strconv.FormatUint(uint64(i), 32)}
	if row := &s.rows[i]; op == call.Reserve {
		r.Path, r.Rate, r.TTL = s.topology.Edges[m.id].Paths[row.Path].Name, row.Rate, row.TTL
	}
	m.node.Submit(call.Ticket(i)<<8|call.Ticket(op), &r)
}

func (s *shard) answered(m *member, t call.Ticket, a *call.Answer) {
	switch i := uint32(t >> 8); {
	case call.Op(t) != call.Reserve:
	case !s.rows[i].Standing():
		if s.requests.Add(1); a.Outcome == call.Rejected {
			s.rejects[a.Reason].Add(1)
		}
	case a.Outcome == call.OK:
		s.admitAt = s.now().Mono
	default:
		m.standing = append(m.standing, i)
	}
}

func (s *shard) place() {
	now := s.now().Mono
	if s.admitAt != 0 && now.Sub(s.admitAt) > placePatience {
		s.placing.Add(-1)
		return
	}
	for _, m := range s.members {
		lot := m.standing[:min(len(m.standing), placeAtOnce+len(m.standing)/100)]
		m.standing = m.standing[len(lot):]
		m.turn(func(*member) {
			for _, i := range lot {
				s.submit(m, i, call.Reserve)
			}
		})
	}
	s.post(s.now().Mono.Add(placeEvery), s.place)
}

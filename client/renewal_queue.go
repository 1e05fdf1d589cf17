package client

import (
	"container/list"
	"time"
)

// queue is a heap of sessions, the earliest first.
type queue struct {
	key      func(*renewal) time.Time
	sessions []*Session
	turns    *turns // The same by link, if this queue needs that.
}

func (q *queue) first() time.Time { return q.key(&q.sessions[0].renewal) }

func (q *queue) Len() int { return len(q.sessions) }

func (q *queue) Less(i, j int) bool {
	return q.key(&q.sessions[i].renewal).Before(q.key(&q.sessions[j].renewal))
}

func (q *queue) Swap(i, j int) {
	q.sessions[i], q.sessions[j] = q.sessions[j], q.sessions[i]
	q.sessions[i].renewal.index, q.sessions[j].renewal.index = i, j
}

func (q *queue) Push(x any) {
	s := x.(*Session)
	s.renewal.queue, s.renewal.index = q, len(q.sessions)
	if q.turns != nil {
		q.turns.add(s)
	}
	q.sessions = append(q.sessions, s)
}

func (q *queue) Pop() any {
	last := len(q.sessions) - 1
	s := q.sessions[last]
	if q.turns != nil {
		q.turns.remove(s)
	}
	q.sessions[last], q.sessions, s.renewal.queue = nil, q.sessions[:last], nil
	return s
}

// turns holds sessions by the link that last refused each, so that a crowd on one link does not hide those on another.
// Sessions whose refusal named no link count as on one.
type turns struct {
	byLink map[string]*linkLine // None is empty.
	order  list.List            // The same, beginning with the one whose turn it is.
}

// linkLine is the sessions that one link has refused, in the order in which they came.
type linkLine struct {
	link     string
	sessions list.List
	turn     *list.Element
}

func newTurns() *turns { return &turns{byLink: map[string]*linkLine{}} }

func (t *turns) add(s *Session) {
	link := s.renewal.obstacle()
	line := t.byLink[link]
	if line == nil {
		line = &linkLine{link: link}
		t.byLink[link], line.turn = line, t.order.PushBack(line)
	}
	s.renewal.line, s.renewal.arrival = line, line.sessions.PushBack(s)
}

func (t *turns) remove(s *Session) {
	line := s.renewal.line
	line.sessions.Remove(s.renewal.arrival)
	s.renewal.line, s.renewal.arrival = nil, nil
	if line.sessions.Len() == 0 {
		t.order.Remove(line.turn)
		delete(t.byLink, line.link)
	}
}

// next returns the longest wait at the link whose turn it is. A session must be waiting.
func (t *turns) next() *Session {
	line := t.order.Front().Value.(*linkLine)
	t.order.MoveToBack(line.turn)
	return line.first()
}

func (l *linkLine) first() *Session { return l.sessions.Front().Value.(*Session) }

package traffic

import (
	"fmt"
	"time"

	"headroom/verify/audit/history"
)

const notice = 30 * time.Millisecond

// Hint has most new ids hinted at from now on, and those that have ended. Each edge also gets ten hints a second that never come true.
func (l *Load) Hint() {
	l.hinting.Store(true)
	for _, edge := range l.network.Edges {
		n := 0
		l.every(100*time.Millisecond, func() {
			n++
			c, number := l.door(edge.ID, n)
			s := l.newSession(c, fmt.Sprint("h", number), uint64(n))
			l.workers.Go(func() { s.foretell() })
		})
	}
}

// Boast has an edge get a hint for a third of a path's last link twenty times a second, for so long. None comes true.
func (l *Load) Boast(edge, path string, length time.Duration) {
	route := l.network.Route(edge, path)
	asked := history.Terms{Path: path, Kbps: l.network.Links[route[len(route)-1]].Capacity / 3}
	for n, end := 0, l.Now()+length; l.Now() < end && l.sleep(50*time.Millisecond); n++ {
		caller{l, l.conns[edge], (*conn).unary, fmt.Sprint("boast-", path, n), time.Second}.call(history.Op{Call: history.Hint, Asked: asked})
	}
}

// foretell hints at the session's Reserve, and waits until that is due. A read meanwhile must find nothing.
func (s *session) foretell() (answered bool) {
	answered = s.hint()
	s.sleep(notice)
	if s.chance(20) {
		s.call(history.Op{Call: history.Get})
	}
	return answered
}

func (s *session) hint() (answered bool) {
	return s.call(history.Op{Call: history.Hint, Asked: s.reserve.Asked, Tags: s.reserve.Tags}).Outcome == history.Hinted
}

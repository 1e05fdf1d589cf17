package client

import (
	"time"

	"headroom/internal/host/stopwatch"
)

// Sessions go by the stopwatch, as their edge does. Go's timers do not: they are slewed with the wall clock, and stand still
// while the machine is suspended. So an expiry's timer is set short, and all are set again when the stopwatch leaps.

// wakeCheck is the longest that a machine runs after a suspension before its sessions know of it.
const wakeCheck = 100 * time.Millisecond

func (n *renewer) now() time.Time {
	lead := n.lead()
	return time.Now().Add(lead)
}

func (n *renewer) timeTo(t time.Time) time.Duration { return t.Sub(n.now()) }

// setExpiry has a session's timer go off by its end, and returns the time to that.
func (n *renewer) setExpiry(s *Session) (left time.Duration) {
	left = n.timeTo(s.renewal.ends())
	s.renewal.expiry.Reset(left - stopwatch.Slew(left))
	return left
}

// watchForWaking runs for as long as there are sessions. The lock must be held.
func (n *renewer) watchForWaking() {
	if n.watching = len(n.sessions) > 0; !n.watching {
		return
	}
	before := n.lastLead
	if n.lastLead = n.lead(); n.lastLead-before > stopwatch.Slew(wakeCheck) {
		for s := range n.sessions {
			n.setExpiry(s)
		}
		n.send()
	}
	time.AfterFunc(wakeCheck, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.watchForWaking()
	})
}

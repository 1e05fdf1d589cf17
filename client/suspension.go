package client

import "time"

// Go's monotonic clock and its timers stand still while the machine is suspended, and an edge's do not.
// So sessions go by a stopwatch that adds that time, and their timers are set again when it leaps.

const (
	// wakeCheck is the longest that a machine runs after a suspension before its sessions know of it.
	wakeCheck = 100 * time.Millisecond
	// shortestSuspension is above the error in measuring one.
	shortestSuspension = time.Millisecond
)

func (n *renewer) now() time.Time { return time.Now().Add(n.suspended()) }

func (n *renewer) timeTo(t time.Time) time.Duration { return t.Sub(n.now()) }

// watchForWaking runs for as long as there are sessions. The lock must be held.
func (n *renewer) watchForWaking() {
	if n.watching = len(n.sessions) > 0; !n.watching {
		return
	}
	if suspended := n.suspended(); suspended-n.timersAllowFor >= shortestSuspension {
		n.timersAllowFor = suspended
		for s := range n.sessions {
			s.renewal.expiry.Reset(n.timeTo(s.renewal.until))
		}
		n.send()
	}
	time.AfterFunc(wakeCheck, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.watchForWaking()
	})
}

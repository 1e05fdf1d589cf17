package peer

import (
	"sync/atomic"
	"time"
)

// A kernel goes on acknowledging for a process that hangs, and a proxy's does for a flow that it no longer forwards.
// So a connection that is written to and not heard from is asked for a sign of life, which the other transport gives
// at once. Without one it is closed, and the next message dials the node's present address.

// stallPeriod is how often connections are looked at. One that has stalled is closed after two or three of these.
const stallPeriod = 4 * time.Second

// pulse is what has passed on a connection since it was last looked at.
type pulse struct {
	wrote, heard atomic.Bool
	asked        bool // Only the looker uses this.
}

// signal sends a body of one byte on this very connection, ahead of what is queued. TLS keeps each write whole.
// It must not hold c.writing: the write may wait for the peer, and the pump takes that lock under the link's, which every Send needs.
func (c *conn) signal(k kind) {
	go func() { _, _ = c.tls.Write(appendFrame(nil, shapeWhole, []byte{byte(k)})) }() // If this fails, so does the reading.
}

func (l *link) closeStalled() {
	if !l.reaped() {
		return
	}
	l.dropIf(func(c *conn) bool {
		wrote, heard := c.pulse.wrote.Swap(false), c.pulse.heard.Swap(false)
		if c.pulse.asked && !heard {
			l.t.log.Info("a peer's connection has stalled", "peer", l.t.name(l.peer))
			return true
		}
		c.pulse.asked = wrote && !heard
		if c.pulse.asked {
			c.signal(kindAsk)
		}
		return false
	})
}

func (t *Transport) reapStalled() {
	for t.sleep(stallPeriod) {
		for _, l := range t.allLinks() {
			l.closeStalled()
		}
	}
}

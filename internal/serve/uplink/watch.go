package uplink

import (
	"context"
	"errors"
	"time"
)

// A server owes a sign of life from when it is sent something until any frame comes. A call may rightly take
// seconds, so it is a ping that tells a slow call from a dead server.
const (
	pingAfter   = 100 * time.Millisecond
	spreadAfter = 150 * time.Millisecond // Its other connections then ping too.
	silentAfter = 600 * time.Millisecond // It then gets no new calls. One lost packet takes less.
	dialTimeout = 5 * time.Second
	deadAfter   = 10 * time.Second

	quietAfter = 5 * time.Second // A server that owes nothing is pinged so often while it has calls.
	idleAfter  = time.Minute     // A connection without calls is then closed.
)

// ErrSilent says that the server answers nothing, not even a ping.
var ErrSilent = errors.New("it does not answer")

// watch is what a connection knows of its server's life.
type watch struct {
	timer     *time.Timer
	due       time.Time // The timer is set for then.
	owedSince time.Time // Zero if nothing is owed.
	pinged    bool      // A ping has followed what is owed.
	awaited   bool      // A call has waited for the server.
	used      time.Time // A call last sent something then.
}

func (c *Conn) beginWatch() {
	now := time.Now()
	c.watch = watch{timer: time.AfterFunc(pingAfter, c.look), due: now.Add(pingAfter), owedSince: now, used: now}
	time.AfterFunc(spreadAfter, c.spreadDoubt)
}

func (w *watch) lookAt(when time.Time) {
	w.due = when
	w.timer.Reset(time.Until(when))
}

func (w *watch) sent(now time.Time) {
	if w.used = now; !w.owedSince.IsZero() {
		return
	}
	w.owedSince = now
	if ping := now.Add(pingAfter); w.due.After(ping) {
		w.lookAt(ping)
	}
}

func (w *watch) heard() { w.owedSince, w.pinged = time.Time{}, false }

// owedFor leaves out the time by which a look is late. This process has been held up then, and an answer may lie unread.
func (w *watch) owedFor(now time.Time) time.Duration {
	if w.owedSince.IsZero() {
		return 0
	}
	return max(0, min(now.Sub(w.owedSince), w.due.Sub(w.owedSince)))
}

func (c *Conn) look() {
	c.mu.Lock()
	defer c.mu.Unlock()
	w, now := &c.watch, time.Now()
	owed := w.owedFor(now)
	if !w.owedSince.IsZero() {
		w.owedSince = now.Add(-owed)
	}
	switch awaited := w.pinged || !c.ready; {
	case c.open.Err() != nil:
	case !c.ready && owed >= dialTimeout, w.pinged && owed >= deadAfter:
		c.failLocked(ErrSilent)
	case awaited && owed < silentAfter:
		w.lookAt(now.Add(pingAfter))
	case !c.ready:
		w.lookAt(now.Add(dialTimeout - owed))
	case w.pinged:
		w.lookAt(now.Add(min(quietAfter, deadAfter-owed)))
	case owed >= pingAfter, len(c.calls) > 0 && now.Sub(w.used) >= quietAfter:
		c.ping(now)
		time.AfterFunc(spreadAfter-pingAfter, c.spreadDoubt)
	case !w.owedSince.IsZero():
		w.lookAt(w.owedSince.Add(pingAfter))
	case now.Sub(w.used) >= idleAfter:
		c.failLocked(ErrSpent)
	default:
		w.lookAt(now.Add(quietAfter))
	}
}

// ping has its whole time even if this process was held up.
func (c *Conn) ping(now time.Time) {
	_ = c.out.WritePing(false, [8]byte{})
	c.watch.owedSince, c.watch.pinged = now.Add(-pingAfter), true
	c.watch.lookAt(now.Add(quietAfter))
}

// spreadDoubt has every connection find out for itself, if this one is still unanswered. One may be silent while the server is sound.
func (c *Conn) spreadDoubt() {
	c.mu.Lock()
	unanswered := c.open.Err() == nil && (c.watch.pinged || !c.ready)
	c.mu.Unlock()
	if !unanswered {
		return
	}
	for other := range c.server.conns() {
		other.mu.Lock()
		if other.ready && !other.watch.pinged {
			other.ping(time.Now())
		}
		other.mu.Unlock()
	}
}

// Silent reports whether the server has stopped answering. It may yet come back.
func (c *Conn) Silent() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.isSilent(time.Now())
}

func (c *Conn) isSilent(now time.Time) bool {
	return (c.watch.pinged || !c.ready) && c.watch.owedFor(now) >= silentAfter
}

// refusesCall lets the first call wait for the dial however late it comes, since the delay may be this process's own.
func (c *Conn) refusesCall() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	dialled := !c.ready && !c.watch.awaited
	c.watch.awaited = true
	return !dialled && c.isSilent(time.Now())
}

// Doubt has calls give up on a new connection as soon as it counts as silent. Otherwise they wait out
// its dial, which may rightly be slow. It must come before the first call.
func (c *Conn) Doubt() {
	c.overdue = make(chan struct{})
	time.AfterFunc(silentAfter, func() { close(c.overdue) })
}

// await returns once the server has shown that it is there, and at once if it is known to be silent.
func (c *Conn) await(ctx context.Context) error {
	if err := context.Cause(c.open); err != nil {
		return err
	}
	if c.refusesCall() {
		return ErrSilent
	}
	select {
	case <-c.greeted: // This spares the usual call a select on three channels.
		return nil
	default:
	}
	select {
	case <-c.greeted:
		return nil
	case <-c.overdue:
		return ErrSilent
	case <-c.open.Done():
		return context.Cause(c.open)
	case <-ctx.Done():
		return ctx.Err()
	}
}

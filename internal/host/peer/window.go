package peer

import (
	"sync/atomic"
	"time"
)

// Linux ends a connection after deadAfter not only if data goes unacknowledged, but also if it cannot be sent because the
// other end's window is closed (TCP_USER_TIMEOUT in tcp(7)). That is how a slow or paused process looks, and its connection
// is sound. So the limit is lifted while the window is closed, and closeStalled decides.

// window is what may be waiting for the other end to read it.
type window struct {
	unanswered atomic.Int64 // So many bytes have been written since the other end was last heard.
	watched    atomic.Bool
}

// sendState is what the kernel is doing with the bytes that a connection has been given.
type sendState uint8

const (
	allSent sendState = iota
	sending
	windowClosed
)

// watchWindow is called before a write. Too few bytes to fill a window are not worth a timer.
func (c *conn) watchWindow(bytes int) {
	if c.window.unanswered.Add(int64(bytes)) >= pieceBytes && !c.window.watched.Swap(true) {
		time.AfterFunc(deadAfter/3, c.checkWindow)
	}
}

func (c *conn) checkWindow() {
	c.window.watched.Store(false)
	state := allSent
	_ = c.socket.Control(func(fd uintptr) { state = sendStateOf(int(fd)) }) // It fails once the connection is closed.
	if state == windowClosed {
		tune(c.socket, 0)
	} else {
		tune(c.socket, deadAfter)
	}
	if state != allSent {
		c.watchWindow(pieceBytes)
	}
}

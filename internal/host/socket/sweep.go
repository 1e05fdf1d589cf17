package socket

import "syscall"

// Ring calls a function whenever the kernel finds the connection readable, until it is closed. The function must
// not wait. From now on a Read never waits either, and finds only what Allow has allowed.
func (c *Conn) Ring(bell func()) {
	var attempt func(uintptr) bool
	once := func(fd uintptr) { attempt(fd) }
	c.watched = true
	c.whenReadable = func(f func(uintptr) bool) error { // The goroutine below has the lock that raw.Read would take.
		attempt = f
		return c.raw.Control(once)
	}
	go func() { _ = c.raw.Read(func(uintptr) bool { bell(); return false }) }() // It ends only by Close.
}

// Allow lets about so many more bytes be read from a connection that rings. A read that finds less than it had
// room for ends the allowance, which saves a call. But the end of the stream may then go unseen, unless toEnd is set.
func (c *Conn) Allow(bytes int, toEnd bool) { c.allowance, c.toEnd, c.spent = bytes, toEnd, false }

// Spent reports whether the allowance has run out before the data did.
func (c *Conn) Spent() bool { return c.spent }

// RingAt has the kernel wake nobody until so many bytes are unread, or the stream has ended. A Read still finds fewer.
func (c *Conn) RingAt(bytes int) error {
	var err error
	if closed := c.raw.Control(func(fd uintptr) { err = setOption(fd, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, bytes) }); closed != nil {
		return closed
	}
	return err
}

package rpc

// readAhead is how much a connection reads at once, which is about a dozen small calls. They are served without a pause,
// and must not take much longer than a tenant's turn.
const readAhead = 1 << 10

// Gathering is work that quick calls have put off, so that those which arrived together can do it together.
type Gathering interface{ Finish() }

// Gather leaves a gathering with the call's connection, and finishes any other first. The connection finishes it before
// it next waits for anything. Only a Quick or a Shortcut may call these three methods, and only while it runs.
func (c *Call) Gather(g Gathering) {
	c.conn.finishGathering()
	c.conn.gathering = g
}

// Gathering is the one that the connection has yet to finish, or nil.
func (c *Call) Gathering() Gathering { return c.conn.gathering }

// FinishGathering must come before a quick call waits or works for long.
func (c *Call) FinishGathering() { c.conn.finishGathering() }

// finishGathering must come before each wait of the connection's reader.
func (c *conn) finishGathering() {
	if g := c.gathering; g != nil {
		c.gathering = nil
		g.Finish()
	}
}

// socketReader is the only way in which frames are read.
type socketReader struct{ conn *conn }

func (r socketReader) Read(b []byte) (int, error) {
	r.conn.finishGathering()
	return r.conn.socket.Read(b)
}

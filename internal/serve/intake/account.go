package intake

import (
	"net"

	"headroom/internal/host/socket"
)

// AnotherAccount is the Authorization under which a gateway on loopback passes on a call that has none, and is
// not from its own account. A node would otherwise take that call for the gateway's own.
const AnotherAccount = "Another-Account"

// IsOwnAccounts reports whether the client runs on this machine as this process's user, and so could as well read its keys.
func (c *Conn) IsOwnAccounts() bool {
	c.accountAsked.Do(func() {
		c.ownAccount = socket.IsOwnAccounts(c.LocalAddr().(*net.TCPAddr).AddrPort(), c.RemoteAddr().(*net.TCPAddr).AddrPort())
	})
	return c.ownAccount
}

package socket

import "net/netip"

// IsOwnAccounts is false, since macOS has no public call that names the owner of a TCP connection's other end.
func IsOwnAccounts(_, _ netip.AddrPort) bool { return false }

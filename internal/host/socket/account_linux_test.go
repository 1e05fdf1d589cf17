package socket

import (
	"net"
	"testing"
)

func TestAConnectionIsOurAccountsOnlyWhileItsOtherEndIsOpen(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	caller, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	local, remote := l.Addr().(*net.TCPAddr).AddrPort(), caller.LocalAddr().(*net.TCPAddr).AddrPort()
	if !IsOwnAccounts(local, remote) {
		t.Error("our own connection is not ours")
	}
	if err := caller.Close(); err != nil || IsOwnAccounts(local, remote) {
		t.Errorf("a closed connection is ours: %v", err)
	}
	if IsOwnAccounts(local, local) {
		t.Error("a listener passes for a caller")
	}
}

package socket

import (
	"encoding/binary"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"
)

// TCP has no SO_PEERCRED, so the owner of the other end is found as sock_diag(7) describes. These are its structures.

type diagID struct {
	Ports     [2][2]byte
	Addresses [2][16]byte
	Interface uint32
	Cookie    int64
}

type diagRequest struct {
	Head             unix.NlMsghdr
	Family, Protocol uint8
	_                [6]byte
	ID               diagID
}

type diagAnswer struct {
	Head          unix.NlMsghdr
	Family, State uint8
	_             [2]byte
	ID            diagID
	_             [3]uint32
	User, Inode   uint32
}

// IsOwnAccounts reports whether the kernel confirms that the remote end of a TCP connection belongs to this process's user.
func IsOwnAccounts(local, remote netip.AddrPort) bool {
	const anyCookie = -1
	r := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: diagID{Cookie: anyCookie}}
	r.Head = unix.NlMsghdr{Len: uint32(binary.Size(r)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if remote.Addr().Unmap().Is4() {
		r.Family = unix.AF_INET
	}
	for i, end := range []netip.AddrPort{remote, local} {
		binary.BigEndian.PutUint16(r.ID.Ports[i][:], end.Port())
		copy(r.ID.Addresses[i][:], end.Addr().Unmap().AsSlice())
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return false
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer kernel.Close()
	var a diagAnswer
	datagram := make([]byte, binary.Size(a))
	if err = binary.Write(kernel, binary.NativeEndian, r); err == nil {
		_, err = kernel.Read(datagram)
	}
	if err == nil {
		_, err = binary.Decode(datagram, binary.NativeEndian, &a)
	}
	// A socket that has been closed has no inode, and reads as root's. One that has gone can be stood in for by a listener.
	return err == nil && a.Head.Type == unix.SOCK_DIAG_BY_FAMILY && a.Inode != 0 && a.ID.Ports == r.ID.Ports && int(a.User) == os.Geteuid()
}

package peer

import (
	"time"

	"golang.org/x/sys/unix"
)

func setSocketOptions(fd int, dead time.Duration) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(dead.Milliseconds()))
	// Pieces wait in the outbox, where a small message can pass them, and not in the kernel.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*pieceBytes)
}

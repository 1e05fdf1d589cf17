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

func sendStateOf(fd int) sendState {
	switch info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); {
	case err != nil:
	case info.Unacked > 0:
		return sending
	case info.Notsent_bytes > 0:
		return windowClosed
	}
	return allSent
}

// resendSoon matters when a packet is lost again as it is resent, and all behind it waits for a timeout. That is at least
// 200 ms, which allows for acknowledgements that are delayed. Those of a lane come with each sweep. It takes Linux 6.15.
func resendSoon(fd int) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int((2 * sweepEvery).Microseconds()))
}

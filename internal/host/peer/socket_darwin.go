package peer

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

func setSocketOptions(fd int, dead time.Duration) {
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RXT_CONNDROPTIME, int(math.Ceil(dead.Seconds())))
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, 2*pieceBytes)
}

// sendStateOf need not look, since this kernel's limit counts only while it retransmits.
func sendStateOf(int) sendState { return allSent }

func resendSoon(int) {}

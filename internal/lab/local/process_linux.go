package local

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// A group of its own keeps Ctrl-C from reaching the child past its parent. The signal ends it
// with its parent even if it is paused, and so cannot see its tether close.
func childAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

func hasStopped(pid int) bool {
	var info unix.Siginfo
	err := unix.Waitid(unix.P_PID, pid, &info, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil)
	return err == nil && info.Signo != 0
}

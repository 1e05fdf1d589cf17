package local

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// A group of its own keeps Ctrl-C from reaching the child past its parent. The kernel hangs up
// on a paused group that loses its parent, so a child that cannot see its tether close ends too.
func childAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func hasStopped(pid int) bool {
	const stopped = 4 // SSTOP in sys/proc.h
	info, err := unix.SysctlKinfoProc("kern.proc.pid", pid)
	return err == nil && info.Proc.P_stat == stopped
}

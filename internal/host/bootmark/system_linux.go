package bootmark

import (
	"fmt"
	"io"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"
)

// defaultDir is under /run for root. Other users cannot write there, and in a container it is seldom memory.
func defaultDir() string {
	if os.Geteuid() == 0 && checkVolatile("/run") == nil {
		return "/run/headroom"
	}
	return fmt.Sprintf("/dev/shm/headroom-%d", os.Geteuid())
}

// checkVolatile refuses a folder on a disk, where a snapshot could put the mark back along with the logs.
func checkVolatile(path string) error {
	var s unix.Statfs_t
	if err := unix.Statfs(path, &s); err != nil {
		return &os.PathError{Op: "statfs", Path: path, Err: err}
	}
	if kind := uint32(s.Type); kind != unix.TMPFS_MAGIC && kind != unix.RAMFS_MAGIC {
		return fmt.Errorf("%s is not in memory; set %s to a folder on a tmpfs", path, DirVariable)
	}
	return nil
}

func bootID() (string, error) {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return strings.TrimSpace(string(id)), err
}

// clockOffsets says how this process's time namespace shifts the monotonic clocks. It ends with a zero byte, so
// that no such text begins another. A kernel without time namespaces has no such file.
var clockOffsets = func() ([]byte, error) {
	text, err := os.ReadFile("/proc/self/timens_offsets")
	return append(text, 0), unlessMissing(err)
}

// write does not tell the scheduler, since a write to memory cannot block, and an ordinary
// system call would wake the runtime's monitor thread at every frame.
func write(f *os.File, b []byte) error {
	n, _, errno := unix.RawSyscall(unix.SYS_WRITE, f.Fd(), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)))
	switch {
	case errno != 0:
		return &os.PathError{Op: "write", Path: f.Name(), Err: errno}
	case int(n) < len(b):
		return io.ErrShortWrite
	}
	return nil
}

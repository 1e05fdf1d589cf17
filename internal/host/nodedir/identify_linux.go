package nodedir

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"headroom/internal/core/unit"
)

func identify(path string) (fileIdentity, error) {
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &s); err != nil {
		return fileIdentity{}, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	return fileIdentity{s.Ino, unit.TimeOf(time.Unix(s.Btime.Sec, int64(s.Btime.Nsec)))}, nil
}

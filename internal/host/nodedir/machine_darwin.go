package nodedir

import (
	"os"

	"golang.org/x/sys/unix"

	"headroom/internal/core/unit"
)

func identify(path string) (fileIdentity, error) {
	var s unix.Stat_t
	if err := unix.Stat(path, &s); err != nil {
		return fileIdentity{}, &os.PathError{Op: "stat", Path: path, Err: err}
	}
	return fileIdentity{s.Ino, unit.Time(s.Btim.Nano()), unit.Time(s.Ctim.Nano())}, nil
}

func redoesRenames(string) bool { return false }

// watchMachine reads no identifier. On macOS a cluster is a local one.
func watchMachine(string) func() machine { return func() machine { return machine{} } }

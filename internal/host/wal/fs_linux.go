package wal

import (
	"os"

	"golang.org/x/sys/unix"
)

func openUncached(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
}

package bootmark

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

func defaultDir() string { return filepath.Join(os.TempDir(), "headroom") }

// checkVolatile accepts any folder. macOS has none in memory, and its snapshots leave out the temporary one.
func checkVolatile(string) error { return nil }

func bootID() (string, error) { return unix.Sysctl("kern.bootsessionuuid") }

var clockOffsets = func() ([]byte, error) { return []byte{0}, nil }

func write(f *os.File, b []byte) error {
	_, err := f.Write(b)
	return err
}

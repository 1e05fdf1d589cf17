package nodedir

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAPartitionHasItsDisksSerial(t *testing.T) {
	sys := t.TempDir()
	disk := filepath.Join(sys, "devices/nvme0n1")
	check(os.MkdirAll(filepath.Join(disk, "p1"), 0o700))
	check(os.WriteFile(filepath.Join(disk, "p1/partition"), []byte("1\n"), 0o600))
	check(os.WriteFile(filepath.Join(disk, "wwid"), []byte("eui.01\n"), 0o600))
	check(os.Symlink(disk, filepath.Join(sys, "259:0")))
	check(os.Symlink(filepath.Join(disk, "p1"), filepath.Join(sys, "259:1")))
	for number, want := range map[string]string{"259:0": "eui.01", "259:1": "eui.01", "0:40": ""} {
		if got := serialAt(filepath.Join(sys, number)); got != want {
			t.Errorf("device %s has the serial %q, want %q", number, got, want)
		}
	}
}

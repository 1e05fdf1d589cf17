package nodedir

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// serialOf identifies the device under a folder. It is empty if there is none that this process can see.
func serialOf(dir string) (string, error) {
	var s unix.Stat_t
	if err := unix.Stat(dir, &s); err != nil {
		return "", &fs.PathError{Op: "stat", Path: dir, Err: err}
	}
	return serialAt(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(s.Dev), unix.Minor(s.Dev))), nil
}

// serialAt takes the folder in sysfs of a disk or of one of its partitions.
func serialAt(device string) string {
	if _, err := os.Stat(filepath.Join(device, "partition")); err == nil {
		device += "/.." // The kernel must resolve this, since device is a symbolic link.
	}
	for _, name := range []string{"wwid", "device/wwid", "device/serial", "serial"} {
		text, _ := os.ReadFile(device + "/" + name) // Each kind of device has only some of these.
		if serial := strings.TrimSpace(string(text)); serial != "" {
			return serial
		}
	}
	return ""
}

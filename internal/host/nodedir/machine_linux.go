package nodedir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"headroom/internal/core/unit"
)

func identify(path string) (fileIdentity, error) {
	var s unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &s); err != nil {
		return fileIdentity{}, &os.PathError{Op: "statx", Path: path, Err: err}
	}
	timeOf := func(t unix.StatxTimestamp) unit.Time { return unit.TimeOf(time.Unix(t.Sec, int64(t.Nsec))) }
	return fileIdentity{s.Ino, timeOf(s.Btime), timeOf(s.Ctime)}, nil
}

// redoesRenames reports whether a folder's file system may give a file that was renamed a new ctime after a power loss.
func redoesRenames(dir string) bool {
	var s unix.Statfs_t
	return unix.Statfs(dir, &s) == nil && uint32(s.Type) == unix.BTRFS_SUPER_MAGIC
}

// watchMachine returns a function that reads the identifiers of this machine, and of the disk under a folder.
func watchMachine(dir string) func() machine {
	cards := &cards{dir: "/sys/class/net"}
	return func() machine {
		return machine{serialOf(dir), hexID("/sys/class/dmi/id/product_uuid"), machineID("/etc/machine-id"), cards.read()}
	}
}

// attribute is empty if the file cannot be read.
func attribute(path string) string {
	text, err := os.ReadFile(path)
	if err != nil {
		return ""
	}
	return strings.TrimSpace(string(text))
}

// hexID reads a number of 128 bits. It takes no word that stands in for one, such as "uninitialized".
func hexID(path string) string {
	id := strings.ToLower(attribute(path))
	if len(strings.ReplaceAll(id, "-", "")) != 32 {
		return ""
	}
	return id
}

// machineID takes no id that lies in memory or an overlay. A system with a read-only root makes a new one there at each boot.
func machineID(path string) string {
	var s unix.Statfs_t
	if unix.Statfs(path, &s) != nil || slices.Contains([]uint32{unix.TMPFS_MAGIC, unix.RAMFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC}, uint32(s.Type)) {
		return ""
	}
	return hexID(path)
}

func serialOf(dir string) string {
	var s unix.Stat_t
	if unix.Stat(dir, &s) != nil {
		return ""
	}
	return serialAt(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(s.Dev), unix.Minor(s.Dev)))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// serialAt takes the folder in sysfs of a disk or of one of its partitions.
func serialAt(device string) string {
	if exists(device + "/partition") {
		device += "/.." // The kernel must resolve this, since device is a symbolic link.
	}
	for _, name := range []string{"wwid", "device/wwid", "device/serial", "serial"} {
		text, err := os.ReadFile(device + "/" + name)
		switch serial := strings.TrimSpace(string(text)); {
		case errors.Is(err, fs.ErrNotExist), errors.Is(err, unix.ENXIO), errors.Is(err, unix.EINVAL): // This kind of device has none.
		case err != nil:
			return "" // The next one differs from this one, and would pass for a change.
		case serial != "":
			return strings.ToValidUTF8(serial, "\uFFFD") // JSON keeps nothing else.
		}
	}
	return ""
}

// cards reads the permanent addresses of a machine's physical network cards.
type cards struct {
	dir   string
	paths []string
	macs  []string
}

// read looks through all interfaces, of which an access node may have thousands, only when a known card has changed.
// A new card does not matter until then.
func (c *cards) read() []string {
	if c.paths != nil && slices.EqualFunc(c.paths, c.macs, func(path, mac string) bool { return permanentMAC(path) == mac }) {
		return c.macs
	}
	c.paths, c.macs = []string{}, nil
	interfaces, _ := os.ReadDir(c.dir) // What cannot be read says nothing.
	for _, entry := range interfaces {
		path := filepath.Join(c.dir, entry.Name())
		if mac := permanentMAC(path); mac != "" {
			c.paths, c.macs = append(c.paths, path), append(c.macs, mac)
		}
	}
	return c.macs
}

// permanentMAC takes the folder in sysfs of an interface.
func permanentMAC(path string) string {
	const permanent = "0"
	switch {
	case !exists(path + "/device"): // It is a bridge, a VLAN or the like.
		return ""
	case exists(path + "/device/physfn"): // A virtual function may get a new address at each boot.
		return ""
	case attribute(path+"/addr_assign_type") == permanent:
		return attribute(path + "/address")
	}
	return attribute(path + "/bonding_slave/perm_hwaddr")
}

// Package machine finds out whether a data folder lies on a disk that nothing clones or puts back:
// a plain local disk in a physical machine. Whatever it cannot positively tell, it does not trust.
package machine

import (
	"errors"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

// Disk is what is known of the disk under a folder.
type Disk struct {
	Distrust string // This says why the disk might be cloned or put back. It is empty if it cannot be.
	Serial   string // This identifies the device, if it has an identity.
}

// A device's path in sysfs shows how it is attached. LVM, RAID, loop and network devices lie under
// devices/virtual, and iSCSI and Fibre Channel ones under neither of these.
var localBus = regexp.MustCompile(`^sys/devices/(pci|platform).*/(nvme|ata\d+|mmc_host)/`)

// Clouds give their physical machines network volumes that look like local ones.
var networkModels = []string{"amazon elastic block store", "nvme_card-pd", "msft nvme accelerator", "alibaba cloud elastic block storage"}

// inspect judges a machine by its /proc and /sys. The device is the path of the folder's block
// device or partition in root, with links resolved.
func inspect(root fs.FS, fileSystem, device string) (Disk, error) {
	if exists(root, path.Join(device, "partition")) {
		device = path.Dir(device)
	}
	var d Disk
	for _, name := range []string{"wwid", "device/wwid", "device/serial", "serial"} {
		text, err := fs.ReadFile(root, path.Join(device, name))
		if d.Serial == "" && err == nil {
			d.Serial = strings.TrimSpace(string(text))
		}
	}
	model, _ := fs.ReadFile(root, path.Join(device, "device/model")) // Not every device has one.
	physical, err := isPhysical(root)
	switch {
	case !physical:
		d.Distrust = "the machine is virtual, or not known to be physical"
	case fileSystem != "ext4" && fileSystem != "xfs":
		d.Distrust = "the file system is not ext4 or XFS, so it may have snapshots"
	case !localBus.MatchString(device + "/"), slices.Contains(networkModels, strings.ToLower(strings.TrimSpace(string(model)))):
		d.Distrust = "the data is not directly on a local NVMe, SATA or eMMC disk"
	}
	return d, err
}

// isPhysical goes by the processor's own word on x86, and by the board's device tree elsewhere.
func isPhysical(root fs.FS) (bool, error) {
	cpu, err := fs.ReadFile(root, "proc/cpuinfo")
	if err != nil {
		return false, err
	}
	if xen, _ := fs.ReadFile(root, "sys/hypervisor/type"); len(xen) > 0 {
		return false, nil
	}
	for line := range strings.Lines(string(cpu)) {
		if name, flags, _ := strings.Cut(line, ":"); strings.TrimSpace(name) == "flags" {
			return !slices.Contains(strings.Fields(flags), "hypervisor"), nil
		}
	}
	const tree = "sys/firmware/devicetree/base/"
	board, err := fs.ReadFile(root, tree+"compatible")
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && !strings.Contains(string(board), "virt") && !exists(root, tree+"hypervisor"), err
}

func exists(root fs.FS, name string) bool {
	_, err := fs.Stat(root, name)
	return err == nil
}

package machine

import (
	"testing"
	"testing/fstest"
)

func TestOnlyAPlainDiskInAPhysicalMachineIsTrusted(t *testing.T) {
	const (
		metal = "processor\t: 0\nflags\t\t: fpu sse2 avx\n"
		guest = "processor\t: 0\nflags\t\t: fpu sse2 hypervisor avx\n"
		arm   = "processor\t: 0\nFeatures\t: fp asimd\n"
		tree  = "sys/firmware/devicetree/base/compatible"
		nvme  = "sys/devices/pci0000:00/0000:00:1d.0/0000:3d:00.0/nvme/nvme0/nvme0n1"
		sata  = "sys/devices/pci0000:00/0000:00:17.0/ata3/host2/target2:0:0/2:0:0:0/block/sda"
		emmc  = "sys/devices/platform/emmc2bus/fe340000.mmc/mmc_host/mmc0/mmc0:0001/block/mmcblk0"
	)
	for name, c := range map[string]struct {
		cpu, fileSystem, device string
		more                    map[string]string
		trusted                 bool
	}{
		"NVMe":                 {metal, "ext4", nvme, nil, true},
		"SATA":                 {metal, "xfs", sata, nil, true},
		"a board's eMMC":       {arm, "ext4", emmc, map[string]string{tree: "brcm,bcm2711"}, true},
		"a guest":              {guest, "ext4", nvme, nil, false},
		"a guest of Xen":       {metal, "ext4", sata, map[string]string{"sys/hypervisor/type": "xen"}, false},
		"an emulated board":    {arm, "ext4", emmc, map[string]string{tree: "linux,dummy-virt"}, false},
		"an unknown processor": {arm, "ext4", nvme, nil, false},
		"btrfs":                {metal, "", nvme, nil, false},
		"LVM":                  {metal, "ext4", "sys/devices/virtual/block/dm-0", nil, false},
		"NVMe over TCP":        {metal, "ext4", "sys/devices/virtual/nvme-fabrics/ctl/nvme1/nvme1n1", nil, false},
		"iSCSI":                {metal, "ext4", "sys/devices/platform/host3/session1/target3:0:0/3:0:0:0/block/sdb", nil, false},
		"a cloud's volume":     {metal, "ext4", nvme, map[string]string{nvme + "/device/model": "Amazon Elastic Block Store   \n"}, false},
	} {
		root := fstest.MapFS{
			"proc/cpuinfo":             {Data: []byte(c.cpu)},
			c.device + "/p1/partition": {Data: []byte("1\n")},
			c.device + "/wwid":         {Data: []byte("eui.01\n")},
		}
		for path, text := range c.more {
			root[path] = &fstest.MapFile{Data: []byte(text)}
		}
		d, err := inspect(root, c.fileSystem, c.device+"/p1")
		if err != nil || (d.Distrust == "") != c.trusted || d.Serial != "eui.01" {
			t.Errorf("%s: got %+v, %v", name, d, err)
		}
	}
}
